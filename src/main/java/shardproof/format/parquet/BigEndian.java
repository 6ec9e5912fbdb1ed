package shardproof.format.parquet;

import shardproof.row.Encoding;

/** Integers of any length in two's complement, as decimals are stored in arrays. None is empty, and slack follows each. */
final class BigEndian {
    private BigEndian() {}

    static boolean fitsLong(byte[] bytes, int offset, int length) {
        if (length <= Long.BYTES) {
            return true;
        }
        int last = offset + length - Long.BYTES;
        long sign = bytes[last] >> 7;
        long differences = 0;
        int at = offset;
        for (; last - at > Long.BYTES; at += Long.BYTES) {
            differences |= Encoding.longAt(bytes, at) ^ sign;
        }
        return (differences | (toLong(bytes, at, last - at) ^ sign)) == 0;
    }

    /** The last eight bytes, or all if there are fewer. */
    static long toLong(byte[] bytes, int offset, int length) {
        if (length >= Long.BYTES) {
            return Encoding.longAt(bytes, offset + length - Long.BYTES);
        }
        return Encoding.longAt(bytes, offset) >> (Long.SIZE - Byte.SIZE * length);
    }
}
