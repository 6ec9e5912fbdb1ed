package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.output.SpreadsheetCsv;
import shardproof.common.FileTrees;
import shardproof.common.Json;
import tools.jackson.databind.JsonNode;

class OffendersCommandTest {
    @TempDir
    Path root;

    @Test
    void exportsEachKeyWithItsFiles() {
        Site site = Site.generate(root, "--damage", 1, "--kinds", "missing,extra");
        site.onJob("verify", "--shard", 0);
        assertThat(site.onJob("offenders").expect(3).err()).contains("without a verdict");
        site.onJob("verify").expect(1);
        List<JsonNode> lines = offenders(site);
        assertThat(lines).extracting(line -> line.get("kind").asString()).containsExactlyInAnyOrder("missing", "extra");
        Result csv = site.onJob("offenders").expect(0);
        assertThat(csv.err()).contains(": 1 missing, 1 extra");
        assertThat(csv.out())
                .startsWith(
                        "shard,kind,workspace_id,document_id,revision,source_files,archive_files,columns,archive_copy\n");
        for (JsonNode line : lines) {
            boolean missing = line.get("kind").asString().equals("missing");
            assertThat(line.get(missing ? "archiveFiles" : "sourceFiles")).isEmpty();
            String file =
                    line.get(missing ? "sourceFiles" : "archiveFiles").get(0).asString();
            assertThat(Path.of(file)).isRegularFile();
            assertThat(csv.out()).contains(file, line.at("/key/document_id").asString());
            assertThat(explain(site, line).out()).contains(file).doesNotContain("differ");
        }
    }

    @Test
    void itStopsOnceNobodyReadsItsOutput() {
        Site site = Site.generate(root, "--damage", 1, "--kinds", "missing,extra");
        String job = site.job().toString();
        String state = "--state=" + root.resolve("own");
        Result.run("verify", job, state).expect(1);
        var closed = new PrintWriter(new StringWriter());
        closed.close();
        var err = new StringWriter();

        assertThat(Main.run(closed, new PrintWriter(err), "offenders", job, state))
                .isEqualTo(4);

        assertThat(err.toString().lines()).containsExactly("shardproof: standard output could not be written");
    }

    @Test
    void explainNamesTheColumnAndShowsValuesOnlyOnRequest() {
        Site site = Site.generate(root, "--damage", 1, "--kinds", "null-to-empty");
        site.onJob("verify").expect(1);
        JsonNode offender = offenders(site).getFirst();
        assertThat(explain(site, offender).out())
                .contains("altered", "Columns that differ: title (")
                .doesNotContain("NULL");
        assertThat(explain(site, offender, "--values").out())
                .containsPattern("title +1 +source +NULL\ntitle +2 +archive +\"\"\n")
                .doesNotContain("payload");
        assertThat(site.onJob("explain", "revision=1").expect(2).err()).contains("whole key");
        assertThat(site.onJob("explain", "workspace_id=1", "document_id=x", "revision=1")
                        .expect(2)
                        .err())
                .contains("document_id=x");
    }

    @Test
    void explainTellsEqualDuplicates() {
        Site site = Site.generate(root, "--damage", 1, "--kinds", "duplicate-in-archive");
        site.onJob("verify").expect(1);
        assertThat(explain(site, offenders(site).getFirst()).out())
                .containsPattern("1 +source .*\n +2 +archive .*\n +3 +archive ")
                .contains("equal in every column");
    }

    @Test
    void csvCellsStayText() {
        assertThat(SpreadsheetCsv.line(List.of(
                        "-7", "=1+1", " @a", "-x", "'q", "9007199254740993", "007", "1e5", "a,\"b\"", "x;y", "\t=1\n")))
                .isEqualTo(
                        "-7,'=1+1,\"' @a\",'-x,''q,'9007199254740993,'007,'1e5,\"a,\"\"b\"\"\",\"x;y\",\\u{9}=1\\u{a}");
    }

    private static List<JsonNode> offenders(Site site) {
        return site.onJob("offenders", "--format", "jsonl")
                .expect(0)
                .out()
                .lines()
                .map(Json.MAPPER::readTree)
                .toList();
    }

    private static Result explain(Site site, JsonNode offender, String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        offender.get("key").forEachEntry((column, value) -> arguments.add(column + "=" + value.asString()));
        return site.onJob("explain", arguments.toArray()).expect(0);
    }

    @Test
    void namesTheColumnsThatDifferAndCountsThem() {
        Site site = Site.generate(root, "--damage", 1, "--kinds", "altered");
        site.onJob("verify").expect(1);
        String column = offenders(site).getFirst().at("/columns/0").asString();
        assertThat(site.job()).content().contains("  " + column + ":");
        Result csv = site.onJob("offenders").expect(0);
        assertThat(csv.out()).contains("," + column + ",\n");
        assertThat(csv.err()).contains("differing columns: " + column + " (1)");
    }

    @Test
    void aRowThatIsMisplacedInTheArchiveIsNoSourceRowWithoutACopy() {
        Site site = Site.generate(root, "--damage", 1, "--kinds", "misplaced-in-archive");

        assertThat(site.onJob("verify").expect(1).out()).doesNotContain("keep this row");
        assertThat(offenders(site))
                .extracting(line -> line.get("misplacedIn").asString())
                .containsOnly("archive");
        assertThat(site.onJob("offenders").err()).doesNotContain("WITHOUT an equal copy");
    }

    @Test
    void tellsAMisplacedRowsOnlyCopyFromAStaleOne() throws IOException {
        Site site = Site.clean(root);
        Files.copy(
                Site.dataFiles(site.sourceFolder(1)).getFirst(),
                site.sourceFolder(0).resolve("moved"));
        FileTrees.deleteIfExists(site.data().resolve("archive/workspace=1"));
        site.onJob("verify").expect(1);

        assertThat(offenders(site))
                .filteredOn(line -> line.get("shard").asInt() == 0)
                .extracting(line -> line.at("/key/workspace_id").asString().equals("1") + " "
                        + line.get("archiveCopy").asString())
                .containsOnly("true absent", "false equal");
        assertThat(site.onJob("offenders", "--shard", 0).err()).contains("WITHOUT an equal copy");
    }
}
