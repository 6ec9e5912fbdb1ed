package shardproof.rules.custody;

import com.google.common.collect.Lists;
import java.util.List;
import shardproof.common.BadInputException;

/** What a ledger takes from a bundle of 0.7.0 about a job that it has already. */
public record FormerBundle(Custody bundled, Custody kept) {
    /** A bundle doubts more than a ledger, since it has no history. That is needless where it adds no successor digest. */
    public FormerBundle withoutNeedlessDoubts() {
        return new FormerBundle(
                bundled.replacing(owed -> {
                    Obligation own = kept.find(owed.id());
                    return own != null && own.isOpen() && addsNoHeir(owed) ? owed.withoutDoubts() : owed;
                }),
                kept);
    }

    /**
     * For a ledger into which 0.7.0 has restored the job. It does not say how old that bundle was, so the side that knows more
     * obligations or acts has the later homes. This throws if their archives differ and both know the same.
     */
    public Custody besideUndatedLedger() {
        boolean later = knowsMore(bundled, kept);
        if (later != knowsMore(kept, bundled)) {
            long moves = Math.max(bundled.stored().moves(), kept.stored().moves() + 1);
            return new Custody(bundled.stored().withMoves(later ? moves : 0));
        }
        for (Obligation owed : later ? List.<Obligation>of() : bundled.open()) {
            Obligation own = kept.find(owed.id());
            if (own != null && !own.home().hasFolderOf(owed.home())) {
                throw new BadInputException(
                        ("the bundle has the archive at %s and this ledger at %s, and nothing tells which is the later."
                                        + " The ledger has all of the bundle's obligations and acts already. If the bundle is"
                                        + " right, give its path as archive.path and run verify")
                                .formatted(owed.home().path(), own.home().path()));
            }
        }
        return bundled;
    }

    private boolean addsNoHeir(Obligation owed) {
        return kept.actIds().containsAll(bundled.actIds())
                && bundled.lineage(owed).stream()
                        .allMatch(record -> heirs(kept, record).containsAll(heirs(bundled, record)));
    }

    private static List<List<String>> heirs(Custody side, Provable record) {
        return Lists.transform(side.heirsOf(record), heir -> List.of(heir.id(), heir.rowsId()));
    }

    private static boolean knowsMore(Custody side, Custody other) {
        return !other.actIds().containsAll(side.actIds())
                || side.open().stream().anyMatch(owed -> other.find(owed.id()) == null);
    }
}
