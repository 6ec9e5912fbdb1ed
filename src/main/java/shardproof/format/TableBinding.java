package shardproof.format;

import java.util.List;
import shardproof.job.TableSettings;

/** How a table finds the job's columns in its data files. Whatever else a file holds is no part of the table. */
public record TableBinding(TableSettings.Format format, Match match, List<TableField> fields) {
    /** What identifies a field in a file. */
    public enum Match {
        IDS,
        /** Names count only in a file that has no ids, as under Iceberg's name mapping. */
        IDS_OR_NAMES,
        /** Case is ignored, as Spark ignores it. */
        NAMES
    }

    public TableBinding {
        fields = List.copyOf(fields);
    }

    public TableBinding with(List<TableField> other) {
        return new TableBinding(format, match, other);
    }
}
