package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which records an act outdates. An outdated digest is neither a whole shard nor a base of a top-up, until a later verdict or
 * acceptance has the same rows. A record is outdated unless the act has examined it, so no digest of an earlier time is missed.
 */
public final class OutdatingRule {
    private OutdatingRule() {}

    /**
     * The ids of the records that may have rows of an erasure, in the shards that it has changed.
     *
     * @param found the records that were proved in an archive without any such row
     */
    public static Set<String> byErasure(Custody custody, String erasure, List<Provable> found) {
        List<Heir> remainders = custody.heirs().stream()
                .filter(heir -> RemainderRule.restsOn(heir, erasure))
                .toList();
        Traverser<Provable> upwards = Traverser.forGraph(record -> RemainderRule.restsOn(record, erasure)
                ? List.of()
                : parentsOf(custody, record).toList());
        OpenErasures open = OpenErasures.of(custody);
        Set<String> examined = Stream.concat(
                        remainders.stream(),
                        Streams.stream(upwards.breadthFirst(found)).filter(record -> !open.precedes(record, erasure)))
                .map(Provable::rowsId)
                .collect(Collectors.toSet());
        return idsOf(remainders.stream()
                .map(Heir::shard)
                .distinct()
                .flatMap(shard -> custody.lineage(custody.open(shard)).stream())
                .filter(record ->
                        record.digest() != null && !examined.contains(record.rowsId()) && !custody.isOutdated(record)));
    }

    /** The ids of the obligations for which an acceptance's records stand in directly, and of their earlier successor digests. */
    public static Set<String> byAcceptance(Custody custody, List<Heir> accepted) {
        Set<String> covered =
                accepted.stream().flatMap(heir -> heir.of().stream()).collect(Collectors.toSet());
        Map<Boolean, List<Obligation>> open =
                custody.open().stream().collect(Collectors.partitioningBy(owed -> covered.contains(owed.id())));
        Set<String> spared = idsOf(custody.lineage(requireNonNull(open.get(false))).stream());
        return idsOf(custody.lineage(requireNonNull(open.get(true))).stream()
                .filter(record -> record.digest() != null && !spared.contains(record.id())));
    }

    /**
     * Passes marks on to the successors that withdrawals have made since {@code before}, be it an earlier state or a restored
     * bundle. A withdrawal only adds rows back, so they still have those of a closed or finished erasure. The ledger runs this in replay.
     */
    public static Custody afterWithdrawals(Custody before, Custody after) {
        if (before.erasures().equals(after.erasures())) {
            return after;
        }
        List<String> withdrawn = after.acts().stream()
                .filter(act -> act.type() == Act.Type.WITHDRAW)
                .flatMap(act -> before.erasures().stream().map(Erasure::id).filter(act.obligations()::contains))
                .toList();
        if (withdrawn.isEmpty()) {
            return after;
        }
        Set<String> marked = Stream.concat(
                        before.stored().outdated().stream(),
                        before.erasures().stream()
                                .filter(each -> after.hasClosed(each.id()) && !withdrawn.contains(each.id()))
                                .flatMap(each -> each.outdates().stream()))
                .collect(Collectors.toSet());
        return after.outdating(successorsOf(marked, before, withdrawn))
                .replacingErasures(open -> open.withFinished(
                        open.finished(),
                        Sets.union(open.outdates(), successorsOf(open.outdates(), before, withdrawn))));
    }

    /** The ids that those of the records which are remainders have after these withdrawals, if they last. */
    private static Set<String> successorsOf(Set<String> records, Custody custody, List<String> withdrawn) {
        return custody.heirs().stream()
                .filter(heir -> records.contains(heir.id()))
                .map(heir -> lastIdOf(heir, withdrawn))
                .filter(id -> !records.contains(id))
                .collect(Collectors.toSet());
    }

    private static String lastIdOf(Heir heir, List<String> withdrawn) {
        String id = heir.id();
        for (String erasure : withdrawn) {
            id = RemainderRule.restsOn(heir, erasure) ? RemainderRule.successorId(id, erasure) : id;
        }
        return id;
    }

    /** A verdict that holds only a remainder of an open erasure proves nothing once that is withdrawn, so it leads no further. */
    public static Set<String> obligationsProvedBy(Custody custody, Heir remainder) {
        Traverser<Provable> upwards = Traverser.forGraph(record -> parentsOf(custody, record)
                .filter(parent -> record.remainder() != null
                        || Remainder.of(parent).erasures().isEmpty())
                .flatMap(parent -> Stream.concat(
                        Stream.of(parent),
                        custody.lineage(custody.open(parent.shard())).stream()
                                .filter(twin -> parent.remainder() == null
                                        && twin.remainder() == null
                                        && twin.hasRowsOf(parent))))
                .toList());
        return idsOf(Streams.stream(upwards.breadthFirst(remainder)).filter(Obligation.class::isInstance));
    }

    static Stream<Provable> parentsOf(Custody custody, Provable record) {
        return record instanceof Heir heir
                ? heir.of().stream().flatMap(id -> Stream.ofNullable(custody.provable(id)))
                : Stream.empty();
    }

    private static Set<String> idsOf(Stream<? extends Provable> records) {
        return records.map(Provable::id).collect(Collectors.toCollection(TreeSet::new));
    }
}
