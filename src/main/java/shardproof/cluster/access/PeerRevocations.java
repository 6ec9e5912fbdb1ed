package shardproof.cluster.access;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import shardproof.log.raft.Revocations;
import shardproof.log.raft.admission.Admission;

/**
 * Control nodes tell each other what their ledgers have revoked, which takes neither a leader nor the work store. A peer's
 * word counts only until the node's own ledger is current, and is neither recorded nor passed on.
 *
 * <p>A node without its folder cannot take silence for good news, since the one peer that answers may be the revoked one.
 * It trusts no peer until it is <i>informed</i>: most of the others have sent their names, or a {@link Voucher} has come.
 * A majority recorded each revocation, so most of the others include one that knows. A folder may come from before a
 * revocation, so a node that has one waits too, but for it the {@link RevocationNotices} are enough, unless the
 * store has lost a mark, and so may have lost a notice.
 */
public final class PeerRevocations implements Revocations {
    private final Credential control;
    private final Supplier<Set<String>> others;
    private final RevocationList list;
    private final RecordedRevocations own;
    private final Supplier<Optional<List<String>>> unmarked;
    private final boolean keptItsFolder;
    private final String challenge;
    private final Set<String> heard = new HashSet<>();
    private boolean informed;

    /** @param unmarked see {@link RevocationNotices#unmarked} */
    public PeerRevocations(
            Credential control,
            Supplier<Set<String>> others,
            RevocationList list,
            RecordedRevocations own,
            Supplier<Optional<List<String>>> unmarked) {
        this.unmarked = unmarked;
        this.control = control;
        this.others = others;
        this.list = list;
        this.own = own;
        challenge = Voucher.newChallenge(control.token().name());
        keptItsFolder = own.exists();
        informed = others.get().isEmpty();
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
        Optional<List<String>> lacking = unmarked.get().filter(_ -> keptItsFolder);
        if (!informed) {
            Optional<Voucher> voucher = control.voucher()
                    .filter(found ->
                            found.answers(challenge, control.authority().getPublicKey()));
            voucher.ifPresent(genuine -> list.add(genuine.revoked()));
            informed = voucher.isPresent()
                    || lacking.filter(List::isEmpty).isPresent()
                    || 2 * unheard().size() < others.get().size();
        }
        return informed ? Optional.empty() : Optional.of(advice(lacking.orElse(List.of())));
    }

    private String advice(List<String> lacking) {
        List<String> absent = unheard().stream().sorted().toList();
        String vouch = "run 'credentials vouch --challenge " + challenge + "'.";
        if (!lacking.isEmpty()) {
            return Admission.withoutMarks(lacking, absent).reason()
                    + " The store may also have lost who is revoked, so for a recovery without those nodes, " + vouch;
        }
        return (keptItsFolder
                        ? "This node cannot list the work store to see who has been revoked, and waits for it or for "
                        : "This node has no record of who is revoked, and waits to hear it from ")
                + String.join(", ", absent) + ". If it must do without, " + vouch;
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
        return Sets.difference(others.get(), Sets.union(heard, list.names()));
    }
}
