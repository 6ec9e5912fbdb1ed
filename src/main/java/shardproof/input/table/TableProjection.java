package shardproof.input.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.row.Column;

/**
 * The columns in which a table is read.
 *
 * @param folder the table's, ending in a slash
 * @param columns none to read every column that can be read, under its own name and type
 * @param optional the columns that the table may lack
 * @param side gives each column's name in the table
 * @param listsAll whether any other column is refused, unless {@code side} leaves it uncompared
 */
public record TableProjection(
        String folder, List<Column> columns, List<String> optional, SideSettings side, boolean listsAll) {
    /** Rows beyond a range may follow a later schema, and the job of a released range cannot be edited to fit it. */
    public static TableProjection of(Job job) {
        return new TableProjection(
                Locations.topFolder(job.archivePath()),
                job.columns(),
                job.optional(),
                job.archiveSettings(),
                job.range() == null);
    }

    /** For a search for owed rows: the columns of {@code terms}, and those others of the job by which an erasure may select. */
    public static TableProjection ignoringOthers(Job job, Job terms) {
        List<String> own = Column.names(terms.columns());
        List<Column> others = job.columns().stream()
                .filter(column -> !own.contains(column.name()))
                .toList();
        Map<String, List<String>> names = new HashMap<>(terms.archiveSettings().names());
        names.putAll(job.archiveSettings().forColumns(Column.names(others)).names());
        return new TableProjection(
                Locations.topFolder(job.archivePath()),
                Stream.concat(terms.columns().stream(), others.stream()).toList(),
                Stream.concat(terms.optional().stream(), Column.names(others).stream())
                        .toList(),
                job.archiveSettings().ofEngines().withColumns(names, Map.of(), Map.of()),
                false);
    }

    public static TableProjection whole(String folder) {
        return new TableProjection(folder, List.of(), List.of(), SideSettings.NONE, false);
    }
}
