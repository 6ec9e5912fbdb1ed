package shardproof.row;

import static shardproof.row.Encoding.intAt;
import static shardproof.row.Encoding.longAt;

/**
 * Reads a UUID as 8-4-4-4-12 hex digits, eight digits at a time. {@code UUID.fromString} would also take "1-2-3-4-5" and
 * drop digits.
 */
final class UuidText {
    private static final int LENGTH = 36;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long TOP_BITS = EACH_BYTE << 7;

    private UuidText() {}

    static void parse(byte[] text, int from, int to, ValueWriter out) {
        if (hasShape(text, from, to)) {
            long first = longAt(text, from);
            long second = twoGroups(text, from + 9);
            long third = twoGroups(text, from + 19);
            long fourth = longAt(text, from + 28);
            if ((others(first) | others(second) | others(third) | others(fourth)) == 0) {
                out.putUuid(valueOf(first) << 32 | valueOf(second), valueOf(third) << 32 | valueOf(fourth));
                return;
            }
        }
        throw InvalidValueException.of("is not a UUID of 8-4-4-4-12 hex digits");
    }

    static boolean hasShape(byte[] text, int from, int to) {
        return to - from == LENGTH
                && text[from + 8] == '-'
                && text[from + 13] == '-'
                && text[from + 18] == '-'
                && text[from + 23] == '-';
    }

    /** Four characters, and the four after the hyphen that follows them. */
    static long twoGroups(byte[] text, int at) {
        return (long) intAt(text, at) << 32 | Integer.toUnsignedLong(intAt(text, at + 5));
    }

    /** Zero if all eight characters are hex digits. */
    static long others(long characters) {
        long digits = between(characters, '0', '9') | between(characters | 0x20 * EACH_BYTE, 'a', 'f');
        return (~digits | characters) & TOP_BITS;
    }

    /** Takes eight hex digits. */
    static long valueOf(long characters) {
        long value = (characters & 0x0f * EACH_BYTE) + (characters >>> 6 & EACH_BYTE) * 9;
        value = (value | value >>> 4) & 0x00ff_00ff_00ff_00ffL;
        value = (value | value >>> 8) & 0x0000_ffff_0000_ffffL;
        return (value | value >>> 16) & 0xffff_ffffL;
    }

    /** Sets the top bit of each ASCII character that lies in the range. */
    private static long between(long characters, char lowest, char highest) {
        return (characters + (0x80 - lowest) * EACH_BYTE) & ~(characters + (0x7f - highest) * EACH_BYTE);
    }
}
