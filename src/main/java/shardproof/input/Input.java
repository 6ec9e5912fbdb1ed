package shardproof.input;

import java.io.IOException;
import java.util.function.Predicate;

/**
 * The rows of a job's side, as splits. Scans are reused and verdicts stand for as long as the splits keep their
 * identities, so the rows that {@link #open} gives may depend on nothing but the job and the split. It is thread-safe,
 * and each step may run in another process. Input that allows no verdict throws an {@link InputException}.
 *
 * @param <P> a part of the planning: a small record that survives JSON, so that a task can carry it
 */
public interface Input<P> extends SplitOpener {
    /** Finds the present state, and cuts its planning into parts, which together give each split once. */
    Snapshot<P> snapshot() throws IOException;

    /** Visits one part's splits, until the visitor returns false. */
    void plan(P part, Predicate<Split> visitor) throws IOException;
}
