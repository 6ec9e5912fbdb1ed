package shardproof.input.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Engine;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.row.Encoder;
import shardproof.row.Values;
import tools.jackson.databind.JsonNode;

class PostgresTest extends DatabaseContract {
    private static final String TYPES = """
            CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree;
            CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy', 'angry', 'calm', 'bored');
            CREATE DOMAIN feeling AS mood; CREATE DOMAIN amount AS numeric(10, 2); CREATE DOMAIN pair AS int[];
            CREATE TYPE place AS (y text, gone int, x int[]); ALTER TYPE place DROP ATTRIBUTE gone;
            CREATE TYPE peer AS (host inet, note xml, port int)
            """;

    @Override
    Product product() {
        return Product.POSTGRES;
    }

    @Test
    void everyTypeHashesAsItsExportDoesAndHasTheChecksumThatTheServerComputes() throws Exception {
        admin.execute(TYPES);
        TableContent content = assertHashesAsExported(TypeCase.parse("""
                bool | true | bool | true
                int2 | -32768 | int | (-32768)::SMALLINT
                int4 | -2147483648 | int | (-2147483648)::INT
                int8 | 9223372036854775807 | int | 9223372036854775807
                int4 | 1 | bool | true
                int8 | 1200 | decimal | 1200.00
                int4 | 7 | string | '7'
                oid | 4294967295 | int | 4294967295
                numeric | -12.50 | decimal | -12.5
                numeric | 0 | decimal | 0.000
                numeric | 0.00001 | decimal | 0.00001
                numeric | 1e30 | int | '1000000000000000000000000000000'
                numeric | 12345678901234567890.123456789 | decimal | 12345678901234567890.123456789
                numeric | 'NaN' | decimal | 'NaN'
                numeric | '-Infinity' | decimal | '-Infinity'
                numeric(6, 3) | 1.5 | string | '1.500'
                float4 | 0.1 | float | 0.1::FLOAT
                float8 | '-0' | float | '-0.0'::DOUBLE
                float8 | 'NaN' | float | 'NaN'::DOUBLE
                money | 12.34 | decimal | 12.34
                money[] | '{1.5}' | list<decimal> | [1.5]
                text | 'é😀' | string | 'é😀'
                text | '' | string | ''
                text | '2024-01-01 00:00:00' | timestamp | TIMESTAMP '2024-01-01'
                varchar(9) | 'a ' | string | 'a '
                char(3) | 'a' | string | 'a  '
                name | 'n' | string | 'n'
                "char" | 'c' | string | 'c'
                citext | 'MiXed' | string | 'MiXed'
                bytea | '\\x00ff' | bytes | unhex('00ff')
                uuid | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197' | uuid | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197'::UUID
                uuid | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197' | string | '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197'
                date | '1969-12-31' | date | DATE '1969-12-31'
                date | '0044-03-15 BC' | date | '0044-03-15 BC'
                date | 'infinity' | date | 'infinity'::DATE
                time | '24:00:00' | time | '24:00:00'
                time | '01:02:03.000004' | time | TIME '01:02:03.000004'
                timetz | '01:02:03+05:45' | string | '01:02:03+05:45'
                timestamp | '1500-01-01 00:00:00.000001' | timestamp | TIMESTAMP '1500-01-01 00:00:00.000001'
                timestamp | '294276-12-31 23:59:59.999999' | timestamp | '294276-12-31 23:59:59.999999'
                timestamptz | '2024-06-01 12:00:00.5+02' | timestamp | TIMESTAMPTZ '2024-06-01 10:00:00.5+00'
                timestamptz | '-infinity' | timestamp | '-infinity'::TIMESTAMP
                timestamptz | '2024-06-01 12:00:00+02' | string | '2024-06-01 10:00:00+00'
                interval | '14 months 3 days 0.004 seconds' | interval | INTERVAL '14 months 3 days 4 milliseconds'
                interval | '-1 day +2562047788 hours' | interval | 'P-1DT2562047788H'
                interval | 'infinity' | interval | 'infinity'
                interval | '1 day' | string | '1 day'
                json | '{"b":1,  "a":2}' | json | '{"b":1,  "a":2}'
                jsonb | '{"b": 1.50, "aa": [null]}' | jsonb | '{"aa":[null],"b":1.5}'
                jsonb | 'null' | jsonb | 'null'
                xml | '<a>b</a>' | string | '<a>b</a>'
                xml | '<?xml version="1.0"?><a/>' | string | '<?xml version="1.0"?><a/>'
                xml[] | ARRAY['<?xml version="1.0"?><a/>'::xml, NULL] | list<string> | ['<?xml version="1.0"?><a/>', NULL]
                box[] | '{(1,1),(0,0);(2,2),(1,1)}' | list<string> | ['(1,1),(0,0)', '(2,2),(1,1)']
                peer | ROW('10.0.0.1', '<?xml version="1.0"?>', 80) | struct<host: string, note: string, port: int> | {'host': '10.0.0.1', 'note': '<?xml version="1.0"?>', 'port': 80}
                peer[] | ARRAY[ROW('::1', 'a', NULL)::peer, NULL] | list<struct<host: string, note: string, port: int>> | [{'host': '::1', 'note': 'a', 'port': NULL::INT}, NULL]
                mood | 'ok' | string | 'ok'
                feeling | 'sad' | string | 'sad'
                amount | 1.5 | decimal | 1.5
                inet | '10.0.0.1' | string | '10.0.0.1'
                cidr | '10.0.0.0/8' | string | '10.0.0.0/8'
                macaddr | '08002b010203' | string | '08:00:2b:01:02:03'
                bit(3) | '101' | string | '101'
                point | '(0.30000000000000004,1)' | string | '(0.30000000000000004,1)'
                tsvector | 'b a' | string | '''a'' ''b'''
                ltree | 'a.b' | string | 'a.b'
                int4range | '[1,3]' | string | '[1,4)'
                tstzrange | '[2024-01-01,)' | string | '["2024-01-01 00:00:00+00",)'
                int[] | '{1,NULL}' | list<int> | [1, NULL]
                int[] | '{}' | list<int> | []::INT[]
                int[] | '{{1,2},{3,4}}' | list<list<int>> | [[1, 2], [3, 4]]
                pair[] | ARRAY['{1}'::pair, '{2,3}'::pair] | list<list<int>> | [[1], [2, 3]]
                text[] | '{"a,b","NULL",""}' | list<string> | '{"a,b","NULL",""}'
                text[] | '{a}' | string | '{a}'
                mood[] | '{ok,sad}' | list<string> | ['ok', 'sad']
                inet[] | '{10.0.0.1,NULL}' | list<string> | ['10.0.0.1', NULL]
                jsonb[] | ARRAY['1.0'::jsonb] | list<jsonb> | ['1']
                hstore | 'bb=>NULL, c=>1' | map<string, string> | MAP {'c': '1', 'bb': NULL}
                place | ROW('a', '{1}') | struct<x: list<int>, y: string> | {'y': 'a', 'x': [1]}
                place | ROW(NULL, NULL) | string | '(,)'
                """));

        assertThat(runScript(deleteScript(content))).isZero();
        assertThat(admin.values("SELECT id FROM every_type")).isEmpty();
    }

    @Test
    void randomValuesEqualTheTextThatTheServerPrints() throws Exception {
        admin.execute("""
                SELECT setseed(0.46);
                CREATE TABLE sample AS SELECT id,
                  round(((random() - 0.5) * 10 ^ (random() * 40 - 10))::numeric, (random() * 30)::int - 5) AS decimal,
                  date '2000-01-01' + (random() * 4e6 - 2e6)::int AS date,
                  timestamptz '2000-01-01' + (random() - 0.5) * interval '8000 years' AS timestamp,
                  time '00:00' + random() * interval '1 day' AS time,
                  make_interval(0, (random() * 99)::int - 50, 0, (random() * 99)::int - 50, 0, 0, (random() - 0.5) * 1e7) AS interval
                FROM generate_series(1, 2000) id;
                ALTER TABLE sample ADD PRIMARY KEY (id)
                """);
        Job job = job("decimal: decimal, date: date, timestamp: timestamp, time: time, interval: interval");
        database.close();
        database = open(url("reader", "127.0.0.1", "?sslmode=disable"), DatabaseServer.PASSWORD, LIMITS);
        sliceRows = 5000;

        List<List<String>> printed =
                admin.rows("SELECT " + Sql.list(job.columns(), column -> "s.\"" + column.name() + "\"::text")
                        + " FROM sample s ORDER BY s.id");
        for (List<String> row : printed) {
            for (int index = 0; index < row.size(); index++) {
                Column column = job.columns().get(index);
                byte[] text = row.get(index).getBytes(UTF_8);
                var encoder = new Encoder();
                encoder.putText(column, text, 0, text.length);
                row.set(index, Values.text(column, encoder.toByteArray()));
            }
        }
        assertThat(read("sample", job)).hasSize(2000).isEqualTo(printed);
    }

    @Test
    void theServerOrdersEveryKindOfKeyAlikeForTheReaderAndTheScript() throws Exception {
        admin.execute(TYPES);
        admin.execute("CREATE COLLATION words (provider = icu, locale = 'en-u-kn')");
        Map<String, String> keys = Map.ofEntries(
                Map.entry("text COLLATE words", "'a10', 'B', 'a9', 'ä', 'Z', '_b'"),
                Map.entry("varchar(20)", "'', '''', '\\', '$guard$', E'\\n\\\\q', '😀?'"),
                Map.entry("char(3)", "'a', 'ab', 'abc', 'b', 'bc', 'bcd'"),
                Map.entry("citext", "'a', 'B', 'c', 'D', 'e', 'F'"),
                Map.entry("feeling", "'sad', 'ok', 'happy', 'angry', 'calm', 'bored'"),
                Map.entry("bytea", "'', '\\x00', '\\x5c', '\\x7f', '\\x80', '\\xff'"),
                Map.entry("float8", "0.1, 0.3, 0.30000000000000004, 0.3000000000000001, 'Infinity', 'NaN'"),
                Map.entry("float4", "0.1, 0.2, 0.3, 1234567, 1234568, 1234569"),
                Map.entry(
                        "timestamptz",
                        "'-infinity', '1000-01-01', '2024-10-27 00:30', '2024-10-27 01:30', '2024-10-27 01:30:00.000001', 'infinity'"),
                Map.entry("interval", "'-1 day -1 hour', '-1 day +1 hour', '0', '1 hour', '1 mon', '1 year'"),
                Map.entry("inet", "'9.0.0.1', '10.0.0.1', '10.0.0.0/8', '::1', '::2', '200.0.0.1'"),
                Map.entry("pair", "'{}', '{1}', '{1,NULL}', '{2}', '{10}', '{10,1}'"),
                Map.entry("place", "'(a,{1})', '(a,{2})', '(b,{1})', '(b,)', '(c,{})', '(,)'"));
        for (Map.Entry<String, String> key : keys.entrySet()) {
            admin.execute("CREATE TABLE source (k %s); INSERT INTO source SELECT unnest(ARRAY[%s]::%s[])"
                    .formatted(key.getKey(), key.getValue(), key.getKey().replace(" COLLATE words", "")));
            for (String primaryKey : List.of("k", "k, n", "n, k")) {
                int copies = primaryKey.equals("k") ? 1 : 9;
                admin.execute(
                        "CREATE TABLE keyed AS SELECT k, n FROM source, generate_series(1, %d) n; ALTER TABLE keyed ADD PRIMARY KEY (%s)"
                                .formatted(copies, primaryKey));
                TableContent content = assertSlicesCoverEachRowOnce("keyed", 6 * copies);
                assertThat(runScript(dropScript(content))).as("%s", key).isZero();
            }
            admin.execute("DROP TABLE source");
        }
    }

    /** If the range's index were chosen, every slice would read all rows of the range. */
    @Test
    void aSliceOfALongKeyIsReadThroughThatKey() throws Exception {
        admin.execute("""
                CREATE TABLE events AS SELECT id, CASE WHEN id % 2 = 0 THEN 500 ELSE id % 1000 END AS tenant, id AS sent
                FROM generate_series(1, 100000) id;
                ALTER TABLE events ADD PRIMARY KEY (tenant, id); CREATE INDEX ON events (sent); ANALYZE events
                """);
        database.close();
        database = open(url("reader", "127.0.0.1", "?sslmode=disable"), DatabaseServer.PASSWORD, LIMITS);
        sliceRows = 20;
        var selection = new RowSelection(database.inspect("events"), new Job.Range("sent", "50000", "52000"));
        Dialect dialect = Dialect.of(Engine.POSTGRESQL);
        List<KeySlice> slices = database.slices(selection, sliceRows);

        long visited = 0;
        admin.execute("BEGIN; " + String.join("; ", PostgresSql.SETTINGS));
        for (KeySlice slice : slices) {
            String plan = admin.values("EXPLAIN (ANALYZE, FORMAT json) SELECT * FROM events t WHERE "
                            + dialect.where(selection, slice))
                    .getFirst();
            visited += Json.MAPPER.readTree(plan).findValues("Rows Removed by Filter").stream()
                    .mapToLong(JsonNode::asLong)
                    .sum();
        }
        assertThat(slices).hasSize(100);
        assertThat(visited).as("less than the whole table once").isLessThan(100_000);
    }

    @Test
    void valuesThatNoListOrNumberHoldsAreInvalid() throws Exception {
        admin.execute("CREATE TABLE odd (id int PRIMARY KEY, tags int[], total numeric); INSERT INTO odd VALUES (1)");
        Job job = job("tags: list<int>, total: int");
        for (String values :
                List.of("'[0:1]={1,2}', 1", "'{{1},{2}}', 1", "'{}', 1.5", "'{}', 'NaN'", "'{}', 1e5000")) {
            admin.execute("UPDATE odd SET (tags, total) = (" + values + ")");
            assertRefused(Code.VALUE_INVALID, () -> compare("odd", job, new Digest(1, 0, 0)));
        }
    }

    @Test
    void aChangeOfNothingButAnXmlDeclarationStopsTheScript() throws Exception {
        admin.execute("CREATE TABLE pages (id int PRIMARY KEY, page xml); INSERT INTO pages VALUES (1, '<a/>')");
        String script = deleteScript(assertSlicesCoverEachRowOnce("pages", 1));
        admin.execute("UPDATE pages SET page = '<?xml version=\"1.0\"?><a/>'");
        assertThat(runScript(script)).isNotZero();
        assertThat(runScript(deleteScript(assertSlicesCoverEachRowOnce("pages", 1))))
                .isZero();
    }

    @Test
    void anArrayOfConvertedCompositesIsAListOnlyInItsPlainShape() throws Exception {
        admin.execute(
                "CREATE TYPE node AS (host inet); CREATE TABLE odd (id int PRIMARY KEY, nodes node[]); INSERT INTO odd VALUES (1, '{}')");
        Job job = job("nodes: 'list<struct<host: string>>'");
        assertThat(read("odd", job)).containsExactly(List.of("1", "[]"));
        for (String value : List.of("{{(::1)}}", "[0:0]={(::1)}")) {
            admin.execute("UPDATE odd SET nodes = '" + value + "'");
            assertRefused(Code.VALUE_INVALID, () -> compare("odd", job, new Digest(1, 0, 0)));
        }
    }

    @Test
    void anUnknownTypeIsRefusedByNameUnlessItIsNotCompared() throws Exception {
        createNotes();
        admin.execute("CREATE EXTENSION cube; ALTER TABLE notes ADD shape cube[]");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> read("notes", job("body: string, shape: string"))))
                .contains("shape", "cube");
        assertThat(read("notes", jobWithSource("body: string", "uncompared: [shape]")))
                .hasSize(10);

        admin.execute("ALTER TABLE notes ADD rights aclitem");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("notes")))
                .contains("aclitem");
    }

    @Test
    void rowSecurityIsRefusedEvenIfItComesLater() throws Exception {
        RowSelection selection = selectNotes();
        admin.execute("ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY half ON notes USING (id < 5)");

        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("notes")))
                .contains("row security");
        assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.checksum(selection, KeySlice.ALL));
        try (Database exempt = open(url("postgres", "127.0.0.1", "?sslmode=disable"), "", LIMITS)) {
            assertThat(exempt.checksum(selection, KeySlice.ALL).rows()).isEqualTo(10);
        }
    }

    @Test
    void partitionsAreReadAndOtherRelativesAreRefusedByName() throws Exception {
        createNotes();
        admin.execute("""
                CREATE TABLE parted (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
                CREATE TABLE low (body text, id int NOT NULL);
                ALTER TABLE parted ATTACH PARTITION low FOR VALUES FROM (0) TO (6);
                CREATE TABLE high PARTITION OF parted DEFAULT;
                INSERT INTO parted TABLE notes;
                CREATE TABLE heir (own text) INHERITS (notes);
                CREATE MATERIALIZED VIEW kept AS TABLE notes;
                CREATE FOREIGN DATA WRAPPER nothing; CREATE SERVER nowhere FOREIGN DATA WRAPPER nothing;
                CREATE FOREIGN TABLE far (id int) SERVER nowhere
                """);

        assertSlicesCoverEachRowOnce("parted", 10);
        assertSlicesCoverEachRowOnce("PUBLIC.\"low\"", 6);
        Map.of("notes", "inheriting table heir", "kept", "materialized view", "far", "foreign table")
                .forEach((table, cause) -> assertThat(
                                assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect(table)))
                        .contains(cause));
    }

    @Test
    void aColumnThatTheRoleCannotReadIsNotOverlooked() throws Exception {
        Job job = createNotes();
        admin.execute(
                "ALTER TABLE notes ADD secret text; REVOKE SELECT ON notes FROM reader; GRANT SELECT (id, body) ON notes TO reader");

        assertThat(assertRefused(Code.COLUMNS_DIFFER, () -> read("notes", job))).contains("secret");
        assertRefused(Code.CREDENTIALS, () -> read("notes", jobWithSource("body: string", "uncompared: [secret]")));
    }

    @Test
    void aRowThatADamagedIndexHidesIsMissed() throws Exception {
        Job job = createNotes();
        admin.execute("UPDATE pg_index SET indisready = false WHERE indrelid = 'notes'::regclass");
        try (Connection fresh = server.admin(name)) {
            new Sql(fresh).execute("INSERT INTO notes VALUES (10, 'note 10')");
        }
        admin.execute("UPDATE pg_index SET indisready = true WHERE indrelid = 'notes'::regclass");
        String export = "SELECT n AS id, 'note ' || n AS body FROM range(%d) r(n)";
        Digest without = certify(job, export.formatted(10));
        Digest with = certify(job, export.formatted(11));

        assertRefused(Code.DATABASE_DIFFERS, () -> compare("notes", job, without));
        assertRefused(Code.ROW_COUNT, () -> compare("notes", job, with));
        admin.execute("REINDEX TABLE notes");
        assertThat(compare("notes", job, with).rows()).isEqualTo(11);
    }

    @Test
    void aTableThatIsRewrittenWhileTheReaderWaitsDoesNotLookEmpty() throws Exception {
        RowSelection selection = selectNotes();
        SliceSum before = database.checksum(selection, KeySlice.ALL);
        admin.execute("BEGIN; ALTER TABLE notes ALTER body TYPE text USING body || ''");

        FutureTask<SliceSum> read = inBackground(() -> database.checksum(selection, KeySlice.ALL));
        await(admin, "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'notes'::regclass");
        admin.execute("COMMIT");

        assertThat(read.get()).isEqualTo(before);
    }

    @Test
    void aPausedReplicaCanPassButThenThePrimaryKeepsItsRows() throws Exception {
        Job job = createNotes();
        Digest certified = certify(job, "SELECT n AS id, 'note ' || n AS body FROM range(10) r(n)");
        ServerPosition primary = database.position();
        try (DatabaseServer replica = server.replica();
                Connection standby = replica.admin(name)) {
            new Sql(standby).execute("SELECT pg_wal_replay_pause()");
            await(new Sql(standby), "SELECT 1 WHERE pg_get_wal_replay_pause_state() = 'paused'");
            admin.execute("INSERT INTO notes VALUES (-1, 'only on the primary')");
            database.close();
            database = open(
                    "postgresql://reader@127.0.0.1:" + replica.port + "/" + name + "?sslmode=require",
                    DatabaseServer.PASSWORD,
                    LIMITS);

            TableContent content = compare("notes", job, certified);

            assertThat(database.position().identifier()).isEqualTo(primary.identifier());
            assertThat(List.of(primary.readOnly(), database.position().readOnly()))
                    .containsExactly(false, true);
            assertThat(runScript(deleteScript(content))).isNotZero();
            assertThat(admin.values("SELECT id FROM notes")).hasSize(11);
        }
    }

    @Test
    void textIsReadAsUtf8OnlyFromEncodingsThatConvertWithoutLoss() throws Exception {
        for (String encoding : List.of("LATIN1", "EUC_JP")) {
            String other = name + "_" + encoding.toLowerCase(Locale.ROOT);
            admin.execute("CREATE DATABASE " + other + " TEMPLATE template0 ENCODING " + encoding);
            try (Connection owner = server.admin(other)) {
                new Sql(owner)
                        .execute(
                                "CREATE TABLE notes (id int PRIMARY KEY, \"é\" text); INSERT INTO notes VALUES (1, 'é'); GRANT SELECT ON notes TO reader");
            }
            database.close();
            database = open(
                    url("reader", "127.0.0.1", "?sslmode=disable").replace("/" + name, "/" + other),
                    DatabaseServer.PASSWORD,
                    LIMITS);
            if (encoding.equals("LATIN1")) {
                Job job = job("é: string");
                String script = deleteScript(compare("notes", job, certify(job, "SELECT 1 AS id, 'é' AS \"é\"")));
                assertThat(Result.of(server.psql(other, Files.writeString(root.resolve("latin.sql"), script)))
                                .expect(0)
                                .err())
                        .contains("deleted 1 rows");
            } else {
                assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("notes")))
                        .contains(encoding);
            }
        }
    }

    private int runScript(String script) throws Exception {
        Result result = Result.of(server.psql(name, Files.writeString(root.resolve("script.sql"), script)));
        assertThat(result.err().lines().filter(line -> line.contains("ERROR")))
                .allMatch(line -> line.contains("shardproof:"));
        return result.exitCode();
    }
}
