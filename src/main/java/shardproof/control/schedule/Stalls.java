package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.task.Result;

/** Remembers why tasks had to wait, for the status and for a check that cannot wait with them. Times are ticks. */
final class Stalls {
    private static final int LEAST_SHOWN_TICKS = 3 * TICKS_PER_SECOND;
    private static final int SILENCE_SHOWN_TICKS = 10 * TICKS_PER_SECOND;

    /** About as long as a worker tries to reach a store that is down. */
    private static final int SILENCE_STUCK_TICKS = 40 * TICKS_PER_SECOND;

    /** By job, when a task last found a store down. */
    private final Map<String, Stall> outages = new HashMap<>();

    /** By job, the stalls since a task of it last ended. */
    private final Map<String, Series> stuck = new HashMap<>();

    /** By job, the workers that have found a store down since a task of it last ended. */
    private final SetMultimap<String, String> cutOff = HashMultimap.create();

    private final Map<String, Stall> lastByJob = new HashMap<>();

    /** The jobs of which no task has ended since their last stall. */
    private final Set<String> unmoved = new HashSet<>();

    private record Stall(String cause, long at) {}

    private record Series(long firstAt, Stall latest) {}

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

    void show(String job, String cause, long now) {
        lastByJob.put(job, new Stall(cause, now));
        unmoved.add(job);
    }

    private void noteStuck(String job, String cause, long now) {
        stuck.merge(
                job, new Series(now, new Stall(cause, now)), (old, next) -> new Series(old.firstAt(), next.latest()));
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
