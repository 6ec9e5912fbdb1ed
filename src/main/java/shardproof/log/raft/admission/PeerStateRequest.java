package shardproof.log.raft.admission;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Roster;

/**
 * A request for a peer's {@link PeerState}.
 *
 * @param release null, like {@code markFolder}, from releases up to 0.5.0
 * @param catchUp set by a node that is not open, and wants a barrier
 * @param settled the latest that the asker has heard of, if any
 * @param roster the newest that the asker has heard of; null from releases up to 0.8.0
 */
public record PeerStateRequest(
        int version,
        String cluster,
        @Nullable String release,
        @Nullable String markFolder,
        String from,
        @Nullable CatchUp catchUp,
        @Nullable Settled settled,
        @Nullable Roster roster) {
    static final int VERSION = 2;

    /**
     * What a node that is not open says of itself.
     *
     * @param stuckAt the index at which its log has stopped growing, or null if it grows
     * @param address where its own settings say that its peers reach it
     */
    public record CatchUp(UUID epoch, @Nullable Long stuckAt, String address) {}
}
