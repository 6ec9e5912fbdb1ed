package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.reconcile.Digest;
import shardproof.rules.TopUp;

/**
 * Tells from the order and the digests of a shard's records which of them the acts of 0.7.0 have outdated. Each of its
 * erasures examined the bases of a top-up, and the one later verdict that had the archive's rows. It is a part of
 * {@link FormerCustody}, and as fixed as that.
 */
final class UnmarkedRecords {
    private final Custody custody;
    private final List<Obligation> open;

    /** The shard's last release and its later obligations. */
    private final List<Obligation> bases;

    /** The ids of those, and of their remainders. */
    private final Set<String> baseLine;

    /** Oldest first. */
    private final List<Heir> heirs;

    UnmarkedRecords(Custody custody, int shard) {
        this.custody = custody;
        open = custody.open(shard);
        int release = Iterables.indexOf(open.reversed(), owed -> owed.kind() == Obligation.Kind.RELEASE);
        bases = release < 0 ? open : open.subList(open.size() - 1 - release, open.size());
        baseLine = idsOf(ownLine(custody, bases).stream());
        Set<String> all = idsOf(custody.lineage(open).stream());
        heirs = custody.heirs().stream().filter(heir -> all.contains(heir.id())).toList();
    }

    /** An acceptance beside an open erasure left that erasure's earlier remainders standing. They go, if it stands in for as much. */
    static Custody withoutOvertaken(Custody former) {
        Custody custody = former;
        for (Heir accepted : former.heirs().reversed()) {
            if (custody.provable(accepted.id()) != null && isRestingAcceptance(custody, accepted)) {
                custody = afterAccepting(custody, accepted);
            }
        }
        return custody;
    }

    /** The ids of the records that a closed erasure or an acceptance has passed over. */
    Stream<String> outdated() {
        List<Provable> current = custody.lineage(bases);
        if (current.stream().noneMatch(Remainder::isFinal)) {
            return Stream.empty();
        }
        Set<String> examined = current.stream()
                .filter(record -> baseLine.contains(record.id()) || !isPassedOver(record))
                .map(Provable::rowsId)
                .collect(Collectors.toSet());
        return custody.lineage(open).stream()
                .filter(record -> record.digest() != null && !examined.contains(record.rowsId()))
                .map(Provable::id);
    }

    /** Whether two remainders each claim to be what is left of the same rows. */
    boolean hasRivals(Obligation owed) {
        for (Provable record : custody.lineage(owed)) {
            List<Heir> left = custody.heirsOf(record).stream()
                    .filter(heir -> heir.remainder() != null && !custody.isOutdated(heir))
                    .toList();
            if (left.stream().anyMatch(one -> left.stream().anyMatch(other -> areRivals(one, other)))
                    || mayPrecedeAcceptance(record)) {
                return true;
            }
        }
        return false;
    }

    /** Whether 0.7.0 passed more rows than an acceptance had left: by a digest that it had passed over, or for lack of a release. */
    boolean passedMoreThanAccepted(boolean byEarlierRelease) {
        boolean released = open.stream().anyMatch(owed -> owed.kind() == Obligation.Kind.RELEASE);
        for (Heir accepted :
                Iterables.filter(heirs, heir -> TopUpRule.wasAccepted(heir) || isRestingAcceptance(custody, heir))) {
            Set<String> replaced = released ? accepted.of() : Set.of();
            Set<String> since =
                    custody.lineage(accepted).stream().map(Provable::rowsId).collect(Collectors.toSet());
            if (custody.lineage(byEarlierRelease ? open : bases).stream()
                    .filter(record -> !replaced.contains(record.id()) && !since.contains(record.rowsId()))
                    .flatMap(record -> Stream.ofNullable(record.digest()))
                    .anyMatch(rows -> rows.count() >= accepted.digest().count())) {
                return true;
            }
        }
        return false;
    }

    private boolean areRivals(Heir one, Heir other) {
        return Remainder.of(one).erasures().equals(Remainder.of(other).erasures())
                && (one.isReadAs(other.terms(), other.hashKey())
                        ? !one.hasRowsOf(other)
                        : one.digest().count() != other.digest().count())
                && !custody.lineage(one).contains(other)
                && !custody.lineage(other).contains(one);
    }

    /** For a later verdict or its remainder. The last act has either made a remainder of another, or one that does not fit it. */
    private boolean isPassedOver(Provable record) {
        List<Heir> later = finalAfter(record).toList();
        return later.stream().anyMatch(heir -> record.remainder() == null || !baseLine.contains(heir.id()))
                || (Remainder.isFinal(record)
                        && later.stream()
                                .anyMatch(base -> base.digest().count()
                                        > requireNonNull(record.digest()).count()));
    }

    /** One erasure makes the remainders of a verdict and of its base together, but an acceptance makes only the second. */
    private boolean mayPrecedeAcceptance(Provable record) {
        if (!Remainder.isFinal(record) || baseLine.contains(record.id()) || isPassedOver(record)) {
            return false;
        }
        Set<Digest> lateRows = heirs.stream()
                .flatMap(heir -> Stream.ofNullable(TopUpRule.partsOf(heir)))
                .map(TopUp::later)
                .collect(Collectors.toSet());
        return custody.lineage(bases).contains(record)
                && finalAfter(record)
                        .filter(TopUpRule::wasAccepted)
                        .map(base -> requireNonNull(record.digest()).minus(base.digest()))
                        .anyMatch(late -> !late.equals(Digest.EMPTY) && !lateRows.contains(late));
    }

    private Stream<Heir> finalAfter(Provable record) {
        return heirs.stream()
                .dropWhile(heir -> !heir.id().equals(record.id()))
                .skip(1)
                .filter(Remainder::isFinal);
    }

    /** A mere erasure's remainder gives a parent's rows again once the erased ones are added back. */
    private static boolean isRestingAcceptance(Custody custody, Heir heir) {
        Remainder resting = Remainder.of(heir);
        Digest taken = resting.takenBy(resting.erasures());
        if (resting.erasures().isEmpty() || resting.uniqueKeys() || taken == null) {
            return false;
        }
        // A verdict during the erasure lacks its rows already, or has not compared them.
        List<Provable> during = custody.lineage(custody.heirs().stream()
                .filter(each -> each.shard() == heir.shard()
                        && !Remainder.of(each).erasures().isEmpty())
                .toList());
        return heir.of().stream()
                .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                .filter(parent -> Remainder.isFinal(parent) || during.stream().noneMatch(parent::hasRowsOf))
                .anyMatch(parent -> !heir.digest().plus(taken).equals(parent.digest()));
    }

    private static Custody afterAccepting(Custody custody, Heir accepted) {
        Set<String> above = custody.forebears(heir -> heir.id().equals(accepted.id()));
        Set<String> spared =
                idsOf(custody
                        .lineage(custody.open(accepted.shard()).stream()
                                .filter(owed -> !above.contains(owed.id()))
                                .toList())
                        .stream());
        Set<String> earlier = idsOf(custody.heirs().stream()
                .takeWhile(heir -> !heir.id().equals(accepted.id()))
                .filter(heir -> heir.shard() == accepted.shard() && heir.remainder() != null)
                .filter(heir -> !spared.contains(heir.id()) && !heir.hasRowsOf(accepted)));
        Remainder resting = Remainder.of(accepted);
        Digest unerased = accepted.digest().plus(requireNonNull(resting.takenBy(resting.erasures())));
        Set<String> replaced = idsOf(accepted.of().stream()
                .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                .filter(parent -> !unerased.equals(parent.digest()) && !parent.hasRowsOf(accepted)));
        return custody.accepting(Sets.difference(earlier, above)).outdating(Sets.union(earlier, replaced));
    }

    private static List<Provable> ownLine(Custody custody, List<Obligation> first) {
        Traverser<Provable> remainders = Traverser.forGraph(each ->
                Iterables.filter(custody.heirsOf(each), heir -> heir.remainder() != null || heir.hasRowsOf(each)));
        return ImmutableList.copyOf(remainders.breadthFirst(first));
    }

    private static Set<String> idsOf(Stream<? extends Provable> records) {
        return records.map(Provable::id).collect(Collectors.toSet());
    }
}
