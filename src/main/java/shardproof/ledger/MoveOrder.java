package shardproof.ledger;

import java.util.Set;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.RestoreRule;

/** Which side of a restore has the later word on where a job's rows lie. */
enum MoveOrder {
    /** Each has every linked move of the other. Earlier formats linked none. */
    EQUAL,
    LEDGER_IS_LATER,
    BUNDLE_IS_LATER,
    /** Each has a move that the other lacks. */
    FORKED;

    static MoveOrder of(HashChain ledger, HashChain bundle) {
        boolean ledgerLeads = !Set.copyOf(bundle.links()).containsAll(ledger.moves());
        boolean bundleLeads = !Set.copyOf(ledger.links()).containsAll(bundle.moves());
        return ledgerLeads ? (bundleLeads ? FORKED : LEDGER_IS_LATER) : (bundleLeads ? BUNDLE_IS_LATER : EQUAL);
    }

    /** The bundle's custody, with this order in the place of its leader's clock. After a fork the ledger's homes stay. */
    Custody ranking(Custody bundled, Custody kept) {
        return this == EQUAL ? bundled : RestoreRule.ranked(bundled, kept, this == BUNDLE_IS_LATER);
    }
}
