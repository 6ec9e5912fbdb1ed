package shardproof.format.codec;

import java.util.Arrays;

/**
 * A code of DEFLATE, looked up by the next bits. From its top, an entry has 16 bits for a literal or a number's base, four
 * for its kind, four for the codeword's length, and eight for that length with the number's extra bits.
 */
final class HuffmanTable {
    // A symbol that the format reserves has no kind.
    static final int LITERAL = 1 << 15;
    static final int NUMBER = 1 << 14;
    static final int END = 1 << 13;

    /** Its base is the place of a table for the further bits. */
    private static final int LINK = 1 << 12;

    /** So many of a word's 57 bits are left after the longest match. */
    private static final int ROOT_BITS = 9;

    private static final int ROOT_ENTRIES = 1 << ROOT_BITS;
    private static final int MOST_BITS = 15;
    private static final int LINKED_ENTRIES = 1 << (MOST_BITS - ROOT_BITS);

    final int[] entries;

    /** Each symbol's entry, without its codeword's length. */
    private final int[] meanings;

    private HuffmanTable(int[] meanings) {
        this.meanings = meanings;
        entries = new int[ROOT_ENTRIES + meanings.length / 2 * LINKED_ENTRIES];
    }

    /** For literals, the end of a block, and the lengths of matches. */
    static HuffmanTable ofLiterals() {
        int[] meanings = new int[288];
        Arrays.setAll(meanings, symbol -> symbol < 256 ? symbol << Short.SIZE | LITERAL : 0);
        meanings[256] = END;
        putNumbers(meanings, 257, 28, 3, 4);
        meanings[285] = 258 << Short.SIZE | NUMBER;
        return new HuffmanTable(meanings);
    }

    static HuffmanTable ofDistances() {
        int[] meanings = new int[32];
        putNumbers(meanings, 0, 30, 1, 2);
        return new HuffmanTable(meanings);
    }

    static int find(int[] entries, long bits) {
        return find(entries, bits, bits);
    }

    /** {@code first} needs only the {@link #ROOT_BITS}. */
    static int find(int[] entries, long first, long bits) {
        int entry = entries[(int) first & (ROOT_ENTRIES - 1)];
        return (entry & LINK) == 0
                ? entry
                : entries[(entry >>> Short.SIZE) + ((int) bits >>> ROOT_BITS & (LINKED_ENTRIES - 1))];
    }

    static int bits(int entry) {
        return entry & 0xff;
    }

    /** {@code bits} start with the entry's codeword. */
    static int value(int entry, long bits) {
        return (entry >>> Short.SIZE) + (((int) bits & ~(-1 << entry)) >>> (entry >>> Byte.SIZE));
    }

    /** Takes each symbol's length, and returns false unless the code is complete. */
    boolean build(byte[] lengths, int first, int count) {
        int[] next = new int[MOST_BITS + 2];
        for (int symbol = 0; symbol < count; symbol++) {
            next[lengths[first + symbol] + 1]++;
        }
        next[1] = 0;
        for (int length = 2; length < next.length; length++) {
            next[length] = (next[length - 1] + next[length]) << 1;
        }
        if (next[MOST_BITS + 1] != 2 << MOST_BITS) {
            return false;
        }
        Arrays.fill(entries, 0, ROOT_ENTRIES, 0);
        for (int symbol = 0, used = ROOT_ENTRIES; symbol < count; symbol++) {
            int length = lengths[first + symbol];
            int code = Integer.reverse(next[length]++) >>> -length;
            int entry = meanings[symbol] + (length << Byte.SIZE | length);
            if (length > ROOT_BITS) {
                int root = code % ROOT_ENTRIES;
                if (entries[root] == 0) {
                    entries[root] = used << Short.SIZE | LINK;
                    used += LINKED_ENTRIES;
                }
                int table = entries[root] >>> Short.SIZE;
                spread(entry, table + code / ROOT_ENTRIES, table + LINKED_ENTRIES, length - ROOT_BITS);
            } else if (length > 0) {
                spread(entry, code, ROOT_ENTRIES, length);
            }
        }
        return true;
    }

    private void spread(int entry, int from, int to, int length) {
        for (int at = from; at < to; at += 1 << length) {
            entries[at] = entry;
        }
    }

    private static void putNumbers(int[] meanings, int first, int count, int least, int symbolsPerBit) {
        for (int i = 0, base = least; i < count; i++) {
            int extraBits = Math.max(0, i / symbolsPerBit - 1);
            meanings[first + i] = base << Short.SIZE | NUMBER | extraBits;
            base += 1 << extraBits;
        }
    }
}
