package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.base.Verify;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.input.delta.EditableDelta;
import shardproof.input.table.EditableTable;

/** Open bugs in reading ordinary files, and in what {@code init}, {@code plan} and the reports say of them. */
class OpenFilesTest {
    private static final String CSV_SOURCE = "path: src/, format: csv, rows: 2";
    private static final String TWO_ROWS = "FROM (VALUES (1, 'p'), (2, 'q')) t(id, v)";

    private SqlSite site;

    @BeforeEach
    void create(@TempDir Path root) throws IOException {
        site = new SqlSite(root.toRealPath());
    }

    @Test
    @KnownBug("a CSV archive needs a line break after its last record")
    void anArchiveWithoutItsLastLineBreakPasses() throws IOException {
        write("src/a.csv", "id,v\n1,p\n2,q\n");
        write("arc/a.csv", "id,v\n1,p\n2,q");
        site.describe("v: string", CSV_SOURCE, "path: arc/, format: csv", "");

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("a long zstd window is called damage")
    void aLongZstdWindowIsNoDamage() throws Exception {
        try (var zstd = new ZstdOutputStream(Files.newOutputStream(write("src/a.csv.zst", "")))) {
            zstd.setLong(27).setWindowLog(28);
            zstd.write("id,v\n1,p\n".getBytes(UTF_8));
            zstd.flush();
            zstd.write("2,q\n".getBytes(UTF_8));
        }
        site.write("arc/a.parquet", TWO_ROWS);
        site.describe("v: string", CSV_SOURCE, "path: arc/", "");

        assertThat(site.outcome()).isIn("VERIFIED", "file-over-limit");
    }

    @Test
    @KnownBug("nothing names the backslash escapes that make a sound archive differ")
    void escapesWithinQuotesAreNamed() throws Exception {
        write("src/a.csv", "id,v\n1,p\n2,\"C:\\\\in,out\"\n");
        site.write("arc/a.parquet", "FROM (VALUES (1, 'p'), (2, 'C:\\in,out')) t(id, v)");
        site.describe("v: string", CSV_SOURCE, "path: arc/", "");

        Result planned = Result.run("plan", site.job());

        assertThat(planned.out() + planned.err() + site.verify()).containsPattern("backslash|escape");
    }

    @Test
    @KnownBug("a text export with a header and without NULLs is taken for CSV")
    void theTextFormatIsRecognisedWithAHeaderToo() throws Exception {
        write("src/a.tsv", "id\tv\n1\tp\n2\ttwo\\nlines\n");
        site.write("arc/a.parquet", "FROM (VALUES (1, 'p'), (2, 'two\\nlines')) t(id, v)");
        site.describe("v: string", CSV_SOURCE + ", csv: {delimiter: \"\\t\"}", "path: arc/", "");

        Result planned = Result.run("plan", site.job());

        assertThat(planned.out() + planned.err() + site.verify()).contains("text format");
    }

    @Test
    @KnownBug("init drafts booleans and floats as text between two writers of CSV")
    void initBridgesTwoWritersOfCsv() throws IOException {
        write("src/a.csv", "id,paid,ratio\n1,t,1\n2,f,0.5\n3,t,2\n");
        write("arc/a.csv", "id,paid,ratio\n1,true,1.0\n2,false,0.5\n3,true,2.0\n");

        assertThat(outcomeOfDraft(3)).isEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("init misses the marker of NULL beside an empty text")
    void initFindsTheMarkerOfNullBesideAnEmptyText() throws Exception {
        write("src/a.csv", "id,n,v\n1,4,p\n2,\\N,\n3,6,\\N\n");
        site.write("arc/a.parquet", "FROM (VALUES (1, 4, 'p'), (2, NULL, ''), (3, 6, NULL)) t(id, n, v)");

        assertThat(outcomeOfDraft(3)).isEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("init proposes a word for NULL that both sides hold as a value")
    void initKeepsAWordThatBothSidesHold() throws Exception {
        write("src/a.csv", "id,v\n1,NO\n2,NULL\n");
        site.write("arc/a.parquet", "FROM (VALUES (1, 'NO'), (2, 'NULL')) t(id, v)");

        assertThat(outcomeOfDraft(2)).isEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("init takes the delimiter from the first row alone")
    void initTakesTheDelimiterThatFitsEveryRow() throws Exception {
        write("src/a.csv", "1,a;b;c\n2,d\n");
        site.write("arc/a.parquet", "FROM (VALUES (1, 'a;b;c'), (2, 'd')) t(id, v)");

        site.init().expect(0);
    }

    @Test
    @KnownBug("plan passes a row that its folder puts inside the range")
    void planFindsARowOutsideItsFolder() throws Exception {
        site.write("src/a.parquet", "SELECT 5 AS id, 'p' AS v");
        site.write("arc/id=5/a.parquet", "SELECT 5 AS id, 'p' AS v");
        site.write("arc/id=5/b.parquet", "SELECT 50 AS id, 'q' AS v");
        site.describe("v: string", "path: src/", "path: 'arc/id={id}/'", "range: {column: id, before: 10}");
        Verify.verify(site.verify().path("verdict").asString().equals("REFUSED"));

        assertThat(Result.run("plan", site.job()).exitCode()).isNotZero();
    }

    @Test
    @KnownBug("a mismatch advises a search outside a range whose column is in the key")
    void noCopyIsSoughtOutsideARangeOfTheKey() throws Exception {
        site.write("src/a.parquet", TWO_ROWS);
        site.write("arc/a.parquet", "SELECT 1 AS id, 'p' AS v");
        site.describe(
                "v: string",
                "path: src/, rows: 2",
                "path: arc/",
                "unique: false\nrange: {column: id, from: 0, before: 10}");

        assertThat(site.verify().toString()).doesNotContain("copy outside the range");
    }

    @Test
    @KnownBug("the documented count of late rows is refused while all released files remain")
    void lateRowsAreCountedAloneBesideTheReleasedFiles() throws Exception {
        site.write("src/a.parquet", TWO_ROWS);
        site.write("arc/a.parquet", TWO_ROWS);
        site.describe("v: string", "path: src/, rows: 2", "path: arc/", "");
        release();
        site.write("src/late.parquet", "SELECT 3 AS id, 'r' AS v");
        site.write("arc/late.parquet", "SELECT 3 AS id, 'r' AS v");
        site.describe("v: string", "path: src/, rows: 1", "path: arc/", "");

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("an audit takes a table's lost data file for an outage")
    void aLostFileOfATableFailsTheAudit() throws Exception {
        Path source = site.write("src/a.parquet", EditableTable.query(List.of(1L, 2L)));
        var table = new EditableDelta(site.root().resolve("arc"));
        table.append(List.of(1L));
        Path lost = table.append(List.of(2L));
        site.describe("body: string", "path: src/", "path: arc/, format: delta", "");
        release();
        Files.delete(source);
        Files.delete(lost);

        site.run("audit", site.job()).expect(1);
    }

    private void release() {
        Result released = site.run("verify", site.job(), "--release", "--shards", 0);
        Verify.verify(released.exitCode() == 0, "%s", released);
    }

    /** Accepts all that the draft marks as proposed. */
    private String outcomeOfDraft(int rows) throws IOException {
        Result drafted = site.init();
        Verify.verify(drafted.exitCode() == 0, "%s", drafted);
        Files.writeString(
                site.job(),
                Files.readString(site.job())
                        .replaceAll("(?m)^.*\n( *)# (.*# proposed in place of the line above)", "$1$2")
                        .replaceAll("(?m)^( *)# (.*# proposed[:,])", "$1$2")
                        .replace("# rows: counts.csv", "rows: " + rows));
        return site.outcome();
    }

    private Path write(String path, String text) throws IOException {
        Path file = site.root().resolve(path);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
