package shardproof.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.common.Refusal;
import shardproof.control.export.JobExport;
import shardproof.reconcile.Verdict;

/** Goes on from the states that 0.7.0 has left in the {@link FormerStories}. */
class FormerStoriesTest {
    @TempDir
    Path state;

    @AutoClose
    private FileSystem stories;

    @AutoClose
    private MemorySite site;

    @BeforeEach
    void openStories() throws IOException {
        stories = FileSystems.newFileSystem(Path.of("src/test/resources/stories-of-0.7.0.zip"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedRowsFromBeforeATopUpPassNoAudit(boolean fromBundle) throws IOException {
        open(fromBundle ? null : "erased-after-top-up");
        if (fromBundle) {
            site.put("archive", 2, 3, 5);
            site.restore(exportOf("erased-after-top-up"));
        }
        passes();

        site.put("archive", 1);

        assertThat(audit().verdict()).isEqualTo(Verdict.MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatWereAcceptedBesideAnOpenErasureAreOwed(boolean closed) throws IOException {
        open("mended-beside-erasure");
        if (closed) {
            site.delete("archive/2-");
        }
        passes();

        site.delete("archive/5-");

        assertThat(audit().verdict()).isEqualTo(Verdict.MISMATCH);
    }

    @ParameterizedTest
    @CsvSource({
        "mended-beside-closed-erasure, two accounts",
        "mended-in-vain, changed nothing",
        "released-top-up-mended-in-vain, changed nothing",
        "mixed-acceptances, two accounts",
        "mixed-withdrawal, its withdrawal",
        "shelved-twin, its repeat"
    })
    void aLossThatTheRecordsMayHideFailsUntilTheShardIsAccepted(String story, String why) throws IOException {
        open(story);
        site.delete("archive/5-");

        assertThat(audit().code()).isEqualTo(Code.UNACCOUNTED);
        assertThat(audit().reason()).contains("0.7.0", "by the erasure", why);

        site.put("archive", 5);
        site.accept();
        passes();
        site.restore(exportOf(story));
        passes();
        site.delete("archive/5-");
        assertThat(audit().verdict()).isEqualTo(Verdict.MISMATCH);
    }

    @Test
    void rowsThatWereWrittenOffBesideAnOpenErasurePassNoAudit() throws IOException {
        open("accepted-after-top-ups");
        passes();

        site.put("archive", 5);

        assertThat(audit().verdict()).isEqualTo(Verdict.MISMATCH);
    }

    @Test
    void checkedRowsForWhichAnotherVerdictStandsInAreInDoubt() throws IOException {
        open("mixed-verdicts");

        assertThat(audit().code()).isEqualTo(Code.UNACCOUNTED);
        assertThat(audit().reason()).contains("mixed up two verdicts");

        site.putLate(5);
        site.accept();
        passes();
        site.delete("archive/5-late");
        assertThat(audit().verdict()).isEqualTo(Verdict.MISMATCH);
    }

    @Test
    @KnownBug("a bundle of 0.7.0 does not show that a restore had mixed up two verdicts of its ledger")
    void evenIfOnlyTheBundleIsLeft() throws IOException {
        open(null);
        site.put("archive", 1, 2, 3, 5);
        List.of(1, 3, 6).forEach(site::putLate);
        site.restore(exportOf("mixed-verdicts"));

        assertThat(audit().verdict()).isNotEqualTo(Verdict.VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"mixed-withdrawal", "shelved-twin"})
    void theGateKeepsTheSourceAndNamesTheActWithoutAnyAudit(String story) throws IOException {
        open(story);

        assertThat(release(null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(release(null).reason()).contains("0.7.0", "by the erasure");
        assertThat(release("the tenant has left after all")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"shelved", "erased-after-withdrawal", "announced", "mended", "grown"})
    void soundActsStopNothing(String story) throws IOException {
        open(story);

        assertThat(release(null)).isNull();
        passes();
    }

    @Test
    void theFirstAuditDoubtsNoShelvedActThatItHasRead() throws IOException {
        open("shelved");

        passes();
    }

    @Test
    void aWipeLosesNoDoubtThatHasBeenSeen() throws IOException {
        open("shelved-twin");
        audit();

        site.wipeWorkStore();

        assertThat(audit().reason()).contains("its repeat");
    }

    @Test
    void shelvedActsThatAreLostUnseenStopTheGate() throws IOException {
        open("shelved");
        site.verify();
        site.store.objects.values().removeIf(content -> new String(content, UTF_8).startsWith("{\"earlier\""));

        assertThat(release(null).reason()).contains("older erasures");
        site.accept();
        passes();
    }

    @ParameterizedTest
    @CsvSource({
        "released, moved, cold",
        "rebuilt-after-move, released, cold",
        "rebuilt-before-move, moved, cold",
        "check-rebuilt, only-checked, cold",
        "other-release, moved, cold",
        "moved, released, cold",
        "moved-back, moved, archive",
        "moved, moved-back, archive"
    })
    void aRestoreLeavesTheJobAtItsLaterArchive(String ledger, String bundle, String folder) throws Exception {
        open(ledger);

        site.restore(exportOf(bundle));

        assertThat(JobExport.parse(site.export()).job().archivePath()).endsWith("/" + folder + "/");
    }

    @Test
    @KnownBug("a ledger that 0.7.0 has restored does not say how old its bundle was")
    void evenIfTheArchiveHadMovedTwiceBeforeAnEarlierRestore() throws Exception {
        aRestoreLeavesTheJobAtItsLaterArchive("rebuilt-after-move-back", "moved", "archive");
    }

    @Test
    void aSignedReceiptTakesThePlaceOfAnUnsignedOne(@TempDir Path elsewhere) throws Exception {
        open("retired");
        try (var restored = new MemorySite(elsewhere, null)) {
            restored.restore(exportOf("retired"));
            assertThat(JobExport.parse(restored.export()).shelvedReleases()).isEmpty();

            restored.restore(site.export());

            assertThat(JobExport.parse(restored.export()).shelvedReleases()).hasSize(1);
        }
    }

    private void open(@Nullable String story) throws IOException {
        site = new MemorySite(state, story == null ? null : stories.getPath(story));
    }

    private byte[] exportOf(String story) throws IOException {
        return Files.readAllBytes(stories.getPath(story, "export.json"));
    }

    private ShardStatus audit() {
        return site.audit().shards().getFirst();
    }

    private void passes() {
        JobStatus audit = site.audit();
        assertThat(audit.shards()).map(ShardStatus::verdict).as("%s", audit).containsExactly(Verdict.VERIFIED);
        assertThat(String.valueOf(audit.warnings())).doesNotContain("0.7.0");
    }

    private @Nullable Refusal release(@Nullable String waiver) {
        var outcome = site.gate(true, waiver).outcomes().getFirst();
        return outcome.refusal() == null ? null : new Refusal(outcome.code(), outcome.refusal());
    }
}
