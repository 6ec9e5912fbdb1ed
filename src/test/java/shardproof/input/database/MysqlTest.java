package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.common.Code;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Job;
import shardproof.reconcile.Digest;

/** Both servers cut every result to three rows, unless the session says otherwise. */
@ParameterizedClass
@EnumSource(names = {"MYSQL", "MARIADB"})
class MysqlTest extends DatabaseContract {
    private final Product product;

    MysqlTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @Test
    void everyTypeHashesAsItsExportDoes() throws Exception {
        String own = product == Product.MYSQL ? "vector(1) | STRING_TO_VECTOR('[1]') | bytes | unhex('0000803f')" : """
                uuid | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197' | uuid | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197'::UUID
                inet6 | '::1' | string | '::1'
                """;
        TableContent content = assertHashesAsExported(TypeCase.parse("""
                tinyint(1) | 2 | int | 2
                boolean | true | bool | true
                tinyint unsigned | 255 | int | 255
                smallint | -32768 | int | -32768
                mediumint | -8388608 | int | -8388608
                int unsigned | 4294967295 | int | 4294967295
                int(5) zerofill | 42 | int | 42
                bigint | -9223372036854775808 | int | -9223372036854775808
                bigint unsigned | 18446744073709551615 | int | 18446744073709551615::UBIGINT
                bigint | 7 | string | '7'
                year | 2024 | int | 2024
                year | 0 | int | 0
                bit(1) | 1 | bool | true
                bit(64) | 18446744073709551615 | int | 18446744073709551615::UBIGINT
                bit(9) | 257 | bytes | unhex('0101')
                decimal(30, 10) | -12345678901234567890.5 | decimal | -12345678901234567890.5
                decimal(6, 2) zerofill | 1.5 | decimal | 1.5
                float | 0.1 | float | 0.1::FLOAT
                float(7, 2) | 1.1 | float | 1.1::FLOAT
                double | 0.30000000000000004e0 | float | '0.30000000000000004'::DOUBLE
                char(3) | 'a' | string | 'a'
                varchar(9) | 'é😀 ' | string | 'é😀 '
                varchar(9) CHARACTER SET utf8mb3 | 'é' | string | 'é'
                varchar(9) CHARACTER SET ascii | '' | string | ''
                longtext | 'long' | string | 'long'
                enum('b', 'é') | 'é' | string | 'é'
                set('b', 'a') | 'a,b' | string | 'b,a'
                binary(2) | X'ff' | bytes | unhex('ff00')
                binary(16) | X'0b6e7c1a52f34d089a41ffe0c3b2a197' | uuid | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197'::UUID
                blob | X'00ff' | bytes | unhex('00ff')
                date | '1000-01-01' | date | DATE '1000-01-01'
                date | '0000-00-00' | string | '0000-00-00'
                datetime(6) | '1582-10-10 00:00:00.000001' | timestamp | TIMESTAMP '1582-10-10 00:00:00.000001'
                timestamp(3) NULL | '2024-06-01 12:00:00.5' | timestamp | TIMESTAMPTZ '2024-06-01 12:00:00.5+00'
                time(6) | '01:02:03.000004' | time | TIME '01:02:03.000004'
                time | '-838:59:59' | interval | 'PT-838H-59M-59S'
                json | '{"b": 1.5, "aa": [null]}' | jsonb | '{"aa":[null],"b":1.5}'
                point | POINT(0, 0) | bytes | unhex('000000000101000000' || repeat('00', 16))
                """ + own));

        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> deleteScript(content)))
                .contains("EXCHANGE PARTITION");
    }

    @Test
    void theServerOrdersEveryKindOfKey() throws Exception {
        Map<String, String> keys = new HashMap<>(
                Map.ofEntries(
                        Map.entry(
                                "varchar(9) COLLATE utf8mb4_unicode_ci", "'ä'), ('B'), ('c '), ('Z'), (''''), ('\\\\'"),
                        Map.entry("varchar(9) COLLATE utf8mb4_bin", "''), ('a'), ('A'), ('?'), ('😀'), ('😁'"),
                        Map.entry("char(9) CHARACTER SET ascii", "'a'), ('B'), ('c'), ('D'), ('e'), ('F'"),
                        Map.entry("varbinary(9)", "''), (X'00'), (X'5c'), (X'7f'), (X'80'), (X'ff'"),
                        Map.entry("enum('z', 'y', '9', 'b', 'a', '1')", "1), (2), (3), (4), (5), (6"),
                        Map.entry("set('z', 'a', 'm')", "1), (2), (3), (4), (5), (6"),
                        Map.entry("bit(9)", "0), (1), (48), (49), (256), (511"),
                        Map.entry(
                                "bigint unsigned",
                                "0), (1), (9223372036854775808), (18446744073709551613), (18446744073709551614), (18446744073709551615"),
                        Map.entry(
                                "decimal(30, 20)",
                                "-1), (0), (1), (1.00000000000000000001), (1.00000000000000000002), (2"),
                        Map.entry("float", "0.1), (0.2), (0.3), (1234567), (1234568), (1234569"),
                        Map.entry(
                                "double",
                                "0.1), (0.3), (0.30000000000000004e0), (0.3000000000000001e0), (1e300), (-1e-300"),
                        Map.entry("year", "0), (1901), (1970), (2000), (2069), (2155"),
                        Map.entry(
                                "time(6)",
                                "'-838:00:00'), ('-00:00:00.5'), ('00:00:00'), ('9:00:00'), ('10:00:00'), ('100:00:00'"),
                        Map.entry(
                                "date",
                                "'0000-00-00'), ('2024-00-00'), ('2024-01-00'), ('2024-01-01'), ('2024-01-02'), ('9999-12-31'"),
                        Map.entry(
                                "timestamp(6)",
                                "'1970-01-01 00:00:01'), ('2024-10-27 00:30'), ('2024-10-27 01:30'), ('2024-10-27 01:30:00.000001'), ('2024-10-27 01:30:00.000002'), ('2038-01-01'")));
        if (product == Product.MARIADB) {
            keys.put(
                    "uuid",
                    "'00000001-0000-1000-8000-000000000006'), ('00000002-0000-1000-8000-000000000005'), ('00000003-0000-4000-8000-000000000004'), ('00000004-0000-1000-8000-000000000003'), ('00000005-0000-1000-8000-000000000002'), ('00000006-0000-1000-8000-000000000001'");
        }
        for (Map.Entry<String, String> key : keys.entrySet()) {
            for (String primaryKey : List.of("k", "k, n", "n DESC, k")) {
                int copies = primaryKey.equals("k") ? 1 : 9;
                admin.execute("CREATE TABLE keyed (k %s, n int, PRIMARY KEY (%s))".formatted(key.getKey(), primaryKey));
                for (int copy = 0; copy < copies; copy++) {
                    admin.execute("INSERT INTO keyed (n, k) VALUES (" + copy + ", "
                            + key.getValue().replace("), (", "), (" + copy + ", ") + ")");
                }
                assertSlicesCoverEachRowOnce("keyed", 6 * copies);
                admin.execute("DROP TABLE keyed");
            }
        }
    }

    @Test
    void aDateThatNoCalendarHasCanBeABound() throws Exception {
        admin.execute("SET sql_mode = ALLOW_INVALID_DATES; CREATE TABLE days (day date PRIMARY KEY);"
                + " INSERT INTO days VALUES ('2024-01-01'), ('2024-02-31'), ('2024-03-05')");
        sliceRows = 1;
        assertSlicesCoverEachRowOnce("days", 3);
    }

    @Test
    void jsonThatIsTooLongToSendIsRefusedWithItsKey() throws Exception {
        assumeTrue(product == Product.MYSQL);
        // Each of these characters is printed as six.
        admin.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, doc json);"
                        + " INSERT INTO docs VALUES (7, JSON_ARRAY(REPEAT(CHAR(1 USING utf8mb4), @@max_allowed_packet DIV 6 + 1)))");
        Job job = job("doc: string");
        Digest emptied = certify(job, "SELECT 7 AS id, '' AS doc");
        assertThat(assertRefused(Code.VALUE_INVALID, () -> compare("docs", job, emptied)))
                .contains("id='7'", "max_allowed_packet");
    }

    /** A search of all these strings would take many minutes. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "2024-01-31"})
    void jsonWithALongNumberAndManyStringsIsReadInTime(String text) throws Exception {
        assumeTrue(product == Product.MYSQL);
        admin.execute("CREATE TABLE docs (id int PRIMARY KEY, doc json); INSERT INTO docs VALUES"
                + " (1, JSON_ARRAY(1.00000000000000000001, CAST(CONCAT('[', REPEAT('\"" + text
                + "\",', 500000), '0]') AS JSON)))");
        database.close();
        database = open(
                url("reader", "127.0.0.1", "?sslmode=require"),
                DatabaseServer.PASSWORD,
                new ReadLimits(LIMITS.lockTimeout(), Duration.ofMinutes(1)));

        assertSlicesCoverEachRowOnce("docs", 1);
    }

    @Test
    void aServerThatLacksASettingIsRefusedAsTooOld() throws Exception {
        try (var old = new Relay(server.port, (_, bytes) -> bytes.replace("lock_wait_timeout", "a_later_variable_"));
                Database reader =
                        open("mysql://admin@127.0.0.1:" + old.port() + "/mysql?sslmode=disable", "", LIMITS)) {
            assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> reader.inspect("notes")))
                    .contains("8.0.14");
        }
    }

    @Test
    void aCertificateThatJavaTrustsNeedsNoFileOfItsOwn() throws Exception {
        assumeTrue(product == Product.MARIADB);
        Result.of(Result.process(
                        root,
                        System.getProperty("java.home") + "/bin/keytool",
                        "-importcert",
                        "-noprompt",
                        "-file",
                        server.certificate().toString(),
                        "-keystore",
                        "trusted",
                        "-storetype",
                        "JKS",
                        "-storepass",
                        "unused"))
                .expect(0);
        createNotes();
        Files.writeString(
                root.resolve("job.yaml"),
                Files.readString(root.resolve("job.yaml"))
                        .replace(
                                "path: \"source/shard={shard}/\"",
                                "table: notes, database: '" + url("admin", "127.0.0.1", "") + "'"));
        ProcessBuilder plan =
                Result.process(root, Path.of("shardproof").toAbsolutePath().toString(), "plan", "job.yaml");
        plan.environment().put("SHARDPROOF_JAVA_OPTS", "-Djavax.net.ssl.trustStore=" + root.resolve("trusted"));
        admin.execute("ALTER TABLE notes ADD seen_over_tls int");

        Result planned = Result.of(plan);

        assertThat(planned.out() + planned.err()).contains("seen_over_tls");
    }

    @Test
    void aZeroDateIsNoNullAndTwoIsNoBool() throws Exception {
        admin.execute(
                "CREATE TABLE odd (id int PRIMARY KEY, gone datetime, flag boolean); INSERT INTO odd VALUES (1, '0000-00-00', 2)");
        for (String columns : List.of("gone: timestamp, flag: int", "gone: string, flag: bool")) {
            assertRefused(Code.VALUE_INVALID, () -> compare("odd", job(columns), new Digest(1, 0, 0)));
        }
        assertThat(read("odd", jobWithSource("gone: timestamp, flag: int", "nulls: {gone: '0000-00-00 00:00:00'}")))
                .containsExactly(List.of("1", "NULL", "2"));
    }

    @Test
    void aDateThatIsReadAsNullLiesInNoRange() throws Exception {
        admin.execute("""
                CREATE TABLE days (id int PRIMARY KEY, day date);
                INSERT INTO days VALUES (1, '0000-00-00'), (2, '1970-01-01'), (3, NULL)
                """);
        String range = "range: {column: day, before: 2025-01-01}";
        Job job = jobWithSource("day: date", "nulls: {day: '0000-00-00'}", range);

        TableContent content = compare("days", job, certify(job, "SELECT 2 AS id, DATE '1970-01-01' AS day"));
        assertThat(content.rows()).isOne();
        assertThat(database.isWhole(content.selection(), 1)).isFalse();

        Job padded = jobWithSource("day: date", "nulls: {day: '0000-00-00 '}", range);
        assertRefused(Code.VALUE_INVALID, () -> compare("days", padded, new Digest(2, 0, 0)));
    }

    @Test
    void textKeepsItsStoredBytesOrIsRefused() throws Exception {
        admin.execute("""
                CREATE TABLE texts (id int PRIMARY KEY, plain varchar(9) CHARACTER SET ascii, old varchar(9) CHARACTER SET cp1250);
                INSERT INTO texts VALUES (1, 'a', X'81')
                """);
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> read("texts", job("plain: string, old: string"))))
                .contains("old", "cp1250");
        var selection = new RowSelection(database.inspect("texts"), null);
        SliceSum before = database.checksum(selection, KeySlice.ALL);

        // Both bytes convert to a question mark.
        admin.execute("UPDATE texts SET old = X'83'");

        assertThat(database.checksum(selection, KeySlice.ALL)).isNotEqualTo(before);
    }

    @Test
    void anInvisibleColumnIsNotOverlooked() throws Exception {
        Job job = createNotes();
        admin.execute("ALTER TABLE notes ADD hidden int DEFAULT 5 INVISIBLE");

        assertThat(assertRefused(Code.COLUMNS_DIFFER, () -> read("notes", job))).contains("hidden");
        assertThat(read("notes", job("body: string, hidden: int"))).contains(List.of("0", "note 0", "5"));
    }

    @Test
    void grantsOfSingleColumnsAreNotEnough() throws Exception {
        Job job = createNotes();
        admin.execute("ALTER TABLE notes ADD hidden int INVISIBLE; REVOKE SELECT ON " + name
                + ".* FROM reader@'127.0.0.1';" + " GRANT SELECT (id, body) ON notes TO reader@'127.0.0.1'");
        assertRefused(Code.CREDENTIALS, () -> read("notes", job));
        admin.execute("GRANT DELETE ON notes TO reader@'127.0.0.1'");
        assertRefused(Code.CREDENTIALS, () -> read("notes", job));

        admin.execute("GRANT SELECT ON notes TO reader@'127.0.0.1'");
        assertThat(database.inspect("notes").columnNames()).containsExactly("id", "body", "hidden");
    }

    @Test
    void anotherEngineIsRefusedByName() throws Exception {
        admin.execute("CREATE TABLE old (id int PRIMARY KEY) ENGINE = MyISAM");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("old")))
                .contains("MyISAM");
    }

    @Test
    void aSystemVersionedTableIsRefusedByName() throws Exception {
        assumeTrue(product == Product.MARIADB);
        admin.execute("CREATE TABLE history (id int PRIMARY KEY) WITH SYSTEM VERSIONING");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("history")))
                .contains("system versioned");
    }

    @Test
    void namesStayTextAndKeepTheirCase() throws Exception {
        String odd = "`a``\"'; ? {d} -- /*\n  é.\\`";
        admin.execute(
                "CREATE TABLE @ (@ int PRIMARY KEY COMMENT 'it''s\n  `'); INSERT INTO @ VALUES (1), (2), (3), (4), (5)"
                        .replace("@", odd));
        assertSlicesCoverEachRowOnce(name + "." + odd, 5);

        createNotes();
        admin.execute("CREATE TABLE Notes (other int PRIMARY KEY)");
        assertThat(database.inspect("notes").columnNames()).containsExactly("id", "body");
        assertThat(database.inspect("Notes").primaryKey()).containsExactly("other");
    }

    @Test
    void aPartitionThatIsExchangedOutCanBeCompared() throws Exception {
        Job job = createNotes();
        admin.execute("""
                CREATE TABLE leaving LIKE notes;
                ALTER TABLE notes PARTITION BY RANGE (id) (PARTITION old VALUES LESS THAN (6), PARTITION recent VALUES LESS THAN MAXVALUE)
                """);
        assertSlicesCoverEachRowOnce("notes", 10);
        admin.execute("ALTER TABLE notes EXCHANGE PARTITION old WITH TABLE leaving");

        assertThat(compare("leaving", job, certify(job, "SELECT n AS id, 'note ' || n AS body FROM range(6) r(n)"))
                        .rows())
                .isEqualTo(6);
    }
}
