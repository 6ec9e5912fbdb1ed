package shardproof.scan;

import shardproof.format.ColumnValues;
import shardproof.format.RowReader;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;

/**
 * A key's bucket. The top eight bits follow the first key column, which usually names the directory, and the low four
 * follow the order of a UUID in the second. So a file of one directory, or a sorted one, touches few buckets.
 */
final class Buckets {
    static final String NAME = "first-column-8-uuid-4/2";

    /** The first hex digits of pi's fraction. */
    private final KeyMix mix = new KeyMix(0x243f_6a88_85a3_08d3L, 0x1319_8a2e_0370_7344L);

    private final long[] firstMixes = new long[RowReader.BATCH_ROWS];
    private final long[] wholeMixes = new long[RowReader.BATCH_ROWS];

    /** Adds each key's bucket to its cell. Takes the key's first column, and the {@code others}. */
    void add(ColumnValues first, ColumnVector[] others, int[] cells) {
        int rows = first.size();
        mix.start(first, firstMixes);
        if (others.length > 0 && others[0].type() == ColumnType.UUID) {
            add(others[0].firstWords(), 60, rows, cells);
        } else {
            System.arraycopy(firstMixes, 0, wholeMixes, 0, rows);
            for (ColumnVector column : others) {
                mix.add(column, wholeMixes);
            }
            // Not the top bits, which for a key of one column are already used.
            add(wholeMixes, 52, rows, cells);
        }
    }

    private void add(long[] lowBits, int shift, int rows, int[] cells) {
        for (int row = 0; row < rows; row++) {
            cells[row] += (int) (firstMixes[row] >>> 56 << 4 | (lowBits[row] >>> shift & 0xf));
        }
    }
}
