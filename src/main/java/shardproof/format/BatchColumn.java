package shardproof.format;

import static java.util.Objects.requireNonNull;
import static shardproof.format.ColumnValues.IN_ORDER;
import static shardproof.format.RowReader.BATCH_ROWS;

import org.jspecify.annotations.Nullable;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;

/** Holds one column's values while their batch lasts. Each array is made when it is first needed. */
public final class BatchColumn {
    private static final int[] ZEROS = new int[BATCH_ROWS];

    /** Whether the column's reader has gone past the batch. */
    public boolean isRead;

    private final ColumnType type;
    private @Nullable ColumnVector entries;
    private @Nullable ColumnVector expansion;
    private int @Nullable [] indexes;
    private int @Nullable [] rows;
    private @Nullable ColumnValues values;
    private @Nullable ColumnVector expanded;

    /** Stands for the one entry of a column that the open row group does not hold. */
    private @Nullable Object constant;

    public BatchColumn(ColumnType type) {
        this.type = type;
    }

    public static ColumnVector newVector(ColumnType type) {
        return new ColumnVector(type, BATCH_ROWS);
    }

    public ColumnVector entries() {
        entries = entries != null ? entries : newVector(type);
        return entries;
    }

    public ColumnVector expansion() {
        expansion = expansion != null ? expansion : newVector(type);
        return expansion;
    }

    /** Takes what a reader gave, and copies the arrays that the next read would overwrite. */
    public void keep(ColumnValues read) {
        int[] keptIndexes = IN_ORDER;
        if (read.dictionary() != null) {
            keptIndexes = indexes = copy(read.indexes(), read.count(), indexes);
        }
        int[] keptRows = IN_ORDER;
        if (read.count() < read.size()) {
            keptRows = rows = copy(read.rows(), read.count(), rows);
        }
        values = new ColumnValues(read.entries(), read.dictionary(), keptIndexes, keptRows, read.count(), read.size());
    }

    /** Gives every row one value, which is the same throughout a row group. Without one they are NULL. */
    public void repeat(byte @Nullable [] encoded, int size) {
        boolean present = encoded != null && !Encoding.isNull(encoded, 0);
        if (constant == null) {
            constant = new Object();
            entries().clear();
            if (encoded != null && present) {
                entries().repeat(encoded, 1);
            }
        }
        values = new ColumnValues(entries(), constant, ZEROS, IN_ORDER, present ? size : 0, size);
    }

    public ColumnValues values() {
        return requireNonNull(values, "a column is asked for that was taken");
    }

    public ColumnVector expanded() {
        if (expanded == null) {
            expanded = values().isPlain() ? values().entries() : values().expand(expansion());
        }
        return expanded;
    }

    public void nextBatch() {
        isRead = false;
        values = null;
        expanded = null;
    }

    /** Lets go of the row group's arrays. */
    public void release() {
        nextBatch();
        constant = null;
        if (entries != null) {
            entries.release();
        }
        if (expansion != null) {
            expansion.release();
        }
    }

    private static int[] copy(int[] from, int count, int @Nullable [] spare) {
        int[] to = spare != null ? spare : new int[BATCH_ROWS];
        System.arraycopy(from, 0, to, 0, count);
        return to;
    }
}
