package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.task.JobContext;

/**
 * An entry of the log. Times and random values are chosen before the entry is written, so replay is deterministic. The
 * type names and the components' names are the stored format. This file has the commands about the deployment, jobs and runs.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "command")
public sealed interface Command
        permits Command.Bootstrap,
                Command.Submit,
                OldCommand,
                Command.Restore,
                Command.Remove,
                Command.Swept,
                EvidenceCommand,
                Command.Cancel,
                Command.Part,
                Command.DiscardParts,
                Command.AlignTimeline,
                Command.DoubtHistory,
                Command.Recover,
                Command.AdmitWorker,
                Command.Revoke,
                Command.OfJob,
                CustodyCommand {
    /** Who asked, and when by the leader's clock. Only the history uses it. */
    record Stamp(String by, String at) {
        /** A run may serve several callers, whose names are then joined. No name holds a comma. */
        boolean isOnlyBy(Set<String> credentials) {
            return credentials.containsAll(List.of(by.split(", ", -1)));
        }
    }

    /** Gives the deployment its identity and signing key, unless it has them. */
    @JsonTypeName("Found")
    record Bootstrap(Deployment deployment) implements Command {}

    /**
     * Records a job, and asks for a run. Replies with the run, or refuses an edit that would hide released rows.
     *
     * @param context its id and hash key count only for a new job, and its slots never
     * @param moves how the job's placing differs from the kept one, and from those of the releases
     */
    @JsonTypeName("Submit")
    record Submit(JobContext context, Run run, List<Placing.Move> moves) implements Command {
        public Submit {
            moves = Objects.requireNonNullElse(moves, List.of());
        }

        public Submit(JobContext context, Run run) {
            this(context, run, List.of());
        }
    }

    /**
     * Adds a bundle's job and releases, and voids that job's verdicts, or refuses.
     *
     * @param context with an id that no job here has
     * @param releases by shard, oldest first
     * @param temporary the job serves one audit: it releases nothing, protects nothing, and can always be removed
     * @param custody joins the job's own, even if the restore is refused for a conflict; null to owe just the releases
     * @param forgotten joins what forgotten jobs have left, likewise; null before format 10
     * @param chain joins the job's own; null if the bundle has none
     * @param removed joins what the ledger remembers of forgotten jobs; null before format 13
     */
    @JsonTypeName("Restore")
    record Restore(
            JobContext context,
            Map<Integer, List<Release>> releases,
            boolean temporary,
            Stamp stamp,
            @Nullable Custody custody,
            @Nullable Custody forgotten,
            @Nullable HashChain chain,
            @Nullable RemovedJobs removed)
            implements Command {
        public Restore(
                JobContext context,
                Map<Integer, List<Release>> releases,
                boolean temporary,
                Stamp stamp,
                @Nullable Custody custody) {
            this(context, releases, temporary, stamp, custody, null, null, null);
        }

        public Restore(JobContext context, Map<Integer, List<Release>> releases, boolean temporary, Stamp stamp) {
            this(context, releases, temporary, stamp, null);
        }

        Restore withReleases(Map<Integer, List<Release>> others) {
            return new Restore(context, others, temporary, stamp, custody, forgotten, chain, removed);
        }
    }

    /**
     * Removes a job, or refuses if a release or a check of it would stay open. An open certificate outlasts the job.
     *
     * @param withdrawal takes effect only if the job is removed
     */
    @JsonTypeName("Remove")
    record Remove(String job, @Nullable Act withdrawal) implements Command {
        public Remove(String job) {
            this(job, null);
        }
    }

    /** Records that a removed job's scratch is gone. */
    @JsonTypeName("Swept")
    record Swept(String jobId) implements Command {}

    /** Ends the runs of those of the jobs that are kept. */
    @JsonTypeName("Cancel")
    record Cancel(List<String> jobs, String note) implements Command {}

    /** A piece of an entry that is too large for the log. See {@link Entry#parts}. */
    @JsonTypeName("Part")
    @SuppressWarnings("ArrayRecordComponent")
    record Part(String id, int index, int count, byte[] bytes) implements Command {}

    /** Drops the parts that an earlier leader left unfinished. */
    @JsonTypeName("DiscardParts")
    record DiscardParts() implements Command {}

    /** Gives every node the leader's timeline, once. One that began from a snapshot without a timeline lacks the earlier links. */
    @JsonTypeName("AlignTimeline")
    record AlignTimeline(List<String> blocks) implements Command {}

    /** Records that the ledger may lack a release, though nothing shows that it does. It voids no verdict. */
    @JsonTypeName("DoubtHistory")
    record DoubtHistory(String cause, Stamp stamp) implements Command {}

    /** Voids every verdict, since a void, a finding or a release may have been lost. */
    @JsonTypeName("Recover")
    record Recover(String cause, Stamp stamp) implements Command {}

    /** Records that a worker's credential has been let in, so that results may rest on its word. */
    @JsonTypeName("AdmitWorker")
    record AdmitWorker(String name) implements Command {}

    /** Revokes a credential for good. Its runs no longer release. A worker's takes all results and verdicts with it. */
    @JsonTypeName("Revoke")
    record Revoke(String name, Stamp stamp) implements Command {}

    /** A command about one job. It is refused if that job is not kept. */
    sealed interface OfJob extends Command
            permits Audit, Finish, TaskCommand, ListingCommand, VerdictCommand, OfCustody {
        String job();
    }

    /** A {@link CustodyCommand} about one job. */
    sealed interface OfCustody extends OfJob
            permits CustodyCommand.Owe, CustodyCommand.Prove, CustodyCommand.RecordAudit {}

    /** Asks for a run of the job as it is kept. Replies with the run. */
    @JsonTypeName("Audit")
    record Audit(String job, Run run) implements OfJob {}

    /**
     * Ends the runs up to {@code run}.
     *
     * @param generations the sum of all shards' generations when the runs were found complete. If it has risen, they stay.
     */
    @JsonTypeName("Finish")
    record Finish(
            String job,
            long run,
            @Nullable String note,
            List<String> faults,
            @Nullable Long generations) implements OfJob {
        /** Ends them whatever has become of the job. */
        public Finish(String job, long run, @Nullable String note, List<String> faults) {
            this(job, run, note, faults, null);
        }

        /** Generations only rise, so the sum changes with every void. */
        public static long generationsOf(List<ShardState> shards) {
            return shards.stream().mapToLong(ShardState::generation).sum();
        }
    }

    /** Names one MISMATCH. */
    record Listed(String jobId, int shard, long generation) {
        public static Listed of(String jobId, Decision decision) {
            return new Listed(jobId, decision.shard(), decision.generation());
        }
    }
}
