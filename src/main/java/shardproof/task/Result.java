package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Changes;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Uniqueness;
import shardproof.store.PathRange;
import shardproof.work.Ref;

/** How a {@link Task} ended. Results are small; what is large lies in the work store under its hash. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "result")
public sealed interface Result {
    /** The names of the work objects that this result stands on. */
    default Stream<String> objects() {
        return Stream.empty();
    }

    /**
     * A listed range.
     *
     * @param digests the digest of each owner's files
     * @param strays the first few files that belong to no shard
     * @param rest ranges that tile what is left
     */
    record Listed(
            List<Task.Files> chunks,
            Map<Integer, Digest> digests,
            List<String> strays,
            long strayCount,
            List<PathRange> rest)
            implements Result {}

    record Parts(List<Task.Files> chunks) implements Result {}

    /**
     * A scanned chunk whose files were all sound.
     *
     * @param files the digest of the files that were read or passed over
     * @param page their manifest page
     */
    record Scanned(
            Chunk chunk, Digest files, int dataFiles, long rows, String page, Ref digests, List<Ref> fingerprints)
            implements Result {
        @Override
        public Stream<String> objects() {
            return Stream.concat(
                    Stream.of(page, digests.sha256()), fingerprints.stream().map(Ref::sha256));
        }
    }

    record RunList(Ref list) implements Result {}

    record Checked(Uniqueness.Finding finding) implements Result {}

    record Merged(Ref digests, long rows) implements Result {
        @Override
        public Stream<String> objects() {
            return Stream.of(digests.sha256());
        }
    }

    record Compared(Comparison comparison) implements Result {}

    /** What was found in each scan, in the task's order. */
    record Located(List<Found> scans) implements Result {}

    /** The wanted cells that a scan has rows in, and how many of its files may hold them. */
    record Found(List<Integer> cells, int files) {}

    record Extracted(List<RunWriter.Run> runs) implements Result {
        @Override
        public Stream<String> objects() {
            return runs.stream().map(run -> run.ref().sha256());
        }
    }

    record Joined(List<Offender> offenders, Map<Offender.Kind, Long> totals, Digest joined) implements Result {}

    record Sealed(String sha256) implements Result {}

    /**
     * The first few names of each kind.
     *
     * @param compared how many of the present files that count were looked at for arrivals
     */
    record Differences(List<String> arrivals, List<String> removals, List<String> overwrites, long compared)
            implements Result {
        public List<String> firstFew() {
            return Stream.concat(arrivals.stream(), removals.stream())
                    .limit(Changes.MAX_NAMES)
                    .toList();
        }

        public boolean anyLoss() {
            return !removals.isEmpty() || !overwrites.isEmpty();
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    record Fingerprints(byte[] part) implements Result {}

    /**
     * What is not on a roster.
     *
     * @param arrivals the first few such data files
     * @param strangers the digest of all such files
     * @param compared how many data files were looked at
     */
    record Matched(List<String> arrivals, Digest strangers, long compared) implements Result {}

    /** Dead scratch objects. */
    record Named(List<String> names) implements Result {}

    record Done() implements Result {}

    /** A task's end without its result. */
    sealed interface Trouble extends Result {}

    /**
     * Input allows no verdict. Each fault is {@code path: cause}.
     *
     * @param finding the first fault that lies in the files themselves; null if they could only not be read
     */
    record Refused(List<String> faults, @Nullable String finding) implements Trouble {
        public Refused(List<String> faults) {
            this(faults, null);
        }
    }

    /** Work objects that the task needs are absent or damaged. */
    record Lost(List<String> names) implements Trouble {}

    /** The work store or the worker's disk failed, or a whole store is down; the task waits and runs again. */
    record Stalled(String cause, boolean storeDown) implements Trouble {
        public Stalled(String cause) {
            this(cause, false);
        }
    }

    /** The task broke off, perhaps while reading {@code file}; it runs again a few times. */
    record Crashed(String cause, @Nullable String file) implements Trouble {}
}
