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
 * Which records say what a shard may hold. One that an act has outdated, or with rows that nothing has compared, still proves
 * that no row is lost. But it excuses no surplus row, so it is no base of a top-up and gets no further remainder.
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

    /** Whether an act has put other rows in the place of the record's, and no act has admitted them since. A verdict cannot, since an export that was kept equals a backup with the erased rows. */
    public boolean isOutdated(Provable record) {
        List<Provable> same = Stream.concat(Stream.of(record), recordsWith(record.shard(), record.digest()))
                .toList();
        if (same.stream().anyMatch(each -> each.remainder() != null && !isReplaced(each))) {
            return false;
        }
        return same.stream().allMatch(this::isReplaced) || same.stream().anyMatch(this::isReplacedForGood);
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
        Traverser<Provable> held = Traverser.forGraph(this::heldBy);
        return Streams.stream(held.breadthFirst(heldBy(record))).anyMatch(each -> hasLostRows(each, record));
    }

    private List<Provable> heldBy(Provable record) {
        return record instanceof Heir verdict && verdict.remainder() == null
                ? verdict.of().stream()
                        .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                        .toList()
                : List.of();
    }

    /** An acceptance may only have added rows, so it counts only if it came after the verdict. */
    private boolean hasLostRows(Provable held, Provable verdict) {
        List<Heir> heirs = custody.heirsOf(held);
        return Stream.concat(
                        heirs.stream().filter(heir -> !TopUpRule.wasAccepted(heir)),
                        heirs.stream().dropWhile(heir -> !heir.id().equals(verdict.id())))
                .anyMatch(heir -> Remainder.isFinal(heir) && !heir.digest().equals(held.digest()));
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

    /** Under other terms the same rows have another digest, but an heir that holds them all and no more has just those. */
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
