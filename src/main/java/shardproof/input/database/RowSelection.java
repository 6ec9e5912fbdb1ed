package shardproof.input.database;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.input.InputException;
import shardproof.job.Job;
import shardproof.row.ColumnType;

/**
 * The rows of a table that a job compares.
 *
 * @param range the job's range, under its column's name in the table
 * @param nullText the text of that column which the job reads as NULL, and which so lies in no range
 */
public record RowSelection(
        DatabaseTable table,
        Job.@Nullable Range range,
        @Nullable String nullText) {
    public RowSelection(DatabaseTable table, Job.@Nullable Range range) {
        this(table, range, null);
    }

    /** Refuses a table whose columns do not fit the job, so that no row need be read to learn that. */
    public static RowSelection of(DatabaseTable table, Job job, int shard) throws InputException {
        ReadOptions options = ReadOptions.of(job, shard);
        ColumnBinding binding = ColumnBinding.of(table, job.columns(), options);
        Job.Range range = job.range();
        if (range == null) {
            return new RowSelection(table, null);
        }
        DatabaseColumn column = binding.stored(range.column());
        if (column == null || orderedAs(column) != job.typeOf(range.column())) {
            throw new InputException(
                    Code.DATABASE_UNSUPPORTED,
                    "the range's column " + FileFault.quote(range.column()) + " is no "
                            + job.typeOf(range.column()).text() + " in " + table.label()
                            + ", so the server would order it differently. Choose another column for the range.");
        }
        return new RowSelection(
                table,
                new Job.Range(column.name(), range.from(), range.before()),
                ColumnBinding.isText(column) ? options.side().nulls().get(range.column()) : null);
    }

    /** The job's type whose order the server's agrees with, if any. */
    static @Nullable ColumnType orderedAs(DatabaseColumn column) {
        return switch (column.type().format()) {
            case SIGNED, UNSIGNED, NUMERIC, DECIMAL_TEXT -> ColumnType.INT;
            case DATE, DATE_TEXT -> ColumnType.DATE;
            case TIMESTAMP, TIMESTAMP_TEXT -> ColumnType.TIMESTAMP;
            default -> null;
        };
    }
}
