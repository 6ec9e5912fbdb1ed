package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import shardproof.cli.Result;
import shardproof.format.csv.CsvFiles;
import shardproof.input.Inputs;

/** What PostgreSQL's COPY writes, held to the same table as its binary protocol gives it. */
class PostgresCsvTest extends OnNotes {
    /** Each line has a stored type, the job's type, and values. */
    private static final List<String[]> TYPES =
            """
            boolean | bool | true, false
            smallint | int | -32768, 0
            bigint | int | -9223372036854775808, 9223372036854775807
            oid | int | 4294967295
            numeric | decimal | 1.10, -0.000001, 1e100, 'NaN', 'Infinity', '-Infinity'
            numeric(20) | int | 18446744073709551615
            real | float | 0.1, 16777216, 1e-45, 3.4028235e38, '-0', 'NaN', 7.038531e-26
            double precision | float | 0.1, 1e23, 5e-324, 1.7976931348623157e308, '-0', '-Infinity', 2 ^ -44.0::float8
            text | string | '', ' a ', '"', '\\N', '\\.', E'a\\r\\nb\\r', 'a,b;c', E'\\t', 'NULL', U&'\\FEFF\\+01F600'
            varchar(9) | string | 'x '
            char(3) | string | 'x'
            mood | string | 'a,b'
            inet | string | '::1/64', '10.0.0.1'
            bit(3) | string | B'101'
            xml | string | '<a b="c"/>'
            point | string | '(1,2.5)'
            int4range | string | '[1,5)', 'empty'
            bytea | bytes | '', '\\x00ff22', 'a'
            uuid | uuid | '0b6e5a0e-0000-4000-8000-00000000abcd'
            date | date | '2024-02-29', '0044-03-15 BC', '5874897-12-31', 'infinity'
            time | time | '24:00:00', '00:00:00.000001'
            timestamp | timestamp | '2024-01-01 00:00:00.123456', '294276-12-31 23:59:59', '-infinity'
            timestamptz | timestamp | '2024-01-01 00:00:00.5+00', '1800-01-01 00:00:00+00', '0044-03-15 12:00:00+00 BC'
            interval | interval | '1 year 2 mons -3 days 04:05:06.789', '0', '-1000 hours'
            json | json | '{"a":  "b,\\"c"}', 'null'
            jsonb | jsonb | '{"b": [1.50, null], "a": "\\n"}', 'null', '""'
            int[] | list<int> | '{}', '{1,NULL}'
            int[][] | list<list<int>> | '{{1,2},{3,4}}'
            text[] | list<string> | '{"","NULL",NULL,"a\\"b","c\\\\d"," "}'
            real[] | list<float> | '{0.1,NaN,NULL}'
            double precision[] | list<float> | '{0.1,1e23,-Infinity}'
            bytea[] | list<bytes> | ARRAY['\\x00ff'::bytea]
            timestamptz[] | list<timestamp> | '{"2024-01-01 00:00:00+00"}'
            jsonb[] | list<jsonb> | ARRAY['{"a": 1}'::jsonb]
            """.lines().map(line -> line.split(" \\| ")).toList();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            all.csv | HEADER | {}
            all.csv.gz | HEADER, FORCE_QUOTE *, DELIMITER ';' | {delimiter: ";"}
            all.zst | NULL '\\N', DELIMITER E'\\t' | {header: false, delimiter: "\\t", nullText: '\\N'}
            """)
    void everyTypeIsReadAsTheTableHoldsIt(String file, String options, String dialect) throws Exception {
        admin.execute("CREATE TYPE mood AS ENUM ('a,b'); CREATE TABLE types (id serial PRIMARY KEY, %s)"
                .formatted(eachType("c%d %s", 0)));
        for (int column = 0; column < TYPES.size(); column++) {
            String[] type = TYPES.get(column);
            String values = type[0].endsWith("]")
                    ? "VALUES (" + type[2].replace("', '", "'), ('") + ")"
                    : "SELECT unnest(ARRAY[%s]::%s[])".formatted(type[2], type[0]);
            admin.execute("INSERT INTO types (c%d) %s".formatted(column, values));
        }
        admin.execute("""
                SELECT setseed(0.5);
                INSERT INTO types (c6, c7) SELECT random() * 10 ^ (n % 70 - 35), random() * 10 ^ (n % 600 - 300.0)::float8
                FROM generate_series(1, 3000) AS n;
                INSERT INTO types (c6, c7) SELECT 2 ^ (n % 120)::float8, 2 ^ n::float8 FROM generate_series(-1074, 1023) AS n;
                SET TimeZone = 'Europe/Amsterdam'; SET extra_float_digits = 1
                """);
        copy("types", "types/" + file, options);
        Files.writeString(jobFile, """
                name: types
                columns: {id: int, %s}
                key: [id]
                source: {database: '%s', table: types}
                archive: {path: types/, format: csv, csv: %s, units: {c6: float32, c29: float32}}
                """.formatted(eachType("c%d: '%s'", 1), address(), dialect));

        run("verify", jobFile).expect(0);

        admin.execute("UPDATE types SET c8 = NULL WHERE c8 = ''");
        copy("types", "types/" + file, options);
        admin.execute("UPDATE types SET c8 = '' WHERE id = (SELECT min(id) - 1 FROM types WHERE c8 = ' a ')");
        assertThat(run("verify", jobFile, "--json")
                        .expect(1)
                        .json()
                        .at("/shards/0/offenders")
                        .findValuesAsString("kind"))
                .containsExactly("altered");
    }

    @Test
    void anExportIsTakenFromInitToAnAuditOfItsBundle() throws Exception {
        admin.execute("CREATE TABLE posts (id int PRIMARY KEY, body text, score real)");
        addPosts("first", 1, 200);
        Result.run("init", root.resolve("exports"), root.resolve("history"), "--out", jobFile)
                .expect(0);
        assertThat(Result.run("plan", jobFile).expect(2).err()).contains("'rows'", "'database'");
        Files.writeString(
                jobFile,
                Files.readString(jobFile)
                        .replace("score: string", "score: float")
                        .replace(
                                "source:\n",
                                "source:\n  database: '%s'\n  table: posts\n  units: {score: float32}\n"
                                        .formatted(address()))
                        .replace("archive:\n", "archive:\n  live: true\n  units: {score: float32}\n"));
        Result.run("plan", jobFile).expect(0);

        releaseAndDelete("first");
        addPosts("late", 201, 210);
        releaseAndDelete("late");

        Path match = Files.writeString(root.resolve("left.csv"), "id\n7\n205\n");
        run("erase", jobFile, "--match", match, "--reason", "asked").expect(0);
        Files.delete(root.resolve("history/late.csv.gz"));
        copy("(" + posts(1, 210) + " WHERE n NOT IN (7, 205))", "history/first.csv.gz", "HEADER");
        run("audit", jobFile).expect(0);
        String passphrase = "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        Path bundle = root.resolve("bundle.zip");
        run("bundle", jobFile, "--out", bundle, passphrase).expect(0);
        Result.run("audit", "--bundle", bundle, passphrase).expect(0);

        Files.delete(root.resolve("history/first.csv.gz"));
        Files.writeString(
                jobFile,
                Files.readString(jobFile).replaceAll("(?s)archive:\n.*", "archive: {path: history/, live: true}\n"));
        Inputs.writeParquet(root.resolve("history/all.parquet"), posts(1, 210) + " WHERE n NOT IN (7, 205)", "");
        run("verify", jobFile).expect(0);
        run("audit", jobFile).expect(0);
        Result.run("audit", jobFile, "--bundle", bundle, passphrase).expect(0);

        Inputs.writeParquet(root.resolve("history/all.parquet"), posts(1, 209) + " WHERE n NOT IN (7, 205)", "");
        run("audit", jobFile).expect(1);
    }

    @Test
    void onlyTheDatabaseShowsThatBothSidesWereCutOrLostTheirEmptyTexts() throws Exception {
        admin.execute("UPDATE notes SET body = '' WHERE id = 2");
        Files.writeString(jobFile, """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                source: {path: exports/, format: csv, database: '%s', table: notes}
                archive: {path: history/, format: csv}
                """.formatted(address()));
        for (String query :
                List.of("SELECT id, nullif(body, '') AS body FROM notes", "SELECT * FROM notes LIMIT 249")) {
            copy("(" + query + ")", "exports/all.csv", "HEADER");
            copy("(" + query + ")", "history/all.csv.gz", "HEADER");

            Result refused = run(
                    "verify", jobFile, "--release", "--shards", "0", "--out", script.getParent(), "--sql", "delete");
            assertThat(refused.exitCode()).isNotZero();
            assertThat(refused.out() + refused.err()).contains("database-differs");
            assertThat(script).doesNotExist();
        }
    }

    @Test
    void aDraftFromTheTableFindsTheArchivesDialect() throws Exception {
        copy("notes", "history/all.csv.zst", "DELIMITER '|'");

        Result.run("init", address(), root.resolve("history"), "--table=notes", "--out", jobFile)
                .expect(0);

        run("verify", jobFile).expect(0);
    }

    private void releaseAndDelete(String file) throws Exception {
        run("verify", jobFile, "--release", "--shards", "0", "--out", script.getParent(), "--sql", "delete")
                .expect(0);
        runScript(0);
        Files.delete(root.resolve("exports/" + file + ".csv"));
        assertThat(admin.values("SELECT id FROM posts")).isEmpty();
        run("audit", jobFile).expect(0);
    }

    private void addPosts(String file, int first, int last) throws Exception {
        admin.execute("SET extra_float_digits = 1; INSERT INTO posts " + posts(first, last));
        copy("posts", "exports/" + file + ".csv", "HEADER");
        copy("posts", "history/" + file + ".csv.gz", "HEADER");
    }

    private static String posts(int first, int last) {
        return """
                SELECT n AS id, CASE n %% 3 WHEN 0 THEN '' WHEN 1 THEN '"a",' || chr(10) || n END AS body,
                (n || '.1')::real AS score FROM generate_series(%d, %d) AS ids(n)""".formatted(first, last);
    }

    private void copy(String rows, String path, String options) throws Exception {
        var out = new ByteArrayOutputStream();
        admin.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY %s TO STDOUT (FORMAT csv, %s)".formatted(rows, options), out);
        byte[] text = out.toByteArray();
        Files.createDirectories(root.resolve(path).getParent());
        Files.write(
                root.resolve(path),
                path.endsWith(".gz") ? CsvFiles.gzip(text) : path.endsWith(".zst") ? CsvFiles.zstd(text) : text);
    }

    private static String eachType(String pattern, int cell) {
        return IntStream.range(0, TYPES.size())
                .mapToObj(at -> pattern.formatted(at, TYPES.get(at)[cell]))
                .collect(Collectors.joining(", "));
    }
}
