package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.DatabaseUrl;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.row.Values;
import shardproof.scan.RowScanner;

/** What holds on every server. */
abstract class DatabaseContract extends OnDatabase {
    private static final String EXPORT = "SELECT n AS id, 'note ' || n AS body FROM range(10) r(n)";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "decimal | 501 | 00501 | 501::DECIMAL(9, 1)",
                "decimal | 1.1 | 1.10 | 1.1",
                "decimal | 49 | +49 | 49::DECIMAL(9, 1)",
                "bool | true | t | true",
                "timestamp | 2024-01-01 01:00:00 | 2024-01-01 10:00:00+09 | TIMESTAMP '2024-01-01 01:00:00'",
                "timestamp | 2024-01-01 01:00:00 | 2024-01-01T01:00:00Z | TIMESTAMP '2024-01-01 01:00:00'",
                "timestamp | 2024-01-01 01:00:00 | 2024-01-01T01:00:00 | TIMESTAMP '2024-01-01 01:00:00'",
                "jsonb | 1.5 | 1.50 | 1.5::VARCHAR"
            })
    void textIsReadAsAnotherTypeOnlyIfItsSpellingSurvives(String type, String exact, String lossy, String exported)
            throws Exception {
        admin.execute(
                "CREATE TABLE codes (id int PRIMARY KEY, code text); INSERT INTO codes VALUES (1, '" + exact + "')");
        Job job = job("code: " + type);
        Digest certified = certify(job, "SELECT 1 AS id, " + exported + " AS code");
        assertThat(compare("codes", job, certified).rows()).isOne();

        admin.execute("UPDATE codes SET code = '" + lossy + "'");
        assertRefused(Code.VALUE_INVALID, () -> compare("codes", job, certified));
    }

    @Test
    void twoJsonValuesAreNeverOneBoolAndTheRefusalNamesTheKey() throws Exception {
        admin.execute("CREATE TABLE flags (id int PRIMARY KEY, flag " + (postgres() ? "jsonb" : "json")
                + "); INSERT INTO flags VALUES (7, 'true')");
        Job job = job("flag: bool");
        Digest certified = certify(job, "SELECT 7 AS id, true AS flag");
        assertThat(compare("flags", job, certified).rows()).isOne();

        admin.execute("UPDATE flags SET flag = '1'");
        assertThat(assertRefused(Code.VALUE_INVALID, () -> compare("flags", job, certified)))
                .contains("id='7'");
        admin.execute("UPDATE flags SET flag = '{}'");
        assertRefused(Code.VALUE_INVALID, () -> compare("flags", job("flag: list<int>"), certified));
    }

    @Test
    void theSourcesUnitsAndNullsReachItsTable() throws Exception {
        admin.execute(
                ("CREATE TABLE counts (id int PRIMARY KEY, made bigint, day int, born date, took timestamp NULL, bits @, raw @);"
                                + " INSERT INTO counts VALUES (1, -1700000000123, 3, '2024-01-01', '1970-01-01 01:02:03', 'ab', 'none')")
                        .replace("@", postgres() ? "bytea" : "blob"));
        Job job = jobWithSource(
                "made: timestamp, day: date, born: int, took: time, bits: int, raw: bytes",
                "units: {made: millis, day: days, born: year, took: since-1970, bits: little-endian}, nulls: {raw: none}");
        Digest certified = certify(
                job,
                "SELECT 1 AS id, -1700000000123 AS made, 3 AS day, DATE '2024-01-01' AS born,"
                        + " TIMESTAMP '1970-01-01 01:02:03' AS took, 'ab'::BLOB AS bits, 'none'::BLOB AS raw");
        assertThat(compare("counts", job, certified).rows()).isOne();

        admin.execute("UPDATE counts SET made = made + 1");
        assertRefused(Code.DATABASE_DIFFERS, () -> compare("counts", job, certified));
    }

    @Test
    void theServerLooksUpAKeyThatIsNotItsPrimaryKey() throws Exception {
        admin.execute("""
                CREATE TABLE visits (id int PRIMARY KEY, who varchar(9), day date);
                INSERT INTO visits VALUES (1, 'é''s', '2024-01-01'), (2, 'é''s', '2024-01-02'), (3, 'bob', '2024-01-02')
                """);
        admin.execute("INSERT INTO visits VALUES (4, concat(left('\\\\', 1), 'xbarnes'), '2024-01-02')");
        Job job = job("who: string, day: date");
        List<Integer> fetched = new ArrayList<>();

        for (String who : List.of("é's", "\\x5cxbarnes")) {
            KeyLookup.read(
                    database,
                    "visits",
                    Map.of("who", who, "day", "2024-01-02"),
                    job.columns(),
                    ReadOptions.of(job, 0),
                    null,
                    batch -> fetched.add(batch.size()));
        }

        assertThat(fetched).containsExactly(1, 1);
    }

    @Test
    void theCertifiedContentPassesAndAnyOtherDiffers() throws Exception {
        Job job = createNotes();
        Digest certified = certify(job, EXPORT);

        TableContent content = compare("notes", job, certified);
        assertThat(content.slices()).map(SliceSum::rows).containsExactly(4L, 4L, 2L);
        assertThat(database.position().identifier()).isNotEmpty();
        assertThat(compare("notes", job, certified).slices()).isEqualTo(content.slices());

        for (String change : List.of(
                "UPDATE notes SET body = 'Note 5' WHERE id = 5",
                "UPDATE notes SET body = NULL WHERE id = 5",
                "UPDATE notes SET id = 50 WHERE id = 5",
                "INSERT INTO notes VALUES (-1, 'late')",
                "DELETE FROM notes WHERE id = 9")) {
            admin.execute(change);
            assertRefused(Code.DATABASE_DIFFERS, () -> compare("notes", job, certified));
            admin.execute("DROP TABLE notes");
            createNotes();
        }
        admin.execute("DELETE FROM notes");
        assertRefused(Code.SOURCE_ABSENT, () -> compare("notes", job, certified));
    }

    @Test
    void anExportThatRoundedFloatsDiffersThoughItsCountMatches() throws Exception {
        admin.execute("CREATE TABLE prices (id int PRIMARY KEY, price float4)");
        admin.execute("INSERT INTO prices VALUES (1, 1234567), (2, 1234568)");
        Job job = job("price: float");
        String export = "SELECT id, price::FLOAT AS price FROM (VALUES (1, %d), (2, %d)) v(id, price)";

        Digest rounded = certify(job, export.formatted(1234570, 1234570));
        assertRefused(Code.DATABASE_DIFFERS, () -> compare("prices", job, rounded));
        assertThat(compare("prices", job, certify(job, export.formatted(1234567, 1234568)))
                        .rows())
                .isEqualTo(2);
    }

    @Test
    void aChangeAltersOnlyItsOwnSlicesChecksumEvenInAColumnThatIsNotCompared() throws Exception {
        createNotes();
        admin.execute("ALTER TABLE notes ADD seen int");
        Job job = jobWithSource("body: string", "uncompared: [seen]");
        Digest certified = certify(job, EXPORT);
        List<SliceSum> before = compare("notes", job, certified).slices();

        admin.execute("UPDATE notes SET seen = 1 WHERE id = 5");

        assertThat(compare("notes", job, certified).slices())
                .startsWith(before.get(0))
                .endsWith(before.get(2))
                .doesNotContain(before.get(1));
    }

    @Test
    void aSecondReadGivesTheChosenRowsAndMustFindTheSameChecksum() throws Exception {
        Job job = createNotes();
        RowSelection selection = RowSelection.of(database.inspect("notes"), job, 0);
        var rows = new SliceRows(database, selection, KeySlice.ALL);
        var role = new FileRole.Data(0, 0, Map.of());
        List<Long> fingerprints = new ArrayList<>();
        List<Long> hashes = new ArrayList<>();
        List<Object> chosen = new ArrayList<>();
        try (RowScanner scanner = scanner(job)) {
            scanner.scan(rows, role, RowReader.RowGroups.ALL, null, batch -> {
                fingerprints.add(batch.keyFingerprints()[7]);
                hashes.add(batch.hashes()[14]);
            });
            RowScanner.RowFilter seventh = (_, fingerprint) -> fingerprints.contains(fingerprint);
            scanner.scan(
                    rows,
                    role,
                    RowReader.RowGroups.ALL,
                    seventh,
                    batch -> chosen.addAll(
                            List.of(batch.size(), Values.text(job.typeOf("id"), batch.key(0)), batch.hashes()[0])));
            assertThat(chosen).containsExactly(1, "7", hashes.getFirst());

            admin.execute("UPDATE notes SET body = '' WHERE id = 2");
            assertThatThrownBy(() -> scanner.scan(rows, role, RowReader.RowGroups.ALL, seventh, _ -> {}))
                    .isInstanceOfSatisfying(
                            FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.FILE_CHANGED));
        }
    }

    @Test
    void manyRowsAndLargeOnesSpanBatches() throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY, body " + (postgres() ? "text" : "longtext") + ")");
        String body = "repeat('x', CASE WHEN n % 1000 = 7 THEN 700000 ELSE n % 50 END)";
        admin.execute("INSERT INTO notes SELECT n, " + body + " FROM ("
                + String.join(
                        " UNION ALL ",
                        IntStream.range(0, 3)
                                .mapToObj(k -> "SELECT " + k * 1000 + " + a.d * 100 + b.d * 10 + c.d AS n FROM "
                                        + digits("a") + ", " + digits("b") + ", " + digits("c"))
                                .toList())
                + ") numbers");
        Job job = job("body: string");
        database.close();
        database = open(url("reader", "127.0.0.1", "?sslmode=disable"), DatabaseServer.PASSWORD, LIMITS);
        sliceRows = 2500;

        assertThat(compare("notes", job, certify(job, "SELECT n AS id, " + body + " AS body FROM range(3000) r(n)"))
                        .slices())
                .map(SliceSum::rows)
                .containsExactly(2500L, 500L);
    }

    @Test
    void theServerSelectsExactlyTheRowsOfTheRange() throws Exception {
        admin.execute("CREATE TABLE events (id int PRIMARY KEY, day date, local_time "
                + (postgres() ? "timestamp" : "datetime(6)") + ", instant "
                + (postgres() ? "timestamptz" : "timestamp(6) NULL") + ")");
        admin.execute("INSERT INTO events VALUES (5, NULL, NULL, NULL), "
                + Sql.list(
                        List.of(1, 2, 3, 4),
                        n -> "(%d, '2024-01-0%1$d', '2024-01-01 00:00:00.00000%1$d', '2024-01-01 00:00:00.00000%1$d')"
                                .formatted(n)));
        Map<String, String> selected = Map.of(
                "id, from: 2, before: 4", "23",
                "id, from: -99999999999999999999, before: 99999999999999999999", "12345",
                "day, from: 2024-01-02, before: 2024-01-04", "23",
                "day, from: -infinity, before: infinity", "1234",
                "day, from: -0044-03-15, before: +12000-01-01", "1234",
                "local_time, from: '2024-01-01T00:00:00.000001001Z', before: '2024-01-01T00:00:00.000003001Z'", "23",
                "instant, from: '2024-01-01T01:00:00.000001999+01:00', before: '2024-01-01T00:00:00.000004Z'", "23",
                "instant, from: '1900-01-01T00:00:00Z', before: '2100-01-01T00:00:00Z'", "1234",
                "instant, before: '2024-01-01T00:00:00.000002Z'", "1");
        for (Map.Entry<String, String> range : selected.entrySet()) {
            Job job = job(
                    "day: date, local_time: timestamp, instant: timestamp", "range: {column: " + range.getKey() + "}");
            assertThat(String.join(
                            "",
                            read("events", job).stream()
                                    .map(List::getFirst)
                                    .sorted()
                                    .toList()))
                    .as(range.getKey())
                    .isEqualTo(range.getValue());
            assertThat(database.count(RowSelection.of(database.inspect("events"), job, 0)))
                    .isEqualTo(range.getValue().length());
        }
    }

    @Test
    void aRangeOverTextIsRefused() throws Exception {
        createNotes();
        Job job = job("body: date", "range: {column: body, before: 2024-01-01}");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> read("notes", job)))
                .contains("body");
    }

    @Test
    void columnsAreMatchedAsInAFile() throws Exception {
        createNotes();
        assertThat(assertRefused(Code.COLUMNS_DIFFER, () -> read("notes", job("text: string"))))
                .contains("body", "text");
        assertThat(assertRefused(Code.VALUE_INVALID, () -> read("notes", job("body: float"))))
                .contains("body");
        Job unparsed = job("body: uuid");
        assertThat(assertRefused(Code.VALUE_INVALID, () -> compare("notes", unparsed, new Digest(10, 0, 0))))
                .contains("body")
                .doesNotContain("note 0");

        Job job = jobWithSource(
                "text: string, tag: string, rank: int",
                "names: {text: body}, nulls: {text: note 1}",
                "optional: [tag]",
                "defaults: {rank: 7}");
        assertThat(read("notes", job)).contains(List.of("0", "note 0", "NULL", "7"), List.of("1", "NULL", "NULL", "7"));
    }

    @Test
    void whatIsNoTableWithAPrimaryKeyIsRefusedByName() throws Exception {
        createNotes();
        admin.execute("CREATE VIEW recent AS SELECT * FROM notes; CREATE TABLE heap (id int NOT NULL UNIQUE)");

        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("recent")))
                .contains("recent", "view");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("heap")))
                .contains("heap", "primary key");
        for (String absent : List.of("nothing", "notes; DROP TABLE notes", "a.b.c.d", "")) {
            assertRefused(Code.SOURCE_ABSENT, () -> database.inspect(absent));
        }
        assertThat(database.inspect("notes").primaryKey()).containsExactly("id");
    }

    @Test
    void aChangedDefinitionIsNoticedByEveryRead() throws Exception {
        RowSelection selection = selectNotes();
        admin.execute("ALTER TABLE notes ADD late int");
        assertRefused(Code.FILE_CHANGED, () -> database.checksum(selection, KeySlice.ALL));
        admin.execute("DROP TABLE notes");
        assertRefused(Code.SOURCE_ABSENT, () -> database.checksum(selection, KeySlice.ALL));
    }

    @Test
    void uncommittedRowsAreNotRead() throws Exception {
        RowSelection selection = selectNotes();
        admin.execute("BEGIN; INSERT INTO notes VALUES (77, 'never')");
        assertThat(database.checksum(selection, KeySlice.ALL).rows()).isEqualTo(10);
    }

    @Test
    void aLockedTableIsAnOutageThatPasses() throws Exception {
        RowSelection selection = selectNotes();
        var impatient = new ReadLimits(Duration.ofSeconds(1), LIMITS.statementTimeout());
        try (Database reader =
                        open(url("reader", "127.0.0.1", "?sslmode=require"), DatabaseServer.PASSWORD, impatient);
                Connection other = server.admin(name)) {
            new Sql(other).execute(postgres() ? "BEGIN; LOCK TABLE notes" : "LOCK TABLES notes WRITE");
            assertRefused(Code.STORE_UNAVAILABLE, () -> reader.checksum(selection, KeySlice.ALL));
            new Sql(other).execute(postgres() ? "COMMIT" : "UNLOCK TABLES");
            assertThat(reader.checksum(selection, KeySlice.ALL).rows()).isEqualTo(10);
        }
    }

    @Test
    void aReadThatTheServerEndsMidwayCountsForNothing() throws Exception {
        RowSelection selection = selectLarge();
        int[] seen = {0};

        assertRefused(
                Code.STORE_UNAVAILABLE,
                () -> database.read(selection, KeySlice.ALL, List.of(), _ -> {
                    if (seen[0]++ == 0) {
                        cancelTheReader();
                    }
                }));

        assertThat(seen[0]).isBetween(1, 999);
        assertThat(database.checksum(selection, KeySlice.ALL).rows()).isEqualTo(1000);
    }

    @Test
    void aConnectionEndsWithItsLeaseAndItsRowsCountForNothing() throws Exception {
        RowSelection selection = selectLarge();
        database.close();
        var lease = new ConnectionLease(System.nanoTime(), ConnectionLease.TERM);
        var ended = new FutureTask<>(() -> {
            lease.end();
            return awaitNoReader();
        });

        assertThatThrownBy(() -> database.under(lease).read(selection, KeySlice.ALL, List.of(), _ -> ended.run()))
                .isInstanceOf(CancellationException.class);

        ended.get();
        lease.renew(System.nanoTime());
        assertThatThrownBy(database::position).isInstanceOf(CancellationException.class);
    }

    @Test
    void theServerDropsAReaderThatIsPaused() throws Exception {
        RowSelection selection = selectLarge();
        database.close();
        database = open(url("reader", "127.0.0.1", "?sslmode=require"), DatabaseServer.PASSWORD, IMPATIENT);
        var paused = new FutureTask<>(this::awaitNoReader);

        assertRefused(
                Code.STORE_UNAVAILABLE,
                () -> database.under(outlastingLease()).read(selection, KeySlice.ALL, List.of(), _ -> paused.run()));

        paused.get();
    }

    @Test
    void anErrorThatIsNotKnownToPassIsNoOutage() throws Exception {
        DatabaseTable table = selectNotes().table();
        assertRefused(
                Code.FILE_UNREADABLE,
                () -> database.find(
                        table, "t.id = (SELECT id FROM " + table.qualifiedName() + ")", List.of(), _ -> {}));
    }

    @Test
    void theServersCertificateIsVerifiedUnlessTheUrlSaysOtherwise() throws Exception {
        createNotes();
        String trusted = "?sslrootcert=" + server.certificate();
        for (String url : List.of(
                url("reader", "127.0.0.1", ""),
                url("reader", "127.0.0.1", "?sslmode=verify-ca"),
                url("reader", "127.0.0.1", "?sslrootcert=" + root.resolve("absent.pem")),
                url("reader", "localhost", trusted))) {
            assertRefused(Code.STORE_UNAVAILABLE, () -> inspectNotes(url, DatabaseServer.PASSWORD));
        }
        for (String url : List.of(
                url("reader", "127.0.0.1", trusted),
                url("reader", "localhost", trusted + "&sslmode=verify-ca"),
                url("reader", "localhost", "?sslmode=require"),
                url("reader", "127.0.0.1", "?sslmode=disable"))) {
            assertThat(inspectNotes(url, DatabaseServer.PASSWORD).name()).isEqualTo("notes");
        }
    }

    @Test
    void noLoginIsSentToAServerThatIsNotTrusted() {
        assertRefused(Code.STORE_UNAVAILABLE, () -> inspectNotes(url("reader", "127.0.0.1", ""), "wrong s3cret"));
    }

    @Test
    void aWrongOrAbsentPasswordIsRefusedAndNotShown() throws Exception {
        String url = url("reader", "127.0.0.1", "?sslmode=require");
        assertRefused(Code.CREDENTIALS, () -> inspectNotes(url, "wrong s3cret"));
        try (var without = new Database(DatabaseUrl.parse(url), Map.of(), LIMITS)) {
            assertThat(assertRefused(Code.CREDENTIALS, () -> without.inspect("notes")))
                    .contains("PASSFILE");
        }
    }

    Job createNotes() throws SQLException, IOException {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        admin.execute("INSERT INTO notes SELECT d, concat('note ', d) FROM " + digits("a"));
        return job("body: string");
    }

    RowSelection selectNotes() throws SQLException, IOException {
        Job job = createNotes();
        return RowSelection.of(database.inspect("notes"), job, 0);
    }

    private DatabaseTable inspectNotes(String url, String password) throws IOException {
        try (Database other = open(url, password, LIMITS)) {
            return other.inspect("notes");
        }
    }

    private RowSelection selectLarge() throws SQLException, IOException {
        admin.execute("CREATE TABLE large (id int PRIMARY KEY, body text)");
        admin.execute("INSERT INTO large SELECT a.d * 100 + b.d * 10 + c.d, repeat('x', 60000) FROM " + digits("a")
                + ", " + digits("b") + ", " + digits("c"));
        return new RowSelection(database.inspect("large"), null);
    }

    private Void awaitNoReader() throws Exception {
        String sessions = postgres()
                ? "pg_stat_activity WHERE usename = 'reader' AND datname"
                : "information_schema.processlist WHERE user = 'reader' AND db";
        await(admin, "SELECT count(*) FROM " + sessions + " = '" + name + "' HAVING count(*) = 0");
        return null;
    }

    private void cancelTheReader() {
        try {
            if (postgres()) {
                admin.execute(
                        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'reader' AND datname = '"
                                + name + "'");
            } else {
                for (String id : admin.values(
                        "SELECT id FROM information_schema.processlist WHERE user = 'reader' AND db = ?", name)) {
                    admin.execute("KILL QUERY " + id);
                }
            }
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private boolean postgres() {
        return product() == Product.POSTGRES;
    }

    private static String digits(String alias) {
        return "("
                + String.join(
                        " UNION ALL ",
                        IntStream.range(0, 10)
                                .mapToObj(d -> "SELECT " + d + " AS d")
                                .toList()) + ") " + alias;
    }
}
