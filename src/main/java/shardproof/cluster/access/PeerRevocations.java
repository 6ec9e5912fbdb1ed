package shardproof.cluster.access;

import java.util.Set;
import shardproof.log.raft.Revocations;

/**
 * Control nodes tell each other what their ledgers have revoked, which takes neither a leader nor the work store. Like a
 * {@linkplain RevocationNotices notice}, a peer's word counts only until the node's own ledger is current, and is neither
 * recorded nor passed on.
 */
public record PeerRevocations(RevocationList list, RecordedRevocations own) implements Revocations {
    @Override
    public boolean refuses(String name) {
        return list.contains(name);
    }

    @Override
    public Set<String> recorded() {
        return own.names();
    }

    @Override
    public void hear(String peer, Set<String> names) {
        list.suspect(names, "the control node " + peer);
    }
}
