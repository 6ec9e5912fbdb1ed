package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.task.Result;

/** Remembers why tasks had to wait, and tells when a check, or a job that has no run, has waited long enough. Times are ticks. */
final class Stalls {
    private static final int LONGEST_SECONDS = 600;
    private static final int LEAST_SHOWN_TICKS = 3 * TICKS_PER_SECOND;
    private static final int SILENCE_SHOWN_TICKS = 10 * TICKS_PER_SECOND;

    /** About as long as a worker tries to reach a store that is down. */
    private static final int SILENCE_STUCK_TICKS = 40 * TICKS_PER_SECOND;

    /** A worker reports a store that hangs or throttles within this time. */
    private static final int UNREPORTED_TICKS = 180 * TICKS_PER_SECOND;

    /** A worker reports a lasting fault more often than this. */
    private static final int FORGOTTEN_TICKS = 300 * TICKS_PER_SECOND;

    /** By job, when a task last found a store down. */
    private final Map<String, Stall> outages = new HashMap<>();

    /** By job, the stalls since a task of it last ended. */
    private final Map<String, Series> stuck = new HashMap<>();

    /** The stalls since a task of the same kind last succeeded. Kinds count apart: a store may list, and yet serve no file. */
    private final Table<String, TaskTraits.Kind, Series> lasting = HashBasedTable.create();

    /** By job, the workers that have found a store down since a task of it last ended. */
    private final SetMultimap<String, String> cutOff = HashMultimap.create();

    private final Map<String, Stall> lastByJob = new HashMap<>();

    /** The jobs of which no task has ended since their last stall. */
    private final Set<String> unmoved = new HashSet<>();

    private record Stall(Code code, String cause, long at) {
        Stall(String cause, long at) {
            this(Code.STORE_UNAVAILABLE, cause, at);
        }
    }

    private record Series(long firstAt, Stall latest) {
        Series then(Series next) {
            return new Series(firstAt, next.latest);
        }

        long deadline() {
            return firstAt + LONGEST_SECONDS * TICKS_PER_SECOND;
        }

        /** While rows are read, the fault may have ended or concern other tasks, so each gets one attempt past the deadline. */
        boolean spares(OpenTask running, boolean jobMoves) {
            return running.since < firstAt - UNREPORTED_TICKS || (jobMoves && running.stalledAt < deadline());
        }
    }

    /** Whether the work store or the worker's own disk has refused a write. */
    static boolean lacksRoom(Result.Stalled stalled) {
        return stalled.workerFault() == null ? !stalled.storeDown() : stalled.workerFault() == Code.WORK_STORE;
    }

    /** One worker may only have lost its own way to a store, so an outage takes two, unless it is {@code alone}. */
    void note(OpenTask task, String worker, boolean alone, Result.Stalled stalled, long now) {
        show(task.job(), stalled.cause(), now);
        noteStuck(task.job(), stalled.cause(), now);
        if (stalled.storeDown()) {
            cutOff.put(task.job(), worker);
            if (alone || cutOff.get(task.job()).size() > 1) {
                outages.put(task.job(), new Stall(stalled.cause(), now));
            }
        }
    }

    /** Counts a stall towards its job's limit, together with the time that its worker has waited for a store. */
    void count(OpenTask task, Result.Stalled stalled, long idleTicks, long now) {
        task.stalledAt = now;
        var stall = new Stall(lacksRoom(stalled) ? Code.WORK_STORE : Code.STORE_UNAVAILABLE, stalled.cause(), now);
        long began = stalled.storeDown() ? now - Math.min(idleTicks, UNREPORTED_TICKS) : now;
        lasting.row(task.job()).merge(task.traits.kind(), new Series(began, stall), Series::then);
    }

    void succeeded(OpenTask task) {
        lasting.remove(task.job(), task.traits.kind());
    }

    /** The jobs that have reached their limit. */
    List<String> overdue(long now) {
        lasting.values().removeIf(series -> now - series.latest().at() > FORGOTTEN_TICKS);
        return lasting.rowKeySet().stream()
                .filter(job -> lasting.row(job).values().stream().anyMatch(series -> now >= series.deadline()))
                .toList();
    }

    /** Why to give up the open tasks of such a job, unless none of them waits, or one may still succeed. */
    Optional<Refusal> reasonToGiveUp(List<OpenTask> open, long movedAt, long now) {
        boolean jobMoves = now - movedAt <= SILENCE_STUCK_TICKS;
        return open.stream()
                .filter(task -> task.stalledAt >= 0)
                .limit(1)
                .flatMap(task -> lasting.row(task.job()).values().stream())
                .filter(series -> now >= series.deadline())
                .filter(series ->
                        open.stream().noneMatch(task -> !task.holders.isEmpty() && series.spares(task, jobMoves)))
                .map(Series::latest)
                .map(stall -> new Refusal(stall.code(), stall.cause() + " (gave up after " + LONGEST_SECONDS + " s)"))
                .findFirst();
    }

    /** Notes that a worker's mount has not answered for so long, and that nothing else of the job has moved. */
    void noteSilence(String job, String worker, long forTicks, long now) {
        if (forTicks > SILENCE_SHOWN_TICKS) {
            String cause = "the job's input does not answer the worker " + worker + "; check that node's mounts";
            show(job, cause, now);
            if (forTicks > SILENCE_STUCK_TICKS) {
                noteStuck(job, cause, now);
            }
        }
    }

    /** The leader has no other node to ask, so its own word makes an outage. */
    void noteLeaderCutOff(String job, String cause, long now) {
        show(job, cause, now);
        outages.put(job, new Stall(cause, now));
    }

    void show(String job, String cause, long now) {
        lastByJob.put(job, new Stall(cause, now));
        unmoved.add(job);
    }

    private void noteStuck(String job, String cause, long now) {
        stuck.merge(job, new Series(now, new Stall(cause, now)), Series::then);
    }

    void moved(OpenTask task) {
        // A question is answered although nothing else can end.
        if (task.addressee == null) {
            stuck.remove(task.job());
            cutOff.removeAll(task.job());
        }
        unmoved.remove(task.job());
    }

    /** A task may take minutes to meet the same cause again, so it stands until something has moved. */
    @Nullable
    String cause(String job, long now) {
        Stall last = lastByJob.get(job);
        return last != null && (unmoved.contains(job) || now - last.at() <= LEAST_SHOWN_TICKS) ? last.cause() : null;
    }

    @Nullable
    String stuck(String job, long after, long forTicks) {
        Series series = stuck.get(job);
        return series != null && series.latest().at() - Math.max(after, series.firstAt()) >= forTicks
                ? series.latest().cause()
                : null;
    }

    @Nullable
    String listingOutage(String job, long after) {
        Stall outage = outages.get(job);
        return outage != null && outage.at() > after ? outage.cause() : null;
    }
}
