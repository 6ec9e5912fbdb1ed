package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.input.database.DatabaseServer.Product;

@ParameterizedClass
@EnumSource(names = {"MYSQL", "MARIADB"})
class MysqlReplicaTest extends OnDatabase {
    private final Product product;

    MysqlReplicaTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @Test
    void aWritableServerIsBelievedOnlyIfItShowsThatItHasNoChannel() throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY); CREATE USER `o'dd@`@'127.0.0.1' IDENTIFIED BY 'open';"
                + " GRANT SELECT ON notes TO `o'dd@`@'127.0.0.1'");
        String channel = product == Product.MYSQL ? " FOR CHANNEL 'second'" : "";
        String connection = product == Product.MYSQL ? "" : " 'second'";
        try (Database own = open(url("o'dd%40", "127.0.0.1", "?sslmode=disable"), "open", LIMITS)) {
            DatabaseTable table = own.inspect("notes");
            String advice = own.unguardedRefusal(table).reason();
            admin.execute(advice.substring(advice.indexOf("GRANT")));
            own.close();
            assertThat(own.unguardedRefusal(table)).isNull();

            admin.execute((product == Product.MYSQL
                            ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = "
                            : "CHANGE MASTER 'second' TO MASTER_HOST = '127.0.0.1', MASTER_PORT = ")
                    + server.port
                    + channel);
            try {
                assertThat(own.position().readOnly()).isFalse();
                assertThat(own.unguardedRefusal(table).code()).isEqualTo(Code.DATABASE_UNSUPPORTED);
                assertThat(own.unguardedRefusal(table).reason()).contains("replicates from");
            } finally {
                admin.execute("RESET REPLICA" + connection + " ALL" + channel);
            }
            assertThat(own.unguardedRefusal(table)).isNull();
        }
    }
}
