package shardproof.control.custody.erase;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.GivenUp;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.common.Refusal;
import shardproof.control.MemorySite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.export.JobExport;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Goes on from the states that 0.7.0 has left in the {@link FormerStories}. */
class FormerStoriesTest {
    private static final String INDEX = "__index_level_0__";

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
    @KnownBug("records of 0.7.0 that could hide a loss are unaccounted even if nothing is lost")
    void withoutTheLossItsAuditPasses() throws IOException {
        open("mended-beside-closed-erasure");

        passes();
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
    void evenIfOnlyTheBundleIsLeft() throws IOException {
        restoreMixedVerdicts();

        assertThat(audit().code()).isEqualTo(Code.UNACCOUNTED);
        assertThat(audit().reason()).contains("mixed up two verdicts");

        site.putLate(5);
        site.accept();
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manifestsVouchForTheVerdictsOfASoundBundle(boolean compacted) throws IOException {
        open("grown");
        site.restore(exportOf("grown"));
        if (compacted) {
            site.compact(List.of(1, 2, 3, 5), List.of(1, 2, 5));
        }

        passes();
        assertThat(releaseWithoutBodies()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"unreleased-mixed, REFUSED", "unreleased-grown, VERIFIED"})
    void orIfTheRestoreHasWipedTheHistoryOfAJobWithoutReleases(String story, Verdict verdict) throws IOException {
        open(story);
        site.restore(site.export());
        site.verify();

        assertThat(audit().verdict()).isEqualTo(verdict);
    }

    @Test
    void aHalfDeletedReleasePassesNoColumnThatItsReaderHadNotSeen() throws IOException {
        open("indexed");
        site.delete("source/1-");
        List<Column> columns = new ArrayList<>(site.job().columns());
        columns.add(new Column(INDEX, ColumnType.INT));

        assertThat(refusalOf(verifyAndRelease(site.job().withColumns(columns, List.of(INDEX)))))
                .isNotNull()
                .satisfies(refusal -> assertThat(refusal.reason()).contains("2-first", "did not compare"));
    }

    @Test
    void aRepeatedReleaseNamesSuchAColumnAsGivenUp() throws Exception {
        open("indexed");
        var leaving = new SideSettings(null, Map.of(), List.of(INDEX), List.of());
        Job job = site.job()
                .withSources(
                        List.of(new Job.Source(site.job().sources().getFirst().path(), null, null, leaving)));

        Reply.Outcome released = verifyAndRelease(job).outcomes().getFirst();

        checkState(released.refusal() == null, released);
        assertThat(Certificate.parse(Envelope.claimed(released.signed().certificate()))
                        .givenUp())
                .isNotNull()
                .returns(List.of(INDEX), GivenUp::uncompared);
        assertThat(Envelope.claimed(released.signed().receipt())).contains("gives up its uncompared column " + INDEX);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnfinishedExportThatItHasReleasedPassesNoFurtherGate(boolean halfDeleted) throws IOException {
        open("source-kept");
        String staging = "s3://example/source/.spark-staging-1/";
        site.store.objects.put(staging, new byte[0]);
        if (halfDeleted) {
            site.delete("source/1-");
        }

        assertThat(release(null)).isNotNull().returns(Code.EXPORT_UNFINISHED, Refusal::code);
        passes();
        assertThat(release(null)).isNotNull();

        site.store.objects.remove(staging);
        assertThat(release(null)).isNull();
        site.store.objects.put(staging, new byte[0]);
        assertThat(release(null)).as("beside a later export").isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1-"})
    void norDoesOneWhoseSourceWasAwayAtFirst(String part) throws IOException {
        open("source-kept");
        var source =
                Map.copyOf(Maps.filterKeys(site.store.objects, path -> path.startsWith("s3://example/source/" + part)));
        source.keySet().forEach(site.store.objects::remove);
        checkState(release(null) == null);
        site.store.objects.putAll(source);
        site.store.objects.put("s3://example/source/.spark-staging-1/", new byte[0]);

        assertThat(release(null)).isNotNull();
    }

    @Test
    void norOneWhosePartsWereThereInTurn() throws IOException {
        open("source-kept");
        var away = Map.copyOf(Maps.filterKeys(site.store.objects, path -> path.startsWith("s3://example/source/1-")));
        away.keySet().forEach(site.store.objects::remove);
        checkState(release(null) == null);
        site.store.objects.keySet().removeIf(path -> path.startsWith("s3://example/source/"));
        site.store.objects.putAll(away);
        site.store.objects.put("s3://example/source/.spark-staging-1/", new byte[0]);

        assertThat(release(null)).isNotNull();
    }

    @Test
    void noOtherJobLetsACopyOfRowsGoThatSuchABundleOwes() throws IOException {
        restoreMixedVerdicts();

        Refusal refusal = releaseWithoutBodies();

        assertThat(refusal).isNotNull();
        assertThat(refusal.code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(refusal.reason()).contains("mixed up two verdicts");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mixed-withdrawal", "shelved-twin"})
    void norOfRowsThatALedgerDoubtsUntilTheShardIsAccepted(String story) throws IOException {
        open(story);
        Job own = site.job();

        assertThat(releaseWithoutBodies()).isNotNull().returns(Code.RELEASED_ROWS_AT_RISK, Refusal::code);

        site.service.call(new Request.Erase(own, "as it is", null, true, List.of(0), false, Map.of()));
        assertThat(releaseWithoutBodies()).isNull();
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

    @ParameterizedTest
    @CsvSource({
        "rebuilt-after-move-back, moved, archive",
        "rebuilt-before-move, moved, archive",
        "rebuilt-after-move, released, cold",
        "rebuilt-after-move, moved-back, cold",
        "check-rebuilt, only-checked, cold"
    })
    void itIsRefusedIfNothingTellsWhichArchiveIsTheLater(String ledger, String bundle, String folder) throws Exception {
        open(ledger);

        assertThatThrownBy(() -> site.restore(exportOf(bundle)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("/cold/", "/archive/");

        assertThat(JobExport.parse(site.export()).job().archivePath()).endsWith("/" + folder + "/");
    }

    @Test
    @KnownBug("a bundle of 0.7.0 is refused if it names another archive than a job that 0.7.0 has restored")
    void theLaterOfTwoSuchBundlesIsRestored() throws Exception {
        open("rebuilt-before-move");
        byte[] later = exportOf("moved");

        assertThatCode(() -> site.restore(later)).doesNotThrowAnyException();
    }

    @Test
    void aVerifyThenSaysWhereTheArchiveIs() throws Exception {
        open("rebuilt-before-move");
        site.put("cold", 1, 2, 3, 5);
        site.moveTo("cold");
        site.verify();

        site.restore(exportOf("moved"));
        site.restore(exportOf("released"));

        assertThat(JobExport.parse(site.export()).job().archivePath()).endsWith("/cold/");
        passes();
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

    private void restoreMixedVerdicts() throws IOException {
        open(null);
        site.put("archive", 1, 2, 3, 5);
        List.of(1, 3, 6).forEach(site::putLate);
        site.restore(exportOf("mixed-verdicts"));
    }

    /** Another job is to release a copy of a tenant's rows, and does not compare all of their columns. */
    private @Nullable Refusal releaseWithoutBodies() {
        site.store.objects.put(
                "s3://example/other/source/rewritten.parquet",
                Row.file(Row.all(5).reversed()).bytes());
        site.put("other/archive", 5);
        site.becomeOtherJob();
        Job other = site.job();
        var slim = new SideSettings(null, Map.of(), List.of("body"), List.of());
        Job job = other.withColumns(other.columns().subList(0, 3), other.optional())
                .withSources(List.of(new Job.Source(other.sources().getFirst().path(), null, null, slim)))
                .withArchive(other.archivePath(), false, null, slim);
        return refusalOf(verifyAndRelease(job));
    }

    private Reply.Checked verifyAndRelease(Job job) {
        long run = site.service
                .call(new Request.Verify(job, null, List.of(0), false, false))
                .run();
        Site.await(() -> site.service
                        .call(new Request.Status(job.name(), null, List.of(), false))
                        .finishedRun()
                >= run);
        return site.service.call(new Request.Check(job, List.of(new Request.Claim(0, null, null)), true));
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
        return refusalOf(site.gate(true, waiver));
    }

    private static @Nullable Refusal refusalOf(Reply.Checked checked) {
        var outcome = checked.outcomes().getFirst();
        return outcome.refusal() == null ? null : new Refusal(outcome.code(), outcome.refusal());
    }
}
