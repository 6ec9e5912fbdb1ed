package shardproof.task;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import shardproof.reconcile.Digest;

/**
 * How {@link ErasureTask.SumSelected} ended. Erasures are named by their ids.
 *
 * @param changes by shard, for those in which a picked row changes
 * @param selected how many rows each of the added erasures selects in the whole archive, compared or not
 * @param left how many of those are not yet as the erasure leaves them
 * @param lost the erasures whose lists the work store has lost, and which therefore select nothing
 * @param met those of the pick's own erasures that have a row which an added one selects
 * @param exceeded those of them that lack such a row
 * @param tenants {@link Change#taken} by tenant. It tells who was selected, so it is sealed with the hash key, as a tally is.
 */
@JsonTypeName("selected-sums")
public record SelectedSums(
        Map<Integer, Change> changes,
        Map<String, Long> selected,
        Map<String, Long> left,
        Set<String> lost,
        Set<String> met,
        Set<String> exceeded,
        TenantSums tenants)
        implements Result {
    public static final SelectedSums NONE = of(List.of());

    public SelectedSums {
        lost = ImmutableSortedSet.copyOf(lost);
        met = ImmutableSortedSet.copyOf(requireNonNullElse(met, Set.<String>of()));
        exceeded = ImmutableSortedSet.copyOf(requireNonNullElse(exceeded, Set.<String>of()));
    }

    /**
     * What the added erasures do to one shard.
     *
     * @param taken the digest of the rows that they change, less that of their redacted forms
     * @param by those of them that change a row
     * @param overlapping the pick's own redactions that may concern the same rows
     * @param rows how many rows they change
     */
    public record Change(Digest taken, Set<String> by, Set<String> overlapping, long rows) {
        public static final Change NONE = new Change(Digest.EMPTY, Set.of(), Set.of(), 0);

        public Change {
            by = ImmutableSortedSet.copyOf(by);
            overlapping = ImmutableSortedSet.copyOf(overlapping);
        }

        public Change plus(Change other) {
            return new Change(
                    taken.plus(other.taken),
                    Sets.union(by, other.by),
                    Sets.union(overlapping, other.overlapping),
                    rows + other.rows);
        }
    }

    /** The sums of tasks that shared no file. */
    public static SelectedSums of(List<SelectedSums> parts) {
        Map<Integer, Change> changes = new TreeMap<>();
        Map<String, Long> selected = new TreeMap<>();
        Map<String, Long> left = new TreeMap<>();
        Set<String> lost = new TreeSet<>();
        Set<String> met = new TreeSet<>();
        Set<String> exceeded = new TreeSet<>();
        for (SelectedSums part : parts) {
            part.changes.forEach((shard, change) -> changes.merge(shard, change, Change::plus));
            part.selected.forEach((id, rows) -> selected.merge(id, rows, Long::sum));
            part.left.forEach((id, rows) -> left.merge(id, rows, Long::sum));
            lost.addAll(part.lost);
            met.addAll(part.met);
            exceeded.addAll(part.exceeded);
        }
        return new SelectedSums(
                changes,
                selected,
                left,
                lost,
                met,
                exceeded,
                TenantSums.of(Lists.transform(parts, SelectedSums::tenants)));
    }

    public Change changeOf(int shard) {
        return changes.getOrDefault(shard, Change.NONE);
    }

    /** The lost erasures count too, so that the leader can drop this result before a bundle brings their lists back. */
    @Override
    public Stream<String> objects() {
        return Stream.concat(tenants.objects(), lost.stream());
    }
}
