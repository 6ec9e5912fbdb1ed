package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;
import shardproof.rules.TopUp;

/**
 * The remainder to which a verdict has added rows during an erasure. The erasure's rows were gone or not compared then, so only
 * that base knows what a withdrawal has to add back.
 *
 * @param compared the verdict's rows, without any that the erasure has hidden
 * @param forebears the ids of the records from which the open erasures have made the base
 * @param origins the base, and the records from which its rows stem, as far back as an earlier release
 * @param beside the obligations of other exports, from which the base is not known to stem
 */
public record ErasedBase(
        Provable record,
        Digest compared,
        Remainder resting,
        Set<String> forebears,
        List<Provable> origins,
        List<Obligation> beside) {
    /** Null for any other record, and for one that has its remainder already. */
    public static @Nullable ErasedBase of(Custody custody, Provable record) {
        TopUp topUp = TopUpRule.partsOf(record);
        Digest rows = record.digest();
        if (rows == null
                || record.basis() == null
                || custody.heirsOf(record).stream().anyMatch(heir -> heir.remainder() != null)
                || (topUp != null && addsToWholeBase(custody, record, topUp))) {
            return null;
        }
        List<Heir> held = custody.heirs().stream()
                .filter(base -> base.shard() == record.shard() && restsOnAny(base))
                .filter(base -> topUp == null
                        ? base.isReadAs(record.terms(), record.hashKey())
                        : base.digest().equals(requireNonNullElse(topUp.holds(), topUp.base())))
                .filter(base ->
                        base.hasRowsOf(record) || custody.heirsOf(base).stream().anyMatch(record::hasRowsOf))
                .toList();
        // The remainder of an earlier verdict on the same late rows would add those back twice.
        List<Heir> bases = custody.heirs().stream()
                .filter(base -> held.contains(base)
                        || (topUp != null && restsOnAny(base) && held.stream().anyMatch(base::hasRowsOf)))
                .sorted(Comparator.comparing((Heir base) -> isLeftOfObligation(custody, base))
                        .thenComparing(held::contains))
                .toList();
        if (bases.isEmpty() && !new SurplusRule(custody).hasUncomparedRows(record)) {
            return null;
        }
        Remainder resting = bases.isEmpty() ? Remainder.NONE : Remainder.of(bases.getLast());
        // No rows are added back for these, so the verdict holds only the records that lack them too.
        Set<String> unknown =
                Sets.difference(resting.erasures(), resting.taken().keySet());
        Predicate<Provable> isForebear = each -> Remainder.of(each).erasures().equals(unknown);
        Traverser<Provable> upwards =
                Traverser.forGraph(each -> each instanceof Heir heir && restsOnAny(heir) && !isForebear.test(heir)
                        ? heir.of().stream()
                                .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                                .toList()
                        : List.of());
        List<Heir> chosen =
                bases.stream().filter(base -> resting.equals(base.remainder())).toList();
        return new ErasedBase(
                record,
                topUp == null ? rows : topUp.base().plus(topUp.later()),
                resting,
                Streams.stream(upwards.breadthFirst(chosen))
                        .filter(isForebear)
                        .map(Provable::id)
                        .collect(Collectors.toSet()),
                ancestry(custody, chosen, each -> each.hasRowsOf(record) || !isReleased(custody, each)),
                beside(custody, record, chosen));
    }

    /** The same, if a withdrawal is to add other rows back. */
    public ErasedBase with(Remainder other) {
        return new ErasedBase(record, compared, other, forebears, origins, beside);
    }

    /** One with the verdict's very rows may have compared others of them, since an erasure hides some. */
    private static List<Obligation> beside(Custody custody, Provable verdict, List<Heir> bases) {
        List<Provable> held = ancestry(custody, bases, _ -> true);
        Digest exported = requireNonNull(verdict.basis()).source().exportedRows();
        return custody.open(verdict.shard()).stream()
                .filter(owed -> owed.hasRowsOf(verdict)
                        ? owed.basis() == null
                                || !owed.basis().source().exportedRows().equals(exported)
                        : !held.contains(owed))
                .toList();
    }

    private static List<Provable> ancestry(Custody custody, List<Heir> bases, Predicate<Provable> followed) {
        Traverser<Provable> upwards = Traverser.forGraph(each -> (each.remainder() == null
                        ? ProofRule.withParents(custody, each)
                        : OutdatingRule.parentsOf(custody, each))
                .filter(followed)
                .toList());
        return ImmutableList.copyOf(upwards.breadthFirst(bases));
    }

    private static boolean isReleased(Custody custody, Provable record) {
        return custody.open(record.shard()).stream()
                .anyMatch(owed -> owed.kind() == Obligation.Kind.RELEASE && owed.hasRowsOf(record));
    }

    /** The heir that the verdict would be without the erasures. Through it, the forebears stay proved after a withdrawal. */
    public Optional<Heir> unerased() {
        return Optional.ofNullable(resting.takenBy(resting.taken().keySet()))
                .map(compared::plus)
                .filter(_ -> !forebears.isEmpty() && !resting.taken().isEmpty())
                .map(rows -> new Heir(
                        Obligation.idOf(record.rowsId(), rows),
                        record.shard(),
                        record.terms(),
                        record.hashKey(),
                        rows,
                        record.reader(),
                        record.home().withNode(null),
                        null,
                        forebears));
    }

    /** Whether the archive still had every owed row beside the later ones, so that it shows itself what the erasures take. */
    private static boolean addsToWholeBase(Custody custody, Provable record, TopUp topUp) {
        Digest stored = topUp.whole().minus(topUp.later());
        var surplus = new SurplusRule(custody);
        List<Obligation> earlier = custody.open(record.shard()).stream()
                .filter(owed -> !owed.hasRowsOf(record))
                .toList();
        return !earlier.isEmpty()
                && earlier.stream()
                        .allMatch(owed -> OpenErasures.of(custody).lineageBefore(owed).stream()
                                .anyMatch(base -> (stored.equals(base.digest())
                                                || (base.remainder() != null && base.hasRowsOf(record)))
                                        && surplus.admits(base)));
    }

    private static boolean isLeftOfObligation(Custody custody, Provable record) {
        return !(record instanceof Heir heir)
                || (heir.remainder() != null
                        && heir.of().stream()
                                .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                                .anyMatch(parent -> isLeftOfObligation(custody, parent)));
    }

    private static boolean restsOnAny(Provable record) {
        return !Remainder.of(record).erasures().isEmpty();
    }
}
