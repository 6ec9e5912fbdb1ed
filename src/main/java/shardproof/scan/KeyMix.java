package shardproof.scan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.row.ColumnVector;

/**
 * Spreads keys evenly over 64 bits. No verdict rests on it: a collision only costs time. With secret factors, nobody who
 * writes rows can aim at one.
 */
final class KeyMix {
    private static final long GOLDEN_RATIO = 0x9e37_79b9_7f4a_7c15L;

    private final long left;
    private final long right;

    /** The dictionary of which {@link #entryMixes} has each entry's mix as a first column. */
    private @Nullable Object dictionary;

    private long[] entryMixes = new long[0];

    KeyMix(long left, long right) {
        this.left = left;
        this.right = right;
    }

    /** Writes each row's mix of a key's first column, in which no row is absent. */
    void start(ColumnValues column, long[] states) {
        if (column.dictionary() == null) {
            start(column.entries(), states);
            return;
        }
        if (!column.dictionary().equals(dictionary)) {
            dictionary = column.dictionary();
            if (entryMixes.length < column.entries().size()) {
                entryMixes = new long[column.entries().size()];
            }
            start(column.entries(), entryMixes);
        }
        if (column.isConstant()) {
            Arrays.fill(states, 0, column.size(), entryMixes[column.indexes()[0]]);
        } else {
            ColumnVector.gather(entryMixes, column.indexes(), column.size(), states);
        }
    }

    void start(ColumnVector values, long[] states) {
        Arrays.fill(states, 0, values.size(), 0);
        add(values, states);
    }

    /** Mixes a further column into each row's number. */
    void add(ColumnVector values, long[] states) {
        if (values.longest() <= ColumnVector.HEAD_BYTES && values.shortest() == values.longest()) {
            addWords(values.longest() * left, values.firstWords(), values.secondWords(), values.size(), states);
        } else {
            addAny(values, states);
        }
    }

    private void addWords(long length, long[] firstWords, long[] secondWords, int rows, long[] states) {
        for (int row = 0; row < rows; row++) {
            states[row] = fold(step(states[row] + length, firstWords[row], secondWords[row]), GOLDEN_RATIO);
        }
    }

    private void addAny(ColumnVector values, long[] states) {
        int[] lengths = values.lengths();
        long[] firstWords = values.firstWords();
        long[] secondWords = values.secondWords();
        for (int row = 0, rows = values.size(); row < rows; row++) {
            int length = lengths[row];
            long state = step(states[row] + length * left, firstWords[row], secondWords[row]);
            if (length > ColumnVector.HEAD_BYTES) {
                state = addTail(state, values.data(), values.offsets()[row], length);
            }
            states[row] = fold(state, GOLDEN_RATIO);
        }
    }

    private long addTail(long state, byte[] data, int offset, int length) {
        for (int done = ColumnVector.HEAD_BYTES; done < length; done += 2 * Long.BYTES) {
            state = step(
                    state,
                    ColumnVector.word(data, offset + done, length - done),
                    ColumnVector.word(data, offset + done + Long.BYTES, length - done - Long.BYTES));
        }
        return state;
    }

    private long step(long state, long first, long second) {
        return fold(state ^ first, second ^ right);
    }

    private static long fold(long x, long y) {
        return x * y ^ Math.unsignedMultiplyHigh(x, y);
    }
}
