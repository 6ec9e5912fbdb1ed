package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.control.OnNodes;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Verdict;
import shardproof.store.WorkerFaultException;
import shardproof.task.ListingTask;

/** A source's store is switched off after its release, so an audit must not wait for it as for an outage. */
class GoneSourceTest extends OnNodes {
    @Test
    void anAuditThatANewLeaderTakesUpGoesOnWithoutTheSources() throws IOException {
        site.write("job.yaml", ONE_STORE_JOB);
        join("first", sound);
        site.verifyAndRelease();
        dismissWorkers();
        // As with a bucket, only a listing shows the fault, and not the question where the worker is.
        beforeTask = (_, task) -> {
            if (task instanceof ListingTask.ListFiles) {
                sound.always(Moment.BEFORE_LISTING, "/source/", () -> {
                    throw new WorkerFaultException(Code.CREDENTIALS, "the keys are not accepted");
                });
            }
        };
        long audit = site.start(true, false);

        restart();
        join("second", sound);

        JobStatus status = site.finish(audit);
        assertThat(status.note()).isNull();
        assertThat(Site.verdicts(status)).containsOnly(Verdict.VERIFIED);
    }
}
