package shardproof.row;

import static shardproof.row.Encoding.INT;
import static shardproof.row.Encoding.LONG;

import java.util.Arrays;
import java.util.List;

/**
 * A key in about half the bytes of its canonical encoding, for scratch. Equal keys have equal bytes, and no key begins with
 * another. A value has no tag. Its first byte gives its length, and a payload of eight bytes loses its leading zeros.
 */
public final class PackedKey {
    /** A lower first byte counts what is left of eight. A higher one is a length plus this. */
    private static final int SIZED = Long.BYTES + 1;

    /** The length follows in four bytes. */
    private static final int LONG_VALUE = 0xff;

    private static final int MOST_OVERHEAD_BYTES = 1 + Integer.BYTES + ColumnVector.HEAD_BYTES;

    private byte[] bytes = new byte[128];
    private int size;

    public void clear() {
        size = 0;
    }

    /** Valid until the next value is added. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** Appends a value that is not NULL. */
    public void add(ColumnVector values, int entry) {
        int length = values.lengths()[entry];
        if (bytes.length - size < length + MOST_OVERHEAD_BYTES) {
            bytes = Arrays.copyOf(bytes, 2 * size + length + MOST_OVERHEAD_BYTES);
        }
        if (length == Long.BYTES) {
            addWord(values.firstWords()[entry]);
        } else if (length <= ColumnVector.HEAD_BYTES) {
            addWords(length, values.firstWords()[entry], values.secondWords()[entry]);
        } else {
            addBytes(values.data(), values.offsets()[entry], length);
        }
    }

    /** Appends the canonical encoding of the key that starts at {@code offset}. */
    public static void unpack(List<Column> key, byte[] packed, int offset, Encoder out) {
        int at = offset;
        for (int column = 0; column < key.size(); column++) {
            int first = packed[at++] & 0xff;
            if (first < SIZED) {
                long word = 0;
                for (int end = at + first; at < end; at++) {
                    word = word << Byte.SIZE | (packed[at] & 0xff);
                }
                out.putWords(key.get(column).type(), Long.BYTES, word, 0);
            } else {
                int length = first == LONG_VALUE ? Encoding.intAt(packed, at) : first - SIZED;
                at += first == LONG_VALUE ? Integer.BYTES : 0;
                out.putBytes(key.get(column).type(), packed, at, length);
                at += length;
            }
        }
    }

    private void addWord(long word) {
        int zeros = Long.numberOfLeadingZeros(word) / Byte.SIZE;
        bytes[size] = (byte) (Long.BYTES - zeros);
        LONG.set(bytes, size + 1, word << (zeros * Byte.SIZE));
        size += 1 + Long.BYTES - zeros;
    }

    private void addWords(int length, long first, long second) {
        bytes[size] = (byte) (SIZED + length);
        LONG.set(bytes, size + 1, first);
        LONG.set(bytes, size + 1 + Long.BYTES, second);
        size += 1 + length;
    }

    private void addBytes(byte[] data, int offset, int length) {
        int first = Math.min(SIZED + length, LONG_VALUE);
        bytes[size++] = (byte) first;
        if (first == LONG_VALUE) {
            INT.set(bytes, size, length);
            size += Integer.BYTES;
        }
        System.arraycopy(data, offset, bytes, size, length);
        size += length;
    }
}
