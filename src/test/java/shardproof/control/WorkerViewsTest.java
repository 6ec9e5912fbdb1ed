package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.WatchedStore.Moment;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;
import shardproof.workstore.MemoryStore;

/** Nodes on different machines, of which one may lack a mount. Each has a store of its own. */
class WorkerViewsTest extends OnSite {
    private static final String VOLUME = "source/shard=1/volume/";

    private final WatchedStore sound = new WatchedStore();
    private final WatchedStore odd = new WatchedStore();
    private final List<Worker> workers = new ArrayList<>();
    private final Set<String> polled = ConcurrentHashMap.newKeySet();

    /** The workers that have run any other task than a look. */
    private final Set<String> worked = ConcurrentHashMap.newKeySet();

    private LoneLeader leader;
    private Api api;

    @BeforeEach
    void start() throws IOException {
        lead(new LoneLeader(site));
    }

    private void lead(LoneLeader started) {
        leader = started;
        api = new DirectApi(leader.control, request -> {
            if (request instanceof Request.Poll poll) {
                polled.add(poll.name());
            }
            return request;
        });
        site.use(api);
    }

    @AfterEach
    void stop() throws IOException {
        workers.forEach(Worker::close);
        leader.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerThatLacksAMountInsideASourceTakesNoPart(boolean leaderLacksItToo) throws IOException {
        site.write(VOLUME + "part", List.of(Row.of(1, 9)));
        sound.volumes.put(site.path(VOLUME) + "/", "disk");
        odd.hides = path -> path.contains(VOLUME);
        site.store.hides = path -> leaderLacksItToo && path.contains(VOLUME);
        join("odd", odd);
        join("sound", sound);

        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/9");
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void aWorkerThatJoinsWithoutTheStoreVoidsNothing() {
        join("sound", sound);
        site.verify();
        String certificate = site.certificate(1);
        odd.hides = _ -> true;
        join("odd", odd);

        for (int check = 0; check < 4; check++) {
            assertThat(site.check(1, certificate).refusal()).isNull();
        }
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void aWorkerWhoseEndpointLosesTheObjectsLaterVoidsNothing() throws IOException {
        MemoryStore objects = new MemoryStore();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            byte[] content = Row.file(Row.all(workspace)).bytes();
            objects.objects.put("s3://input/" + Site.source(workspace), content);
            objects.objects.put("s3://input/" + Site.archive(workspace), content);
        }
        site.write("job.yaml", Site.JOB.replace("path: ", "path: s3://input/"));
        leader.close();
        lead(new LoneLeader(site, objects, "s3://work/"));
        WatchedStore failing = new WatchedStore(objects);
        join("odd", failing);
        join("sound", new WatchedStore(objects));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        failing.hides = path -> path.startsWith("s3://input/");
        for (int run = 0; run < 4; run++) {
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }
        assertThat(site.history(1)).hasSize(1);
    }

    @Test
    void aWorkerThatIsDeniedTheListingRefusesNothing() {
        odd.always(Moment.BEFORE_LISTING, "/source/", () -> {
            throw new IOException("Permission denied");
        });
        join("odd", odd);
        join("sound", sound);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(worked).containsExactly("sound");
    }

    @Test
    void theOnlyWorkerIsNotBelievedAgainstTheLeaderUntilItIsMended() {
        odd.hides = path -> path.contains("/archive/");
        join("odd", odd);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(REFUSED);
        assertThat(code(status, 1)).isEqualTo(Code.STORE_UNAVAILABLE);
        assertThat(reason(status, 1)).contains("/archive/");

        odd.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aMountThatFailsDuringAListingVoidsNothing() {
        odd.volumes.put(site.path("archive") + "/", "share");
        join("odd", odd);
        site.verify();
        // The first is the look.
        odd.once(Moment.BEFORE_LISTING, "/archive/", 2, () -> {
            odd.volumes.clear();
            odd.hides = path -> path.contains("/archive/");
        });

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.note()).contains("/archive/", "mount");
    }

    @Test
    void workersThatMountTheSameFilesInOtherWaysAreBothUsed() throws IOException {
        site.write(VOLUME + "part", List.of(Row.of(1, 9)));
        site.write("archive/workspace=1/more", List.of(Row.of(1, 9)));
        sound.volumes.put(site.path(VOLUME) + "/", "disk");
        odd.volumes.putAll(Map.of(site.path("source") + "/", "share", site.path("archive") + "/", "share"));
        join("odd", odd);
        join("sound", sound);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(worked).containsExactlyInAnyOrder("odd", "sound");
    }

    @Test
    void aWorkerWhoseMountHangsHoldsNobodyUp() {
        CountDownLatch mended = new CountDownLatch(1);
        odd.always(Moment.BEFORE_LISTING, "/", () -> Uninterruptibles.awaitUninterruptibly(mended));
        join("odd", odd);
        join("sound", sound);
        try {
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        } finally {
            mended.countDown();
        }
    }

    private void join(String name, WatchedStore store) {
        Worker.Runner runner = (given, context, beforeFile) -> {
            if (!(given.task() instanceof Task.Look)) {
                worked.add(name);
            }
            return TaskRunner.run(given, context, beforeFile);
        };
        workers.add(Worker.start(name, api, store, site.path(name), 2, Executors.newCachedThreadPool(), runner));
        Site.await(() -> polled.contains(name));
    }
}
