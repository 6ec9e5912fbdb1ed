package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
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

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aPartitionIsDroppedOnlyOnceItsContentIsTheCertifiedOne(Product product) throws Exception {
        DatabaseServer server = DatabaseServer.shared(product);
        Path work = Files.createDirectory(root.resolve("work"));
        describe(work, server);
        Path passwords = Files.writeString(
                root.resolve("passwords"), "*:*:*:reader:" + DatabaseServer.PASSWORD.replace(":", "\\:"));
        Map<String, String> environment = Map.of(Engine.MYSQL.passwordVariable, passwords.toString());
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
            Manual.bash("shardproof cluster up --dir cluster", work, environment)
                    .expect(0);
            Result rounded = Manual.bash(release, work, environment).expect(ExitCode.FAILED);
            assertThat(rounded.err()).contains(Code.DATABASE_DIFFERS.toString());

            sql.execute("UPDATE revisions_2024 SET score = 1234570 WHERE id = 2");
            Result tooWide = Manual.bash(release, work, environment).expect(1);
            assertThat(tooWide.out()).as("a row lies outside the range").endsWith("false\n");

            sql.execute("DELETE FROM revisions_2024 WHERE id = 0");
            Manual.bash(release, work, environment).expect(0);
            Manual.bash("sed -i '/path: source/d; s/^name: .*/name: direct/' job.yaml\n" + release, work, environment)
                    .expect(0);
            sql.execute(statements.getLast().strip());

            assertThat(sql.executeUpdate("DELETE FROM revisions"))
                    .as("the rows that stay")
                    .isOne();
        } finally {
            Result.run("cluster", "down", "--dir", work.resolve("cluster"));
        }
        Manual.bash("! grep -r s3cret .", work, environment).expect(0);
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
