package shardproof.control;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.cluster.InProcessControls;
import shardproof.cluster.http.Routes;
import shardproof.control.WatchedStore.Moment;
import shardproof.worker.Worker;

/** Three control nodes and two workers have verified a job, and then the input fails some of them. */
@Tag("slow")
class LeaderLosesInputTest extends OnSite {
    private static final String LATE = "source/shard=1/z-late";

    private final List<WatchedStore> stores = List.of(new WatchedStore(), new WatchedStore(), new WatchedStore());
    private final WatchedStore ofWorkers = new WatchedStore();
    private final List<Worker> workers = new ArrayList<>();
    private final CountDownLatch mended = new CountDownLatch(1);
    private InProcessControls controls;

    @BeforeEach
    void start() throws IOException {
        Set<WatchedStore> sawSource = ConcurrentHashMap.newKeySet();
        stores.forEach(store -> store.always(Moment.AFTER_LISTING, "/source/", () -> sawSource.add(store)));
        controls = new InProcessControls(site.path("cluster"), stores);
        var _ = controls.leader();
        Api api = controls.api(Role.OPERATOR);
        site.use(api);
        for (String name : List.of("first", "second")) {
            workers.add(Worker.start(name, controls.api(Role.WORKER), ofWorkers, site.path(name), 2));
        }
        Site.await(() -> api.call(new Request.Overview()).workers().size() == 2);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        Site.await(() -> sawSource.size() == stores.size());
    }

    @AfterEach
    void stop() throws IOException {
        mended.countDown();
        workers.forEach(Worker::close);
        controls.close();
    }

    @Test
    void aLeaderWhoseMountHangsMakesWayForANodeThatSees() {
        int first = controls.leader();
        stores.get(first)
                .always(Moment.BEFORE_LISTING, "/source/", () -> Uninterruptibles.awaitUninterruptibly(mended));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(controls.leader()).isNotEqualTo(first);
    }

    @Test
    void aLeaderThatFailsInPartOfAFolderMakesWayAfterItsRefusal() {
        int first = controls.leader();
        stores.get(first).hides = path -> {
            if (path.endsWith(Site.archive(4))) {
                throw new UncheckedIOException(new IOException("Input/output error"));
            }
            return false;
        };

        var _ = site.verify();

        Site.await(() -> controls.leader() != first);
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void theNextLeaderDoesNotBelieveACopyDuringAnOutageEither() throws IOException {
        site.write(LATE, List.of(Row.of(1, 9)));
        ofWorkers.hides = path -> path.endsWith(LATE);
        stores.forEach(store -> store.always(Moment.BEFORE_LISTING, "/source/", () -> {
            throw new IOException("Connection refused");
        }));
        controls.stop(controls.leader());

        assertThatThrownBy(() -> site.release(1, null))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("Connection refused (on the leader)");

        ofWorkers.hides = _ -> false;
        stores.forEach(WatchedStore::behave);
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aLeaderThatSeesAsMuchAsTheOthersStays() throws IOException {
        int first = controls.leader();
        site.write("other/shard=0/part", Row.all(0));
        site.write("job.yaml", Site.JOB.replace("source/", "other/").replaceFirst("name: ", "name: other-"));
        WatchedStore failing = new WatchedStore();
        failing.always(Moment.BEFORE_LISTING, "/other/", () -> {
            throw new IOException("Connection refused");
        });
        Api api = controls.api(Role.WORKER);
        workers.add(Worker.start("third", api, failing, site.path("third"), 2));
        Site.await(() -> site.call(new Request.Overview()).workers().size() == 3);
        // No control node has ever reached that source, and each attempt takes a while.
        AtomicInteger attempts = new AtomicInteger();
        Set<WatchedStore> asked = ConcurrentHashMap.newKeySet();
        stores.forEach(store -> store.always(Moment.BEFORE_LISTING, "/other/", () -> {
            attempts.incrementAndGet();
            asked.add(store);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
            throw new IOException("Service Unavailable");
        }));

        var _ = site.start(false, false);
        Site.await(() -> attempts.get() >= 4);

        assertThat(asked).containsExactly(stores.get(first));
        assertThat(controls.leader()).isEqualTo(first);
    }

    @Test
    void onlyAControlNodeMayHaveAnotherLook() throws IOException {
        for (Role role : List.of(Role.OPERATOR, Role.WORKER, Role.READER)) {
            assertThat(controls.post(role, Routes.LOOK)).isEqualTo(HTTP_FORBIDDEN);
        }
    }
}
