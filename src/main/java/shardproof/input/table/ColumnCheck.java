package shardproof.input.table;

import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;

/** Holds one column's live values to something that the table says of them. One thread uses it, for one read. */
interface ColumnCheck {
    /** The index of the job's column. */
    int column();

    /** Takes a batch of the column. A NULL in one of the {@code unknown} rows proves nothing. */
    void add(int rowGroup, ColumnValues values, boolean @Nullable [] unknown);

    /** The first contradiction, if any. */
    @Nullable
    FileFault fault();
}
