package shardproof.ledger;

import java.util.function.Predicate;
import shardproof.rules.Decision;
import shardproof.rules.custody.AdviceRule;

/**
 * Counts the changes, in any lasting job, that can make a decision about custody wrong. The leader reads it before it
 * decides and sends it with the decision, which the ledger drops if a count has risen meanwhile.
 *
 * @param obligations rises when an obligation arrives, or owed rows are found in another archive
 * @param lists rises when a verdict lists keys whose repair would remove or overwrite rows of an archive
 */
public record Fence(long obligations, long lists) {
    static final Fence START = new Fence(0, 0);

    /** The verdicts that an entry of this format takes for such lists. Earlier ones missed duplicate and misplaced keys. */
    static Predicate<Decision> fencedLists(int version) {
        return version < Entry.ERASABLE
                ? Decision::endangersArchiveRows
                : decision -> decision.offences() != null && AdviceRule.listsArchiveRows(decision.offences());
    }
}
