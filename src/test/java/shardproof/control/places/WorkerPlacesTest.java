package shardproof.control.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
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

/** Workers that lack a mount, a right or a way to the store, or lose one. */
@Tag("slow")
class WorkerPlacesTest extends OnNodes {
    private static final String VOLUME = "source/shard=1/volume/";
    private static final Place UNMOUNTED = new Place("/ (ext4) on odd");

    @BeforeEach
    void letOneWorkerRelease() throws IOException {
        site.write("job.yaml", ONE_STORE_JOB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerThatLacksAMountInsideASourceTakesNoPart(boolean leaderLacksTheInput) throws IOException {
        site.write(VOLUME + "part", List.of(Row.of(1, 9)));
        Place both = new Place(REAL + " + /data/volume (nfs other:/volume)");
        sound.place = both;
        site.store.place = both;
        site.store.abstains = leaderLacksTheInput;
        client = sound;
        odd.hides = path -> path.contains(VOLUME);
        join("odd", odd);
        join("sound", sound);

        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/9");
        assertThat(worked).containsExactly("sound");
        Site.await(() -> setAside().equals(List.of("odd")));
    }

    @Test
    void aWorkerThatJoinsWithoutTheStoreVoidsNothing() {
        join("sound", sound);
        site.verify();
        String certificate = site.certificate(1);
        unmount(odd);
        join("odd", odd);

        for (int check = 0; check < 4; check++) {
            assertThat(site.check(1, certificate).refusal()).isNull();
        }
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void aWorkerThatLosesItsMountBetweenRunsVoidsNothing() {
        join("odd", odd);
        join("sound", sound);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        unmount(odd);

        for (int run = 0; run < 4; run++) {
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }
        assertThat(site.history(1)).hasSize(1);
        Site.await(() -> setAside().equals(List.of("odd")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMountThatFailsDuringAListingVoidsNothing(boolean leaderLacksIt) {
        site.store.abstains = leaderLacksIt;
        join("odd", odd);
        site.verify();
        beforeTask = (_, task) -> {
            if (task instanceof ListingTask.ListFiles) {
                unmount(odd);
            }
        };

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.note()).contains(REAL.name(), UNMOUNTED.name());
        assertThat(site.release(1, null).code()).isEqualTo(Code.PLACE_DIFFERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/archive/", "/archive/workspace=4/"})
    void aWorkerThatLosesAMountDuringAnAuditVoidsNothing(String lost) {
        join("odd", odd);
        join("sound", sound);
        site.verify();
        // Whoever reads the archive first is the one that goes blind.
        AtomicBoolean struck = new AtomicBoolean();
        for (WatchedStore store : List.of(odd, sound)) {
            store.always(Moment.BEFORE_READ, lost, () -> {
                if (!struck.getAndSet(true)) {
                    store.place = UNMOUNTED;
                    store.hides = path -> path.contains(lost);
                }
            });
        }

        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(struck).isTrue();
        assertThat(site.history(1)).hasSize(1);
        assertThat(site.status().doubt()).isNull();
    }

    @Test
    void whatAWorkerSaysOfExpiryAfterItsMountHasChangedIsAskedAgain() {
        join("odd", odd);
        join("sound", sound);
        site.verify();
        AtomicBoolean struck = new AtomicBoolean();
        beforeTask = (worker, task) -> {
            if (task instanceof ProbeTask.Expiry && !struck.getAndSet(true)) {
                (worker.equals("odd") ? odd : sound).place = COPY;
                (worker.equals("odd") ? sound : odd)
                        .expiries.put(site.path(Site.archive(0)).toString(), Instant.EPOCH);
            }
        };

        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
    }

    @Test
    void anAnswerThatTheLeaderNeverGotDoesNotExcuseALostMount() {
        join("odd", odd);
        site.verify();
        unmount(odd);
        // As when a deposed leader asks too.
        askedBeforeEachTask = new ListingTask.Locate(false);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.history(1)).hasSize(1);
    }

    @Test
    void theOnlyWorkerIsTurnedAwayUntilItIsMended() {
        unmount(odd);
        join("odd", odd);

        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsOnly(REFUSED);
        assertThat(code(status, 1)).isEqualTo(Code.PLACE_DIFFERS);
        assertThat(worked).isEmpty();

        odd.place = REAL;
        odd.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void workersThatReachTheSameFilesUnderTwoNamesAreBothUsedOnceTheJobGivesBoth() throws IOException {
        odd.place = new Place("/data (nfs 10.0.0.7:/history)");
        site.write(
                "job.yaml",
                Files.readString(site.path("job.yaml"))
                        .replace("  path:", "  at: [\"" + REAL + "\", \"" + odd.place + "\"]\n  path:"));
        join("odd", odd);
        join("sound", sound);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(worked).containsExactlyInAnyOrder("odd", "sound");
    }

    @Test
    void aLeaderWhoseMountHangsAbstains() {
        CountDownLatch mended = new CountDownLatch(1);
        site.store.always(Moment.BEFORE_PLACE, "/", () -> Uninterruptibles.awaitUninterruptibly(mended));
        join("sound", sound);

        try {
            assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        } finally {
            mended.countDown();
        }
    }

    @Test
    void aWorkerThatIsDeniedTheListingRefusesNothing() {
        odd.always(Moment.BEFORE_LISTING, "/source/", DENY);
        join("odd", odd);
        join("sound", sound);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void aWorkerThatIsDeniedOnlyAfterItsAdmissionRefusesNothing() {
        beforeTask = (worker, task) -> {
            if (worker.equals("odd") && !(task instanceof ListingTask.Locate)) {
                odd.always(Moment.BEFORE_LISTING, "/source/", DENY);
            }
        };
        join("odd", odd);
        join("sound", sound);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        Site.await(() -> setAside().equals(List.of("odd")));
    }

    @Test
    void aFolderThatNoWorkerMayListRefusesTheRun() {
        joinMany("sound", 3, sound);
        site.verify();
        sound.always(Moment.BEFORE_LISTING, "/source/", DENY);

        assertThat(site.verify().note()).contains("permission denied");
        assertThatThrownBy(() -> site.release(0, null)).isInstanceOf(UnavailableException.class);
        sound.behave();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void aWorkerWithoutRightsStopsNoOtherThoughTheLeaderHasNoneEither() {
        site.store.abstains = true;
        odd.always(Moment.BEFORE_LISTING, "/source/", DENY);
        odd.always(Moment.BEFORE_LISTING, "/archive/", () -> {
            throw new WorkerFaultException(Code.CREDENTIALS, "the keys are not accepted");
        });
        join("odd", odd);
        join("sound", sound);

        assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        sound.hides = path -> path.contains("/source/");
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(worked).containsExactly("sound");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerWhoseMountHangsHoldsNobodyUp(boolean afterItsAdmission) {
        CountDownLatch mended = new CountDownLatch(1);
        beforeTask = (worker, task) -> {
            if (worker.equals("odd") && !(afterItsAdmission && task instanceof ListingTask.Locate)) {
                odd.always(Moment.BEFORE_LISTING, "/", () -> Uninterruptibles.awaitUninterruptibly(mended));
            }
        };
        join("odd", odd);
        join("sound", sound);

        try {
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
            assertThat(site.release(0, null).refusal()).isNull();
        } finally {
            mended.countDown();
        }
    }

    @Test
    void aWorkerThatJoinsWhileTheOnlyOneHangsDoesTheJob() {
        CountDownLatch mended = new CountDownLatch(1);
        odd.always(Moment.BEFORE_LISTING, "/", () -> Uninterruptibles.awaitUninterruptibly(mended));
        join("odd", odd);

        try {
            long run = site.start(false, false);
            Site.await(() -> site.status().toString().contains("does not answer the worker odd"));
            join("sound", sound);
            assertThat(verdicts(site.finish(run))).containsOnly(VERIFIED);
        } finally {
            mended.countDown();
        }
    }

    @Test
    void soundWorkersGoOnBesideOneThatGetsNoAnswer() throws IOException {
        MemoryStore objects = new MemoryStore();
        WatchedStore ofLeader = moveToBucket(objects, Place.AMAZON);
        WatchedStore cutOff = through(objects, Place.AMAZON);
        for (WatchedStore store : List.of(ofLeader, cutOff)) {
            store.always(Moment.BEFORE_LISTING, "s3://input/", () -> {
                throw new StoreDownException("no route to the store");
            });
        }
        joinMany("sound", 2, through(objects, Place.AMAZON));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        join("third", cutOff);

        for (int shard = 0; shard < Site.SHARDS; shard++) {
            assertThat(site.release(shard, null).refusal()).isNull();
        }
        assertThat(worked).contains("third");
    }

    @Test
    void aLeaderThatCannotReachTheInputStopsNothing() {
        AtomicInteger asked = new AtomicInteger();
        for (Moment moment : List.of(Moment.BEFORE_LISTING, Moment.BEFORE_STATUS, Moment.BEFORE_READ)) {
            for (String side : List.of("/source/", "/archive/")) {
                site.store.always(moment, side, () -> {
                    asked.incrementAndGet();
                    DENY.run();
                });
            }
        }
        join("sound", sound);

        assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        sound.hides = path -> path.contains("/source/");
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(asked).hasValue(0);
    }

    private static void unmount(WatchedStore store) {
        store.place = UNMOUNTED;
        store.hides = path -> path.contains("/source/") || path.contains("/archive/");
    }
}
