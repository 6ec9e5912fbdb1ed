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

    static final int MOST_BITS = 15;

    /** Its base is the place of a table for the further bits. */
    private static final int LINK = 1 << 12;

    /** So many of a word's 57 bits are left after the longest match. */
    private static final int ROOT_BITS = 9;

    private static final int ROOT_ENTRIES = 1 << ROOT_BITS;
    private static final int LINKED_ENTRIES = 1 << (MOST_BITS - ROOT_BITS);

    final int[] entries;

    /** Each symbol's entry, without its codeword's length. */
    private final int[] meanings;

    /** The symbols in the order of their codewords, after those that have none. */
    final int[] sorted;

    /** By a codeword's length, where its symbols end in {@link #sorted}. */
    final int[] ends = new int[MOST_BITS + 1];

    private HuffmanTable(int[] meanings) {
        this.meanings = meanings;
        sorted = new int[meanings.length];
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

    /** How often the code expects this symbol or a later one, from 0 to 1. */
    float share(int firstSymbol) {
        int covered = 0;
        for (int length = 1; length <= MOST_BITS; length++) {
            for (int at = ends[length - 1]; at < ends[length]; at++) {
                covered += sorted[at] >= firstSymbol ? 1 << (MOST_BITS - length) : 0;
            }
        }
        return (float) covered / (1 << MOST_BITS);
    }

    int meaning(int symbol) {
        return meanings[symbol];
    }

    /** Takes each symbol's length, and returns false unless the code is complete. */
    boolean build(byte[] lengths, int first, int count) {
        if (!sort(lengths, first, count)) {
            return false;
        }
        int length = 1;
        int codeword = 0;
        int at = ends[0];
        for (; length <= ROOT_BITS; length++, codeword *= 2) {
            // What the shorter codewords have filled is repeated for the next bit.
            System.arraycopy(entries, 0, entries, 1 << (length - 1), 1 << (length - 1));
            for (; at < ends[length]; at++, codeword++) {
                entries[Integer.reverse(codeword) >>> -length] = entry(at, length);
            }
        }
        for (int root = -1, table = ROOT_ENTRIES - LINKED_ENTRIES; length <= MOST_BITS; length++, codeword *= 2) {
            for (; at < ends[length]; at++, codeword++) {
                int bits = Integer.reverse(codeword) >>> -length;
                if (bits % ROOT_ENTRIES != root) {
                    root = bits % ROOT_ENTRIES;
                    table += LINKED_ENTRIES;
                    entries[root] = table << Short.SIZE | LINK;
                }
                int entry = entry(at, length);
                for (int index = bits / ROOT_ENTRIES; index < LINKED_ENTRIES; index += 1 << (length - ROOT_BITS)) {
                    entries[table + index] = entry;
                }
            }
        }
        return true;
    }

    /** Returns whether the codewords leave no bits unused, and none is the start of another. */
    private boolean sort(byte[] lengths, int first, int count) {
        Arrays.fill(ends, 0);
        for (int symbol = 0; symbol < count; symbol++) {
            ends[lengths[first + symbol]]++;
        }
        int covered = 0;
        for (int length = 0, start = 0; length <= MOST_BITS; length++) {
            int symbols = ends[length];
            covered += length == 0 ? 0 : symbols << (MOST_BITS - length);
            ends[length] = start;
            start += symbols;
        }
        for (int symbol = 0; symbol < count; symbol++) {
            sorted[ends[lengths[first + symbol]]++] = symbol;
        }
        return covered == 1 << MOST_BITS;
    }

    private int entry(int rank, int length) {
        return meanings[sorted[rank]] + (length << Byte.SIZE | length);
    }

    private static void putNumbers(int[] meanings, int first, int count, int least, int symbolsPerBit) {
        for (int i = 0, base = least; i < count; i++) {
            int extraBits = Math.max(0, i / symbolsPerBit - 1);
            meanings[first + i] = base << Short.SIZE | NUMBER | extraBits;
            base += 1 << extraBits;
        }
    }
}
