package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;
import shardproof.ledger.Command;
import shardproof.ledger.Run;
import shardproof.reconcile.Verdict;

/** The gate of a second job, whose source could be the last copy of the first's rows, and so proves those at their home. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CatalogTest extends OnErasures {
    private static final String SECOND = """
            name: slim
            columns: {workspace: int, id: int, title: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            archive: {path: slim/, uncompared: [body]}
            source: {path: export/, uncompared: [body]}
            """;
    private static final String COMPACTED = "archive/workspace=0/compacted.parquet";

    @Parameter
    boolean live;

    @BeforeEach
    void releaseTwoShardsAndCompact() throws IOException {
        site.write("job.yaml", first());
        site.finish(site.start(List.of(0, 1), false, true));
        site.write("export/part.parquet", Row.range(9, 1, 2));
        site.write("slim/part.parquet", Row.range(9, 1, 2).reversed());
        site.verifyAs(SECOND);
        site.delete(Site.archive(0));
        site.write(COMPACTED, Row.all(0).reversed());
        site.takeReads();
    }

    @Test
    void onlyTheNewFileIsRead() throws IOException {
        site.close();

        assertThat(site.check(0, null).refusal()).isNull();
        assertThat(archiveReads()).containsExactly(COMPACTED);
    }

    /** Shard 0 has a compacted file, and is proved again. */
    @Test
    void aLossInAnotherShardIsNoticedBesideIt() throws IOException {
        site.delete(Site.archive(4));

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    /** Such a file stands in the manifests for no shard in particular. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soIsThatOfOneShardsRowsInAFileThatMixesTwo(int lost) throws IOException {
        String mixing = first().replace("workspace={workspace}/", "");
        site.delete(Site.archive(3));
        site.delete(Site.archive(4));
        site.write(
                "archive/mixed",
                Stream.concat(Row.all(3).stream(), Row.all(4).stream()).toList());
        assertThat(Site.verdicts(site.verifyAs(mixing))).containsOnly(Verdict.VERIFIED);
        site.write("job.yaml", SECOND);
        assertThat(site.check(0, null).refusal()).isNull();

        site.write("archive/mixed", Row.all(4 - lost));

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aLostFileIsNoticed() throws IOException {
        site.delete(Site.archive(3));

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void anOverwrittenFileIsNoticed() throws IOException {
        site.write(Site.archive(3), Row.altered(3));

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aDoubledFileMakesUpForNoLostOne() throws IOException {
        site.delete(Site.archive(3));
        site.write("archive/workspace=0/again.parquet", Row.all(0));

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aLostCatalogCostsReads() throws IOException {
        site.delete("state/work/scratch");

        assertThat(site.check(0, null).refusal()).isNull();
        assertThat(archiveReads()).contains(COMPACTED, Site.archive(3));
    }

    @Test
    void aDamagedCatalogCostsReads() throws IOException {
        for (Path object : site.filesBelow("state/work/scratch")) {
            byte[] bytes = Files.readAllBytes(object);
            IntStream.range(bytes.length / 16, bytes.length).forEach(at -> bytes[at] ^= 1);
            Files.write(object, bytes);
        }

        assertThat(site.check(0, null).refusal()).isNull();
        assertThat(archiveReads()).contains(COMPACTED, Site.archive(3));
    }

    /** The listing shows every file of workspace 4's shard unchanged. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aBadReadEvictsItsFile(int workspace) throws IOException {
        site.rot(Site.archive(workspace), Row.file(Row.altered(workspace)).bytes());
        site.write("job.yaml", first());
        site.audit();
        site.write("job.yaml", SECOND);

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aFileThatOnlyAScanHasSeenIsReadAgain() throws IOException {
        // A verdict of the third shard proves nothing of the first.
        site.write("job.yaml", first());
        site.verify(2);
        site.write("job.yaml", SECOND);
        site.rot(COMPACTED, Row.file(Row.altered(0).reversed()).bytes());

        assertRefused(site.check(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void anAuditThatWasCancelledLeavesNoCatalog() throws IOException {
        var stamp = new Command.Stamp("ana", "2027-01-05T10:00:00Z");
        site.append(new Command.Audit("notes", new Run(List.of(0), true, false, stamp)));
        site.append(new Command.Cancel(List.of("notes"), "a test"));

        assertThat(site.check(0, null).refusal()).isNull();
        assertThat(archiveReads()).contains(COMPACTED, Site.archive(3));
    }

    @Test
    void digestsOfOtherColumnsRefuseNoSoundArchive() throws IOException {
        site.verifyAs(first().replace("body: string}", "body: string, more: int}\noptional: [more]"));
        site.write(COMPACTED, Row.all(0));
        site.write("job.yaml", SECOND);

        assertThat(site.check(0, null).refusal()).isNull();
    }

    @Test
    void aKnownFileIsReadForWhatAnOpenErasureTakes() throws IOException {
        site.write("job.yaml", first());
        erase(idsBefore(2));
        site.write(COMPACTED, Row.range(0, 2, 3));
        site.write("job.yaml", SECOND);

        assertThat(site.check(0, null).refusal()).isNull();
    }

    private String first() {
        return live ? Site.JOB.replace("source:", "  live: true\nsource:") : Site.JOB;
    }

    private Set<String> archiveReads() {
        return site.takeReads().stream()
                .filter(path -> path.startsWith("archive/"))
                .collect(Collectors.toSet());
    }
}
