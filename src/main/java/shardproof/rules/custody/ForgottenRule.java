package shardproof.rules.custody;

import java.util.List;

/** How the obligations that have outlasted their jobs travel in the other jobs' bundles, since they get none of their own. */
public final class ForgottenRule {
    private ForgottenRule() {}

    /** No job would close their open erasures, so those rows are owed again. */
    public static Custody forBundle(Custody left) {
        return Custody.of(left.obligations(), heirsOf(left, left.open()));
    }

    /**
     * Adds those of which the ledger knows nothing, and ends those that the bundle has ended. The ledger replays this.
     *
     * @param ofJobs the custodies of the jobs that are kept
     */
    public static Custody join(Custody left, Custody bundled, List<Custody> ofJobs) {
        List<Obligation> given = bundled.obligations().stream()
                .filter(owed ->
                        !left.hasWithdrawn(owed.id()) && ofJobs.stream().allMatch(each -> each.find(owed.id()) == null))
                .toList();
        List<Obligation> unknown =
                given.stream().filter(owed -> left.find(owed.id()) == null).toList();
        return left.union(Custody.of(given, heirsOf(bundled, unknown)));
    }

    private static List<Heir> heirsOf(Custody custody, List<Obligation> obligations) {
        return obligations.stream()
                .flatMap(owed -> OpenErasures.of(custody).lineageBefore(owed).stream())
                .filter(Heir.class::isInstance)
                .map(Heir.class::cast)
                .toList();
    }
}
