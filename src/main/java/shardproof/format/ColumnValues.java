package shardproof.format;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.row.ColumnVector;

/**
 * A batch of one column in the shape that its file gives it, so that a repeated value is worked on once and a NULL not at
 * all. For each i below {@code count}, row {@code rows[i]} holds entry {@code indexes[i]}. The other rows are NULL.
 *
 * @param dictionary stands for the entries: two batches with the same object here have the same entries, so what was
 *     computed from them can be kept. Without one, the entries are the batch's own values, in order.
 * @param size the batch's rows
 */
@SuppressWarnings("ArrayRecordComponent")
public record ColumnValues(
        ColumnVector entries, @Nullable Object dictionary, int[] indexes, int[] rows, int count, int size) {
    /** The numbers from 0. Nobody writes to it. */
    @SuppressWarnings("MutablePublicArray")
    public static final int[] IN_ORDER = IntStream.range(0, BATCH_ROWS).toArray();

    /** The most bytes that a reader's client keeps for each entry of a dictionary. The reader counts them as its own. */
    public static final int KEPT_ENTRY_BYTES = 84;

    /** One entry for each row. */
    public static ColumnValues of(ColumnVector values) {
        return new ColumnValues(values, null, IN_ORDER, IN_ORDER, values.size(), values.size());
    }

    /** Whether entry i is row i's. */
    public boolean isPlain() {
        return dictionary == null && count == size;
    }

    /** Whether every row holds the same entry of a dictionary. */
    public boolean isConstant() {
        return dictionary != null && count == size && Arrays.equals(indexes, 0, count - 1, indexes, 1, count);
    }

    public boolean hasNull() {
        return count < size || (dictionary == null && entries.shortest() == ColumnVector.NULL_LENGTH);
    }

    /** Makes {@code out} one entry for each row. */
    public ColumnVector expand(ColumnVector out) {
        if (count == size) {
            out.gather(entries, indexes, count);
        } else {
            out.scatter(entries, indexes, rows, count, size);
        }
        return out;
    }
}
