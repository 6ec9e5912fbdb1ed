package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.input.database.DatabaseServer;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Engine;
import shardproof.oracle.DuckDb;

/** Follows the manual's way for MySQL on a running cluster, with a password and verified TLS, and at last with no export. */
@Tag("slow")
@Tag("tools")
class ExchangePartitionTest {

    private static final String PAGE = "databases.md";
    private static final String NO_GTIDS = "--loose-gtid-mode=OFF";

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aPartitionIsDroppedOnlyOnceItsContentIsTheCertifiedOne(Product product) throws Exception {
        DatabaseServer server = DatabaseServer.shared(product);
        Path work = Files.createDirectory(root.resolve("work"));
        describe(work, server);
        Map<String, String> environment = passwords();
        String release = """
                eval "$(jq -r '.env | to_entries[] | @sh "export \\(.key)=\\(.value)"' cluster/cluster.json)"
                server=--server=$(jq -r .servers cluster/cluster.json)
                """ + String.join("", Manual.blocks(PAGE));
        List<String> statements = Manual.blocks(PAGE, "sql");

        try (Connection admin = server.admin("");
                Statement sql = admin.createStatement()) {
            sql.execute("""
                    CREATE DATABASE app; USE app; GRANT SELECT ON app.* TO reader@'127.0.0.1';
                    CREATE TABLE revisions (id int PRIMARY KEY, score float) PARTITION BY RANGE (id)
                      (PARTITION p2024 VALUES LESS THAN (3), PARTITION recent VALUES LESS THAN MAXVALUE);
                    INSERT INTO revisions VALUES (0, 0.5), (1, 0.5), (2, 1234567), (3, 0.5)
                    """);
            sql.execute(statements.getFirst().strip());
            sql.execute(grant(product));
            Manual.bash("shardproof cluster up --dir cluster", work, environment)
                    .expect(0);
            Result rounded = Manual.bash(release, work, environment).expect(ExitCode.FAILED);
            assertThat(rounded.err()).contains(Code.DATABASE_DIFFERS.toString());

            sql.execute("UPDATE revisions_2024 SET score = 1234570 WHERE id = 2");
            Result tooWide = Manual.bash(release, work, environment).expect(1);
            assertThat(tooWide.out()).as("a row lies outside the range").endsWith("false\n");
            assertThatThrownBy(() -> drop(sql, tooWide)).isInstanceOf(SQLException.class);

            sql.execute("DELETE FROM revisions_2024 WHERE id = 0");
            Manual.bash(release, work, environment).expect(0);
            Result direct = Manual.bash(
                            "sed -i '/path: source/d; s/^name: .*/name: direct/' job.yaml\n" + release,
                            work,
                            environment)
                    .expect(0);
            sql.execute("CREATE DATABASE unread; USE unread; CREATE TABLE revisions_2024 (id int PRIMARY KEY)");
            assertThatThrownBy(() -> drop(sql, direct)).isInstanceOf(SQLSyntaxErrorException.class);
            sql.execute("USE app");
            drop(sql, direct);
            assertThat(sql.executeQuery("SHOW TABLES LIKE 'revisions_2024'").next())
                    .isFalse();

            assertThat(sql.executeUpdate("DELETE FROM revisions"))
                    .as("the rows that stay")
                    .isOne();
        } finally {
            Result.run("cluster", "down", "--dir", work.resolve("cluster"));
        }
        Manual.bash("! grep -r s3cret .", work, environment).expect(0);
    }

    /** To a user with only SELECT, this replica of MySQL looks like a primary. MariaDB's must also lose its position, as a copy would. */
    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aStoppedReplicaIsRefusedAndOnceItIsACopyDropsOnlyItsOwnTable(Product product) throws Exception {
        boolean mysql = product == Product.MYSQL;
        try (var primary = DatabaseServer.ownMysql(product, "--server-id=1", NO_GTIDS, "--log-bin=writes");
                var replica = DatabaseServer.ownMysql(
                        product, "--server-id=2", NO_GTIDS, mysql ? "--skip-replica-start" : "--skip-slave-start");
                Connection toPrimary = primary.admin("");
                Statement onPrimary = toPrimary.createStatement()) {
            onPrimary.execute("""
                    CREATE DATABASE app; USE app; GRANT SELECT ON app.* TO reader@'127.0.0.1';
                    CREATE TABLE revisions_2024 (id int PRIMARY KEY, score float);
                    INSERT INTO revisions_2024 VALUES (1, 0.5), (2, 1234570); FLUSH BINARY LOGS
                    """);
            String follow = """
                    CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d, MASTER_USER = 'admin', MASTER_SSL = 1,
                      MASTER_LOG_FILE = 'writes.000001', MASTER_LOG_POS = 4;
                    START REPLICA; DO MASTER_POS_WAIT('writes.000002', 4, 60); STOP REPLICA
                    """.formatted(primary.port);
            try (Connection toReplica = replica.admin("");
                    Statement onReplica = toReplica.createStatement()) {
                onReplica.execute(mysql ? withNewNames(follow) : follow + "; SET GLOBAL gtid_slave_pos = ''");
            }
            replica.restartMysql();
            onPrimary.execute("INSERT INTO revisions_2024 VALUES (3, 0.5)");
            Path work = Files.createDirectory(root.resolve("work"));
            describe(work, replica);

            String commands = "server=--state=state\n" + String.join("", Manual.blocks(PAGE));

            try (Connection toReplica = replica.admin("app");
                    Statement onReplica = toReplica.createStatement()) {
                assertThat(Manual.bash(commands, work, passwords()).expect(1).err())
                        .contains("GRANT");
                onReplica.execute(grant(product));
                assertThat(Manual.bash(commands, work, passwords()).expect(1).err())
                        .contains("replicates from");
                onReplica.execute("RESET REPLICA ALL");
                Result release = Manual.bash(commands, work, passwords()).expect(0);

                assertThatThrownBy(() -> drop(onPrimary, release)).isInstanceOf(SQLSyntaxErrorException.class);
                assertThat(onPrimary.executeUpdate("DELETE FROM revisions_2024"))
                        .isEqualTo(3);
                String channel = "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = " + primary.port;
                onReplica.execute(mysql ? withNewNames(channel) : channel);
                assertThatThrownBy(() -> drop(onReplica, release))
                        .as("in a circular pair, this would reach the primary")
                        .isInstanceOf(SQLSyntaxErrorException.class);
                onReplica.execute("RESET REPLICA ALL");
                drop(
                        onReplica,
                        mysql
                                ? release
                                : Manual.bash(commands, work, passwords()).expect(0));
            }
        }
    }

    private static String withNewNames(String statement) {
        return statement.replace("MASTER_", "SOURCE_").replace("MASTER", "REPLICATION SOURCE");
    }

    private static String grant(Product product) {
        return "GRANT " + (product == Product.MYSQL ? "REPLICATION CLIENT" : "REPLICA MONITOR")
                + " ON *.* TO reader@'127.0.0.1'";
    }

    /** Gives the manual's guarded DROP the last line that its commands have printed. */
    private static void drop(Statement sql, Result release) throws Exception {
        sql.execute(Manual.blocks(PAGE, "sql")
                .getLast()
                .replace("IDENTIFIER", release.out().lines().toList().getLast())
                .strip());
    }

    private Map<String, String> passwords() throws Exception {
        Path file = Files.writeString(
                root.resolve("passwords"), "*:*:*:reader:" + DatabaseServer.PASSWORD.replace(":", "\\:"));
        return Map.of(Engine.MYSQL.passwordVariable, file.toString());
    }

    /** The export has a FLOAT as MySQL prints it. */
    private static void describe(Path work, DatabaseServer server) throws Exception {
        try (var duck = new DuckDb(1)) {
            for (String side : List.of("source", "archive")) {
                duck.execute(
                        "COPY (SELECT id, score::FLOAT AS score FROM (VALUES (1, 0.5), (2, 1234570)) r(id, score)) TO "
                                + DuckDb.quote(Files.createDirectory(work.resolve(side))
                                        .resolve("rows.parquet")));
            }
        }
        Files.writeString(work.resolve("job.yaml"), """
                name: revisions
                columns: {id: int, score: float}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                range: {column: id, from: 1}
                source:
                  path: source/
                  database: mysql://reader@127.0.0.1:%d/app?sslrootcert=%s
                  table: revisions_2024
                archive: {path: archive/}
                """.formatted(server.port, server.certificate()));
    }
}
