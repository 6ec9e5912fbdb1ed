package shardproof.format.codec;

import java.util.Arrays;

/** One canonical Huffman code of DEFLATE. Its entries are those of {@link DeflateTokens}. */
final class HuffmanCode {
    /** Stands in the table where the next bits are too few to tell the entry. */
    static final int LONG = 1 << 6;

    private static final int MOST_BITS = 15;

    /** The entries by the next bits. */
    final int[] table;

    private final int[] meanings;
    private final boolean resolvesExtraBits;

    /** The symbols in the order of their codewords, and where those of each length end. */
    private final int[] sorted;

    private final int[] ends = new int[MOST_BITS + 2];

    /**
     * @param meanings each symbol's entry if its codeword took no bit
     * @param resolvesExtraBits whether those are added to an entry's length. Otherwise that field tells where they start.
     */
    HuffmanCode(int[] meanings, int tableBits, boolean resolvesExtraBits) {
        this.meanings = meanings;
        this.resolvesExtraBits = resolvesExtraBits;
        table = new int[1 << tableBits];
        sorted = new int[meanings.length];
    }

    /** Takes each symbol's length, and returns false unless the code is complete. */
    boolean build(byte[] lengths, int first, int count) {
        Arrays.fill(ends, 0);
        for (int symbol = 0; symbol < count; symbol++) {
            ends[lengths[first + symbol] + 1]++;
        }
        int space = 0;
        for (int length = 1; length <= MOST_BITS; length++) {
            space = 2 * space + ends[length + 1];
            ends[length + 1] += ends[length];
        }
        if (space != 1 << MOST_BITS) {
            return false;
        }
        for (int symbol = 0; symbol < count; symbol++) {
            sorted[ends[lengths[first + symbol]]++] = symbol;
        }
        fillTable();
        return true;
    }

    /** The entry for the next bits, however long its codeword is. */
    int find(int bits) {
        int entry = table[bits & (table.length - 1)];
        return entry == LONG ? search(bits) : entry;
    }

    private int search(int bits) {
        int reversed = Integer.reverse(bits);
        for (int length = 1, firstCode = 0; ; length++) {
            int at = ends[length - 1] + (reversed >>> -length) - firstCode;
            if (at < ends[length]) {
                return entry(meanings[sorted[at]], length, bits >>> length);
            }
            firstCode = 2 * (firstCode + ends[length] - ends[length - 1]);
        }
    }

    /** The table for one more bit is the last one twice, with the new codewords. */
    private void fillTable() {
        table[0] = LONG;
        for (int length = 1, code = 0; 1 << length <= table.length; length++, code *= 2) {
            System.arraycopy(table, 0, table, 1 << (length - 1), 1 << (length - 1));
            for (int at = ends[length - 1]; at < ends[length]; at++) {
                table[Integer.reverse(code++) >>> -length] = entry(meanings[sorted[at]], length, 0);
            }
        }
        for (int length = 1, code = 0; resolvesExtraBits && 1 << length <= table.length; length++, code *= 2) {
            for (int at = ends[length - 1]; at < ends[length]; at++, code++) {
                if (DeflateTokens.bits(meanings[sorted[at]]) > 0) {
                    resolve(meanings[sorted[at]], length, Integer.reverse(code) >>> -length);
                }
            }
        }
    }

    private void resolve(int meaning, int length, int codeword) {
        boolean fits = 1 << (length + DeflateTokens.bits(meaning)) <= table.length;
        for (int bits = codeword; bits < table.length; bits += 1 << length) {
            table[bits] = fits ? entry(meaning, length, bits >>> length) : LONG;
        }
    }

    private int entry(int meaning, int length, int following) {
        return meaning + length + ((resolvesExtraBits ? following & ~(-1 << meaning) : length) << DeflateTokens.LENGTH);
    }
}
