package shardproof.control.places;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cluster.InProcessControls;
import shardproof.cluster.http.Routes;
import shardproof.common.Code;
import shardproof.control.OnNodes;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.WatchedStore.Moment;
import shardproof.worker.Worker;

/** Three control nodes and two workers, of which some lack the input, or find it elsewhere. */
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
        controls = new InProcessControls(site.path("cluster"), stores);
        var _ = controls.leader();
        Api api = controls.api(Role.OPERATOR);
        site.use(api);
        for (String name : List.of("first", "second")) {
            workers.add(Worker.start(name, controls.api(Role.WORKER), ofWorkers, site.path(name), 2));
        }
        Site.await(() -> api.call(new Request.Overview()).workers().size() == 2);
    }

    @AfterEach
    void stop() throws IOException {
        mended.countDown();
        workers.forEach(Worker::close);
        controls.close();
    }

    @Test
    void aLeaderWhoseInputHangsOrFailsStaysAndStopsNothing() {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        int first = controls.leader();
        stores.get(first)
                .always(Moment.BEFORE_LISTING, "/source/", () -> Uninterruptibles.awaitUninterruptibly(mended));
        stores.get(first).always(Moment.BEFORE_LISTING, "/archive/", OnNodes.DENY);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(controls.leader()).isEqualTo(first);
    }

    @Test
    void theFollowersOutvoteALeaderAtAnotherPlace() {
        stores.get(controls.leader()).place = OnNodes.COPY;

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void theFollowersOutvoteALeaderAndAllWorkersOnACopy() {
        stores.get(controls.leader()).place = OnNodes.COPY;
        ofWorkers.place = OnNodes.COPY;

        assertThat(site.verify().shards()).allMatch(shard -> shard.code() == Code.PLACE_DIFFERS);
    }

    @Test
    void theNextLeaderDoesNotBelieveACopyDuringAnOutageEither() throws IOException {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.write(LATE, List.of(Row.of(1, 9)));
        ofWorkers.place = OnNodes.COPY;
        ofWorkers.hides = path -> path.endsWith(LATE);
        stores.forEach(store -> store.always(Moment.BEFORE_LISTING, "/source/", OnNodes.REFUSE_CONNECTION));
        controls.stop(controls.leader());

        assertThat(site.release(1, null).code()).isEqualTo(Code.PLACE_DIFFERS);

        ofWorkers.place = null;
        ofWorkers.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aFollowerThatIsDownHoldsUpNoPin() throws IOException {
        stores.forEach(store -> store.abstains = true);
        controls.stop((controls.leader() + 1) % stores.size());

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void onlyAControlNodeMayAskForAVote() throws IOException {
        for (Role role : List.of(Role.OPERATOR, Role.WORKER, Role.READER)) {
            assertThat(controls.post(role, Routes.VOTE)).isEqualTo(HTTP_FORBIDDEN);
        }
    }
}
