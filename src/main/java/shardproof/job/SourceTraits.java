package shardproof.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import shardproof.row.Column;

/**
 * What only a source's files can tell of its columns.
 *
 * @param lacking the job's columns that some file may lack
 */
public record SourceTraits(Set<String> lacking) {
    public static final SourceTraits NONE = new SourceTraits(Set.of());

    public SourceTraits {
        lacking = ImmutableSortedSet.copyOf(lacking);
    }

    /** The worst that may be true of a source of which nothing has been read. */
    public static SourceTraits unknown(Job job) {
        Column origin = ShardScheme.originOf(job, 0);
        return new SourceTraits(Column.names(job.columns()).stream()
                .filter(column ->
                        job.mayLack(column) || (origin != null && origin.name().equals(column)))
                .collect(Collectors.toSet()));
    }

    /** What a file's path tells, with the worst for all that only its footer could. */
    public static Function<String, SourceTraits> byPath(Job job, Job.Source export) {
        var folders = new FolderValues(job, export.settings(), PathPattern.source(requireNonNull(export.path())));
        SourceTraits unknown = unknown(job);
        // A shard would add its origin, which is the job's word and not the path's.
        return path -> unknown.having(
                folders.ofSource(path, FileRole.NO_SHARD).pathValues().keySet());
    }

    /** The same once the files are known to have these columns. */
    public SourceTraits having(Set<String> present) {
        return new SourceTraits(Sets.difference(lacking, present));
    }

    /** The traits of both sets of files together. */
    public SourceTraits and(SourceTraits other) {
        return equals(other) ? this : new SourceTraits(Sets.union(lacking, other.lacking));
    }
}
