package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;

/** Tells when a job has waited long enough. Each kind of task counts apart, since a store may list and yet serve no file. */
final class LastingStalls {
    static final int LONGEST_SECONDS = 600;

    /** A worker reports a lasting fault more often than this. */
    private static final int FORGOTTEN_TICKS = 300 * TICKS_PER_SECOND;

    private final Table<String, TaskTraits.Kind, Series> byJobAndKind = HashBasedTable.create();

    /** The ticks of the first and the latest stall since a task of the kind succeeded. */
    private record Series(long first, long latest) {}

    /** Notes a stall, and returns whether the job's tasks are to be given up. */
    boolean stalled(OpenTask task, long now) {
        byJobAndKind.values().removeIf(series -> now - series.latest() > FORGOTTEN_TICKS);
        var ofJob = byJobAndKind.row(task.job());
        ofJob.merge(task.traits.kind(), new Series(now, now), (old, _) -> new Series(old.first(), now));
        return ofJob.values().stream()
                .anyMatch(series -> series.latest() - series.first() >= LONGEST_SECONDS * TICKS_PER_SECOND);
    }

    void succeeded(OpenTask task) {
        byJobAndKind.remove(task.job(), task.traits.kind());
    }
}
