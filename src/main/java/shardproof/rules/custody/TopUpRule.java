package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.RemainingSource;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.TopUp;
import shardproof.task.SelectedSums;

/**
 * When a source that differs from the archive is a top-up. The archive's digest must equal that of the later rows plus
 * a base, and no source row may count in both: no key may repeat in the archive, or else the {@link SecondCopyRule} counts them. Otherwise a full export would pass beside an archive that holds the
 * released rows twice.
 *
 * @param terms those of the job, like {@code hashKey}
 */
public record TopUpRule(Custody custody, Terms terms, String hashKey) {

    /** The releases whose files hold no later rows. Files that have contradicted their release may hold an only copy. */
    public static List<Release> covering(ShardState state) {
        return state.releases().stream()
                .filter(release -> !Boolean.FALSE.equals(release.borneOut()))
                .toList();
    }

    /**
     * Whether the files that were passed over are all those of the last release, and now give other rows.
     *
     * @param whole whether every file of that release is still there
     */
    public static boolean contradicts(Release last, boolean whole, Digest passedOver) {
        Digest released = last.source().rows();
        return whole && passedOver.count() == released.count() && !passedOver.equals(released);
    }

    /**
     * Whether there is anything to top up. New files of another range count too, since a released source may share its folder. So does
     * an export without rows, unless it has taken the place of a released file, as one that has failed would.
     */
    public static boolean hasNews(
            ShardState state, Decision.Source source, Digest later, @Nullable RemainingSource remaining) {
        boolean onlyNewFiles = remaining != null && !remaining.overwritten();
        return later.count() > 0
                || (state.release() != null && !state.sourceIsReleased() && (source.outsideRows() > 0 || onlyNewFiles));
    }

    /** The shard's open obligations and successor digests whose rows, with the later ones, are the archive's. */
    public List<Provable> bases(int shard, Digest archive, Digest later) {
        return custody.open(shard).stream()
                .flatMap(owed -> custody.lineage(owed).stream())
                .filter(record -> ProofRule.gives(record, terms, hashKey, archive.minus(later))
                        && record.terms().key().equals(terms.key()))
                .filter(new SecondCopyRule(custody, terms, hashKey)::admitsBesideLateRows)
                .toList();
    }

    /** The same, where the rows of open erasures count as erased already, unless the digests fit only with them. */
    public List<Provable> bases(int shard, Digest archive, Digest later, OpenErasures erasures, SelectedSums pending) {
        SelectedSums.Change change = pending.changeOf(shard);
        List<Provable> remainders = bases(shard, archive.minus(change.taken()), later).stream()
                .filter(base -> erasures.allow(base, change.by()))
                .toList();
        return remainders.isEmpty() ? bases(shard, archive, later) : remainders;
    }

    /**
     * Whether a base stands in for each obligation without an open erasure. One with more rows is left to the verdict's own search,
     * since it has some of the later rows. This only chooses among bases that fit.
     */
    public boolean needsNoErasure(int shard, Digest base) {
        OpenErasures erasures = OpenErasures.of(custody);
        Predicate<Obligation> isHeld =
                owed -> erasures.lineageBefore(owed).stream().anyMatch(record -> base.equals(record.digest()));
        List<Obligation> open = custody.open(shard);
        return erasures.all().isEmpty()
                || (open.stream().anyMatch(isHeld)
                        && open.stream()
                                .allMatch(isHeld.or(owed -> requireNonNullElse(owed.digest(), Digest.EMPTY)
                                                .count()
                                        > base.count())));
    }

    /** Whether these are just the rows that closed erasures without a list have taken from one of the shard's records. */
    public boolean wereErased(int shard, Digest later) {
        return later.count() > 0
                && custody.lineage(custody.open(shard)).stream()
                        .filter(record -> record.digest() != null && record.isReadAs(terms, hashKey))
                        .anyMatch(record -> custody.heirsOf(record).stream()
                                .anyMatch(left -> Remainder.isFinal(left)
                                        && !wasAccepted(left)
                                        && !Remainder.of(left).listed()
                                        && left.digest().plus(later).equals(record.digest())));
    }

    public static Refusal ofErasedRows(int shard) {
        return new Refusal(
                Code.RELEASED_ROWS_DIFFER,
                "the top-up has rows that an erase has given up, and the archive has them again."
                        + " Keep them, since they may be lost rows that have no other copy, and run "
                        + ActAdvice.accept(List.of(shard))
                        + " and verify; they are then owed, unless you announce an erasure that selects them");
    }

    /** Whether an act has made the record from rows that no verdict may have compared. */
    public static boolean mayBeAccepted(Provable record) {
        return record instanceof Heir
                && record.basis() == null
                && !Remainder.of(record).uniqueKeys();
    }

    /** Whether the record stems from rows that {@code erase --gone} has taken as they were. */
    public static boolean wasAccepted(Provable record) {
        return Remainder.isFinal(record) && !Remainder.of(record).uniqueKeys();
    }

    /** Null unless the record is that of a top-up. */
    public static @Nullable TopUp partsOf(Provable record) {
        Decision.Basis basis = record.basis();
        return basis == null ? null : basis.source().topUp();
    }

    /** Whether a verdict has shown that no key repeats in the base, so that only the later keys can repeat. */
    public static boolean hasUniqueKeys(List<Provable> bases) {
        return bases.stream().anyMatch(base -> Remainder.of(base).uniqueKeys());
    }

    /** Whether a join of the archive alone has found at least the {@code sought} number of keys, and each of them once. */
    public static boolean foundEachOnce(Map<Offender.Kind, Long> totals, long sought) {
        return Set.of(Offender.Kind.EXTRA).containsAll(totals.keySet())
                && totals.getOrDefault(Offender.Kind.EXTRA, 0L) >= sought;
    }
}
