package shardproof.cli.client;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.job.Job;
import shardproof.job.JobFile;

/**
 * An audit that has ended. The service says what it found.
 *
 * @param job the job as it was read, under the audit's name
 * @param recorded whether the kept job has recorded the findings
 * @param ended the findings, under the kept job's name
 */
public record AuditRun(Job job, boolean recorded, RunWatcher.Ended ended) {

    /**
     * Starts an audit, and waits for it.
     *
     * @param shards null for the whole job */
    public static AuditRun complete(
            Connection service, JobFile file, @Nullable List<Integer> shards, boolean detached, PrintWriter err)
            throws InterruptedException {
        return start(service, new Request.Audit(file.job(), file.map(), shards, detached))
                .await(service, err);
    }

    public static Started start(Connection service, Request.Audit request) throws InterruptedException {
        Reply.Auditing audit = service.await(request);
        if (audit.run() == null) {
            throw new UnavailableException("the audit has not started: " + audit.obstacle());
        }
        return new Started(request.job(), audit, audit.run());
    }

    /** An audit that the service has taken on, and runs whether anybody waits or not. */
    public record Started(Job asked, Reply.Auditing audit, long run) {
        /** See {@link RunWatcher#obstacle}. */
        public Optional<String> obstacle(Connection service, Duration patience, PrintWriter err)
                throws InterruptedException {
            return RunWatcher.obstacle(service, audit.job().name(), run, patience, err);
        }

        public AuditRun await(Connection service, PrintWriter err) throws InterruptedException {
            RunWatcher.Ended ended = RunWatcher.await(service, audit.job(), audit.shards(), run, err);
            List<ShardStatus> sorted = ended.status().shards().stream()
                    .sorted(Comparator.comparingInt(ShardStatus::shard))
                    .toList();
            JobStatus status = ended.status().with(asked.name(), sorted);
            return new AuditRun(audit.job(), audit.recorded(), new RunWatcher.Ended(status, ended.early()));
        }
    }
}
