package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.input.database.DatabaseServer;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.oracle.DuckDb;

/** Runs the manual's guarded DROP as it is printed. */
@Tag("slow")
@Tag("tools")
class GuardedDropTest {
    private static final AtomicInteger SCHEMAS = new AtomicInteger();
    private static final String CREATE = """
            CREATE TABLE revisions_2024 (id int PRIMARY KEY, score float, `a"'``é` char(5), made timestamp(6) NULL, doc json,
              raw longblob, flags bit(9), spot point, old varchar(5) CHARACTER SET latin1, hidden int DEFAULT 1 INVISIBLE);
            INSERT INTO revisions_2024 (id) VALUES (1);
            INSERT INTO revisions_2024 VALUES (2, 1234567, 'é', '2024-01-01', '[1]', X'ff', 3, POINT(1, 2), 'é');
            """;

    private final String schema = "guarded" + SCHEMAS.incrementAndGet();

    @TempDir
    Path root;

    private DatabaseServer server;

    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aSchemaWhoseNameDiffersInCaseKeepsItsTable(Product product) throws Exception {
        create(DatabaseServer.shared(product), CREATE);
        String guard = guard();
        String other = schema.toUpperCase(Locale.ROOT);
        sql("", "CREATE DATABASE " + other + "; USE " + other + ";" + CREATE);

        assertKeepsTheTable(other, guard);
        assertDrops(guard);
    }

    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aTableWithAnyOtherRowIsKept(Product product) throws Exception {
        create(DatabaseServer.shared(product), CREATE);
        String guard = guard();
        for (String change : List.of(
                "id = 3",
                "score = 1234568",
                "`a\"'``é` = 'É'",
                "made = '2024-01-01 00:00:00.000001'",
                "doc = 'null'",
                "raw = X'fe'",
                "raw = NULL",
                "flags = 4",
                "spot = POINT(2, 1)",
                "old = 'e'",
                "hidden = 2")) {
            assertDrops(guard);
            sql(schema, CREATE + "UPDATE revisions_2024 SET " + change + " WHERE id = 2");
            assertKeepsTheTable(schema, guard);
            sql(schema, "DROP TABLE revisions_2024;" + CREATE);
        }
        sql(schema, "INSERT INTO revisions_2024 (id) VALUES (200)");
        assertKeepsTheTable(schema, guard);
    }

    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aClientThatGoesOnWithoutTheLockDropsNothing(Product product) throws Exception {
        create(DatabaseServer.shared(product), CREATE);
        String guard = guard();
        try (var toWriter = server.admin(schema);
                var writer = toWriter.createStatement();
                var toClient = server.admin(schema);
                var client = toClient.createStatement()) {
            writer.execute("BEGIN; INSERT INTO revisions_2024 (id) VALUES (99)");
            client.execute("SET lock_wait_timeout = 1");
            for (String statement :
                    Splitter.on(";\n").trimResults().omitEmptyStrings().split(guard)) {
                if (statement.startsWith("SET @drop")) {
                    writer.execute("COMMIT");
                }
                if (statement.startsWith("LOCK") || statement.contains("FROM @end")) {
                    assertThatThrownBy(() -> client.execute(statement)).isInstanceOf(SQLException.class);
                } else {
                    client.execute(statement);
                }
            }
        }

        sql(schema, "DELETE FROM revisions_2024 WHERE id = 99");
        assertDrops(guard);
    }

    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void aChannelThatIsAddedWhileTheRowsAreCheckedKeepsTheTable(Product product) throws Exception {
        boolean mysql = product == Product.MYSQL;
        try (var own = DatabaseServer.ownMysql(product)) {
            create(own, CREATE);
            List<String> halves = Splitter.on("EXECUTE guarded;").limit(2).splitToList(guard());
            try (var toClient = server.admin(schema);
                    var client = toClient.createStatement()) {
                client.execute(halves.getFirst() + "EXECUTE guarded");
                sql(
                        "",
                        (mysql
                                        ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d FOR CHANNEL 'back'"
                                        : "CHANGE MASTER 'back' TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d; FLUSH STATUS")
                                .formatted(own.port));

                assertThatThrownBy(() -> client.execute(halves.getLast().strip()))
                        .hasMessageContaining("that the release read");
            }

            sql("", mysql ? "RESET REPLICA ALL" : "RESET SLAVE 'back' ALL");
            assertDrops(guard());
        }
    }

    /** MySQL cuts a number's text to 22 characters. */
    @ParameterizedTest
    @EnumSource(names = {"MYSQL", "MARIADB"})
    void theLastDigitOfADoubleKeepsTheTable(Product product) throws Exception {
        double[] values = {-1.234567890123456e-14, -Double.MAX_VALUE};
        String put = "REPLACE INTO revisions_2024 VALUES (%d, %s);";
        String sound = put.formatted(1, values[0]) + put.formatted(2, values[1]);
        create(
                DatabaseServer.shared(product),
                "CREATE TABLE revisions_2024 (id int PRIMARY KEY, score double);" + sound);
        String guard = guard();
        for (String change : List.of(
                put.formatted(1, Math.nextDown(values[0])),
                put.formatted(1, Math.nextUp(values[0])),
                put.formatted(2, Math.nextUp(values[1])),
                put.formatted(2, "NULL"))) {
            sql(schema, change);
            assertKeepsTheTable(schema, guard);
            sql(schema, sound);
        }
        assertDrops(guard);
    }

    @Test
    void aChangeThatTheServerDoesNotPrintKeepsTheTable() throws Exception {
        String sound = "REPLACE INTO revisions_2024 VALUES (1, NULL, NULL), (2, 1, '[\"2024-01-01\"]')";
        create(
                DatabaseServer.shared(Product.MYSQL),
                "CREATE TABLE revisions_2024 (id int PRIMARY KEY, flags enum('', 'a'), doc json);" + sound);
        String guard = guard();
        for (String change : List.of(
                "flags = 'no label'",
                "doc = JSON_ARRAY(DATE '2024-01-01')",
                "doc = JSON_SET(doc, '$[0]', DATE '2024-01-01')")) {
            sql(schema, "UPDATE IGNORE revisions_2024 SET " + change + " WHERE id = 2");
            assertKeepsTheTable(schema, guard);
            sql(schema, "DELETE FROM revisions_2024;" + sound);
        }
        assertDrops(guard);
    }

    @Test
    void aPreparedTransactionWithoutASessionKeepsTheTable() throws Exception {
        create(DatabaseServer.shared(Product.MARIADB), CREATE);
        String guard = guard();
        sql(schema, "XA START 'late'; INSERT INTO revisions_2024 (id) VALUES (99); XA END 'late'; XA PREPARE 'late'");
        await("NOT EXISTS (SELECT * FROM information_schema.processlist WHERE db = '" + schema + "')");
        try (var threads = Executors.newSingleThreadExecutor()) {
            var committing = threads.submit(() -> {
                await("EXISTS (SELECT * FROM information_schema.processlist WHERE db = '" + schema
                        + "' AND time > 0 AND info REGEXP '^ *(LOCK|DROP) TABLE')");
                sql("", "XA COMMIT 'late'");
                return null;
            });
            assertKeepsTheTable(schema, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ;" + guard);
            committing.get();
        }

        sql(schema, "DELETE FROM revisions_2024 WHERE id = 99");
        assertDrops(guard);
    }

    /** This member has no provider, and so no others. The guard cannot tell. */
    @Test
    void aMemberOfGaleraDropsOnlyATableThatNoMemberCanWrite() throws Exception {
        try (var own = DatabaseServer.ownMysql(
                Product.MARIADB, "--wsrep-on=ON", "--wsrep-provider=none", "--binlog-format=ROW")) {
            create(own, CREATE);
            String guard = guard();
            for (String trigger :
                    Manual.blocks("databases.md", "sql").get(1).lines().toList()) {
                assertKeepsTheTable(schema, guard);
                sql(schema, trigger);
            }
            assertDrops(guard);
        }
    }

    @Test
    void onlyTheOnePrimaryOfAGroupIsReleasedAndDropped() throws Exception {
        try (var own = DatabaseServer.ownMysql(
                Product.MYSQL,
                "--log-bin=writes",
                "--gtid-mode=ON",
                "--sql-mode=",
                "--transaction-isolation=READ-COMMITTED",
                "--enforce-gtid-consistency=ON",
                "--report-host=127.0.0.1",
                "--plugin-load-add=group_replication.so",
                "--group-replication-start-on-boot=OFF")) {
            create(own, CREATE);
            String guard = guard();
            sql("", """
                    SET GLOBAL group_replication_group_name = '%s', GLOBAL group_replication_communication_stack = MYSQL,
                      GLOBAL group_replication_local_address = '127.0.0.1:%d', GLOBAL group_replication_bootstrap_group = 1,
                      GLOBAL sql_select_limit = DEFAULT
                    """.formatted(new UUID(1, 1), own.port));
            assertThat(release().expect(1).err()).as("it is offline").contains("replication group");

            sql("", "START GROUP_REPLICATION USER = 'admin', PASSWORD = ''");
            await("NOT @@read_only");
            assertThat(guard()).isEqualTo(guard);
            sql("", "STOP GROUP_REPLICATION; SET GLOBAL read_only = 0");
            assertKeepsTheTable(schema, guard);

            sql("", "START GROUP_REPLICATION USER = 'admin', PASSWORD = ''");
            await("NOT @@read_only");
            assertDrops(guard);
        }
    }

    @Test
    void aPrimaryThatWasDemotedKeepsTheTable() throws Exception {
        try (var own = DatabaseServer.ownMysql(Product.MARIADB)) {
            create(own, CREATE);
            String guard = guard();
            sql("", "SET GLOBAL read_only = 1");
            assertKeepsTheTable(schema, guard);

            sql("", "SET GLOBAL read_only = 0");
            assertDrops(guard);
        }
    }

    @Test
    void aReleaseAfterARestartNamesTheRestartedServer() throws Exception {
        try (var own = DatabaseServer.ownMysql(Product.MARIADB)) {
            create(own, CREATE);
            String before = guard();
            // The server's start time has whole seconds.
            sql("", "DO SLEEP(1)");
            own.restartMysql();

            assertKeepsTheTable(schema, before);
            assertDrops(guard());
        }
    }

    @Test
    void aRowInTheWrongPartitionIsNotOverlooked() throws Exception {
        create(DatabaseServer.shared(Product.MYSQL), """
                CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded VALUES (99);
                CREATE TABLE revisions_2024 (id int PRIMARY KEY) PARTITION BY RANGE (id)
                  (PARTITION early VALUES LESS THAN (100), PARTITION later VALUES LESS THAN MAXVALUE);
                INSERT INTO revisions_2024 VALUES (1), (2);
                ALTER TABLE revisions_2024 EXCHANGE PARTITION later WITH TABLE loaded WITHOUT VALIDATION
                """);
        assertThat(run("verify", "--json").expect(3).json().at("/shards/0/code").asString())
                .isEqualTo("row-count");

        sql(schema, "ALTER TABLE revisions_2024 TRUNCATE PARTITION later");
        assertDrops(guard());
    }

    private void create(DatabaseServer on, String table) throws Exception {
        server = on;
        sql("", "CREATE DATABASE " + schema + "; USE " + schema + ";" + table);
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT * FROM range(1, 3) r(id)) TO "
                    + DuckDb.quote(
                            Files.createDirectory(root.resolve("archive")).resolve("rows.parquet")));
        }
        Files.writeString(root.resolve("job.yaml"), """
                name: revisions
                columns: {id: int}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                range: {column: id, before: 100}
                source:
                  database: mysql://admin@127.0.0.1:%d/%s?sslmode=disable
                  table: revisions_2024
                  uncompared: [score, a"'`é, made, doc, raw, flags, spot, old, hidden]
                archive: {path: archive/}
                """.formatted(server.port, schema));
    }

    /** Releases the table, and returns the manual's statements with the identifier. */
    private String guard() throws Exception {
        Path evidence = root.resolve("evidence");
        run("verify").expect(0);
        run("certificate", "--out=" + evidence).expect(0);
        var table = release().expect(0).json().at("/shards/0/database");
        assertThat(table.path("wholeTable").asBoolean()).isTrue();
        return Manual.blocks("databases.md", "sql")
                .getLast()
                .replace("IDENTIFIER", table.at("/server/identifier").asString());
    }

    private Result release() {
        return run("release", root.resolve("evidence"), "--out", root.resolve("evidence"), "--json", "--job");
    }

    private Result run(Object... beforeJobFile) {
        Object[] rest = {root.resolve("job.yaml"), "--shards=0", "--state=" + root.resolve("state")};
        return Result.run(ObjectArrays.concat(beforeJobFile, rest, Object.class));
    }

    private void assertDrops(String guard) throws Exception {
        sql(schema, guard);
        assertThatThrownBy(() -> sql(schema, "SELECT 1 FROM revisions_2024")).hasMessageContaining("doesn't exist");
    }

    private void assertKeepsTheTable(String in, String guard) throws Exception {
        assertThatThrownBy(() -> sql(in, guard))
                .isInstanceOf(SQLSyntaxErrorException.class)
                .hasMessageContaining("that the release read");
        sql(in, "SELECT 1 FROM revisions_2024");
    }

    private void await(String condition) throws Exception {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        try (Connection admin = server.admin("");
                Statement sql = admin.createStatement()) {
            while (!sql.executeQuery("SELECT 1 FROM DUAL WHERE " + condition).next()) {
                assertThat(Instant.now()).as(condition).isBefore(deadline);
                Thread.sleep(50);
            }
        }
    }

    private void sql(String in, String statements) throws Exception {
        try (Connection admin = server.admin(in);
                Statement sql = admin.createStatement()) {
            sql.execute(statements.strip());
        }
    }
}
