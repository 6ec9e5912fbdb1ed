package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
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

    @Override
    DatabaseServer server() throws Exception {
        return DatabaseServer.ownMysql(product);
    }

    @Test
    void onlyAServerThatShowsThatItHasNoChannelIsAPrimary() throws Exception {
        boolean mysql = product == Product.MYSQL;
        try (var _ = server) {
            admin.execute("CREATE TABLE notes (id int PRIMARY KEY)");
            String advice = refusal().reason();
            admin.execute(advice.substring(advice.indexOf("GRANT")));
            assertThat(refusal()).isNull();

            admin.execute(
                    "SET GLOBAL " + (mysql ? "gtid_purged = '+" + new UUID(1, 1) + ":1'" : "gtid_slave_pos = '0-9-1'"));
            assertThat(refusal())
                    .as("a promoted replica has another server's writes")
                    .isNull();

            String source =
                    "@_HOST = '127.0.0.1', @_USER = 'nobody', @_LOG_FILE = 'binlog.000007', @_PORT = " + server.port;
            admin.execute(
                    mysql
                            ? "CHANGE REPLICATION SOURCE TO " + source.replace("@", "SOURCE")
                            : "CHANGE MASTER 'second' TO " + source.replace("@", "MASTER"));
            assertThat(refusal().reason()).as("it was given a channel").contains("replicates from");

            assertThat(assertRefused(
                            Code.DATABASE_UNSUPPORTED, () -> database.requireNoUnseenLag(database.inspect("notes"))))
                    .contains("replicates from");

            database.close();
            server.restartMysql();
            admin = new Sql(server.admin(name));
            assertThat(database.position().readOnly()).isFalse();
            assertThat(refusal().code()).isEqualTo(Code.DATABASE_UNSUPPORTED);
            assertThat(refusal().reason()).doesNotContain("GRANT");

            admin.execute(mysql ? "STOP REPLICA; RESET REPLICA ALL" : "STOP SLAVE 'second'; RESET SLAVE 'second' ALL");
            assertThat(refusal()).isNull();
        }
    }

    private Refusal refusal() throws Exception {
        database.close();
        return database.unguardedRefusal(database.inspect("notes"), false);
    }
}
