package shardproof.rules.custody;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.task.StoredSelector;

/**
 * The erasures whose rows count as erased already, where one job's records are looked for in one archive.
 *
 * @param all oldest first
 */
public record OpenErasures(List<Erasure> all, Custody custody) {
    public static final OpenErasures NONE = new OpenErasures(List.of(), Custody.NONE);

    /** Those that a job keeps, wherever its archive has moved. */
    public static OpenErasures of(Custody custody) {
        return new OpenErasures(custody.erasures(), custody);
    }

    /** For a search that applies none. */
    public static OpenErasures noneOf(Custody custody) {
        return new OpenErasures(List.of(), custody);
    }

    public List<StoredSelector> selectors() {
        return all.stream().map(Erasure::selector).toList();
    }

    /** The ids of those that keep their rows. */
    public Set<String> redactions() {
        return all.stream().filter(Erasure::redacts).map(Erasure::id).collect(Collectors.toSet());
    }

    /**
     * Whether rows prove a record although these erasures had to change them first. Leaving rows out is only a pick. But a
     * redaction could make a damaged value look like the owed one, so the record must have given that value up.
     *
     * @param lost the erasures whose selectors are lost, and which the operator may have announced again
     */
    public boolean allow(Provable record, Set<String> changing, Set<String> lost) {
        return all.stream()
                        .filter(erasure -> erasure.redacts() && changing.contains(erasure.id()))
                        .allMatch(erasure -> restsOn(record, erasure.id()))
                || lost.stream().anyMatch(erasure -> restsOn(record, erasure));
    }

    /** Whether the record still has rows that the erasure takes. */
    public boolean precedes(Provable record, String erasure) {
        Traverser<Provable> remainders =
                Traverser.forGraph(each -> Iterables.filter(custody.heirsOf(each), heir -> heir.remainder() != null));
        return !RemainderRule.restsOn(record, erasure)
                && Iterables.any(remainders.breadthFirst(record), heir -> RemainderRule.restsOn(heir, erasure));
    }

    /** The same for any of these erasures whose selector is not {@code lost}. */
    public boolean precedesAny(Provable record, Set<String> lost) {
        return all.stream().map(Erasure::id).anyMatch(id -> !lost.contains(id) && precedes(record, id));
    }

    /** The part of a record's lineage that rests on none of these erasures. */
    public List<Provable> lineageBefore(Provable first) {
        Traverser<Provable> heirs = Traverser.forGraph(each -> Iterables.filter(
                custody.heirsOf(each), heir -> Remainder.of(heir).erasures().isEmpty()));
        return ImmutableList.copyOf(heirs.breadthFirst(first));
    }

    /** Whether the record is known to lack the owed rows that the erasure takes. */
    public boolean isLeftBy(Provable record, String erasure) {
        List<Provable> unerased = custody.lineage(custody.open(record.shard())).stream()
                .filter(each -> precedes(each, erasure))
                .toList();
        Traverser<Provable> verdicts =
                Traverser.forGraph(each -> Iterables.filter(custody.heirsOf(each), heir -> heir.remainder() == null));
        return restsOn(record, erasure)
                && !precedes(record, erasure)
                && (record.remainder() != null
                        || Streams.stream(verdicts.breadthFirst(unerased)).noneMatch(record::hasRowsOf));
    }

    /** Whether a verdict has added rows to what the erasure leaves, and it has taken none from those. They may be its very rows. */
    public boolean hasGainedRowsSince(Provable record, String erasure) {
        List<Heir> remainders = remaindersOf(erasure, record.shard());
        List<Heir> verdicts = remainders.stream()
                .flatMap(left -> custody.heirsOf(left).stream()
                        .filter(heir -> heir.basis() != null
                                && heir.digest().count() > left.digest().count()))
                .filter(verdict -> custody.heirsOf(verdict).stream()
                        .filter(remainders::contains)
                        .allMatch(verdict::hasRowsOf))
                .toList();
        return custody.lineage(verdicts).stream().anyMatch(record::hasRowsOf);
    }

    private boolean restsOn(Provable record, String erasure) {
        return custody.lineage(remaindersOf(erasure, record.shard())).stream().anyMatch(record::hasRowsOf);
    }

    public boolean concerns(String erasure, int shard) {
        return !remaindersOf(erasure, shard).isEmpty();
    }

    private List<Heir> remaindersOf(String erasure, int shard) {
        return custody.heirs().stream()
                .filter(heir -> heir.shard() == shard && RemainderRule.restsOn(heir, erasure))
                .toList();
    }
}
