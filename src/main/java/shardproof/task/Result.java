package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** How a {@link Task} ended. Results are small; what is large lies in the work store under its hash. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "result", defaultImpl = Result.Stale.class)
public sealed interface Result
        permits ListingResult,
                ScanResult,
                CompareResult,
                ProofSums,
                SelectedSums,
                TenantSums,
                ClosestTally,
                ListedPieces,
                ManifestResult,
                CustodyResult,
                DatabaseResult,
                ProbeResult,
                OffenderResult,
                Result.Named,
                Result.Each,
                Result.Done,
                Result.Stale,
                Result.Trouble {
    /** The names of the work objects that this result stands on. */
    default Stream<String> objects() {
        return Stream.empty();
    }

    /** Names of work objects, or paths. */
    @JsonTypeName("named")
    record Named(List<String> names) implements Result {}

    /** Those of a {@link Task.Batch}, in its order. */
    @JsonTypeName("each")
    record Each(List<Result> results) implements Result {}

    @JsonTypeName("done")
    record Done() implements Result {}

    /** What an earlier release kept in the ledger. No task has its id, so the next run drops it. */
    @JsonTypeName("stale")
    record Stale() implements Result {}

    /** A task's end without its result. */
    sealed interface Trouble extends Result {}

    /**
     * Input allows no verdict. Each reason is {@code path: cause}.
     *
     * @param found the first fault that lies in the files themselves; null if they could only not be read
     */
    @JsonTypeName("refused")
    record Refused(List<Refusal> refusals, @Nullable Refusal found) implements Trouble {
        /** For input that could not be read. */
        public static Refused of(Refusal refusal) {
            return new Refused(List.of(refusal), null);
        }

        /** For a fault that lies in the files themselves. */
        public static Refused finding(Refusal refusal) {
            return new Refused(List.of(refusal), refusal);
        }
    }

    /**
     * Work objects that the task needs are absent or damaged.
     *
     * @param contradiction set if they are intact, but a second read of this input file did not bear them out
     */
    @JsonTypeName("lost")
    record Lost(List<String> names, @Nullable Refusal contradiction) implements Trouble {
        public Lost(List<String> names) {
            this(names, null);
        }
    }

    /**
     * The work store or the worker failed, or a whole store is down; the task waits and runs again.
     *
     * @param storeDown also set for keys that have expired, which like an outage cannot be a typing error
     * @param workerFault set if the fault is this worker's own, so that another may do better
     */
    @JsonTypeName("stalled")
    record Stalled(
            String cause, boolean storeDown, @Nullable Code workerFault) implements Trouble {
        public Stalled(String cause, boolean storeDown) {
            this(cause, storeDown, null);
        }

        public Stalled(String cause) {
            this(cause, false);
        }
    }

    /** The task broke off, perhaps while reading {@code file}; it runs again a few times. */
    @JsonTypeName("crashed")
    record Crashed(String cause, @Nullable String file) implements Trouble {}
}
