package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.assertRefused;
import static shardproof.control.Site.await;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Verdict;

/** Input that changes before, during and after a run. */
@Tag("slow")
class ChangeTest extends OnSite {
    private static final String MAP = "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n";

    enum Change {
        REWRITTEN("changed"),
        SIZE_AND_TIME_RESTORED("changed"),
        REPLACED_BY_RENAME("changed"),
        RENAMED("added"),
        ADDED("added"),
        REMOVED("removed");

        final String word;

        Change(String word) {
            this.word = word;
        }

        void apply(Site site, String name) throws IOException {
            Path file = site.path(name);
            FileTime modified = Files.getLastModifiedTime(file);
            switch (this) {
                case REWRITTEN -> site.write(name, Row.range(1, 1, 4));
                case SIZE_AND_TIME_RESTORED -> {
                    long size = Files.size(file);
                    site.write(name, Row.altered(1));
                    Files.setLastModifiedTime(file, modified);
                    assertThat(file).hasSize(size);
                }
                case REPLACED_BY_RENAME -> {
                    site.write("other", Row.altered(1));
                    Files.setLastModifiedTime(site.path("other"), modified);
                    Files.move(site.path("other"), file, StandardCopyOption.ATOMIC_MOVE);
                }
                case RENAMED -> site.move(name, name + ".moved");
                case ADDED -> site.write(name + ".late", List.of(Row.of(1, 4)));
                case REMOVED -> site.delete(name);
            }
        }

        Verdict next() {
            return this == RENAMED ? VERIFIED : MISMATCH;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aChangedSourceFileVoidsItsOwnShard(Change change) throws IOException {
        ShardStatus before = site.verify().shards().get(1);
        String certificate = site.certificate(1);

        change.apply(site, source(1));

        assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID, source(1), change.word);
        JobStatus status = site.status();
        assertThat(verdicts(status)).containsExactly(VERIFIED, VOID, VERIFIED);
        assertThat(status.shards().get(1))
                .returns(VERIFIED, ShardStatus::voided)
                .returns(before.manifest(), ShardStatus::manifest);
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, change.next(), VERIFIED);
        assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
    }

    @ParameterizedTest
    @EnumSource
    void aChangedArchiveFileVoidsEveryShard(Change change) throws IOException {
        site.verify();
        String certificate = site.certificate(0);

        change.apply(site, archive(1));

        assertRefused(site.check(0, certificate), Code.CERTIFICATE_VOID, archive(1), change.word);
        assertThat(verdicts(site.status())).containsOnly(VOID);
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, change.next(), VERIFIED);
        assertThat(site.check(0, certificate).refusal()).contains("newer one");
        assertThat(site.check(0, site.certificate(0)).refusal()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "AFTER_LISTING, /archive/, 1",
        "BEFORE_READ, workspace=1/, 1",
        "AFTER_READ, workspace=1/, 1",
        "BEFORE_LISTING, /archive/, 2"
    })
    void anArchiveFileThatChangesDuringTheRunIsJudgedAsItEndsUp(Moment moment, String path, int nth) {
        site.store.once(moment, path, nth, () -> Change.SIZE_AND_TIME_RESTORED.apply(site, archive(1)));

        JobStatus status = site.verify();

        assertThat(offenders(status, 1)).containsExactly("altered 1/2");
        assertThat(site.history(1)).map(Event::what).containsExactly("MISMATCH");
    }

    @ParameterizedTest
    @CsvSource({"AFTER_LISTING, /source/, 1", "AFTER_READ, part-1., 1", "BEFORE_LISTING, /source/, 2"})
    void aSourceFileThatComesDuringTheRunCounts(Moment moment, String path, int nth) {
        site.store.once(moment, path, nth, () -> Change.ADDED.apply(site, source(1)));

        assertThat(offenders(site.verifyAndRelease(), 1)).containsExactly("missing 1/4");
        assertThat(site.history(1)).map(Event::what).containsExactly("MISMATCH");
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_READ", "AFTER_READ"})
    void aRepairDuringTheDrillDownLeavesNoStaleOffender(Moment moment) throws IOException {
        site.write(archive(1), Row.altered(1));
        site.store.once(moment, archive(1), 2, () -> site.write(archive(1), Row.all(1)));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED");
    }

    @Test
    void cleanShardsDoNotWaitForALongDrillDown() throws IOException {
        site.write(archive(1), Row.altered(1));
        site.store.once(
                Moment.BEFORE_READ,
                archive(1),
                2,
                () -> Site.await(() -> verdicts(site.status()).getFirst() == VERIFIED));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void filesThatNeverRestEndTheRunWithoutAVerdict() {
        site.store.always(Moment.BEFORE_LISTING, "/archive/", () -> site.write(archive(1), Row.all(1)));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(PENDING);
        assertThat(status.note()).contains("keep changing");
    }

    @Test
    void swappedDirectoriesVoidThoughNoFileWasTouched() throws IOException {
        site.verify();
        site.move("archive/workspace=1", "aside");
        site.move("archive/workspace=4", "archive/workspace=1");
        site.move("aside", "archive/workspace=4");

        assertThat(site.check(1, null).refusal()).contains("VOID");
        assertThat(offenders(site.verify(), 1)).hasSize(6).allMatch(offender -> offender.startsWith("misplaced"));
    }

    @Test
    void swappedSourceFoldersVoidBoth() throws IOException {
        site.verify();
        site.move("source/shard=0", "aside");
        site.move("source/shard=1", "source/shard=0");
        site.move("aside", "source/shard=1");

        assertThat(site.check(2, null).refusal()).isNull();
        assertThat(verdicts(site.status())).containsExactly(VOID, VOID, VERIFIED);
        assertThat(verdicts(site.verify())).containsExactly(MISMATCH, MISMATCH, VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"source/shard=1/late", "archive/workspace=1/late"})
    void aChangeThatWasSeenAndUndoneRevivesNoCertificate(String late) throws IOException {
        String manifest = site.verify().shards().get(1).manifest();
        String certificate = site.certificate(1);
        site.write(late, List.of(Row.of(1, 4)));
        // A command about another shard sees the change.
        site.check(0, null);
        site.delete(late);
        site.close();

        assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
        assertThat(site.verify().shards().get(1))
                .returns(VERIFIED, ShardStatus::verdict)
                .returns(manifest, ShardStatus::manifest);
        assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
        assertRefused(site.release(1, certificate), Code.CERTIFICATE_VOID);
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "VOID", "VERIFIED");
    }

    @Test
    void aMismatchIsVoidedTooAndKeepsItsOffenders() throws IOException {
        site.write(archive(1), Row.altered(1));
        site.verify();
        site.write(archive(1), Row.all(1));
        site.check(0, null);

        JobStatus status = site.status();

        assertThat(status.shards().get(1)).returns(VOID, ShardStatus::verdict).returns(MISMATCH, ShardStatus::voided);
        assertThat(offenders(status, 1)).containsExactly("altered 1/2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumedRunReusesFinishedScansUnlessTheirFilesChanged(boolean changed) throws IOException {
        site.store.always(Moment.BEFORE_READ, archive(5), ChangeTest::hang);
        site.start(false, false);
        await(() -> site.counter("checkUniqueTasks") == Site.SHARDS);
        site.close();
        site.store.behave();
        site.takeReads();
        assertThat(verdicts(site.status())).containsOnly(PENDING);

        if (changed) {
            Change.SIZE_AND_TIME_RESTORED.apply(site, source(1));
        }

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, changed ? MISMATCH : VERIFIED, VERIFIED);
        assertThat(site.takeReads().stream()
                        .filter(name -> name.startsWith("source"))
                        .distinct())
                .containsExactlyElementsOf(changed ? List.of(source(1)) : List.of());
    }

    @Test
    void aCancelledRunEndsWithoutAVerdictAndCanBeRunAgain() {
        CountDownLatch cancelled = new CountDownLatch(1);
        site.store.always(Moment.BEFORE_READ, archive(5), () -> Uninterruptibles.awaitUninterruptibly(cancelled));
        long run = site.start(false, true);
        site.call(new Request.Cancel("notes"));
        cancelled.countDown();

        assertThat(site.finish(run).note()).contains("cancelled");
        assertThat(site.verify().shards())
                .extracting(ShardStatus::verdict, ShardStatus::released)
                .containsOnly(tuple(VERIFIED, null));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                ", body: string                 | ''                   | REFUSED",
                "body: string                   | body: bytes          | VERIFIED",
                "[workspace, id]                | [workspace]          | MISMATCH",
                "count: 3                       | count: 2             | MISMATCH",
                "column: workspace              | column: id           | MISMATCH",
                "archive/workspace={workspace}/ | archive/workspace={id}/ | MISMATCH",
                "archive/workspace={workspace}/ | copy/{workspace}/    | REFUSED",
                "source/shard={shard}/          | other/{shard}/       | REFUSED"
            })
    void anEditedJobIsJudgedAnewAndItsOldCertificateIsVoidForGood(String from, String to, Verdict next)
            throws IOException {
        site.verify();
        String certificate = site.certificate(1);

        site.write("job.yaml", Site.JOB.replace(from, to));
        assertThat(verdicts(site.status())).containsOnly(PENDING);
        assertThat(site.check(1, certificate).refusal()).contains("differ from those that were verified");
        assertThat(verdicts(site.verify())).containsOnly(next);

        site.write("job.yaml", Site.JOB);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
    }

    @Test
    void anEditedMapPlacesEveryRowAnew() throws IOException {
        site.write("job.yaml", Site.JOB.replace("rule: modulo", "rule: map, map: map.csv"));
        site.write("map.csv", MAP);
        site.verify();
        String certificate = site.certificate(0);

        site.write("map.csv", MAP.replace("5,2", "5,1"));

        assertThat(site.check(0, certificate).refusal()).contains("its map");
        JobStatus status = site.verify();
        assertThat(offenders(status, 1)).containsExactly("extra 5/1", "extra 5/2", "extra 5/3");
        assertThat(offenders(status, 2)).containsExactly("misplaced 5/1", "misplaced 5/2", "misplaced 5/3");
        assertThat(site.check(0, certificate).refusal()).isNull();
    }

    @Test
    void anEditedCountVoidsOnlyItsShardAndRereadsNothing() throws IOException {
        site.write("job.yaml", Site.JOB + "  rows: counts.csv");
        site.write("counts.csv", "shard,rows\n0,6\n1,6\n2,6\n");
        site.verify();
        String certificate = site.certificate(0);
        site.takeReads();

        site.write("counts.csv", "shard,rows\n0,6\n1,7\n2,6\n");

        assertThat(verdicts(site.status())).containsExactly(VERIFIED, PENDING, VERIFIED);
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(site.takeReads()).isEmpty();
        assertThat(site.check(0, certificate).refusal()).isNull();
        // The gate confirms the local files that the check permits to delete.
        assertThat(site.takeReads()).containsExactly(source(0), source(3));
    }

    @Test
    void aJobEditedDuringARunEndsBothRunsUnderTheNewJobAndReleasesNothing() throws IOException {
        CountDownLatch edited = new CountDownLatch(1);
        site.store.always(Moment.BEFORE_READ, archive(5), () -> Uninterruptibles.awaitUninterruptibly(edited));
        long first = site.start(false, true);
        site.write("job.yaml", Site.JOB + "  snapshot: second");
        long second = site.start(false, false);
        edited.countDown();

        site.finish(first);
        assertThat(site.finish(second).shards())
                .extracting(ShardStatus::verdict, ShardStatus::released)
                .containsOnly(tuple(VERIFIED, null));
    }

    @Test
    void aLargerCapListsMoreKeysAndKeepsCertificates() throws IOException {
        site.write("job.yaml", Site.JOB + "offenderCap: 1");
        site.delete(archive(1));
        assertThat(offenders(site.verify(), 1)).hasSize(1);
        String certificate = site.certificate(0);

        site.write("job.yaml", Site.JOB);

        assertThat(offenders(site.verify(), 1)).hasSize(3);
        assertThat(site.check(0, certificate).refusal()).isNull();
    }

    @Test
    void aRepairReadsOnlyTheChangedTaskAndTheBucketsThatStillDisagree() throws IOException {
        // No two files of this size share a task.
        Function<Integer, Row> large = workspace -> Row.of(workspace, 9).withBody("x".repeat(17 << 20));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.writeBoth(workspace, List.of(Row.of(workspace, 1), large.apply(workspace)));
        }
        site.write(archive(1), List.of(large.apply(1)));
        site.write(archive(2), List.of(Row.of(2, 1).withBody("bad"), large.apply(2)));
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, MISMATCH);
        assertThat(site.counter("scanTasks")).isEqualTo(12);
        site.takeReads();
        long filesRead = site.counter("filesRead");

        site.write(archive(1), List.of(Row.of(1, 1), large.apply(1)));
        site.write(archive(2), List.of(Row.of(2, 1).withBody("wrong"), large.apply(2)));
        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        assertThat(offenders(status, 2)).containsExactly("altered 2/1");
        assertThat(site.counter("scanTasks")).isEqualTo(14);
        // The source's records of that bucket are kept from the first drill-down.
        assertThat(site.takeReads()).containsOnly(archive(1), archive(2));
        assertThat(site.counter("filesRead") - filesRead).isEqualTo(3);
    }

    @Test
    void uniquenessHoldsAcrossOldAndNewFiles() throws IOException {
        site.verify();
        site.takeReads();

        site.write("source/shard=1/zz", List.of(Row.of(1, 2)));
        site.write("archive/workspace=1/zz", List.of(Row.of(1, 2)));

        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/2");
        // Only the drill-down read an old source file, and only the one that holds the key's bucket.
        assertThat(site.takeReads()).containsOnlyOnce(source(1)).doesNotContain(source(4), source(0));
    }

    @Test
    void aNewWaveVoidsNothingAndRereadsNothing() throws IOException {
        String waves = Site.JOB.replace("  path: source/shard={shard}/\n", """
                  shards:
                    0: {path: 'source/shard={shard}/', snapshot: first, rows: 6}
                """);
        site.write("job.yaml", waves);
        site.move("source/shard=1", "second/1");
        assertThat(verdicts(site.verify(0))).containsExactly(VERIFIED, PENDING, PENDING);
        String certificate = site.certificate(0);
        site.takeReads();

        site.write("job.yaml", waves + "    1: {path: second/1/, snapshot: second, rows: 6}");

        assertThat(verdicts(site.verify(1))).containsExactly(VERIFIED, VERIFIED, PENDING);
        assertThat(site.takeReads()).containsExactlyInAnyOrder("second/1/part-1.parquet", "second/1/part-4.parquet");
        assertThat(site.certificate(0)).isEqualTo(certificate);
        assertThat(reason(site.verify(), 2)).contains("no source path");
    }

    @Test
    void twoRunsOnOneServiceAgreeAndReadOnce() {
        long first = site.start(false, false);
        long second = site.start(false, false);

        assertThat(verdicts(site.finish(first))).containsOnly(VERIFIED);
        assertThat(verdicts(site.finish(second))).containsOnly(VERIFIED);
        assertThat(site.takeReads()).doesNotHaveDuplicates();
        assertThat(site.history(0)).hasSize(1);
    }

    @Test
    void aSecondServiceOnOneStateWaitsForTheFirst() throws IOException {
        Request.Verify request = new Request.Verify(site.job(), null, List.of(0, 1, 2), false, false);
        long run = site.call(request).run();
        CompletableFuture<LocalService> waiting = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return LocalService.open(site.path("state"), site.store, 2);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
        JobStatus first = site.finish(run);
        assertThat(waiting).isNotDone();
        site.close();

        try (LocalService second = waiting.join()) {
            site.use(second);
            assertThat(site.verify().shards()).isEqualTo(first.shards());
        }
        assertThat(site.takeReads()).doesNotHaveDuplicates();
    }

    /** Returns only when the service stops. */
    private static void hang() throws IOException {
        try {
            new CountDownLatch(1).await();
        } catch (InterruptedException e) {
            throw new InterruptedIOException("stopped");
        }
    }
}
