package shardproof.scan;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;

/**
 * Gives each key its bucket and its fingerprint, by two mixes that spread keys evenly over 64 bits. A collision only
 * costs time, and the fingerprint's factors are secret, so nobody who writes rows can aim at one. A wrong fingerprint could hide a
 * repeated key, so the two sides' fingerprints are added up and compared. Owed rows have no other side, so an archive's are also
 * computed {@link #again}.
 *
 * <p>A bucket's top eight bits follow the first key column, which usually names the directory, and the low four follow
 * the order of a UUID in the second. So a file of one directory, or a sorted one, touches few buckets.
 */
final class KeyMix {
    static final String BUCKETS_NAME = "first-column-8-uuid-4/2";

    // The buckets' factors are the first hex digits of pi's fraction.
    private static final long BUCKET_LEFT = 0x243f_6a88_85a3_08d3L;
    private static final long BUCKET_RIGHT = 0x1319_8a2e_0370_7344L;

    private static final long GOLDEN_RATIO = 0x9e37_79b9_7f4a_7c15L;

    private final long left;
    private final long right;
    private final long[] firstMixes = new long[BATCH_ROWS];
    private final long[] wholeMixes = new long[BATCH_ROWS];
    private final long[] repeated = new long[BATCH_ROWS];

    // The mixes of each entry of the first column's dictionary.
    private @Nullable Object dictionary;
    private long[] entryMixes = new long[0];
    private long[] entryFingerprints = new long[0];

    /** Takes the fingerprint's factors. */
    KeyMix(long left, long right) {
        this.left = left;
        this.right = right;
    }

    static KeyMix of(Secrets secrets) {
        LongBuffer factors = secrets.words("fingerprint", 2);
        return new KeyMix(factors.get() | 1, factors.get());
    }

    /** A checksum of the factors as they are now. */
    long factorsChecksum() {
        return fold(fold(left, GOLDEN_RATIO) ^ right, GOLDEN_RATIO);
    }

    /** Adds each key's bucket to its cell, and writes its fingerprint. Takes its first column, and the {@code others}. */
    void mix(ColumnValues first, ColumnVector[] others, int[] cells, long[] fingerprints) {
        int rows = first.size();
        start(first, fingerprints);
        if (others.length > 0 && others[0].type() == ColumnType.UUID) {
            for (ColumnVector column : others) {
                addToFingerprints(column, fingerprints);
            }
            addBuckets(others[0].firstWords(), 60, rows, cells);
        } else {
            System.arraycopy(firstMixes, 0, wholeMixes, 0, rows);
            for (ColumnVector column : others) {
                add(column, wholeMixes, fingerprints);
            }
            // Not the top bits, which for a key of one column are already used.
            addBuckets(wholeMixes, 52, rows, cells);
        }
    }

    /**
     * The same fingerprints, from nothing that was kept, in an array that the next call overwrites.
     *
     * @param first may have one value for all {@code rows}
     */
    long[] again(ColumnVector first, ColumnVector[] others, int rows) {
        Arrays.fill(repeated, 0, first.size(), 0);
        addToFingerprints(first, repeated);
        Arrays.fill(repeated, first.size(), rows, repeated[0]);
        for (ColumnVector column : others) {
            addToFingerprints(column, repeated);
        }
        return repeated;
    }

    /** Writes the fingerprint of each value by itself. */
    void fingerprint(ColumnVector values, long[] fingerprints) {
        start(values, firstMixes, fingerprints);
    }

    private void start(ColumnValues column, long[] fingerprints) {
        if (column.dictionary() == null) {
            start(column.entries(), firstMixes, fingerprints);
            return;
        }
        if (!column.dictionary().equals(dictionary)) {
            dictionary = column.dictionary();
            if (entryMixes.length < column.entries().size()) {
                entryMixes = new long[column.entries().size()];
                entryFingerprints = new long[entryMixes.length];
            }
            start(column.entries(), entryMixes, entryFingerprints);
        }
        if (column.isConstant()) {
            Arrays.fill(firstMixes, 0, column.size(), entryMixes[column.indexes()[0]]);
            Arrays.fill(fingerprints, 0, column.size(), entryFingerprints[column.indexes()[0]]);
        } else {
            ColumnVector.gather(entryMixes, column.indexes(), column.size(), firstMixes);
            ColumnVector.gather(entryFingerprints, column.indexes(), column.size(), fingerprints);
        }
    }

    private void start(ColumnVector values, long[] mixes, long[] fingerprints) {
        Arrays.fill(mixes, 0, values.size(), 0);
        Arrays.fill(fingerprints, 0, values.size(), 0);
        add(values, mixes, fingerprints);
    }

    private void addBuckets(long[] lowBits, int shift, int rows, int[] cells) {
        for (int row = 0; row < rows; row++) {
            cells[row] += (int) (firstMixes[row] >>> 56 << 4 | (lowBits[row] >>> shift & 0xf));
        }
    }

    private void add(ColumnVector values, long[] mixes, long[] fingerprints) {
        if (hasOneShortLength(values)) {
            addWords(values, values.longest() * BUCKET_LEFT, BUCKET_RIGHT, mixes);
            addWords(values, values.longest() * left, right, fingerprints);
        } else {
            addAny(values, mixes, fingerprints);
        }
    }

    /** It may overwrite {@link #wholeMixes}. */
    private void addToFingerprints(ColumnVector values, long[] fingerprints) {
        if (hasOneShortLength(values)) {
            addWords(values, values.longest() * left, right, fingerprints);
        } else {
            addAny(values, wholeMixes, fingerprints);
        }
    }

    private static boolean hasOneShortLength(ColumnVector values) {
        return values.longest() <= ColumnVector.HEAD_BYTES && values.shortest() == values.longest();
    }

    private static void addWords(ColumnVector values, long length, long factor, long[] states) {
        long[] firstWords = values.firstWords();
        long[] secondWords = values.secondWords();
        for (int row = 0, rows = values.size(); row < rows; row++) {
            states[row] = fold(fold((states[row] + length) ^ firstWords[row], secondWords[row] ^ factor), GOLDEN_RATIO);
        }
    }

    /** Both mixes share one loop over a value, whose end is often mispredicted. */
    private void addAny(ColumnVector values, long[] mixes, long[] fingerprints) {
        byte[] data = values.data();
        for (int row = 0, rows = values.size(); row < rows; row++) {
            int length = values.lengths()[row];
            long first = values.firstWords()[row];
            long second = values.secondWords()[row];
            long mix = fold((mixes[row] + length * BUCKET_LEFT) ^ first, second ^ BUCKET_RIGHT);
            long fingerprint = fold((fingerprints[row] + length * left) ^ first, second ^ right);
            for (int rest = length - ColumnVector.HEAD_BYTES; rest > 0; rest -= 2 * Long.BYTES) {
                int at = values.offsets()[row] + length - rest;
                first = ColumnVector.word(data, at, rest);
                second = ColumnVector.word(data, at + Long.BYTES, rest - Long.BYTES);
                mix = fold(mix ^ first, second ^ BUCKET_RIGHT);
                fingerprint = fold(fingerprint ^ first, second ^ right);
            }
            mixes[row] = fold(mix, GOLDEN_RATIO);
            fingerprints[row] = fold(fingerprint, GOLDEN_RATIO);
        }
    }

    private static long fold(long x, long y) {
        return x * y ^ Math.unsignedMultiplyHigh(x, y);
    }
}
