package shardproof.log.raft.admission;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.Roster;

/**
 * What a node tells its peers about itself.
 *
 * @param run changes whenever the node loads its disk anew
 * @param joined whether this disk has ever been caught up in this epoch
 * @param founding whether the node has just begun the epoch, and nothing has been written in it yet
 * @param barrier an entry that the node, as leader, appended and committed after it was asked to
 * @param sharesStore whether the node has seen that a majority uses its work store
 * @param doubtedTerm see {@link shardproof.log.raft.HostedMachine#doubtedTerm}
 * @param revoked the names that its ledger has revoked, and with which it has no connection left
 * @param receivedBytes all that this run has got on Ratis's own connections
 * @param recovery null unless the node was started with one that is still to be done
 * @param roster the one on its disk
 */
public record PeerState(
        String name,
        UUID run,
        Epoch epoch,
        boolean joined,
        long term,
        Position last,
        @Nullable Floor floor,
        boolean founding,
        @Nullable Position barrier,
        Presence presence,
        boolean sharesStore,
        StoreAccess storeAccess,
        long doubtedTerm,
        Set<String> revoked,
        long receivedBytes,
        @Nullable PendingRecovery recovery,
        Roster roster) {
    public static List<String> names(List<PeerState> states) {
        return states.stream().map(PeerState::name).toList();
    }

    public boolean hasReachedItsTerm() {
        return floor != null && term >= floor.term();
    }

    public boolean hasReachedItsFloor() {
        return floor != null && term >= floor.term() && last.reaches(floor.last());
    }

    public boolean hasEntries() {
        return !last.equals(Position.EMPTY);
    }
}
