package shardproof.control.schedule;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.task.Assignment;
import shardproof.task.ScanResult;

/**
 * How one task has been lost, and what has been saved of it. A task that is lost more often than the fleet's {@link
 * Attrition} explains runs alone and names each file before it reads it, so that the next losses are its own.
 */
final class Losses {
    private static final int LEAST_TO_RUN_ALONE = 2;
    private static final double CHANCE_TO_RUN_ALONE = 1e-2;
    private static final int LEAST_TO_REFUSE = 5;
    private static final double CHANCE_TO_REFUSE = 1e-6;
    private static final int LEAST_ON_ONE_FILE = 3;

    /** Whatever the cause, a task that outlasts this many workers in a row will not end. */
    private static final int MOST_WITHOUT_PROGRESS = 20;

    private static final int MOST_HALVINGS = 20;

    private final boolean isScan;
    private int count;
    private int withoutProgress;
    private long heldTicks;
    private boolean crashed;
    private double chance = 1;
    private int halvings;
    private ScanResult.@Nullable Checkpoint checkpoint;

    /** The checkpoint from which its latest holder began. */
    private ScanResult.@Nullable Checkpoint leasedFrom;

    private @Nullable String reading;
    private @Nullable String lastFile;
    private int onLastFile;

    Losses(boolean isScan) {
        this.isScan = isScan;
    }

    void leased() {
        leasedFrom = checkpoint;
    }

    /** Whether its latest holder had only the rest of it to do. */
    boolean wasResumed() {
        return leasedFrom != null;
    }

    void reading(@Nullable String file) {
        reading = file;
    }

    /** Returns whether it is the furthest so far. */
    boolean save(ScanResult.Checkpoint next) {
        if (checkpoint != null && next.files() <= checkpoint.files()) {
            return false;
        }
        checkpoint = next;
        withoutProgress = 0;
        return true;
    }

    /** A scan whose holder has gone before its first checkpoint is cut into parts of half the size. */
    void holderHasGone() {
        if (Objects.equals(checkpoint, leasedFrom)) {
            halvings = Math.min(halvings + 1, MOST_HALVINGS);
        }
    }

    /** The task itself has broken off, which is never chance. */
    void crashed(@Nullable String file) {
        crashed = true;
        reading = file;
    }

    void add(long ticksHeld, Attrition attrition) {
        holderHasGone();
        count++;
        withoutProgress++;
        heldTicks += ticksHeld;
        chance = crashed ? 0 : attrition.chanceOf(count, heldTicks);
        onLastFile = Objects.equals(reading, lastFile) ? onLastFile + 1 : 1;
        lastFile = reading;
        reading = null;
    }

    boolean callForRunningAlone() {
        return count >= LEAST_TO_RUN_ALONE && chance < CHANCE_TO_RUN_ALONE;
    }

    /** A scan that is lost at another file each time may yet end in smaller parts. */
    boolean areHopeless() {
        return withoutProgress >= MOST_WITHOUT_PROGRESS
                || (count >= LEAST_TO_REFUSE
                        && chance < CHANCE_TO_REFUSE
                        && (!isScan || onLastFile >= LEAST_ON_ONE_FILE));
    }

    /** The file at which the last several losses all came, if there is one. */
    @Nullable
    String culprit() {
        return onLastFile >= LEAST_ON_ONE_FILE ? lastFile : null;
    }

    /** Null for a task that runs in one piece. */
    Assignment.@Nullable Parts parts(int leastCount) {
        var parts = new Assignment.Parts(Math.max(leastCount, 1 << halvings), checkpoint);
        return isScan && !parts.equals(Assignment.Parts.WHOLE) ? parts : null;
    }
}
