package shardproof.cluster.access;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import shardproof.log.raft.Revocations;

/**
 * Control nodes tell each other what their ledgers have revoked, which takes neither a leader nor the work store. A peer's
 * word counts only until the node's own ledger is current, and is neither recorded nor passed on.
 *
 * <p>A node without its folder cannot take silence for good news, since the one peer that answers may be the revoked one.
 * It trusts no peer until it is <i>informed</i>: most of the others have sent their names, or a {@link Voucher} has come.
 * A majority recorded each revocation, so most of the others include one that knows. A folder may come from before a
 * revocation, so a node that has one waits too, but for it the {@link RevocationNotices} are enough.
 */
public final class PeerRevocations implements Revocations {
    private final Credential control;
    private final Set<String> others;
    private final RevocationList list;
    private final RecordedRevocations own;
    private final BooleanSupplier hasReadNotices;
    private final boolean keptItsFolder;
    private final String challenge;
    private final Set<String> heard = new HashSet<>();
    private boolean informed;

    public PeerRevocations(
            Credential control,
            Set<String> others,
            RevocationList list,
            RecordedRevocations own,
            BooleanSupplier hasReadNotices) {
        this.hasReadNotices = hasReadNotices;
        this.control = control;
        this.others = Set.copyOf(others);
        this.list = list;
        this.own = own;
        challenge = Voucher.newChallenge(control.token().name());
        keptItsFolder = own.exists();
        informed = others.isEmpty();
        list.add(own.names());
    }

    @Override
    public boolean refuses(String name) {
        return list.contains(name);
    }

    @Override
    public Set<String> recorded() {
        return own.names();
    }

    @Override
    public synchronized void hear(String peer, Set<String> names) {
        list.suspect(names, "the control node " + peer);
        heard.add(peer);
    }

    @Override
    public synchronized Optional<String> distrust() {
        if (!informed) {
            Optional<Voucher> voucher = control.voucher()
                    .filter(found ->
                            found.answers(challenge, control.authority().getPublicKey()));
            voucher.ifPresent(genuine -> list.add(genuine.revoked()));
            informed = voucher.isPresent()
                    || (keptItsFolder && hasReadNotices.getAsBoolean())
                    || 2 * unheard().size() < others.size();
        }
        return informed
                ? Optional.empty()
                : Optional.of((keptItsFolder
                                ? "This node cannot list the work store to see who has been revoked, and waits for it or for "
                                : "This node has no record of who is revoked, and waits to hear it from ")
                        + String.join(", ", Sets.newTreeSet(unheard()))
                        + ". If it must do without, run 'credentials vouch --challenge " + challenge + "'.");
    }

    /**
     * Takes the names in this node's ledger.
     *
     * @param caughtUp whether the ledger had caught up before they were read
     */
    public void follow(Set<String> ledgerNames, boolean caughtUp) {
        list.add(ledgerNames);
        // A copy that was begun halfway through the log would make the next start pass for informed.
        if (caughtUp || own.exists()) {
            own.add(ledgerNames);
        }
        if (caughtUp) {
            list.endSuspicion();
        }
    }

    /** A peer that this node's own list names is not waited for. One that is only suspected is. */
    private Set<String> unheard() {
        return Sets.difference(others, Sets.union(heard, list.names()));
    }
}
