package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import shardproof.row.Encoding;

/** Values as a page stores them, on their way from a decoder to a conversion. NULLs have only levels. */
final class StoredValues {
    /** Booleans as 0 or 1, integers extended by their sign, or the bits of floats. */
    final long[] numbers = new long[BATCH_ROWS];

    // Arrays, as ranges of data.
    byte[] data = new byte[0];
    final int[] offsets = new int[BATCH_ROWS];
    final int[] lengths = new int[BATCH_ROWS];

    /** The bytes before each array that held its length, and are needed no more. */
    int prefixBytes;

    /** Dictionary indexes. */
    final int[] indexes = new int[BATCH_ROWS + Unpacker.SLACK_VALUES];

    /** For a flat column, the rows that have a value. Unset if all have. */
    final int[] presentRows = new int[BATCH_ROWS];

    /** For a nested column. Unset if all entries have a value. */
    final Levels definitions = new Levels();

    final Levels repetitions = new Levels();

    /** Takes plain values of one width that lie end to end. */
    void setFixed(byte[] bytes, int start, int width, boolean array, int count) {
        if (array) {
            data = bytes;
            prefixBytes = 0;
            for (int i = 0; i < count; i++) {
                offsets[i] = start + i * width;
            }
            Arrays.fill(lengths, 0, count, width);
        } else if (width == Long.BYTES) {
            LittleEndian.longsAt(bytes, start, numbers, count);
        } else {
            for (int i = 0; i < count; i++) {
                numbers[i] = LittleEndian.intAt(bytes, start + i * Integer.BYTES);
            }
        }
    }

    /** Puts decimals that are arrays of one usual length into {@link #numbers}, and returns whether all are such and fit. */
    boolean narrowDecimals(int count) {
        int length = lengths[0];
        if (count == 0
                || length <= 0
                || length > 2 * Long.BYTES
                || !Arrays.equals(lengths, 0, count - 1, lengths, 1, count)) {
            return false;
        }
        byte[] bytes = data;
        int high = Math.max(0, length - Long.BYTES);
        int shift = Math.max(0, Long.SIZE - Byte.SIZE * length);
        for (int i = 0; i < count; i++) {
            numbers[i] = Encoding.longAt(bytes, offsets[i] + high) >> shift;
        }
        long differences = 0;
        for (int i = 0; high > 0 && i < count; i++) {
            differences |= (Encoding.longAt(bytes, offsets[i]) >> (Long.SIZE - Byte.SIZE * high)) ^ (numbers[i] >> 63);
        }
        return differences == 0;
    }
}
