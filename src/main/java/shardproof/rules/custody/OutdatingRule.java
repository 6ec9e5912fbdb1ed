package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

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

    /** The ids of the obligations for which an acceptance's records stand in directly, and of their earlier heirs. */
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
     * The ids that the successors of outdated remainders may get when an act withdraws erasures. A withdrawal only adds rows back, so
     * they still have those that a closed erasure has taken. The ledger runs this in replay.
     */
    public static Set<String> byWithdrawal(Custody custody, Act act) {
        Set<String> ids = idsOf(custody.heirs().stream()
                .filter(heir ->
                        act.type() == Act.Type.WITHDRAW && heir.remainder() != null && custody.isOutdated(heir)));
        for (Erasure erasure : custody.erasures()) {
            if (act.obligations().contains(erasure.id())) {
                ids.addAll(ids.stream()
                        .map(id -> RemainderRule.successorId(id, erasure.id()))
                        .toList());
            }
        }
        return ids;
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
