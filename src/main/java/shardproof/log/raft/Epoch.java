package shardproof.log.raft;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A line of history. Each recovery by an operator begins a new one from one node's log.
 *
 * @param id the Ratis group, so that nodes of different epochs cannot exchange entries or votes
 * @param cause the operator's reason
 * @param base where the log stood that it began from
 * @param roster its first members, or null if they are the cluster's founders
 */
public record Epoch(
        long number,
        UUID id,
        String cause,
        Position base,
        @Nullable Roster roster) {
    public static Epoch first(UUID group) {
        return new Epoch(0, group, "", Position.EMPTY, null);
    }
}
