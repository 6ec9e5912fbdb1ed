package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

/** Learns how often workers are lost without notice, as spot machines are. Times are ticks. */
final class Attrition {
    /** Events fade with this time constant, so that a bad quarter of an hour is forgotten. */
    private static final double MEMORY_TICKS = 900.0 * TICKS_PER_SECOND;

    /** About what it takes to store a checkpoint and to load it again. */
    private static final double CHECKPOINT_TICKS = 0.5 * TICKS_PER_SECOND;

    private double deaths;
    private double workerTicks = 1;

    void tick(int workers) {
        deaths -= deaths / MEMORY_TICKS;
        workerTicks += workers - workerTicks / MEMORY_TICKS;
    }

    void workerLost() {
        deaths++;
    }

    /**
     * A bound on the chance that a task which harms no worker is lost this often while workers hold it for so long. It
     * is the tail of a Poisson distribution, at the rate of all the other deaths.
     */
    double chanceOf(int losses, long heldTicks) {
        double expected = Math.max(0, deaths - losses) / workerTicks * (double) heldTicks;
        double chance = 1;
        for (int loss = 1; loss <= losses; loss++) {
            chance *= expected / loss;
        }
        return chance;
    }

    /** Into how many parts to cut a scan of this length. Young's interval balances checkpoints against lost work. */
    int partsOf(double scanTicks) {
        return Math.clamp(
                Math.round(scanTicks * Math.sqrt(deaths / workerTicks / (2 * CHECKPOINT_TICKS))), 1, Integer.MAX_VALUE);
    }
}
