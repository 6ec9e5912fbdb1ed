package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;
import shardproof.rules.TopUp;

/**
 * Which records say what a shard may hold. One that an act has outdated, or with rows that nothing has compared, excuses no
 * surplus row. So it is no base of a top-up, and gets no further remainder.
 */
public record SurplusRule(Custody custody) {
    /** Whether the record's shard may hold all of its rows. */
    public boolean admits(Provable record) {
        return !isOutdated(record)
                && (!hasUncomparedRows(record)
                        || recordsWith(record.shard(), record.digest()).anyMatch(this::isCurrent));
    }

    /** Whether a record is a top-up with rows that nothing has compared, since an erasure was about to take them. */
    public boolean hasUncomparedRows(Provable record) {
        TopUp topUp = TopUpRule.partsOf(record);
        if (topUp == null || topUp.erased() == null) {
            return false;
        }
        return recordsWith(record.shard(), topUp.whole().minus(topUp.later()))
                .allMatch(base -> isTopUpWithoutRows(base) || hasUncomparedRows(base));
    }

    /** Whether a proof of the record shows that no row is lost. An erasure only takes rows, but an acceptance may have added some. */
    public boolean proves(Provable record) {
        return !isReplacedForGood(record)
                || custody.lineage(custody.open(record.shard())).stream().noneMatch(TopUpRule::mayBeAccepted)
                || !isOutdated(record);
    }

    /** Whether the record is outdated, and has rows that are owed no more. They do not belong among late rows either. */
    public boolean hasErasedRows(Provable record) {
        return (hasLostRows(record) || holdsSuperseded(record))
                && isOutdated(record)
                && withHeld(List.of(record)).anyMatch(this::hasLostRows);
    }

    /** Whether an act has put other rows in the place of the record's, and neither an act nor a new top-up has admitted them since. */
    public boolean isOutdated(Provable record) {
        List<Provable> same = Stream.concat(Stream.of(record), recordsWith(record.shard(), record.digest()))
                .toList();
        if (same.stream().anyMatch(each -> (isOfAnAct(each) || isNewTopUp(each, same)) && !isReplaced(each))) {
            return false;
        }
        return same.stream().allMatch(this::isReplaced) || same.stream().anyMatch(this::isReplacedForGood);
    }

    private static boolean isOfAnAct(Provable record) {
        return record instanceof Heir && record.basis() == null;
    }

    /** An export that was kept equals a backup with the erased rows, so it admits nothing. */
    private boolean isNewTopUp(Provable record, List<Provable> same) {
        TopUp topUp = TopUpRule.partsOf(record);
        return topUp != null
                && topUp.erased() == null
                && topUp.later().count() > 0
                && same.stream()
                        .filter(this::isReplaced)
                        .flatMap(each -> Stream.ofNullable(each.basis()))
                        .noneMatch(basis -> basis.source().exportedRows().equals(topUp.later()));
    }

    /** A verdict during an open erasure is replaced only by what a withdrawal would make of it, and may still pass the gate. */
    private boolean isReplacedForGood(Provable record) {
        return custody.isOutdated(record)
                || holdsSuperseded(record)
                || (isSuperseded(record) && custody.heirsOf(record).stream().anyMatch(Remainder::isFinal));
    }

    /** Acts before ledger format 10 marked no record, and nor does an erasure that a restore closes, so remainders tell too. */
    private boolean isReplaced(Provable record) {
        return custody.isOutdated(record) || isSuperseded(record) || holdsSuperseded(record);
    }

    /** Whether a verdict holds, by itself or through earlier ones, all rows of a record from which an act has taken some. */
    private boolean holdsSuperseded(Provable record) {
        return withHeld(heldBy(record)).anyMatch(each -> hasLostRows(each) || hasChangedSince(each, record));
    }

    private Stream<Provable> withHeld(List<Provable> records) {
        return Streams.stream(Traverser.<Provable>forGraph(this::heldBy).breadthFirst(records));
    }

    private List<Provable> heldBy(Provable record) {
        return record instanceof Heir verdict && verdict.remainder() == null
                ? verdict.of().stream()
                        .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                        .toList()
                : List.of();
    }

    /** An acceptance with more rows may only have added some. */
    private boolean hasLostRows(Provable record) {
        Digest rows = record.digest();
        return custody.heirsOf(record).stream()
                .filter(heir -> changes(heir, record))
                .anyMatch(heir -> !TopUpRule.wasAccepted(heir)
                        || heir.former().stream().anyMatch(earlier -> earlier.equals(rows))
                        || (rows != null
                                && rows.count()
                                        >= heir.digest().count()
                                                + (heir.isReadAs(record.terms(), record.hashKey()) ? 0 : 1)));
    }

    private boolean hasChangedSince(Provable held, Provable verdict) {
        return custody.heirsOf(held).stream()
                .dropWhile(heir -> !heir.id().equals(verdict.id()))
                .anyMatch(heir -> changes(heir, held));
    }

    private static boolean changes(Heir heir, Provable record) {
        return Remainder.isFinal(heir) && !heir.digest().equals(record.digest());
    }

    /** Whether a remainder has other rows than the record, and would even if all open erasures were withdrawn. */
    private boolean isSuperseded(Provable record) {
        Digest rows = record.digest();
        Traverser<Provable> twins =
                Traverser.forGraph(each -> Iterables.filter(custody.heirsOf(each), heir -> isTwin(heir, each)));
        return rows != null
                && Streams.stream(twins.breadthFirst(record))
                        .flatMap(twin -> leftOf(twin, Remainder.of(record).erasures()))
                        .anyMatch(left -> !left.equals(rows));
    }

    /** Under other terms the same rows have another digest, but a successor digest that holds them all and no more has just those. */
    private static boolean isTwin(Heir heir, Provable record) {
        Digest rows = requireNonNull(record.digest());
        return heir.digest().equals(rows)
                || (heir.remainder() == null
                        && heir.digest().count() == rows.count()
                        && !heir.isReadAs(record.terms(), record.hashKey()));
    }

    /** The other digests that the record's remainders would have if all erasures but those {@code kept} were withdrawn. */
    private Stream<Digest> leftOf(Provable record, Set<String> kept) {
        return custody.heirsOf(record).stream()
                .filter(heir -> heir.remainder() != null)
                .flatMap(heir -> {
                    Remainder resting = Remainder.of(heir);
                    return Stream.ofNullable(resting.takenBy(Sets.difference(resting.erasures(), kept)))
                            .map(heir.digest()::plus);
                })
                .filter(left -> !left.equals(record.digest()));
    }

    private boolean isCurrent(Provable record) {
        return !isReplaced(record) && !hasUncomparedRows(record);
    }

    /** It has the digest of its own base, and so cannot vouch for that. */
    private static boolean isTopUpWithoutRows(Provable record) {
        TopUp topUp = TopUpRule.partsOf(record);
        return topUp != null && topUp.later().count() == 0;
    }

    private Stream<Provable> recordsWith(int shard, @Nullable Digest rows) {
        return custody.lineage(custody.open(shard)).stream().filter(other -> Objects.equals(rows, other.digest()));
    }
}
