package shardproof.input;

import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;

/** The rows of an open split. */
public interface RowSource {
    /**
     * Hands over the rows of some row groups, as {@link RowReader#read} does, or with a choice as {@link
     * RowReader#readAgain} does. A split without row groups is the one group 0.
     *
     * @param reader the calling thread's own. It names the wanted columns, and decodes them if the split is a file.
     */
    RowReader.Result read(
            RowReader reader,
            ReadOptions options,
            RowReader.RowGroups groups,
            RowReader.@Nullable RowChoice choice,
            RowReader.BatchSink sink)
            throws FileFault;

    /** Why some engine shifts a column's instants by its session's time zone; null if none does. */
    default @Nullable FileFault zoneFault(String column, ReadOptions options) {
        return null;
    }

    /** Where the split's file stores a row, if rows before it are deleted. Both count from 0. */
    default long positionOf(long row) {
        return row;
    }
}
