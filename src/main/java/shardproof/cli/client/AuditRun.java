package shardproof.cli.client;

import com.google.common.collect.Maps;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardSet;
import shardproof.reconcile.Verdict;

/**
 * An audit that has ended. The service says what it found.
 *
 * @param job the job as it was read, under the audit's name
 * @param recorded whether the kept job has recorded the findings
 * @param ended how the archive compares with each covered shard's last release, under the kept job's name
 */
public record AuditRun(Job job, boolean recorded, RunWatcher.Ended ended) {
    /**
     * Starts an audit, and waits for it.
     *
     * @param shards null for the whole job
     */
    public static AuditRun complete(
            Connection service, JobFile file, @Nullable List<Integer> shards, boolean detached, PrintWriter err)
            throws InterruptedException {
        AuditRun audit = once(service, file, shards, detached, err);
        JobStatus status = audit.ended.status();
        List<ShardStatus> open = status.shards().stream()
                .filter(shard -> shard.releases() != null
                        && shard.verdict() != Verdict.VERIFIED
                        && shard.verdict() != Verdict.MISMATCH)
                .toList();
        // The kept job compares such a shard with its new source, which says nothing of the released rows.
        List<Integer> changed = open.stream()
                .filter(shard -> shard.released() == null)
                .map(ShardStatus::shard)
                .toList();
        // A run that was cancelled has no faults, unlike one that could not list those sources.
        boolean stopped = audit.ended.early() && status.faults().isEmpty();
        if (changed.isEmpty() || stopped || !audit.recorded) {
            return audit;
        }
        err.println(
                "The sources of the shards " + ShardSet.format(changed)
                        + " have changed since their release. Reading the archive again, to compare it with their releases alone.");
        List<Integer> again =
                audit.ended.early() ? open.stream().map(ShardStatus::shard).toList() : changed;
        var asKept = new JobFile(audit.job.withName(status.job()), null);
        RunWatcher.Ended second = once(service, asKept, again, true, err).ended;
        Map<Integer, ShardStatus> answers = Maps.uniqueIndex(second.status().shards(), ShardStatus::shard);
        List<ShardStatus> merged = status.shards().stream()
                .map(shard -> merge(shard, answers.getOrDefault(shard.shard(), shard)))
                .toList();
        JobStatus frame = audit.ended.early() ? second.status() : status;
        return new AuditRun(
                audit.job, !audit.ended.early(), new RunWatcher.Ended(frame.withShards(merged), second.early()));
    }

    /** An audit of chosen shards does not look for all that may be unaccounted. */
    private static ShardStatus merge(ShardStatus first, ShardStatus second) {
        return first.code() == Code.UNACCOUNTED && second.verdict() == Verdict.VERIFIED ? first : second;
    }

    private static AuditRun once(
            Connection service, JobFile file, @Nullable List<Integer> shards, boolean detached, PrintWriter err)
            throws InterruptedException {
        Reply.Auditing audit = service.call(new Request.Audit(file.job(), file.map(), shards, detached));
        if (audit.run() == null) {
            throw new UnavailableException("the audit has not started: " + audit.obstacle());
        }
        RunWatcher.Ended ended = RunWatcher.await(service, audit.job(), audit.shards(), audit.run(), err);
        List<ShardStatus> sorted = ended.status().shards().stream()
                .sorted(Comparator.comparingInt(ShardStatus::shard))
                .toList();
        JobStatus status = ended.status().with(file.job().name(), sorted);
        return new AuditRun(audit.job(), audit.recorded(), new RunWatcher.Ended(status, ended.early()));
    }
}
