package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.OnNodes;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Verdict;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.Replication;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.task.Report;
import shardproof.worker.TaskRunner;
import shardproof.workstore.MemoryStore;

/** Nothing that permits a deletion rests on one worker's view of a file server, or of an S3 store other than Amazon's. */
@Tag("slow")
class SecondWorkerTest extends OnNodes {
    private final CountDownLatch ended = new CountDownLatch(1);

    @AfterEach
    void wake() {
        ended.countDown();
    }

    @Test
    void aLoneWorkerGivesVerdictsAndCertificatesButNoPermission() {
        join("odd", sound);

        JobStatus status = site.verifyAndRelease();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.note()).contains("no shard is released", "only the worker odd");
        assertRestsOnOne(() -> site.check(0, site.certificate(0)));
    }

    @Test
    void theOperatorsWordCountsForItsOwnSideAndCertificatesRepeatIt() throws Exception {
        join("odd", sound);
        site.verifyAs(JOB.replace("[separate-copy]", "[separate-copy, one-store]"));
        assertThatThrownBy(() -> site.release(0, null)).hasMessageContaining("/source/: only the worker odd");
        sound.takeReads();

        site.verifyAs(ONE_STORE_JOB);
        assertThat(sound.takeReads()).noneMatch(path -> path.contains("/archive/") || path.contains("/source/"));
        AtomicInteger listings = new AtomicInteger();
        sound.always(Moment.BEFORE_LISTING, "/archive/", listings::incrementAndGet);

        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(listings).hasValue(1);
        assertThat(Certificate.parse(Envelope.claimed(site.certificate(0)))
                        .terms()
                        .findValues("assume"))
                .hasSize(2)
                .allMatch(assumed -> assumed.toString().contains("one-store"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"paused", "hung", "rejected", "namesake"})
    void aSecondWorkerThatDoesNotListCountsForNothing(String fault) throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        odd.hides = path -> path.endsWith(LATE);
        join("odd", odd);
        site.verify();
        switch (fault) {
            case "paused" ->
                beforeWorkersRequest = request -> {
                    if (request instanceof Request.Poll poll && poll.name().equals("sound") && poll.sequence() > 2) {
                        Uninterruptibles.awaitUninterruptibly(ended);
                    }
                };
            case "rejected" -> sound.always(Moment.BEFORE_LISTING, "/", DENY);
            default -> {}
        }
        if (Set.of("paused", "hung").contains(fault)) {
            sound.always(Moment.BEFORE_LISTING, "/", () -> Uninterruptibles.awaitUninterruptibly(ended));
        }
        if (fault.equals("namesake")) {
            join("odd", odd, "elsewhere");
        } else {
            join("sound", sound);
        }

        assertRestsOnOne(() -> site.release(1, null));
    }

    @Test
    void oneAtAWrongEndpointVoidsNothingAndIsNoSecondWorker() throws IOException {
        MemoryStore objects = new MemoryStore();
        Place right = new Place("https://store.example");
        moveToBucket(objects, right);
        join("odd", through(objects, right));
        site.verify();
        String certificate = site.certificate(0);
        join("astray", through(new MemoryStore(), new Place("https://other.example")));

        assertRestsOnOne(() -> site.check(0, certificate));

        join("sound", through(objects, right));
        for (int turn = 0; turn < 20; turn++) {
            assertThat(site.check(0, certificate).refusal()).isNull();
        }
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
        assertThat(setAside()).containsExactly("astray");
    }

    @Test
    void aThirdWorkerStandsInForOneThatHangs() {
        joinMany("sound", 2, sound);
        site.verify();
        AtomicReference<String> hung = new AtomicReference<>();
        AtomicInteger listings = new AtomicInteger();
        beforeTask = (worker, task) -> {
            if (task instanceof ListingTask.ListFiles listing
                    && listing.folder().contains("/archive/")) {
                hung.compareAndSet(null, listings.incrementAndGet() == 2 ? worker : null);
                if (worker.equals(hung.get())) {
                    Uninterruptibles.awaitUninterruptibly(ended);
                }
            }
        };
        join("third", sound);

        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(hung.get()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"odd", "renamed"})
    void aWorkerThatRestartsBetweenTheListingsDoesNotCountTwice(String name) {
        join("odd", odd);
        site.verify();
        AtomicInteger reported = new AtomicInteger();
        beforeWorkersRequest = request -> {
            if (request instanceof Request.Finish finish) {
                finish.reports().stream()
                        .filter(report -> report.result() instanceof ListingResult.Listed)
                        .forEach(_ -> reported.incrementAndGet());
            }
        };
        CompletableFuture<Void> refused = CompletableFuture.runAsync(
                () -> assertRestsOnOne(() -> site.release(0, null)), Thread::startVirtualThread);
        Site.await(() -> reported.get() == 2 && workerStates().getFirst().running() == 0);

        dismissWorkers();
        join(name, odd);

        refused.join();
    }

    @Test
    void twoWorkersListEachRangeOfALargeFolder() throws IOException {
        for (int file = 0; file < 30_000; file++) {
            // These folders sort in one way on S3, and in another on a disk.
            site.write("source/shard=0/t" + List.of("/.", "-1/.", ".2/.").get(file % 3) + file + ".crc", "");
        }
        joinMany("sound", 2, sound);
        site.verify();
        SetMultimap<String, String> listersByStart = Multimaps.synchronizedSetMultimap(HashMultimap.create());
        beforeTask = (worker, task) -> {
            if (task instanceof ListingTask.ListFiles listing
                    && listing.folder().contains("/source/")) {
                PathRange range = listing.range();
                listersByStart.put(String.valueOf(range.after()), worker);
            }
        };

        assertThat(site.release(0, null).refusal()).isNull();

        assertThat(listersByStart.asMap().values()).hasSizeGreaterThan(1).allMatch(workers -> workers.size() == 2);
    }

    /** Only one worker's store has the date, and its first task stops short of that file. */
    @Test
    void theQuestionAboutExpiryGoesOnUntilBothHaveReachedTheLastPage() throws IOException {
        MemoryStore objects = new MemoryStore();
        Place balancer = new Place("https://store.example");
        moveToBucket(objects, balancer);
        WatchedStore expiring = through(objects, balancer);
        join("odd", expiring);
        join("sound", through(objects, balancer));
        site.verify();
        expiring.expiries.put("s3://input/" + Site.archive(0), Instant.parse("2100-01-01T00:00:00Z"));
        var stopped = new ProbeResult.Expiries(Map.of(), null, null, 0);
        var hasStopped = new AtomicBoolean();
        work = (given, context, beforeFile) -> {
            Report report = TaskRunner.run(given, context, beforeFile);
            return report.result() instanceof ProbeResult.Expiries found
                            && !found.first().isEmpty()
                            && !hasStopped.getAndSet(true)
                    ? new Report(
                            report.id(),
                            report.job(),
                            report.revision(),
                            stopped,
                            report.filesRead(),
                            report.bytesRead(),
                            report.bytesFetched(),
                            report.scratchBytes())
                    : report;
        };

        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(hasStopped).isTrue();
    }

    @Test
    void theQuestionAboutExpiryNeedsTwoAnswersAsWell() throws IOException {
        MemoryStore objects = new MemoryStore();
        Place balancer = new Place("https://store.example");
        moveToBucket(objects, balancer);
        join("odd", through(objects, balancer));
        site.verify();
        // This one lists like any other.
        beforeTask = (worker, task) -> {
            if (worker.equals("sound") && task instanceof ProbeTask.Expiry) {
                Uninterruptibles.awaitUninterruptibly(ended);
            }
        };
        join("sound", through(objects, balancer));

        assertRestsOnOne(() -> site.release(0, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAProofAtAnotherJobsHome(boolean rewritten) throws IOException {
        join("odd", odd);
        join("sound", sound);
        site.verifyAndRelease();
        site.delete("source");
        if (rewritten) {
            site.write(Site.archive(4), Row.all(4).reversed());
        }
        // The next job drops a column from a copy of the rows, and has its own folders on a disk.
        for (String folder : List.of("copy", "cold")) {
            site.write(folder + "/all", Row.all(4).subList(0, 2));
            for (WatchedStore store : List.of(site.store, odd, sound)) {
                store.places.put(site.path(folder) + "/", new Place("/disk (ext4) on one"));
            }
        }
        site.verifyAs("""
                name: lossy
                columns: {workspace: int, id: int, title: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: copy/, uncompared: [body]}
                archive: {path: cold/, uncompared: [body]}
                """);
        assertThat(site.check(0, null).refusal()).isNull();

        sound.hides = path -> path.endsWith(Site.archive(4));
        for (int turn = 0; turn < 4; turn++) {
            assertThat(site.check(0, null).code()).isEqualTo(Code.TRY_AGAIN);
        }
        dismissWorkers();
        join("odd", odd);

        assertRestsOnOne(() -> site.release(0, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andASearchForReplicatedDeletions(boolean fromAnotherJobsSource) throws IOException {
        MemoryStore objects = new MemoryStore();
        Place balancer = new Place("https://store.example");
        moveToBucket(objects, balancer);
        WatchedStore real = through(objects, balancer);
        join("odd", through(objects, balancer));
        join("sound", real);
        if (fromAnotherJobsSource) {
            site.verifyAndRelease();
        }
        String source = fromAnotherJobsSource ? "s3://input/next/" : "s3://rows/source/";
        objects.objects.put(source + "all", Row.file(Row.all(9)).bytes());
        objects.objects.put(
                "s3://mirror/source/all", Row.file(Row.all(9).reversed()).bytes());
        site.verifyAs("""
                name: mirrored
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: '%s', assume: [complete-listing]}
                archive: {path: 's3://mirror/source/', assume: [visible-expiry%s]}
                """.formatted(source, fromAnotherJobsSource ? "" : ", one-store"));
        assertThat(site.check(0, null).refusal()).isNull();

        real.replication = Replication.CARRIES_DELETIONS;

        for (int turn = 0; turn < 20; turn++) {
            assertThat(site.check(0, null).refusal()).contains("replicates deletions");
        }
    }

    /** This job's own folders need no second look, and the other job's are on a store that does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoWhereOnlyAnotherJobsFolderIsInDoubt(boolean itsSource) throws IOException {
        MemoryStore objects = new MemoryStore();
        Place balancer = new Place("https://store.example");
        moveToBucket(objects, balancer);
        String source = itsSource ? "s3://rows/next/" : "s3://rows/archive/";
        String archive = itsSource ? "s3://mirror/source/" : "s3://mirror/cold/";
        WatchedStore real = through(objects, balancer);
        WatchedStore copy = through(objects, balancer);
        for (WatchedStore store : List.of(real, copy)) {
            store.places.putAll(Map.of(source, Place.AMAZON, archive, Place.AMAZON));
        }
        join("odd", copy);
        join("sound", real);
        site.verifyAndRelease();
        objects.objects.put(source + "all", Row.file(Row.all(9)).bytes());
        objects.objects.put(archive + "all", Row.file(Row.all(9).reversed()).bytes());
        String first = Files.readString(site.path("job.yaml"));
        String second = """
                name: mirrored
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: '%s', at: [amazon]}
                archive: {path: '%s', at: [amazon]}
                """.formatted(source, archive);
        site.verifyAs(second);
        assertThat(site.check(0, null).refusal()).isNull();
        dismissWorkers();
        join("odd", copy);

        assertRestsOnOne(() -> site.check(0, null));

        site.verifyAs(first.replace("assume: [", "assume: [one-store, "));
        site.verifyAs(second);
        assertThat(site.check(0, null).refusal()).isNull();
    }

    @Test
    void adviceThatLacksASecondLookAtAnotherJobsHomeSaysSo() throws IOException {
        join("odd", odd);
        join("sound", sound);
        site.verifyAndRelease();
        site.delete("source");
        site.write("copy/all", Row.all(9).subList(0, 1));
        site.write("cold/all", Row.all(9));
        dismissWorkers();
        join("odd", odd);

        String alike = """
                name: alike
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: copy/}
                archive: {path: cold/}
                """;

        JobStatus alone = site.verifyAs(alike);

        assertThat(alone.shards().getFirst().reason())
                .contains("keep every row", "only one worker", "a second worker", "one-store")
                .doesNotContain("retire");
        site.verifyAs(ONE_STORE_JOB);
        assertThat(verdicts(site.verifyAs(alike))).containsExactly(Verdict.MISMATCH);
    }

    @Test
    void andTheLookThatLetsACertifiedJobBeForgotten() {
        join("odd", odd);
        site.verify();
        site.certificate(1);

        assertRestsOnOne(() -> site.call(new Request.Forget("notes")));

        sound.hides = path -> path.endsWith(Site.source(1));
        join("sound", sound);
        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);
        sound.hides = _ -> false;
        site.call(new Request.Forget("notes"));
    }

    private static void assertRestsOnOne(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContainingAll("only the worker odd", "a second worker", "one-store");
    }
}
