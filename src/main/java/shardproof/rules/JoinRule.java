package shardproof.rules;

import shardproof.reconcile.Attempt;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.DifferenceTable;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;

/** Decides what one attempt of a drill-down has shown, and so whether a list of offenders may claim to be complete. */
public final class JoinRule {
    private JoinRule() {}

    /**
     * What an attempt has shown.
     *
     * @param drilled for the {@link Judge}, which refuses the shard if the rows are not those that the scans read
     * @param exact whether no other key can offend
     * @param settled whether no further attempt is needed
     */
    public record Shown(Judge.Drilled drilled, boolean exact, boolean settled) {}

    /** {@code found} counts the offending keys, listed or not. */
    public static Shown of(Comparison sides, Attempt attempt, Join.Sums joined, long found, int cap) {
        boolean exact = explainsAll(sides, attempt, joined);
        boolean pastCap = found > cap;
        // A list that stays within the cap claims to be complete, so its rows must make up the whole difference.
        boolean unexplained = !pastCap && !exact;
        Judge.Drilled drilled = new Judge.Drilled(
                attempt.bucketRows().plus(unexplained ? difference(sides) : Digest.EMPTY),
                joined.bucketRows().plus(unexplained ? joined.difference() : Digest.EMPTY),
                joined.repeats(),
                found);
        return new Shown(drilled, exact, exact || pastCap);
    }

    /** Whether the joined rows explain all that is wrong with the shard, so that no other key can offend. */
    public static boolean explainsAll(Comparison sides, Attempt attempt, Join.Sums joined) {
        Digest rest = difference(sides).minus(joined.difference());
        boolean accountedFor = attempt.unevenWeight() == 0
                ? rest.equals(Digest.EMPTY)
                : DifferenceTable.weightOf(rest) == attempt.unevenWeight();
        return accountedFor
                && rest.count() == joined.unevenRows()
                && joined.undecidedKeys() == 0
                && sides.misplacedRows() == joined.misplacedRows()
                && sides.repeats() == joined.repeats();
    }

    private static Digest difference(Comparison sides) {
        return sides.source().minus(sides.archive());
    }
}
