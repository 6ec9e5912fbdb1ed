package shardproof.control.custody.run;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.KnownBug;
import shardproof.common.Sha256;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;

/** A job that has cleared nothing for deletion needs no evidence once it is forgotten. */
class OpenLeftoversTest extends OnSite {
    @Test
    void aForgottenJobLeavesNoShardMap() throws IOException {
        site.write("map.csv", "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n");
        requireVerified(site.verifyAs(Site.JOB.replace("rule: modulo", "rule: map, map: map.csv")));

        assertThat(evidenceAfterForget()).isEmpty();
    }

    @Test
    @KnownBug("the manifest nodes of an abandoned round are never removed from the work store")
    void norTheNodesOfACancelledRound() throws IOException, InterruptedException {
        var written = new CountDownLatch(1);
        // Each write lands but its reply is lost, so the round cannot end first.
        site.store.always(Moment.AFTER_WRITE, "/evidence/", () -> {
            written.countDown();
            throw new IOException("connection reset");
        });
        site.start(false, false);
        written.await();
        site.call(new Request.Cancel("notes"));

        assertThat(evidenceAfterForget()).isEmpty();
    }

    private List<String> evidenceAfterForget() throws IOException {
        site.call(new Request.Forget("notes"));
        try (Stream<Path> files = Files.list(site.path("state/work/evidence"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(Sha256::isHex)
                    .toList();
        }
    }

    private static void requireVerified(JobStatus status) {
        checkState(verdicts(status).equals(Collections.nCopies(Site.SHARDS, VERIFIED)), status);
    }
}
