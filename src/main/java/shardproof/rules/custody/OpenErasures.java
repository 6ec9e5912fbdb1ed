package shardproof.rules.custody;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.task.ErasedList;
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
     */
    public boolean allow(Provable record, Set<String> changing) {
        return all.stream()
                .filter(erasure -> erasure.redacts() && changing.contains(erasure.id()))
                .allMatch(erasure -> restsOn(record, erasure.id()));
    }

    /** The ids of those of the {@code lost} erasures that may have rows in a job's shard. */
    public List<String> lostIn(Job job, int shard, Set<String> lost) {
        return selectors().stream()
                .filter(each -> lost.contains(each.erasure()) && each.concerns(job, shard))
                .map(StoredSelector::erasure)
                .toList();
    }

    /** Whether a remainder lacks every row that a deletion has listed in its shard, so that none of those was a late one. */
    public boolean hasTakenAllListed(String erasure, Remainder resting, Job job, int shard) {
        long taken = Maps.filterKeys(resting.parts(), by -> by.contains(erasure)).values().stream()
                .mapToLong(Digest::count)
                .sum();
        return all.stream()
                .filter(each -> each.id().equals(erasure) && !each.redacts())
                .flatMap(each -> Stream.ofNullable(each.selector().list()))
                .anyMatch(list -> ErasedList.placingOf(job).equals(list.placing())
                        && Long.valueOf(taken).equals(list.rows().get(shard)));
    }

    /** Whether the record still has rows that the erasure takes. */
    public boolean precedes(Provable record, String erasure) {
        Traverser<Provable> remainders =
                Traverser.forGraph(each -> Iterables.filter(custody.heirsOf(each), heir -> heir.remainder() != null));
        return !RemainderRule.restsOn(record, erasure)
                && Iterables.any(remainders.breadthFirst(record), heir -> RemainderRule.restsOn(heir, erasure));
    }

    /** The same for any of these erasures whose list is not {@code lost}. */
    public boolean precedesAny(Provable record, Set<String> lost) {
        return all.stream().map(Erasure::id).anyMatch(id -> !lost.contains(id) && precedes(record, id));
    }

    /** The part of a record's lineage that rests on none of these erasures. */
    public List<Provable> lineageBefore(Provable first) {
        Traverser<Provable> heirs = Traverser.forGraph(each -> Iterables.filter(
                custody.heirsOf(each), heir -> Remainder.of(heir).erasures().isEmpty()));
        return ImmutableList.copyOf(heirs.breadthFirst(first));
    }

    private boolean restsOn(Provable record, String erasure) {
        return custody.lineage(remaindersOf(erasure, record.shard())).stream().anyMatch(record::hasRowsOf);
    }

    private List<Heir> remaindersOf(String erasure, int shard) {
        return custody.heirs().stream()
                .filter(heir -> heir.shard() == shard && RemainderRule.restsOn(heir, erasure))
                .toList();
    }
}
