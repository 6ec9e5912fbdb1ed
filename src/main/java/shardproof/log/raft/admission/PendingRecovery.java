package shardproof.log.raft.admission;

import org.jspecify.annotations.Nullable;

/**
 * What a node tells its peers of a recovery that the operator has asked for, and that no node has begun yet.
 *
 * @param givenUpEpoch the latest epoch that the operator gives up, and with it all earlier ones; null if none
 */
public record PendingRecovery(@Nullable Long givenUpEpoch) {
    public boolean givesUp(long epoch) {
        return givenUpEpoch != null && givenUpEpoch >= epoch;
    }
}
