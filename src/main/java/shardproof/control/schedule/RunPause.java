package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Lets one run wait out an outage, however long it lasts. While the run is paused, its tasks go out one at a time as
 * probes, ever more seldom, and the first sign of progress sends the others after them. Times are ticks.
 *
 * <p>The ledger holds the run itself, so a new leader finds the outage anew, and pauses in its turn.
 */
public final class RunPause {
    private static final Logger LOG = LoggerFactory.getLogger(RunPause.class);
    private static final int FIRST_GAP_TICKS = TICKS_PER_SECOND;
    private static final int LONGEST_GAP_TICKS = 10 * TICKS_PER_SECOND;

    final String job;

    /** The workers that have failed to use a store since the job last moved. */
    private final Set<String> cutOff = new HashSet<>();

    private boolean storesHaveWorked;
    private Predicate<Task<?>> needed = _ -> true;

    /** The time between two probes, or 0 while the run is not paused. */
    private long gap;

    private long nextProbeAt;

    RunPause(String job) {
        this.job = job;
    }

    /** From now on, an endpoint that does not answer or keys that are turned away cannot be a typing error. */
    public void storesHaveWorked() {
        storesHaveWorked = true;
    }

    /** The other tasks may ask a store that is gone for good, so they give up like those of a job without a run. */
    public void waitOnlyFor(Predicate<Task<?>> tasks) {
        needed = tasks;
    }

    boolean waitsFor(OpenTask task) {
        return needed.test(task.assignment.task());
    }

    boolean waitsOut(OpenTask task, Result.Stalled stall) {
        return waitsFor(task) && (stall.storeDown() || (storesHaveWorked && !Stalls.lacksRoom(stall)));
    }

    /** One worker may only have lost its own way to a store, so a pause takes two, unless it is {@code alone}. */
    void failed(String worker, boolean alone, String cause, long now) {
        cutOff.add(worker);
        if (gap == 0 && (alone || cutOff.size() > 1)) {
            LOG.info("The run of the job {} is paused, and tries again until this is over: {}", job, cause);
            gap = FIRST_GAP_TICKS;
            nextProbeAt = now + gap;
        }
    }

    /** The steps of a gate are never held back, since a caller waits to hear of the outage. */
    boolean holdsBack(OpenTask task, long now) {
        return gap > 0 && now < nextProbeAt && !task.traits.ofGate();
    }

    void granted(OpenTask task, long now) {
        if (gap > 0 && !task.traits.ofGate()) {
            gap = Math.min(2 * gap, LONGEST_GAP_TICKS);
            nextProbeAt = now + gap;
        }
    }

    boolean isPaused() {
        return gap > 0;
    }

    boolean isProbeDue(long now) {
        return gap > 0 && now == nextProbeAt;
    }

    /** Returns whether this ends a pause. */
    boolean moved() {
        cutOff.clear();
        if (gap == 0) {
            return false;
        }
        LOG.info("The run of the job {} goes on", job);
        gap = 0;
        return true;
    }
}
