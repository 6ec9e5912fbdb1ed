package shardproof.format.codec;

import static shardproof.format.codec.HuffmanTable.MOST_BITS;

import java.util.Arrays;

/**
 * A block's two codes as rows of 32 entries. A row fits a vector, so one instruction looks up 32 indexes in it.
 *
 * <p>The code of literals and lengths is too large for a table by its bits. But its codewords of one length are consecutive
 * numbers, and longer ones are larger. So a search among limits finds a codeword's length, and an addition its rank.
 */
final class LaneCodes {
    static final int ROW = 32;

    /** Set in a literal's value. */
    static final int LITERAL = 1 << 15;

    /** A token of so many bits makes its lane wait. Whatever the rows cannot decode is given that many. */
    static final int WAIT_BITS = 32;

    // A limit is the largest 15 bits that start a codeword of at most some length.
    /** Three rows, filled with the limits of the lengths 4, 8 and 12. */
    static final int COARSE_LIMITS = 0;

    /** Three rows, with the limits of the length that is the index, and of the next two. */
    static final int FINE_LIMITS = COARSE_LIMITS + 3 * ROW;

    // By a codeword's length: its last literal, and what to add to a codeword for its rank among literals or lengths.
    static final int LAST_LITERALS = FINE_LIMITS + 3 * ROW;
    static final int LITERAL_RANKS = LAST_LITERALS + ROW;
    static final int LENGTH_RANKS = LITERAL_RANKS + ROW;

    // By rank. The literals take eight rows.
    static final int LENGTH_BASES = LENGTH_RANKS + ROW;
    static final int LENGTH_EXTRA_BITS = LENGTH_BASES + ROW;
    static final int LITERALS = LENGTH_EXTRA_BITS + ROW;

    /** Two rows, by the next six bits. An entry has a distance's bits in its low byte, and its symbol in the high one. */
    static final int SHORT_DISTANCES = LITERALS + 8 * ROW;

    /** Every longer codeword starts with some ones. Two more rows go by the six bits after those. */
    static final int LONG_DISTANCES = SHORT_DISTANCES + 2 * ROW;

    // Filled with the number of those ones, and with the ones themselves.
    static final int PREFIX_BITS = LONG_DISTANCES + 2 * ROW;
    static final int PREFIX = PREFIX_BITS + ROW;

    // By a distance's symbol.
    static final int DISTANCE_CODEWORD_BITS = PREFIX + ROW;
    static final int DISTANCE_BASES = DISTANCE_CODEWORD_BITS + ROW;
    static final int DISTANCE_MASKS = DISTANCE_BASES + ROW;

    private static final int INDEX_BITS = 6;

    final short[] rows = new short[DISTANCE_MASKS + ROW];

    private final short[] limits = new short[ROW];

    /** Returns the mean bits of a token that the codes imply. A token is a literal, or a length with its distance. */
    float build(HuffmanTable literals, HuffmanTable distances) {
        return buildLiterals(literals, buildDistances(distances));
    }

    private float buildLiterals(HuffmanTable code, float distanceBits) {
        float meanBits = 0;
        int at = code.ends[0];
        for (int length = 1, codeword = 0, literal = 0, rank = 0; length <= MOST_BITS; length++, codeword *= 2) {
            float bits = length * (code.ends[length] - at);
            rows[LITERAL_RANKS + length] = (short) (LITERAL + literal - codeword);
            for (; at < code.ends[length] && code.sorted[at] < 256; at++, codeword++) {
                rows[LITERALS + literal++] = (short) (LITERAL | code.sorted[at]);
            }
            rows[LAST_LITERALS + length] = (short) (codeword - 1);
            rows[LENGTH_RANKS + length] = (short) (rank - codeword);
            for (; at < code.ends[length]; at++, codeword++, rank++) {
                int meaning = code.meaning(code.sorted[at]);
                // What follows the length is shifted within 16 bits.
                boolean fits = length + HuffmanTable.bits(meaning) < Short.SIZE;
                rows[LENGTH_BASES + rank] = (short) (meaning >>> Short.SIZE);
                rows[LENGTH_EXTRA_BITS + rank] = fits ? extraBits(meaning) : WAIT_BITS;
                bits += HuffmanTable.bits(meaning) + distanceBits;
            }
            limits[length] = (short) ((codeword << (MOST_BITS - length)) - 1);
            meanBits += bits / (1 << length);
        }
        for (int row = 0; row < 3; row++) {
            fill(COARSE_LIMITS + row * ROW, limits[4 * (row + 1)]);
            System.arraycopy(limits, row, rows, FINE_LIMITS + row * ROW, MOST_BITS + 1);
        }
        return meanBits;
    }

    private float buildDistances(HuffmanTable code) {
        int covered = 0;
        for (int length = 1; length <= INDEX_BITS; length++) {
            covered += (code.ends[length] - code.ends[length - 1]) << (INDEX_BITS - length);
        }
        // The long codewords start where the short ones end. Without any, their rows take all.
        int prefixBits = covered == 2 * ROW ? 0 : Integer.numberOfLeadingZeros(~(covered << -INDEX_BITS));
        int prefix = (1 << prefixBits) - 1;
        fill(PREFIX_BITS, prefixBits);
        fill(PREFIX, prefix);
        Arrays.fill(rows, LONG_DISTANCES, LONG_DISTANCES + 2 * ROW, (short) WAIT_BITS);
        float meanBits = 0;
        for (int length = 1, codeword = 0, at = code.ends[0]; length <= MOST_BITS; length++, codeword *= 2) {
            for (; at < code.ends[length]; at++, codeword++) {
                int symbol = code.sorted[at];
                int meaning = code.meaning(symbol);
                int bits = Integer.reverse(codeword) >>> -length;
                int entry = symbol << Byte.SIZE | (length + extraBits(meaning));
                if ((bits & prefix) != prefix) {
                    spread(entry, SHORT_DISTANCES, bits, length);
                } else if (length <= prefixBits + INDEX_BITS) {
                    spread(entry, LONG_DISTANCES, bits >>> prefixBits, length - prefixBits);
                }
                rows[DISTANCE_CODEWORD_BITS + symbol] = (short) length;
                rows[DISTANCE_BASES + symbol] = (short) (meaning >>> Short.SIZE);
                rows[DISTANCE_MASKS + symbol] = (short) ((1 << HuffmanTable.bits(meaning)) - 1);
                meanBits += (float) (length + HuffmanTable.bits(meaning)) / (1 << length);
            }
        }
        return meanBits;
    }

    /** The end of a block, and the symbols that the format reserves, are left to plain code. */
    private static short extraBits(int meaning) {
        return (short) ((meaning & HuffmanTable.NUMBER) == 0 ? WAIT_BITS : HuffmanTable.bits(meaning));
    }

    private void spread(int entry, int row, int bits, int length) {
        for (int index = bits; index < 2 * ROW; index += 1 << length) {
            rows[row + index] = (short) entry;
        }
    }

    private void fill(int row, int value) {
        Arrays.fill(rows, row, row + ROW, (short) value);
    }
}
