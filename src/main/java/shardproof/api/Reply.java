package shardproof.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.store.Latency;
import shardproof.task.Assignment;
import shardproof.task.JobContext;

/** The small replies to a {@link Request}. */
public interface Reply {
    record Done() {}

    record Started(long run) {}

    /**
     * An act, or why it is refused.
     *
     * @param signed the act's DSSE envelope, as text; null after a dry run
     * @param warnings what the operator has yet to do or to know
     */
    record Acted(
            @Nullable Code code,
            @Nullable String refusal,
            @Nullable ActRecord act,
            @Nullable String signed,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
        public Acted {
            warnings = List.copyOf(requireNonNullElse(warnings, List.of()));
        }

        public Acted(@Nullable Code code, @Nullable String refusal, @Nullable ActRecord act, @Nullable String signed) {
            this(code, refusal, act, signed, List.of());
        }

        public Acted warning(List<String> more) {
            return new Acted(
                    code,
                    refusal,
                    act,
                    signed,
                    Stream.concat(warnings.stream(), more.stream()).toList());
        }

        public static Acted refused(Refusal refusal) {
            return new Acted(refusal.code(), refusal.reason(), null, null);
        }
    }

    /**
     * An audit whose result is the status of {@code job} once its run has ended.
     *
     * @param job the job as it is read, under a name that stands for this audit in a status or a cancel
     * @param shards the released shards that it covers
     * @param run null if the audit has not started, because of {@code obstacle}
     * @param recorded whether the kept job records the findings
     */
    record Auditing(
            Job job,
            List<Integer> shards,
            @Nullable Long run,
            @Nullable String obstacle,
            boolean recorded) {}

    /**
     * The gate's answer.
     *
     * @param outcomes one for each claim, in order
     * @param waivers the acts that hold for the verdicts which passed, if the request gave a reason to waive
     */
    record Checked(
            List<Outcome> outcomes,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Acted> waivers) {
        public Checked {
            waivers = requireNonNullElse(waivers, List.of());
        }

        public Checked(List<Outcome> outcomes) {
            this(outcomes, List.of());
        }
    }

    /**
     * A claim passes if and only if {@code refusal} is null.
     *
     * @param manifest the root of the manifest that the certificate covers, as {@code sha256:…}
     * @param deletable after a release, the manifest pages that name the covered source files which this very listing
     *     showed at their verified versions
     * @param at with {@code deletable}, the names of the store that was listed
     */
    record Outcome(
            int shard,
            @Nullable Code code,
            @Nullable String refusal,
            @Nullable String side,
            @Nullable String path,
            @Nullable String manifest,
            Signed signed,
            @Nullable List<String> deletable,
            @Nullable List<String> at) {
        public static Outcome refused(int shard, Refusal refusal) {
            return refused(shard, refusal, null);
        }

        public static Outcome refused(int shard, Refusal refusal, @Nullable String side) {
            return new Outcome(
                    shard,
                    refusal.code(),
                    refusal.reason(),
                    side,
                    refusal.path(),
                    null,
                    new Signed(null, null),
                    null,
                    null);
        }

        public static Outcome passed(
                int shard, String manifest, Signed signed, @Nullable List<String> deletable, List<String> at) {
            return new Outcome(
                    shard, null, null, null, null, manifest, signed, deletable, deletable == null ? null : at);
        }
    }

    /**
     * DSSE envelopes, as text.
     *
     * @param signer for a restored release, the public key of the deployment that signed it, as PEM
     */
    record Signed(
            @Nullable String certificate,
            @Nullable String receipt,
            @Nullable String signer) {
        public Signed(@Nullable String certificate, @Nullable String receipt) {
            this(certificate, receipt, null);
        }
    }

    /** Part of a history, with the latest changes of a cluster's {@code members}. {@code next} is null in the last part. */
    record Events(
            List<Event> events,
            @Nullable Integer next,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ControlNodes.Change> members) {
        public Events {
            members = List.copyOf(Objects.requireNonNullElse(members, List.of()));
        }

        public Events(List<Event> events, @Nullable Integer next) {
            this(events, next, List.of());
        }

        public Events(List<Event> events) {
            this(events, null);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    record Content(byte[] bytes) {}

    /** The first of the objects that were asked for, and at least one. One that is lost is empty. */
    record Contents(List<byte[]> objects) {}

    /** {@code publicKey} is Ed25519, as PEM. In each of the {@code jobsWithAlarms}, a shard has an alarm or lacks released rows. */
    record Deployment(
            String id,
            String publicKey,
            List<String> jobs,
            List<WorkerStatus> workers,
            List<String> jobsWithAlarms,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> waits,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Latency> stores,
            Fleet fleet) {
        public Deployment {
            fleet = Objects.requireNonNullElse(fleet, Fleet.QUIET);
            stores = List.copyOf(Objects.requireNonNullElse(stores, List.of()));
            jobsWithAlarms = List.copyOf(Objects.requireNonNullElse(jobsWithAlarms, List.of()));
            waits = List.copyOf(Objects.requireNonNullElse(waits, List.of()));
        }

        public Deployment(String id, String publicKey, List<String> jobs, List<WorkerStatus> workers) {
            this(id, publicKey, jobs, workers, List.of(), List.of(), List.of(), Fleet.QUIET);
        }
    }

    /**
     * A worker as the leader knows it.
     *
     * @param setAside why it is given no tasks, if it is not
     * @param throttled what a store said when it lately made this worker wait
     * @param throttledByBucket the same for every such bucket, by its URL
     */
    record WorkerStatus(
            String name,
            int slots,
            int running,
            long finishedTasks,
            @Nullable String setAside,
            @Nullable String throttled,
            @Nullable Map<String, String> throttledByBucket) {}

    /** The imported job, and its released shards. */
    record Imported(Job job, List<Integer> shards) {}

    /**
     * New tasks, and running ones that nobody needs any more.
     *
     * @param connected those of the worker's tasks that may hold a connection to a database for one more term
     * @param workers how many the leader has
     * @param workFolder the leader's work store, if there are tasks
     */
    record Assigned(
            List<Assignment> tasks,
            List<String> dropped,
            List<String> connected,
            int workers,
            @Nullable String workFolder) {
        public Assigned(List<Assignment> tasks, List<String> dropped, List<String> connected, int workers) {
            this(tasks, dropped, connected, workers, null);
        }

        public Assigned in(String folder) {
            return tasks.isEmpty() ? this : new Assigned(tasks, dropped, connected, workers, folder);
        }
    }

    record Context(JobContext context, String revision, String workFolder) {}

    /** A job as it was last submitted, and whether it has an open obligation. */
    record Kept(Job job, boolean owes) {}
}
