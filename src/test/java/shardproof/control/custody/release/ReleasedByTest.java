package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.common.Json;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.worker.Worker;

/** Whom a receipt names. No worker runs until all requests are made, so they wait behind the first. */
class ReleasedByTest extends OnSite {
    @Test
    void aReceiptNamesNobodyWhoOnlyVerified() throws IOException {
        assertThat(releasedBy(false)).isEqualTo("ana");
    }

    @Test
    void aReceiptNamesNobodyWhoReleasedAnotherShard() throws IOException {
        assertThat(releasedBy(true)).isEqualTo("ana");
    }

    /** Behind a first run, bob asks about shard 1, and ana releases shard 0. */
    private String releasedBy(boolean bobReleases) throws IOException {
        try (var leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            site.start(List.of(2), false, false);
            leader.control
                    .handle("bob", new Request.Verify(site.job(), null, List.of(1), false, bobReleases))
                    .join();
            long run = leader.control
                    .handle("ana", new Request.Verify(site.job(), null, List.of(0), false, true))
                    .join()
                    .run();
            try (var _ = Worker.start("w", api, site.store, site.path("spool"), 2)) {
                checkState(site.finish(run).shards().getFirst().released());
            }
            String receipt = site.call(new Request.Documents("notes", 0)).receipt();
            String payload = Json.MAPPER.readTree(receipt).required("payload").asString();
            return Json.MAPPER
                    .readTree(Base64.getDecoder().decode(payload))
                    .requiredAt("/predicate/releasedBy")
                    .asString();
        }
    }
}
