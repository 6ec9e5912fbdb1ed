package shardproof.control.places;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

class MovedWorkStoreTest extends OnSite {
    @Test
    void aRunningWorkerFollowsItsLeaderToAnotherWorkStore() throws IOException {
        var leader = new AtomicReference<>(new LoneLeader(site));
        Api api = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                return new DirectApi(leader.get().control, same -> same).call(request);
            }
        };
        site.use(api);
        try (var _ = Worker.start(
                "test", api, site.store, site.path("spool"), 2, Executors.newCachedThreadPool(), TaskRunner::run)) {
            site.verify(0);
            leader.get().close();
            site.move("work", "moved");
            leader.set(new LoneLeader(site, site.store, site.path("moved") + "/"));

            site.verify();

            assertThat(site.deletable(1)).hasSize(2);
            assertThat(site.path("work/evidence")).doesNotExist();
        } finally {
            leader.get().close();
        }
    }
}
