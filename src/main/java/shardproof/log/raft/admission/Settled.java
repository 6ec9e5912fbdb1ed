package shardproof.log.raft.admission;

import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;

/**
 * Word that a leader has settled its log up to an entry, which every later leader of the epoch therefore holds. Nodes pass
 * it on with their requests, and keep it only in memory.
 */
public record Settled(Epoch epoch, Position position) {
    /** Whether this covers an entry of the present leader's log. */
    public boolean covers(Epoch current, Position entry) {
        return epoch.equals(current) && position.reaches(entry);
    }

    Settled latest(Settled other) {
        return covers(other.epoch, other.position) || epoch.number() > other.epoch.number() ? this : other;
    }
}
