package shardproof.control.schedule;

import static shardproof.control.session.Environment.TICKS_PER_SECOND;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.task.Result;

/** Remembers why tasks had to wait, for the status and for a check that cannot wait with them. Times are ticks. */
final class Stalls {
    private static final int LEAST_SHOWN_TICKS = 3 * TICKS_PER_SECOND;

    /** By job, when a task last found a store down. */
    private final Map<String, Stall> outages = new HashMap<>();

    /** By job, the stalls since a task of it last ended. */
    private final Map<String, Series> stuck = new HashMap<>();

    private @Nullable Stall last;
    private boolean movedSinceLast;

    private record Stall(String cause, long at) {}

    private record Series(long firstAt, Stall latest) {}

    void note(OpenTask task, Result.Stalled stalled, long now) {
        show(stalled.cause(), now);
        noteStuck(task.job(), stalled.cause(), now);
        if (stalled.storeDown()) {
            noteOutage(task.job(), stalled.cause(), now);
        }
    }

    void show(String cause, long now) {
        last = new Stall(cause, now);
        movedSinceLast = false;
    }

    void noteStuck(String job, String cause, long now) {
        stuck.merge(
                job, new Series(now, new Stall(cause, now)), (old, next) -> new Series(old.firstAt(), next.latest()));
    }

    void noteOutage(String job, String cause, long at) {
        outages.merge(job, new Stall(cause, at), (old, next) -> old.at() > at ? old : next);
    }

    void moved(OpenTask task) {
        // A look ends although nothing else can.
        if (task.addressee == null) {
            stuck.remove(task.job());
        }
        movedSinceLast = true;
    }

    /** A task may take minutes to meet the same cause again, so it stands until something has moved. */
    @Nullable
    String cause(long now) {
        return last != null && (!movedSinceLast || now - last.at() <= LEAST_SHOWN_TICKS) ? last.cause() : null;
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
