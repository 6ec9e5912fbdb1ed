package shardproof.control.custody.erase;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.reconcile.Verdict;
import shardproof.store.Place;

/** A source is deleted without a release, and the archive then loses some of its rows. */
class UnreleasedLossesTest extends OnSite {
    private static final String LOSSY = """
            name: lossy
            columns: {workspace: int, id: int, title: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            source: {path: compact/, uncompared: [body]}
            archive: {path: cold/, uncompared: [body]}
            """;

    @Test
    void verifyMissesNoLaterWave() throws IOException {
        loseACheckedLaterWave();

        assertThat(verdicts(site.verify()).get(2)).isNotEqualTo(VERIFIED);
    }

    @Test
    void norDoesAnAuditOfThatShard() throws IOException {
        loseACheckedLaterWave();

        assertThat(verdicts(audit(List.of(2))).getLast()).isNotEqualTo(VERIFIED);
    }

    @Test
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
    void aWithdrawalDoesNotAnswerForASourceThatVanishesLater() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.check(2, null));
        SiteActs.withdraw(site, "notes", 2);
        assertThat(verdicts(audit(null))).containsOnly(VERIFIED);

        for (int workspace : List.of(2, 5)) {
            site.delete(source(workspace));
            site.delete(archive(workspace));
        }

        assertThat(audit(null).shards().getLast().code()).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamesakeOfTheHomeInAnotherStoreProvesNothing(boolean compacted) throws IOException {
        requireVerified(site.verifyAndRelease());
        site.delete("source");
        site.write("compact/all", Row.all(1));
        site.write("cold/all", Row.all(1));
        if (compacted) {
            site.move(archive(1), archive(1) + ".compacted");
        }
        String home = site.path("archive") + "/";
        requireVerified(site.verifyAs(LOSSY));

        site.store.places.put(home, Place.ofEndpoint(URI.create("https://replica.example")));
        assertThat(site.release(0, null).code()).isEqualTo(Code.PLACE_DIFFERS);
        site.store.places.remove(home);
        requirePassed(site.release(0, null));
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void anAuditHoldsTheArchiveAgainstACheckedSourceThatIsGone(boolean released, boolean rot) throws IOException {
        requireVerified(site.verify());
        requirePassed(released ? site.release(0, null) : site.check(0, null));
        requirePassed(site.check(1, null));
        site.delete("source/shard=1");
        site.write("source/shard=1/_SUCCESS", "");
        site.write("compact/all", Row.range(1, 1, 2));
        site.write("cold/all", Row.range(1, 1, 2));
        if (rot) {
            site.rot(archive(4), Row.file(Row.altered(4)).bytes());
        }

        ShardStatus gone = audit(null).shards().get(1);

        assertThat(gone.code()).isEqualTo(rot ? Code.UNACCOUNTED : null);
        assertThat(gone.obligations()).map(ShardStatus.Owed::state).containsExactly(rot ? "unproved" : "proved");
        assertThat(Site.code(site.verify(), 1)).isEqualTo(rot ? Code.UNACCOUNTED : Code.SOURCE_ABSENT);
        requireVerified(site.verifyAs(LOSSY));
        assertThat(site.release(0, null).code()).isEqualTo(rot ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void aLostWaveStopsTheGateUntilItIsBackAndReleased() throws IOException {
        loseACheckedLaterWave();
        assertThat(Site.code(site.verify(), 2)).isEqualTo(Code.UNACCOUNTED);
        assertThat(site.release(2, null).code()).isEqualTo(Code.NOT_VERIFIED);

        site.write(archive(2) + ".late", Row.range(2, 4, 4));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        site.write(source(2), Row.range(2, 1, 4));
        site.write(source(5), Row.all(5));
        requireVerified(site.verifyAndRelease());
        site.delete("source");
        assertThat(verdicts(audit(null))).containsExactly(VERIFIED, VERIFIED, VERIFIED);
    }

    @Test
    void anEarlierBuildRefusesAnExportThatKnowsOfALaterWave() throws IOException {
        loseACheckedLaterWave();

        assertThat(exportFormat()).isGreaterThan(4);
    }

    @Test
    void aLaterWaveThatWasNeverCertifiedMayBeTakenBack() throws IOException {
        requireVerified(site.verifyAndRelease());
        requirePassed(site.check(2, null));
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.write(archive(2) + ".late", Row.range(2, 4, 4));
        requireVerified(site.verify());
        site.delete(source(2) + ".late");
        site.delete(archive(2) + ".late");

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(verdicts(audit(null))).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatHasOnlyGainedFilesIsToldFromOneThatGaveWayToMore(boolean moved) throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.check(1, null));
        if (moved) {
            site.move("archive", "moved");
            site.write("job.yaml", Site.JOB.replace("archive/", "moved/"));
        }
        site.write(source(1) + ".late", Row.range(1, 4, 4));
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        assertThat(verdicts(audit(null))).containsExactly(VERIFIED, VERIFIED);

        site.write(source(2), Row.range(2, 11, 20));
        assertThat(audit(null).shards()).map(ShardStatus::code).containsExactly(null, null, Code.UNACCOUNTED);
    }

    @Test
    void aMismatchDoesNotUndoTheVerdictThatAccountedForACheckedSource() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.check(2, null));
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.write(archive(2) + ".late", Row.range(2, 4, 4));
        requireVerified(site.verify());
        site.write(archive(2) + ".late", Row.range(2, 5, 5));
        checkState(verdicts(site.verify()).getLast() == Verdict.MISMATCH);

        assertThat(verdicts(audit(null))).containsExactly(VERIFIED, VERIFIED);
        site.write(archive(2), Row.altered(2));
        assertThat(audit(null).shards()).map(ShardStatus::code).containsExactly(null, Code.UNACCOUNTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAuditElsewhereLooksForASourceWhereItWasVerified(boolean detached) throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        if (!detached) {
            site.move("archive", "moved");
            site.write("job.yaml", Site.JOB.replace("archive/", "moved/").replace("source/", "next/"));
        }
        assertThat(verdicts(audit(null, detached))).containsExactly(VERIFIED);

        site.delete("source/shard=2");
        assertThat(audit(null, detached).shards()).map(ShardStatus::code).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void aBundleThatIsRefusedStillShowsThatAReleaseIsMissing() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.delete("source/shard=0");

        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            site.verify(1, 2);
            requirePassed(site.release(1, null));
            assertThat(verdicts(audit(null))).containsExactly(VERIFIED);

            assertThatThrownBy(() -> site.call(new Request.Import(export))).hasMessageContaining("audit --bundle");

            assertThat(verdicts(site.status())).endsWith(VERIFIED, VERIFIED);
            assertThat(Auditor.findings(audit(null))).containsExactly("0 VERIFIED", "1 VERIFIED");
            site.move(archive(3), "aside");
            assertThat(Auditor.findings(audit(null))).contains("0 released-rows-differ");
            site.move("aside", archive(3));
            site.write(source(0), Row.all(0));
            assertThat(Site.reason(site.verify(0), 0)).contains("keep");
        }
    }

    @Test
    void anOlderJobFileAuditsAMovedArchiveThoughTheKeptSourceNamesALaterColumn() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        String wider = Site.JOB.replace("body: string", "body: string, tag: string");
        site.verifyAs(wider + "  names: {tag: label}\noptional: [tag]\n");
        site.move("archive", "moved");
        site.write("job.yaml", Site.JOB.replace("archive/", "moved/"));

        assertThat(verdicts(audit(null))).containsExactly(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckedShardThatLeavesTheMapStaysUnaccounted(boolean checked) throws Exception {
        String mapped = Site.JOB.replace("rule: modulo", "rule: map, map: map.csv");
        String rest = "value,shard\n0,0\n3,0\n1,1\n4,1\n";
        site.write("map.csv", rest + "2,2\n5,2\n");
        requireVerified(site.verifyAs(mapped));
        requirePassed(site.release(0, null));
        requirePassed(site.check(checked ? 2 : 1, null));
        for (String gone : List.of("source/shard=2", archive(2), archive(5))) {
            site.delete(gone);
        }
        site.write("map.csv", rest);
        requireVerified(site.verifyAs(mapped.replace("count: 3", "count: 2")));

        assertThat(audit(null).shards().getLast().code()).isEqualTo(checked ? Code.UNACCOUNTED : null);
        assertThat(verdicts(new Auditor(site).audit(List.of(0)))).containsExactly(VERIFIED);
    }

    @Test
    void checksFromBeforeARestoreShowALossAndInventNone() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.release(2, null));
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.write(archive(2) + ".late", Row.range(2, 4, 4));

        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            requireVerified(site.verify());
            for (int shard = 0; shard < Site.SHARDS; shard++) {
                requirePassed(site.check(shard, null));
            }
            site.delete("source");
            site.call(new Request.Import(export));
            site.delete(archive(2) + ".late");

            assertThat(site.verify().shards())
                    .map(ShardStatus::code)
                    .containsExactly(null, Code.SOURCE_ABSENT, Code.UNACCOUNTED);
        }
    }

    @Test
    void aCheckedShardThatHasLeftTheMapOutlastsARestore() throws IOException {
        String mapped = Site.JOB.replace("rule: modulo", "rule: map, map: map.csv");
        String rest = "value,shard\n0,0\n3,0\n1,1\n4,1\n";
        try (var backup = LocalService.open(site.path("backup"), site.store, 2);
                var lost = LocalService.open(site.path("lost"), site.store, 2)) {
            site.use(backup);
            site.write("map.csv", rest + "2,2\n5,2\n");
            requireVerified(site.verifyAs(mapped));
            requirePassed(site.check(2, null));
            for (String gone : List.of("source/shard=2", archive(2), archive(5))) {
                site.delete(gone);
            }
            site.write("map.csv", rest);
            site.use(lost);
            requireVerified(site.verifyAs(mapped.replace("count: 3", "count: 2")));
            requirePassed(site.release(0, null));
            byte[] export = site.call(new Request.Export("notes")).bytes();

            site.use(backup);
            site.call(new Request.Import(export));
            requireVerified(site.verify());

            assertThat(audit(null).shards()).map(ShardStatus::code).containsExactly(null, Code.UNACCOUNTED);
        }
    }

    private int exportFormat() {
        return Json.MAPPER
                .readTree(site.call(new Request.Export("notes")).bytes())
                .required("version")
                .asInt();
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
        return audit(shards, false);
    }

    private JobStatus audit(@Nullable List<Integer> shards, boolean detached) {
        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, shards, detached));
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
