package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** Which files a release prints, and which archives it will not rest on. */
class DeletableFilesTest extends OnSite {
    private static final String SWAPPED = Site.JOB
            .replace("archive/workspace={workspace}/", "source/")
            .replace("source/shard={shard}/", "copy/shard={shard}/");
    private static final String STRAIGHT = Site.JOB.replace("archive/workspace={workspace}/", "copy/");

    @Test
    void onlyTheFilesThatAreStillThereArePrinted() throws IOException {
        site.write("source/shard=1/_SUCCESS", "");
        site.verify();
        assertThat(site.deletable(1)).containsExactly(source(1), source(4));

        site.delete(source(1));
        assertThat(site.deletable(1)).containsExactly(source(4));

        site.delete(source(4));
        assertThat(site.deletable(1)).isEmpty();
    }

    @Test
    void aReleasedNameThatAnotherShardHasTakenIsNotPrinted() throws IOException {
        site.move("source/shard=0", "staging");
        site.verifyAs(withSources("0: {path: staging/}"));
        assertThat(site.deletable(0)).hasSize(2);
        site.delete("staging");
        site.write("staging/part-0.parquet", Row.range(1, 4, 9));

        assertThat(verdicts(site.verifyAs(withSources("1: {path: staging/}")))).startsWith(VERIFIED, MISMATCH);

        assertThat(site.deletable(0)).isEmpty();
    }

    @Test
    void aFileThatChangedAfterItsPathLeftTheJobIsNotPrinted() throws IOException {
        site.verify();
        site.deletable(0);
        site.verifyAs(withSources("1: {path: 'source/shard={shard}/'}"));
        site.write(source(0), Row.range(0, 1, 9));

        assertThat(site.deletable(0)).isEmpty();
    }

    @Test
    void anArchiveThatIsTheSourceUnderAnotherNameIsRefused() throws IOException {
        site.verify();
        site.store.mounts.put(site.path("archive") + "/", site.path("source") + "/");

        assertThat(site.release(0, null).code()).isEqualTo(Code.SIDES_OVERLAP);
        assertThat(site.verifyAs(Site.JOB.replace("notes", "other")).shards())
                .map(ShardStatus::code)
                .containsOnly(Code.SIDES_OVERLAP);
    }

    @Test
    void anArchiveOfHardLinksIsACopy() throws IOException {
        site.delete(archive(0));
        Files.createLink(site.path(archive(0)), site.path(source(0)));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.deletable(0)).containsExactly(source(0), source(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"notes", "corrected"})
    void afterAReleaseWithSwappedSidesTheOtherCopyIsNotReleased(String name) throws IOException {
        copySource();
        site.verifyAs(SWAPPED);
        assertThat(site.deletable(0)).allMatch(file -> file.startsWith("copy/"));

        JobStatus status = site.verifyAs(STRAIGHT.replace("notes", name));

        assertThat(status.shards()).map(ShardStatus::code).containsOnly(Code.RELEASED_FILE_IN_ARCHIVE);
        assertThat(reason(status, 0)).contains("copy/shard=0/part-0.parquet");
        assertThat(site.release(0, null).code()).isEqualTo(Code.NOT_VERIFIED);
    }

    @Test
    void norIsItByAJobThatWasVerifiedBeforeThatRelease() throws IOException {
        copySource();
        site.verifyAs(STRAIGHT.replace("notes", "corrected"));
        site.verifyAs(SWAPPED);
        site.deletable(0);
        site.write("job.yaml", STRAIGHT.replace("notes", "corrected"));

        assertThat(site.release(0, null).code()).isEqualTo(Code.NOT_VERIFIED);
        assertThat(site.verify().shards()).map(ShardStatus::code).containsOnly(Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @Test
    void aFolderWhoseReleasedFilesAreGoneMayBecomeAnArchive() throws IOException {
        copySource();
        site.verifyAs(SWAPPED);
        site.deletable(0);
        site.delete("copy/shard=0");
        site.write("copy/anew-0", Row.all(0));
        site.write("copy/anew-3", Row.all(3));

        assertThat(verdicts(site.verifyAs(STRAIGHT.replace("notes", "corrected"))))
                .containsOnly(VERIFIED);
    }

    @Test
    void aReleasedFolderIsNoArchiveUnderAnotherNameEither() throws IOException {
        site.verify();
        site.deletable(0);
        copySource();
        site.store.mounts.put(site.path("archive") + "/", site.path("source") + "/");

        JobStatus status = site.verifyAs(Site.JOB.replace("notes", "other").replace("source/", "copy/"));

        assertThat(code(status, 0)).isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @Test
    void anArchiveOfReleasedRowsIsNotReleasedInTurnWithAColumnLeftUncompared() throws IOException {
        site.verifyAndRelease();
        site.write(
                "cold/all",
                IntStream.range(0, Site.WORKSPACES)
                        .boxed()
                        .flatMap(workspace -> Row.all(workspace).stream())
                        .toList());
        String tiering = """
          name: tiering
          columns: {workspace: int, id: int, title: string}
          key: [workspace, id]
          shards: {count: 1, column: workspace, rule: modulo}
          source: {path: archive/, uncompared: [body]}
          archive: {path: cold/, uncompared: [body]}
          """;

        assertThat(verdicts(site.verifyAs(tiering))).containsOnly(VERIFIED);
        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aShardWhoseArchiveFileWillExpireIsReleasedOnlyIfTheJobAcceptsThatDay() throws IOException {
        site.verify();
        String certificate = site.certificate(1);
        site.store.expiries.put(site.path(archive(4)).toString(), Instant.parse("2091-01-01T00:00:00Z"));

        assertThat(site.release(1, certificate).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(site.check(1, certificate).refusal()).contains(archive(4), "2091-01-01");
        assertThat(site.verifyAndRelease().shards()).map(ShardStatus::released).containsExactly(true, null, true);
        assertThat(site.status().note()).contains(archive(4));

        site.verifyAs(Site.JOB.replace("source:", "  keptUntil: 2091-01-02\nsource:"));
        assertThat(site.release(1, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        site.call(new Request.Retire(
                "notes", List.of(1), List.of(), "a new policy", false, LocalDate.parse("2091-01-01")));
        assertThat(site.release(1, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        site.verifyAs(Site.JOB.replace("source:", "  keptUntil: 2091-01-01\nsource:"));
        assertThat(site.deletable(1)).hasSize(2);
    }

    @Test
    @KnownBug("an audit holds all of a shard's files to its longest obligation")
    void aLateFileMayExpireWithItsOwnObligation() throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        site.write(Site.source(4) + "-late", Row.range(4, 7, 7));
        site.write(archive(4) + "-late", Row.range(4, 7, 7));
        site.verify();
        checkState(site.deletable(1).size() == 1);
        String topUp = site.status().shards().get(1).obligations().getLast().id();
        site.call(new Request.Retire(
                null, List.of(), List.of(topUp), "late rows go sooner", false, LocalDate.parse("2091-01-01")));
        site.verifyAs(Site.JOB.replace("source:", "  keptUntil: 2091-01-01\nsource:"));
        site.store.expiries.put(site.path(archive(4) + "-late").toString(), Instant.parse("2091-01-01T00:00:00Z"));

        assertThat(Site.code(new Auditor(site).audit(null), 1)).isNull();
    }

    @Test
    void theArchiveIsSyncedBeforeAReleaseAndMayNotLieOnFuse() {
        site.verify();
        site.store.fuseMount = "/mnt/bucket";
        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_NOT_DURABLE);

        site.store.fuseMount = null;
        site.store.synced.clear();
        site.deletable(0);

        assertThat(site.store.synced).containsExactly(site.path("archive") + "/");
    }

    @Test
    void aShardThatIsCountedEmptyNeedsNoFile() throws IOException {
        site.delete("source/shard=1");
        String job = Site.JOB + "  shards:\n    1: {rows: 0}";
        assertThat(offenders(site.verifyAs(job), 1)).hasSize(6);

        site.delete(archive(1));
        site.delete(archive(4));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.deletable(1)).isEmpty();
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
    }

    @Test
    void aMarkerOfAnUnfinishedExportVoidsAVerdictThoughNoDigestHoldsIt() throws IOException {
        site.verify();
        site.deletable(2);
        site.write("source/_temporary/0/task", "");

        assertThat(site.release(0, null).code()).isEqualTo(Code.NOT_VERIFIED);
        assertThat(site.verify().shards())
                .map(ShardStatus::code)
                .containsExactly(Code.EXPORT_UNFINISHED, Code.EXPORT_UNFINISHED, null);
    }

    private void copySource() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(source(workspace).replace("source/", "copy/"), Row.all(workspace));
        }
    }

    private static String withSources(String shard) {
        return Site.JOB.replace("  path: source/shard={shard}/", "  shards:\n    " + shard);
    }
}
