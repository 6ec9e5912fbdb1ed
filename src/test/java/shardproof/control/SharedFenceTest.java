package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.common.KnownBug;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;

/** One counter fences all jobs, so each gate of an unrelated job throws a command's work away. */
class SharedFenceTest extends OnErasures {
    @Test
    @KnownBug("another job's gates starve an erasure")
    void anErasureEndsWhileAnotherJobKeepsPassingTheGate() throws IOException {
        Job other = verifyAnotherJob();
        site.verifyAndRelease();
        passTheGate(other, WatchedStore.Moment.BEFORE_READ, "/archive/workspace=3/");

        assertThatCode(() -> erase(tenants(3))).doesNotThrowAnyException();
    }

    @Test
    @KnownBug("another job's gates starve a verify that has to list extra keys")
    void soDoesARun() throws IOException {
        Job other = verifyAnotherJob();
        site.write(Site.archive(0) + "-9", Row.range(0, 9, 9));
        passTheGate(other, WatchedStore.Moment.BEFORE_LISTING, "/archive/");

        assertThat(Site.verdicts(site.verify())).startsWith(Verdict.MISMATCH);
    }

    private Job verifyAnotherJob() throws IOException {
        site.write("export/shard=0/part.parquet", Row.range(30, 1, 2));
        site.write("second/workspace=30/part.parquet", Row.range(30, 1, 2).reversed());
        site.verifyAs(Site.JOB
                .replace("notes", "other")
                .replace("count: 3", "count: 1")
                .replace("source/", "export/")
                .replace("archive/", "second/"));
        Job other = site.job();
        site.write("job.yaml", Site.JOB);
        return other;
    }

    private void passTheGate(Job other, WatchedStore.Moment each, String path) {
        site.store.always(each, path, () -> {
            site.call(new Request.Check(other, List.of(new Request.Claim(0, null, null)), false));
            site.call(new Request.Withdraw(other.name(), List.of(0), List.of(), "to pass again", false));
        });
    }
}
