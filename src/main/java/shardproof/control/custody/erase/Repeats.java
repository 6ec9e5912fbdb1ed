package shardproof.control.custody.erase;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.certificate.ActRecord;
import shardproof.control.custody.release.Statements;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Erasure;

/** Finds the earlier acts that a new one may repeat. Their values are gone, so this only ever adds a precaution. */
record Repeats(Ledger ledger, ActRecord act) {
    /** The new erasure's {@link Erasure#twins}. One of 0.7.0 has no check byte, so only its record can rule it out. */
    Set<String> twins(Subtraction total, boolean redacts) {
        return Sets.union(
                total.again,
                ledger.custodies().stream()
                        .flatMap(custody -> custody.erasures().stream())
                        .filter(open -> open.checkByte() == null && open.redacts() == redacts)
                        .filter(open -> open.twins().isEmpty())
                        .map(Erasure::id)
                        .filter(id -> total.lost.contains(id) && mayRepeat(id))
                        .collect(Collectors.toSet()));
    }

    /** An acceptance that finds nothing to accept may repeat one whose answer was lost. */
    List<String> warningsOfAcceptance() {
        return Streams.findLast(ledger.state(act.job()).custody().acts().stream()
                        .filter(each -> act.obligations().isEmpty()
                                && each.type() == Act.Type.ERASE
                                && each.reason().equals(act.reason()))
                        .map(Statements::record)
                        .filter(each -> !each.unproved().isEmpty()))
                .map(earlier -> "The act " + earlier.id() + " of " + earlier.at()
                        + " has accepted a loss for the same reason, and the source may still hold the lost rows."
                        + " Delete nothing more from an earlier list or script.")
                .stream()
                .toList();
    }

    /** A repeat whose rows are half gone reduces no obligation. */
    private boolean mayRepeat(String erasure) {
        Act earlier = ledger.findAct(erasure);
        return earlier != null
                && Set.copyOf(Statements.record(earlier).columns()).equals(Set.copyOf(act.columns()))
                && (act.obligations().isEmpty() || !Collections.disjoint(earlier.obligations(), act.obligations()));
    }
}
