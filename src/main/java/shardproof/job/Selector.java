package shardproof.job;

import com.google.common.collect.Collections2;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import shardproof.row.Column;

/**
 * A selection, with all that any job needs to find its columns in the archive's files. It holds values of rows, and so lies
 * only in scratch.
 *
 * @param salt random, so that nobody can guess the values from the name under which this is stored
 */
public record Selector(
        Selection selection, List<Column> columns, List<String> optional, SideSettings settings, String salt) {
    public static Selector of(Selection selection, Job job, String salt) {
        List<String> named = selection.named();
        return new Selector(
                selection,
                job.columns().stream()
                        .filter(column -> named.contains(column.name()))
                        .toList(),
                job.optional().stream().filter(named::contains).toList(),
                job.archiveSettings().forColumns(named),
                salt);
    }

    /**
     * The same for a job's archive. A copy may store a column in another way, so where the job knows of no such stored column,
     * its own column of that name is meant.
     */
    public Selector in(Job job) {
        SideSettings side = job.archiveSettings();
        List<String> renamed = columns.stream()
                .filter(job.columns()::contains)
                .map(Column::name)
                .filter(own -> Collections.disjoint(settings.namesInFiles(own), side.uncompared())
                        && job.columns().stream().noneMatch(other -> isSame(own, side, other.name())))
                .toList();
        SideSettings kept =
                settings.forColumns(Collections2.filter(Column.names(columns), own -> !renamed.contains(own)));
        return new Selector(selection, columns, optional, kept.plusColumns(side.forColumns(renamed)), salt);
    }

    public Column column(String name) {
        return columns.get(Column.names(columns).indexOf(name));
    }

    /** Whether one of its columns and a column of another job are the same one in the files. */
    public boolean isSame(String own, SideSettings others, String other) {
        return !Collections.disjoint(settings.namesInFiles(own), others.namesInFiles(other));
    }

    /** The same, if both also give its stored values one meaning. */
    public boolean isReadAs(String own, SideSettings others, Column other) {
        return isSame(own, others, other.name())
                && column(own).typeText().equals(other.typeText())
                && Objects.equals(settings.units().get(own), others.units().get(other.name()))
                && Objects.equals(settings.nulls().get(own), others.nulls().get(other.name()));
    }
}
