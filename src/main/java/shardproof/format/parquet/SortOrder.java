package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/** Holds a flat column to the order that its row group declares. Polars searches such a column by halves. */
final class SortOrder {
    private final StoredColumn column;
    private final int direction;
    private final boolean nullsFirst;
    private final HeldValue previous;
    private boolean seenNull;
    private boolean seenValue;
    private boolean seenNumber;
    private boolean numbersEnded;

    private SortOrder(StoredColumn column, boolean descending, boolean nullsFirst) {
        this.column = column;
        this.nullsFirst = nullsFirst;
        direction = descending ? -1 : 1;
        previous = new HeldValue(column);
    }

    /** Null unless the leaf is the first of the row group's sorting columns. The numbers are parquet.thrift's. */
    static @Nullable SortOrder read(Thrift in, int leaf, StoredColumn column) throws FileFault {
        int sorted = -1;
        boolean descending = false;
        boolean nullsFirst = false;
        for (int id = in.list(Thrift.STRUCT) > 0 ? in.first() : STOP; id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> sorted = in.i32();
                case 2 -> descending = in.bool();
                case 3 -> nullsFirst = in.bool();
                default -> in.skip();
            }
        }
        return sorted == leaf ? new SortOrder(column, descending, nullsFirst) : null;
    }

    /** Takes the next rows, of which {@code count} have a value, and says whether their NULLs are at the right end. */
    boolean placesNulls(int rows, int count, int[] presentRows) {
        boolean placed = count == 0
                || count == rows
                || presentRows[nullsFirst ? 0 : count - 1] == (nullsFirst ? rows - count : count - 1);
        placed &= nullsFirst ? !(seenValue && count < rows) : !(seenNull && count > 0);
        seenNull |= count < rows;
        seenValue |= count > 0;
        return placed;
    }

    /** Takes the next values. Writers put NaN at either end. */
    boolean continuesWith(StoredValues values, int count) {
        for (int i = 0; i < count; i++) {
            if (column.meaning() == Meaning.FLOAT && Double.isNaN(Bounds.Floats.value(values, i, column.parameter()))) {
                numbersEnded = seenNumber;
                continue;
            }
            int step = seenNumber ? direction * Integer.signum(previous.compareTo(values, i)) : -1;
            if (step > 0 || numbersEnded) {
                return false;
            }
            if (step < 0) {
                previous.set(values, i);
            }
            seenNumber = true;
        }
        return true;
    }
}
