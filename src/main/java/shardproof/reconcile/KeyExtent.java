package shardproof.reconcile;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import shardproof.row.ColumnVector;
import shardproof.scan.RowBatch;

/**
 * A box around some keys: the least and the greatest of each of their {@link RowBatch#keyWords}. Equal keys have equal words, so
 * a key outside the box is none of them. The box is tight for a tenant's file, and for ids that rise with time.
 */
public final class KeyExtent {
    /** It has no bounds, and so holds every key. */
    private static final KeyExtent UNKNOWN = new KeyExtent(new long[0]);

    /** Each word's least, and then its greatest. */
    private final long[] bounds;

    /** Of the bounds as they were found. Nothing else vouches for an extent by which a file is left unread. */
    private final long checksum;

    /** Finds the extent of a file's keys twice, batch by batch. */
    static final class Finder {
        private long[] first = {};
        private long[] second = {};

        void add(RowBatch batch) {
            List<ColumnVector> key = batch.keyColumns();
            if (first.length == 0) {
                first = empty(2 * key.size());
                second = empty(2 * key.size());
            }
            widen(first, key);
            widen(second, key);
        }

        /** The stored extent of the rows since the last call. */
        ByteBuffer endFile() {
            var found = new KeyExtent(first);
            checkState(Arrays.equals(first, second), "two computations gave a file's keys different extents");
            Packer out = new Packer();
            if (first.length > 0) {
                found.write(out);
            }
            first = new long[0];
            second = first;
            return out.content();
        }

        private static void widen(long[] bounds, List<ColumnVector> key) {
            for (int column = 0; column < key.size(); column++) {
                ColumnVector values = key.get(column);
                widen(bounds, 4 * column, values.firstWords(), values.size());
                // The second words of short values are all zero.
                widen(bounds, 4 * column + 2, values.secondWords(), values.longest() > Long.BYTES ? values.size() : 1);
            }
        }

        private static void widen(long[] bounds, int at, long[] words, int rows) {
            long least = bounds[at];
            long greatest = bounds[at + 1];
            for (int row = 0; row < rows; row++) {
                least = Math.min(least, words[row]);
                greatest = Math.max(greatest, words[row]);
            }
            bounds[at] = least;
            bounds[at + 1] = greatest;
        }
    }

    private KeyExtent(long[] bounds) {
        this(bounds, checksum(bounds, 0, bounds.length));
    }

    private KeyExtent(long[] bounds, long checksum) {
        this.bounds = bounds;
        this.checksum = checksum;
    }

    /** Of keys that lie one after another, each with so many {@code words} and then a fingerprint. */
    static KeyExtent around(long[] keys, int words) {
        long[] bounds = empty(words);
        for (int key = 0; key < keys.length; key += words + 1) {
            for (int word = 0; word < words; word++) {
                bounds[2 * word] = Math.min(bounds[2 * word], keys[key + word]);
                bounds[2 * word + 1] = Math.max(bounds[2 * word + 1], keys[key + word]);
            }
        }
        return new KeyExtent(bounds);
    }

    /** One that holds every key, if the file's is missing or is not as it was found. */
    static KeyExtent of(FileRecord file) {
        KeyExtent stored =
                file.keyExtent().hasRemaining() ? read(file.keyExtent().duplicate()) : UNKNOWN;
        return stored.isIntact() ? stored : UNKNOWN;
    }

    static KeyExtent read(ByteBuffer in) {
        long[] bounds = new long[Packer.readInt(in)];
        for (int at = 0; at < bounds.length; at += 2) {
            bounds[at] = Packer.readCount(in);
            bounds[at + 1] = bounds[at] + Packer.readCount(in);
        }
        return new KeyExtent(bounds, in.getLong());
    }

    void write(Packer out) {
        out.count(bounds.length);
        for (int at = 0; at < bounds.length; at += 2) {
            out.count(bounds[at]).count(bounds[at + 1] - bounds[at]);
        }
        out.word(checksum);
    }

    boolean isIntact() {
        return checksum == checksum(bounds, 0, bounds.length);
    }

    /** Whether it holds the key whose words begin at {@code offset}. */
    boolean holds(long[] words, int offset) {
        for (int at = 0; at < bounds.length; at += 2) {
            long word = words[offset + at / 2];
            if (word < bounds[at] || word > bounds[at + 1]) {
                return false;
            }
        }
        return true;
    }

    boolean overlaps(KeyExtent other) {
        for (int at = 0; at < Math.min(bounds.length, other.bounds.length); at += 2) {
            if (other.bounds[at + 1] < bounds[at] || other.bounds[at] > bounds[at + 1]) {
                return false;
            }
        }
        return true;
    }

    /** A change of any one word changes it. */
    static long checksum(long[] words, int from, int to) {
        long sum = 1;
        for (int at = from; at < to; at++) {
            sum = Long.rotateLeft((sum ^ words[at]) * 0x9e37_79b9_7f4a_7c15L, 29);
        }
        return sum;
    }

    private static long[] empty(int words) {
        long[] bounds = new long[2 * words];
        Arrays.setAll(bounds, at -> at % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
        return bounds;
    }
}
