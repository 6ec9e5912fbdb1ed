package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.KnownBug;

/** A source is deleted without a release, and the archive then loses some of its rows. */
class OpenUnreleasedLossesTest extends OnSite {
    private static final String LOSSY = """
            name: lossy
            columns: {workspace: int, id: int, title: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            source: {path: compact/, uncompared: [body]}
            archive: {path: cold/, uncompared: [body]}
            """;

    @Test
    @KnownBug("verify says VERIFIED of a released shard that has lost the rows which were checked since")
    void verifyMissesNoLaterWave() throws IOException {
        loseACheckedLaterWave();

        assertThat(verdicts(site.verify()).get(2)).isNotEqualTo(VERIFIED);
    }

    @Test
    @KnownBug("an audit of chosen shards passes one that has lost the rows which were checked since its release")
    void norDoesAnAuditOfThatShard() throws IOException {
        loseACheckedLaterWave();

        assertThat(verdicts(audit(List.of(2))).getLast()).isNotEqualTo(VERIFIED);
    }

    @Test
    @KnownBug("a bundle carries no passed checks, so an audit after a restore passes the loss of a checked later wave")
    void norDoesAnAuditAfterARestore() throws IOException {
        requireVerified(site.verifyAndRelease());
        loseACheckedLaterWave();
        checkState(audit(null).shards().getLast().code() == Code.UNACCOUNTED);
        byte[] export = site.call(new Request.Export("notes")).bytes();

        try (var restored = LocalService.open(site.path("restored"), site.store, 2)) {
            site.use(restored);
            site.call(new Request.Import(export));

            assertThat(verdicts(audit(null))).anyMatch(verdict -> verdict != VERIFIED);
        }
    }

    @Test
    @KnownBug("an audit judges a source that was only VERIFIED by its count of files")
    void aVerifiedSourceThatGaveWayToAsManyFilesIsUnaccounted() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        for (int workspace : List.of(2, 5)) {
            site.write(source(workspace), Row.range(workspace, 11, 20));
            site.delete(archive(workspace));
        }

        assertThat(verdicts(audit(null))).anyMatch(verdict -> verdict != VERIFIED);
    }

    @Test
    @KnownBug("once a source that was only checked is gone, nothing reads its archive, which still counts as whole")
    void theLastSoundCopyOfCheckedRowsKeepsItsColumns() throws IOException {
        requireVerified(site.verify());
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            requirePassed(site.check(shard, null));
        }
        site.delete("source");
        List<Row> rows = IntStream.range(0, Site.WORKSPACES)
                .mapToObj(Row::all)
                .flatMap(List::stream)
                .toList();
        site.write("compact/all", rows);
        site.write("cold/all", rows);
        site.store.rot(
                site.path(archive(4)).toString(), Row.file(Row.altered(4)).bytes());
        site.audit();
        requireVerified(site.verifyAs(LOSSY));

        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    private void loseACheckedLaterWave() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(2, null));
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.write(archive(2) + ".late", Row.range(2, 4, 4));
        requireVerified(site.verify());
        requirePassed(site.check(2, null));
        site.delete("source/shard=2");
        site.delete(archive(2) + ".late");
    }

    private JobStatus audit(@Nullable List<Integer> shards) {
        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, shards, false));
        var result = new Request.Status(audit.job().name(), null, null, false);
        Site.await(() -> site.call(result).finishedRun() >= audit.run());
        return site.call(result);
    }

    private static void requireVerified(JobStatus status) {
        checkState(
                Collections.frequency(verdicts(status), VERIFIED)
                        == status.shards().size(),
                status);
    }

    private static void requirePassed(Reply.Outcome outcome) {
        checkState(outcome.refusal() == null, outcome);
    }
}
