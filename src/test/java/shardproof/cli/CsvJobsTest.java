package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Json;
import shardproof.common.KnownBug;
import shardproof.format.csv.CsvFiles;
import tools.jackson.databind.JsonNode;

class CsvJobsTest {
    private static final String SOURCE = "path: src/, format: csv, rows: 2";
    private static final String ARCHIVE = "path: arc/, format: csv";

    @TempDir
    Path root;

    private SqlSite site;

    @BeforeEach
    void writeBothSides() throws IOException {
        site = new SqlSite(root);
        write("src/a.csv", "id,a,b\n1,x,\n2,\"\",y\n");
        write("arc/a.csv.gz", "b,a,id\r\ny,\"\",2\r\n,\"x\",1\r\n");
    }

    @Test
    void theCertificateStatesTheDialect() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        String payload = site.run("certificate", site.job(), "--shard", 0)
                .expect(0)
                .json()
                .path("payload")
                .asString();
        JsonNode archive =
                Json.MAPPER.readTree(Base64.getDecoder().decode(payload)).at("/predicate/archive");
        assertThat(archive.path("format").asString()).isEqualTo("csv");
        assertThat(archive.path("csv"))
                .isEqualTo(Json.MAPPER.readTree("{\"delimiter\":\",\",\"header\":true,\"nullText\":\"\"}"));
        assertThat(Result.run("plan", site.job()).expect(0).out()).contains("psql --csv");
    }

    @Test
    void anEmptyTextIsNotNullAndItsKeyIsFound() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        write("arc/a.csv.gz", "id,a,b\n1,x,\n2,,y\n");

        assertThat(site.verify().path("offenders").toString())
                .contains("altered", "\"id\":\"2\"")
                .doesNotContain("\"1\"");
        assertThat(site.run("explain", site.job(), "id=2").out()).contains("a.csv.gz");
        site.run("offenders", site.job(), "--all", "--out", root.resolve("keys"));
        assertThat(Site.dataFiles(root.resolve("keys"))).hasSize(1);
    }

    @Test
    void theCountsShowACutBetweenTwoRecordsOnBothSides() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        write("src/a.csv", "id,a,b\n1,x,\n");
        write("arc/a.csv.gz", "id,a,b\n1,x,\n");

        assertThat(site.outcome()).isEqualTo("row-count");
    }

    @Test
    void anExportInTheTextFormatOfCopyIsNotVerified() throws IOException {
        site.describe("a: string, b: string", SOURCE + ", csv: {header: false, delimiter: \"\\t\"}", ARCHIVE, "");
        write("arc/a.csv.gz", "id,a,b\n1,x\\ny,\n2,p,q\n");
        write("src/a.csv", "1\tx\\ny\t\n2\tp\tq\n");
        assertThat(site.outcome()).isEqualTo("file-unsupported");

        write("src/a.csv", "1\t\"x\\ny\"\t\n2\tp\tq\n");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    void aFaultNamesTheFileAndTheLine() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        write("src/a.csv", "id,a,b\n1,\"x\n\",\n,,\n");

        assertThat(site.verify().path("reason").asString())
                .contains("src/a.csv", "line 4: the key column 'id' holds a NULL");
    }

    @Test
    void withoutAHeaderANewOrderOfColumnsHasTheFilesReadAgain() throws IOException {
        write("src/a.csv", "1,x,\n2,\"\",y\n");
        site.describe("a: string, b: string", SOURCE + ", csv: {header: false}", ARCHIVE, "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        site.describe("b: string, a: string", SOURCE + ", csv: {header: false}", ARCHIVE, "");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        site.describe("b: string, a: string", SOURCE + ", csv: {header: false, fields: [id, a, b]}", ARCHIVE, "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    void wavesHaveTheirOwnFormatsAndPathsSupplyColumns() throws Exception {
        write("first/kind=x/a.csv", "1,1700000000000\n");
        site.write("second/a.parquet", "SELECT 1 AS id, 'y' AS kind, epoch_ms(0) AS made");
        write("all/db=0/a.csv", "1,x,2023-11-14 22:13:20+00\n");
        write("all/db=1/a.csv.zst", "1,y,1970-01-01T00:00:00Z\n");
        Files.writeString(site.job(), """
                name: j
                columns: {db: int, id: int, kind: string, made: timestamp}
                key: [db, id]
                shards: {count: 2, column: db, rule: origin}
                source:
                  format: csv
                  csv: {header: false}
                  shards: {0: {path: first/, rows: 1, units: {made: millis}}, 1: {path: second/, format: parquet}}
                archive: {path: 'all/db={db}/', format: csv, csv: {header: false}}
                """);

        site.run("verify", site.job()).expect(0);
    }

    @Test
    void aFolderThatContradictsItsRowsIsRefused() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        Files.move(
                root.resolve("arc/a.csv.gz"),
                Files.createDirectory(root.resolve("arc/a=x")).resolve("a.csv.gz"));

        assertThat(site.outcome()).isEqualTo("read-back");
    }

    @Test
    void skipHidesNotesButNoRows() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE + ", skip: ['*.txt', '*.json']", "");
        write("arc/notes.txt", "Exported on Monday, by hand.\n");
        write("arc/manifest.json", "{\"a\": 1, \"b\": 2, \"c\": 3}\n");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        write("arc/second.txt", "1,x,\n");
        assertThat(site.outcome()).isEqualTo("skip-holds-rows");
    }

    @Test
    void aReleasedFileIsNoArchiveUnderOtherNames() throws IOException {
        write("src/a.csv", "1,x,\n2,\"\",y\n");
        site.describe("a: string, b: string", SOURCE + ", csv: {header: false}", ARCHIVE, "");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        write("other/a.csv", "k,c,d\n1,x,\n2,\"\",y\n");
        Files.writeString(site.job(), """
                name: other
                columns: {k: int, c: string, d: string}
                key: [k]
                source: {path: other/, format: csv, rows: 2}
                archive: {path: src/, format: csv, csv: {header: false}}
                """);

        Result refused = site.run("verify", site.job(), "--release", "--shards", 0);
        assertThat(refused.out() + refused.err()).contains("cannot count as an archive file");
    }

    @Test
    void theSameBytesUnderAnotherEndingOrDialectAreReadAgain() throws IOException {
        site.describe("a: string, b: string", SOURCE, ARCHIVE + ", live: true", "");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);

        Files.move(root.resolve("arc/a.csv.gz"), root.resolve("arc/a.csv"));
        assertThat(site.outcome()).isEqualTo("file-unsupported");
        site.run("audit", site.job()).expect(3);

        Files.move(root.resolve("arc/a.csv"), root.resolve("arc/a.csv.gz"));
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        site.describe("a: string, b: string", SOURCE, ARCHIVE + ", live: true, csv: {nullText: y}", "");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
    }

    @Test
    void aRedactionIsAuditedAndTheSourceMayBecomeParquet() throws Exception {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        Files.delete(root.resolve("src/a.csv"));
        write("left.csv", "id\n1\n");
        site.run("erase", site.job(), "--match", root.resolve("left.csv"), "--set", "a", "--reason", "asked")
                .expect(0);

        write("arc/a.csv.gz", "id,a,b\n1,\"\",\n2,\"\",y\n");
        site.run("audit", site.job()).expect(1);
        write("arc/a.csv.gz", "id,a,b\n1,,\n2,\"\",y\n");
        site.run("audit", site.job()).expect(0);

        site.describe("a: string, b: string", "path: src/, rows: 2", ARCHIVE, "");
        site.run("verify", site.job()).expect(0);
        site.run("audit", site.job()).expect(0);
    }

    /** Read with another text for NULL, the old archive's NULL would be an empty text in the new one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {} | NULL | true
            {nullText: none} | left('a', 0) | false
            """)
    void anArchiveIsReleasedIntoParquetOnlyAsItWasRead(String dialect, String absent, boolean released)
            throws Exception {
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        Files.delete(root.resolve("src/a.csv"));
        site.write("lake/a.parquet", "FROM (VALUES (1, 'x', %s), (2, '', 'y')) AS t(id, a, b)".formatted(absent));
        Path move = Files.writeString(root.resolve("move.yaml"), """
                name: move
                columns: {id: int, a: string, b: string}
                key: [id]
                source: {path: arc/, format: csv, csv: %s, rows: 2}
                archive: {path: lake/}
                """.formatted(dialect));
        site.run("verify", move).expect(0);

        Result release = site.run("verify", move, "--release", "--shards", 0);
        assertThat(release.exitCode() == 0).as(release.out() + release.err()).isEqualTo(released);
    }

    @Test
    void rowsWithoutAUniqueKeyAreCounted() throws IOException {
        write("src/a.csv", "id,a,b\n1,x,\n1,x,\n");
        write("arc/a.csv.gz", "id,a,b\n1,x,\n");
        site.describe("a: string, b: string", SOURCE, ARCHIVE, "unique: false");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        write("arc/b.csv", "id,a,b\n1,x,\n");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    void rowsOutsideTheRangeMayFollowALaterSchema() throws IOException {
        write("src/a.csv", "id,a\n1,10\n2,20\n");
        write("arc/a.csv.gz", "id,a\n1,10\n30,many\n2,20\n");
        write("arc/later.csv", "id,c\n40,x\n");
        site.describe("a: int", SOURCE, ARCHIVE, "range: {column: id, before: 10}");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        write("arc/later.csv", "id,c\n40,x\n2,x\n");
        assertThat(site.outcome()).isEqualTo("columns-differ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            format: csv | needs 'rows'
            rows: 2, csv: {header: true} | needs 'format: csv'
            rows: 2, format: jsonl | 'jsonl' is not read
            rows: 2, format: csv, csv: {delimiter: '\\t'} | in double quotes
            rows: 2, format: csv, csv: {nullText: 'a,b'} | no delimiter
            rows: 2, format: csv, csv: {escape: x} | unknown key 'escape'
            rows: 2, format: csv, csv: {fields: [id]} | either a header
            """)
    void aWrongSettingExitsWithTwo(String settings, String cause) throws IOException {
        site.describe("a: string, b: string", "path: src/, " + settings, ARCHIVE, "");

        assertThat(site.run("verify", site.job()).expect(2).err()).contains(cause);
    }

    @Test
    void initProposesTheDialectTheTypesAndTheUnit() throws Exception {
        write("src/a.csv", "1\t0.1\t\\x00\tt\t2024-01-01 01:00:00+01\n2\t\\N\t\\x\tf\t2024-06-01 02:00:00+02\n");
        Files.delete(root.resolve("arc/a.csv.gz"));
        site.write("arc/a.parquet", """
                FROM (VALUES (1, 0.1::FLOAT, '\\x00'::BLOB, true, TIMESTAMP '2024-01-01'), (2, NULL, ''::BLOB, false, TIMESTAMP '2024-06-01'))
                AS t(id, score, blob, flag, made)""");
        site.init().expect(0);

        String draft = Files.readString(site.job());
        assertThat(draft)
                .contains("delimiter: \"\\t\"", "header: false", "# nullText: '\\N'", "# units: {score: float32}");
        Files.writeString(
                site.job(),
                draft.replaceAll(".*\n  # (.*proposed in place)", "  $1")
                        .replaceAll("# (.*# proposed:)", "$1")
                        .replace("# rows: counts.csv", "rows: 2"));
        Result.run("plan", site.job()).expect(0);
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    /** Both jobs read the archive's second field, which the first calls a. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id | b: string, a: string
            k | c: string, d: string
            """)
    void anErasureSelectsTheSameFieldUnderAnotherJobsNames(String key, String columns) throws IOException {
        String bare = ", csv: {header: false}";
        write("src/a.csv", "1,x,y\n2,y,x\n");
        write("later/a.csv", "11,x,y\n12,y,x\n");
        write("arc/a.csv.gz", "1,x,y\n2,y,x\n11,x,y\n12,y,x\n");
        site.describe("a: string, b: string", SOURCE + bare, ARCHIVE + bare, "range: {column: id, before: 10}");
        Path later = Files.writeString(root.resolve("later.yaml"), """
                name: later
                columns: {%1$s: int, %2$s}
                key: [%1$s]
                range: {column: %1$s, from: 10}
                source: {path: later/, format: csv, rows: 2%3$s}
                archive: {%4$s%3$s}
                """.formatted(key, columns, bare, ARCHIVE));
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        site.run("verify", later, "--release", "--shards", 0).expect(0);
        Files.delete(root.resolve("src/a.csv"));
        Files.delete(root.resolve("later/a.csv"));
        write("left.csv", "a\nx\n");
        site.run("erase", site.job(), "--match", root.resolve("left.csv"), "--reason", "asked")
                .expect(0);

        write("arc/a.csv.gz", "1,x,y\n2,y,x\n11,x,y\n");
        site.run("audit", later).expect(1);
        write("arc/a.csv.gz", "2,y,x\n12,y,x\n");
        site.run("audit", later).expect(0);
        site.run("audit", site.job()).expect(0);
        write("arc/a.csv.gz", "2,y,x\n11,x,y\n12,y,x\n");
        site.run("audit", later).expect(1);
    }

    /** The first job takes {@code a} from the folder, and {@code b} from the second field. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b | a | csv: {header: false} | 1
            c | a | names: {a: [b]}      | 1
            a | c | csv: {header: false} | 0
            a | c | names: {c: [b]}      | 0
            """)
    void anErasureAsksAboutAJobThatHasAnotherColumnUnderAFoldersName(
            String inFolder, String inField, String setting, int exitCode) throws IOException {
        Path other = releaseTwoJobs(inFolder, inField, setting);

        site.run("erase", site.job(), "--match", root.resolve("left.csv"), "--reason", "asked")
                .expect(exitCode);

        Files.delete(root.resolve("all/4/a.csv"));
        site.run("audit", other).expect(1);
    }

    @Test
    void jobsWithDifferentColumnsUnderOneNameEraseOneByOne() throws IOException {
        Path other = releaseTwoJobs("b", "a", "csv: {header: false}");
        write("theirs.csv", "b\n3\n");

        erase(site.job(), "j,k", "left.csv").expect(2);
        erase(site.job(), "j", "left.csv").expect(0);
        erase(other, "k", "theirs.csv").expect(0);

        Files.move(root.resolve("all/4"), root.resolve("lost"));
        site.run("audit", other).expect(1);
        Files.move(root.resolve("lost"), root.resolve("all/4"));
        Files.delete(root.resolve("all/3/a.csv"));
        site.run("audit", "--all").expect(0);
    }

    private Result erase(Path job, String jobs, String match) {
        return site.run("erase", job, "--jobs", jobs, "--match", root.resolve(match), "--reason", "asked");
    }

    /** Returns the second job's file. {@code left.csv} selects the folder 3. */
    private Path releaseTwoJobs(String inFolder, String inField, String setting) throws IOException {
        boolean bare = setting.startsWith("csv");
        write("all/3/a.csv", (bare ? "" : "id,b\n") + "1,9\n");
        write("all/4/a.csv", (bare ? "" : "id,b\n") + "2,3\n");
        String job = """
                name: %1$s
                columns: {id: int, %2$s: int, %3$s: int}
                key: [id]
                source: {path: %1$s/, format: csv, rows: 2, csv: {header: false}}
                archive: {path: 'all/{%2$s}/', format: csv, %4$s}
                """;
        Files.writeString(site.job(), job.formatted("j", "a", "b", bare ? setting : ""));
        Path other = Files.writeString(root.resolve("k.yaml"), job.formatted("k", inFolder, inField, setting));
        write("j/a.csv", "1,3,9\n2,4,3\n");
        write("k/a.csv", "1,3,9\n2,4,3\n");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        site.run("verify", other, "--release", "--shards", 0).expect(0);
        write("left.csv", "a\n3\n");
        return other;
    }

    @Test
    @KnownBug("an erasure by a folder's value is refused if another job has another name for it")
    void anErasureServesAJobThatHasAnotherNameForAFolder() throws IOException {
        Path other = releaseTwoJobs("c", "b", "csv: {header: false}");

        Result erased = site.run("erase", site.job(), "--match", root.resolve("left.csv"), "--reason", "asked");

        erased.expect(0);
        Files.delete(root.resolve("all/3/a.csv"));
        site.run("audit", other).expect(0);
    }

    @Test
    void anErasureClosesAlthoughAnotherJobSwapsTheKeysName() throws IOException {
        String bare = ", csv: {header: false}";
        for (String folder : List.of("src", "twin", "arc")) {
            write(folder + "/a.csv", "1,2\n2,1\n");
        }
        Files.delete(root.resolve("arc/a.csv.gz"));
        site.describe("a: int", SOURCE + bare, ARCHIVE + bare, "");
        Path twin = Files.writeString(root.resolve("twin.yaml"), """
                name: twin
                columns: {a: int, id: int}
                key: [id]
                source: {path: twin/, format: csv, rows: 2%1$s}
                archive: {%2$s%1$s}
                """.formatted(bare, ARCHIVE));
        site.run("verify", site.job(), "--release", "--shards", 0);
        site.run("verify", twin, "--release", "--shards", 0);
        write("left.csv", "id\n1\n");
        site.run("erase", site.job(), "--match", root.resolve("left.csv"), "--reason", "asked")
                .expect(0);
        write("arc/a.csv", "2,1\n");

        assertThat(site.run("audit", "--all").expect(0).out()).doesNotContain("rows left to erase: 1");
        for (String wrong : List.of("1,2\n", "1,2\n2,1\n", "")) {
            write("arc/a.csv", wrong);
            site.run("audit", site.job()).expect(1);
            site.run("audit", twin).expect(1);
        }
    }

    @Test
    void aFirstRowIsNotQuotedEvenIfEveryColumnIsOptional() throws IOException {
        write("src/a.csv", "secret,hidden\nx,y\n");
        write("all/db=0/a.csv", "a,b\nx,y\n");
        Files.writeString(site.job(), """
                name: j
                columns: {db: int, a: string, b: string}
                key: [db]
                unique: false
                optional: [a, b]
                shards: {count: 1, column: db, rule: origin}
                source: {%s}
                archive: {path: 'all/db={db}/', format: csv}
                """.formatted(SOURCE));

        assertThat(site.verify().path("reason").asString())
                .contains("header: false")
                .doesNotContain("secret", "hidden");
    }

    @Test
    void theAdviceOnAFolderThatRepeatsAFieldWorks() throws IOException {
        Files.delete(root.resolve("src/a.csv"));
        write("src/a=x/a.csv", "1,x,\n2,x,y\n");
        write("arc/a.csv.gz", "id,a,b\n1,x,\n2,x,y\n");
        site.describe("a: string, b: string", SOURCE + ", csv: {header: false}", ARCHIVE, "");
        assertThat(site.verify().path("reason").asString()).contains("`uncompared`");

        site.describe("a: string, b: string", SOURCE + ", csv: {header: false}, uncompared: [a=]", ARCHIVE, "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    void initFindsBytesOfAnyValue() throws Exception {
        write("src/a.csv", "id,blob\n1,\\xc4ca\n2,\\x5c\n");
        Files.delete(root.resolve("arc/a.csv.gz"));
        site.write("arc/a.parquet", "FROM (VALUES (1, unhex('c4ca')), (2, unhex('5c'))) AS t(id, blob)");
        site.init().expect(0);

        assertThat(site.job()).content().contains("  blob: bytes");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ann,Oslo | name,city | false
            name,city | ann,Oslo | false
            who,place | name,city | true
            """)
    void initTakesNoRowOfTextForAHeader(String inSource, String inArchive, boolean headers) throws IOException {
        write("src/a.csv", inSource + (inSource.startsWith("ann") ? "" : "\nann,Oslo") + "\nbob,Rome\n");
        write("arc/a.csv.gz", inArchive + (inArchive.startsWith("ann") ? "" : "\nann,Oslo") + "\nbob,Rome\n");
        site.init().expect(0);

        String draft = Files.readString(site.job());
        assertThat(draft).doesNotContain("Oslo");
        assertThat(draft.contains("header: false")).isNotEqualTo(headers);
        Files.writeString(
                site.job(), draft.replaceAll("# (.*# proposed:)", "$1").replace("# rows: counts.csv", "rows: 2"));
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    private void write(String path, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        Files.createDirectories(root.resolve(path).getParent());
        Files.write(
                root.resolve(path),
                path.endsWith(".gz") ? CsvFiles.gzip(bytes) : path.endsWith(".zst") ? CsvFiles.zstd(bytes) : bytes);
    }
}
