package shardproof.rules;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.row.Column;

/**
 * What released rows hold in a column that was added after their release. Their digest has such a column as absent, and so
 * fits any default: only this record tells a changed value from the first one.
 *
 * @param name the column's name in the job, or one that it has in the archive's files
 * @param value the text of its default; null stands for NULL
 */
public record Fill(String name, @Nullable String value) {
    /** What the job says of rows that were hashed under these terms. */
    public static List<Fill> of(Job job, Terms terms) {
        List<String> hashed = Column.names(terms.columns());
        return job.columns().stream()
                .filter(column -> job.mayLack(column.name()) && !hashed.contains(column.name()))
                .flatMap(column -> Stream.concat(
                                Stream.of(column.name()), job.archiveSettings().namesInFiles(column.name()).stream())
                        .map(name -> new Fill(name, column.defaultValue())))
                .distinct()
                .toList();
    }

    /** Whether the known ones have this column, but never with this value. */
    boolean contradicts(Collection<Fill> known) {
        return !known.contains(this) && known.stream().anyMatch(other -> other.name.equals(name));
    }
}
