package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class MysqlOutagesTest {
    @Test
    void aFullServerIsWaitedForAlthoughItsErrorHasNoState() {
        assertThat(MysqlDialect.isOutage(new SQLException("Too many connections", null, 1040)))
                .isTrue();
        assertThat(MysqlDialect.isOutage(new SQLException("Syntax error", "42000", 1064)))
                .isFalse();
    }
}
