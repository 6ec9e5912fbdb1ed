package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * What a ledger remembers of its forgotten jobs, besides their obligations. They get no bundles, so those of the others carry it.
 *
 * @param names no erasure waits for these to be restored
 * @param tables of those that had verified rows
 * @param erased the top folders of the archives in which they had erased rows
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record RemovedJobs(Set<String> names, List<TableSketch> tables, Set<String> erased) {
    public static final RemovedJobs NONE = new RemovedJobs(Set.of(), List.of(), Set.of());

    public RemovedJobs {
        names = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(names, Set.<String>of()));
        tables = List.copyOf(Objects.requireNonNullElse(tables, List.of()));
        erased = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(erased, Set.<String>of()));
    }
}
