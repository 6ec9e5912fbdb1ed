package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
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
import shardproof.workstore.MemoryStore;

/** Some workers, or all, reach an older copy of the input under another name than the real store's. */
@Tag("slow")
class OlderCopiesTest extends OnNodes {
    private final WatchedStore copy = at(COPY);

    @BeforeEach
    void letOneWorkerRelease() throws IOException {
        site.write("job.yaml", ONE_STORE_JOB);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void anyNumberOfWorkersThatMissALateFileTakeNoPart(int count) throws IOException {
        addLateFile();
        joinMany("odd", count, copy);
        assertThat(site.verify().shards()).allMatch(shard -> shard.code() == Code.PLACE_DIFFERS);

        join("sound", sound);
        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/9");
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void workersMustAllAgreeIfEverybodyElseAbstains() throws IOException {
        addLateFile();
        site.store.abstains = true;
        joinMany("odd", 2, copy);
        join("sound", sound);

        assertThat(site.verify().shards()).allMatch(shard -> shard.code() == Code.PLACE_DIFFERS);
        assertThat(worked).isEmpty();

        copy.place = REAL;
        copy.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aWorkerThatStillSeesALostArchiveFileHasNoSayAtTheGate() {
        joinMany("odd", 2, copy);
        join("sound", sound);
        site.verify();
        String certificate = site.certificate(1);
        sound.hides = path -> path.endsWith(Site.archive(4));

        assertThat(site.release(1, certificate).refusal()).isNotNull();
        assertThat(verdicts(site.status())).containsOnly(VOID);
    }

    @Test
    void rotInTheRealArchiveCounts() throws IOException {
        sound.rot(
                site.path(Site.archive(1)).toString(), Row.file(Row.altered(1)).bytes());
        joinMany("odd", 2, copy);
        assertThat(verdicts(site.verify())).containsOnly(REFUSED);

        join("sound", sound);
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void anExpiryInTheRealArchiveCountsThoughTheLeaderMayNotAsk() {
        site.store.always(Moment.BEFORE_STATUS, "/archive/", DENY);
        joinMany("odd", 3, copy);
        join("sound", sound);
        site.verify();

        sound.expiries.put(site.path(Site.archive(0)).toString(), Instant.EPOCH);
        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        sound.expiries.clear();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void aLateSourceFileCountsThoughTheRealStoreHasNeverAnswered() throws IOException {
        addLateFile();
        cutOff(site.store);
        join("odd", copy);

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void anOutageOfTheRealStoreLeavesTheGateToNoWorkerOnACopy() {
        joinMany("odd", 2, copy);
        join("sound", sound);
        site.verify();
        cutOff(sound);

        assertThatThrownBy(() -> site.release(0, null))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("Connection refused");
        sound.behave();
        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void aStallOfTheRealStoreAdmitsNoWorkerOnACopy() {
        CountDownLatch mended = new CountDownLatch(1);
        sound.always(Moment.BEFORE_LISTING, "/", () -> Uninterruptibles.awaitUninterruptibly(mended));
        join("odd", copy);
        join("sound", sound);

        long run = site.start(false, false);
        try {
            Site.await(() -> site.status().toString().contains("does not answer the worker sound"));
        } finally {
            mended.countDown();
        }

        assertThat(verdicts(site.finish(run))).containsOnly(VERIFIED);
        assertThat(worked).containsExactly("sound");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePinOutlastsARestartOfEveryNodeDuringAnOutage(boolean leaderMovesToo) throws IOException {
        join("sound", sound);
        site.verify();
        addLateFile();
        cutOff(site.store);
        site.store.place = leaderMovesToo ? COPY : REAL;
        restart();
        joinMany("odd", 2, copy);

        assertThat(site.release(1, null).code()).isEqualTo(Code.PLACE_DIFFERS);
        assertThat(site.verify().note()).isNotNull();

        join("back", sound);
        assertThat(site.release(1, null).refusal()).isNotNull();
        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(worked).containsExactlyInAnyOrder("sound", "back");
    }

    @Test
    void aBucketThatIsEmptyAtItsPlaceIsEmpty() throws IOException {
        MemoryStore objects = new MemoryStore();
        WatchedStore real = moveToBucket(objects, Place.AMAZON);
        real.hides = path -> path.startsWith("s3://input/");
        join("odd", through(objects, new Place("https://replica.example")));
        join("sound", real);

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
        real.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(worked).containsExactly("sound");
    }

    private void addLateFile() throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        copy.hides = path -> path.endsWith(LATE);
    }

    private static void cutOff(WatchedStore store) {
        for (String side : List.of("/source/", "/archive/")) {
            store.always(Moment.BEFORE_LISTING, side, REFUSE_CONNECTION);
        }
    }
}
