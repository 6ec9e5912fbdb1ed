package shardproof.control.listing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.control.OnNodes;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.WatchedStore.Moment;
import shardproof.store.Place;
import shardproof.store.StoreDownException;
import shardproof.store.WorkerFaultException;
import shardproof.task.ListingTask;
import shardproof.task.ProbeTask;
import shardproof.workstore.MemoryStore;

/** One name leads to two stores, which no place can show. Only listings that differ do. */
@Tag("slow")
class RepeatedListingsTest extends OnNodes {
    private static final Place BALANCER = new Place("https://store.example");

    /** More than the first range of any listing holds. */
    private static final int EARLIER_FILES = 8100;

    @ParameterizedTest
    @ValueSource(ints = {0, EARLIER_FILES})
    void noVerdictRestsOnTheListingsOfOneWorkerThatMissesAFile(int earlierFiles) throws IOException {
        for (int file = 0; file < earlierFiles; file++) {
            site.write("source/shard=0/.part-" + file + ".crc", "");
        }
        site.write(LATE, List.of(Row.of(1, 9)));
        odd.hides = path -> path.endsWith(LATE);
        join("odd", odd);
        join("sound", sound);

        site.verify();

        assertThat(site.history(1)).isEmpty();
        odd.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerOnAStaleCopyDoesNotBothVerifyAndRelease(boolean newLeader) throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        verifyOnACopy(odd);
        dismissWorkers();
        if (newLeader) {
            restart();
        }
        // Whichever worker lists the source first is the stale one, under a new id.
        Map<String, WatchedStore> stores = Map.of("a", at(REAL), "b", at(REAL));
        AtomicInteger listings = new AtomicInteger();
        beforeTask = (worker, task) -> {
            if (task instanceof ListingTask.ListFiles listing
                    && listing.folder().contains("/source/")
                    && listings.incrementAndGet() == 1) {
                requireNonNull(stores.get(worker)).hides = odd.hides;
            }
        };
        stores.forEach(this::join);

        assertThat(site.release(1, null).refusal()).isNotNull();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void norDoesOneThatIsFasterThanTheRealStore() throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        verifyOnACopy(odd);

        // The sound worker takes long enough for a straggler's copy, and any such copy ends first.
        var released = new CountDownLatch(1);
        beforeTask = (worker, task) -> {
            if (worker.equals("sound")
                    && task instanceof ListingTask.ListFiles listing
                    && listing.folder().contains("/source/")) {
                var _ = Uninterruptibles.awaitUninterruptibly(released, Duration.ofSeconds(6));
            }
        };
        join("sound", sound);

        var answer = site.release(1, null);
        released.countDown();
        assertThat(answer.refusal()).isNotNull();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneWhoseOnlyPeerGetsNoAnswerFromTheRealStore(boolean givesUp) throws IOException {
        MemoryStore objects = new MemoryStore();
        moveToBucket(objects, BALANCER);
        objects.objects.put(
                "s3://input/" + LATE, Row.file(List.of(Row.of(1, 9))).bytes());
        WatchedStore stale = through(objects, BALANCER);
        WatchedStore real = through(objects, BALANCER);
        verifyOnACopy(stale);
        real.always(Moment.BEFORE_LISTING, "/source/", () -> {
            throw givesUp
                    ? new WorkerFaultException(Code.STORE_UNAVAILABLE, "the store cannot be reached")
                    : new StoreDownException("no route to the store");
        });
        join("sound", real);

        assertThatThrownBy(() -> site.release(1, null))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("only the worker odd");

        real.behave();
        if (givesUp) {
            assertThat(setAside()).containsExactly("sound");
            join("mended", real);
        }
        assertThat(site.release(1, null).refusal()).isNotNull();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void norOneWhoseOnlyPeerIsGone() throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        join("sound", sound);
        dismissWorkers();
        verifyOnACopy(odd);

        assertThatThrownBy(() -> site.release(1, null))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContainingAll("only the worker odd", "a second worker", "one-store");

        join("sound", sound);
        assertThat(site.release(1, null).refusal()).isNotNull();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void aLoneWorkerListsTwice() {
        Queue<String> listers = listersOf("/archive/");
        join("sound", sound);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(listers).containsExactly("sound", "sound");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGateListsOnceOnAmazonAndOnTwoWorkersElsewhere(boolean amazon) throws IOException {
        MemoryStore objects = new MemoryStore();
        Place place = amazon ? Place.AMAZON : BALANCER;
        moveToBucket(objects, place);
        joinMany("sound", 3, through(objects, place));
        site.verify();
        Queue<String> listers = listersOf("/archive/");

        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(listers).hasSize(amazon ? 1 : 2).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eachOfTheGatesListingsCanVoid(int realListing) throws IOException {
        for (String side : List.of("source", "archive")) {
            MemoryStore objects = new MemoryStore();
            moveToBucket(objects, BALANCER);
            WatchedStore balanced = through(objects, BALANCER);
            joinMany("sound", 2, balanced);
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
            // The real store has a late source file, or has lost an archive file.
            objects.objects.put(
                    "s3://input/" + LATE, Row.file(List.of(Row.of(1, 9))).bytes());
            Predicate<String> older = path -> path.endsWith(LATE);
            Predicate<String> real =
                    side.equals("source") ? _ -> false : older.or(path -> path.endsWith(Site.archive(4)));
            balanced.hides = older;
            balanced.once(Moment.BEFORE_LISTING, "/" + side + "/", realListing, () -> balanced.hides = real);
            balanced.once(Moment.AFTER_LISTING, "/" + side + "/", realListing, () -> balanced.hides = older);

            assertThat(site.release(1, null).refusal()).as(side).isNotNull();
            assertThat(verdicts(site.status()).get(1)).as(side).isEqualTo(VOID);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaWithoutTheExpiryRuleDoesNotAnswerAlone(int realAnswer) throws IOException {
        MemoryStore objects = new MemoryStore();
        moveToBucket(objects, BALANCER);
        Map<String, WatchedStore> stores = Maps.toMap(List.of("a", "b", "c"), _ -> through(objects, BALANCER));
        stores.forEach(this::join);
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        // Only one worker reaches the real store, and it is asked first, second or last.
        Set<String> asked = ConcurrentHashMap.newKeySet();
        beforeTask = (worker, task) -> {
            if (task instanceof ProbeTask.Expiry && asked.add(worker) && asked.size() == realAnswer) {
                requireNonNull(stores.get(worker)).expiries.put("s3://input/" + Site.archive(0), Instant.EPOCH);
            }
        };

        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void anExportThatIsCopiedInUnderTemporaryNamesHoldsUpNoOtherShard(int workers) {
        joinMany("sound", workers, sound);
        site.verify();
        // Each listing finds a temporary file that no other sees.
        AtomicInteger written = new AtomicInteger();
        sound.hides = path -> path.contains("/.part.") && !path.endsWith("." + written.get());
        sound.always(
                Moment.BEFORE_LISTING,
                "/source/",
                () -> site.write("source/shard=2/.part." + written.incrementAndGet(), "rows"));

        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void aFileThatArrivesBetweenTwoWorkersListingsCountsAndBlamesNobody() throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        sound.hides = path -> path.endsWith(LATE);
        sound.once(Moment.BEFORE_READ, "/archive/", 1, () -> sound.hides = _ -> false);
        joinMany("sound", 2, sound);

        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/9");
        assertThat(site.history(1)).hasSize(1);
        assertThat(setAside()).isEmpty();
    }

    @Test
    void anExportThatIsStillBeingWrittenHoldsUpNoOtherShard() {
        joinMany("sound", 2, sound);
        site.verify();
        // No two listings are alike: files arrive, one grows, and a temporary one comes and goes.
        AtomicInteger written = new AtomicInteger();
        sound.always(Moment.BEFORE_LISTING, "/source/", () -> {
            synchronized (written) {
                int count = written.incrementAndGet();
                for (int file = 0; file < 20; file++) {
                    site.write("source/shard=2/new-" + count + "-" + file, "rows");
                }
                site.write("source/shard=2/open", "x".repeat(count));
                site.write("source/shard=2/." + count + ".crc", "");
                Files.deleteIfExists(site.path("source/shard=2/." + (count - 1) + ".crc"));
            }
        });

        assertThat(site.release(1, null).refusal()).isNull();
    }

    private void verifyOnACopy(WatchedStore copy) {
        copy.hides = path -> path.endsWith(LATE);
        join("odd", copy);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    private Queue<String> listersOf(String folder) {
        Queue<String> listers = new ConcurrentLinkedQueue<>();
        beforeTask = (worker, task) -> {
            if (task instanceof ListingTask.ListFiles listing
                    && listing.folder().contains(folder)) {
                listers.add(worker);
            }
        };
        return listers;
    }
}
