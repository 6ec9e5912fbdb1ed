package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.workstore.Ref;

/**
 * Sums by tenant in scratch.
 *
 * @param parts each has a block for each shard with rows
 * @param crowded the shards that are left out, since they have too many tenants
 */
@JsonTypeName("tenant-sums")
public record TenantSums(List<Ref> parts, Set<Integer> crowded) implements Result {
    public TenantSums {
        crowded = ImmutableSortedSet.copyOf(crowded);
    }

    /** The sums of tasks that shared no file. */
    public static TenantSums of(List<TenantSums> all) {
        return new TenantSums(
                all.stream().flatMap(each -> each.parts.stream()).toList(),
                all.stream().flatMap(each -> each.crowded.stream()).collect(Collectors.toSet()));
    }

    @Override
    public Stream<String> objects() {
        return parts.stream().map(Ref::sha256);
    }
}
