package shardproof.format.parquet;

import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.row.ColumnVector;

/**
 * Reads one of the job's columns in an open row group. For each batch, call {@link #available}, and then {@link #values} or
 * {@link #skip}.
 */
sealed interface ColumnReader permits FlatColumnReader, NestedColumnReader, RangeIndexReader {
    /** The most bytes of values that a batch should copy, unless one value is longer. */
    int BATCH_BYTES = 1 << 20;

    /** How many rows the next batch may have, if that is no more than a batch; at least one. */
    int available() throws FileFault;

    /** The result may use {@code out}, and arrays of the {@link ReadContext} that the next read of any column overwrites. */
    ColumnValues values(int rows, ColumnVector out) throws FileFault;

    void skip(int rows);

    /** Passes over any number of rows, and decompresses as little as it can. */
    void pass(long rows) throws FileFault;

    /** Follows the last of these rows. If they are the row group's {@code last}, it checks that the column holds no more. */
    void finish(SharedFile.Rows rows, boolean last) throws FileFault;

    /** Lets go of the row group's arrays, before the reader's memory stops counting them. */
    void release();

    /** As {@link #values(int, ColumnVector)}, and may give NULL for the rows that are {@code leftOut}. */
    default ColumnValues values(int rows, ColumnVector out, boolean @Nullable [] leftOut) throws FileFault {
        return values(rows, out);
    }
}
