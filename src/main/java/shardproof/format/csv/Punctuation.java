package shardproof.format.csv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the bytes that shape CSV, eight at a time and without a branch on any of them. All of them are ASCII. */
final class Punctuation {
    /** A block has a bit for each of its bytes in a mask. */
    static final int BLOCK_BYTES = Long.SIZE;

    // The places of a block's masks.
    static final int QUOTES = 0;
    static final int DELIMITERS = 1;
    static final int FEEDS = 2;
    static final int RETURNS = 3;
    static final int MASKS = 4;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long LOW_BITS = 0x7f * EACH_BYTE;

    private Punctuation() {}

    /** Fills in the masks of so many blocks. */
    static void find(byte[] text, int from, int blocks, byte delimiter, long[] masks) {
        for (int block = 0; block < blocks; block++) {
            long quotes = 0;
            long delimiters = 0;
            long feeds = 0;
            long returns = 0;
            for (int at = 0; at < BLOCK_BYTES; at += Long.BYTES) {
                long word = (long) WORD.get(text, from + block * BLOCK_BYTES + at);
                quotes = quotes >>> 1 | equalBytes(word, '"');
                delimiters = delimiters >>> 1 | equalBytes(word, delimiter);
                feeds = feeds >>> 1 | equalBytes(word, '\n');
                returns = returns >>> 1 | equalBytes(word, '\r');
            }
            masks[block * MASKS + QUOTES] = transposed(quotes);
            masks[block * MASKS + DELIMITERS] = transposed(delimiters);
            masks[block * MASKS + FEEDS] = transposed(feeds);
            masks[block * MASKS + RETURNS] = returns == 0 ? 0 : transposed(returns);
        }
    }

    /** Removes a sound field's quotes in place, and returns the length of the text that then starts after the first. */
    static int unquote(byte[] text, int start, int end) {
        int from = start + 1;
        int to = end - 1;
        int out = from;
        int at = from;
        // Of the quotes so far, every odd one is dropped.
        long odd = 0;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORD.get(text, at);
            long quotes = equalBytes(word, '"') >>> 7;
            long counts = (quotes + odd) * EACH_BYTE;
            long dropped = quotes & counts;
            WORD.set(text, out, Long.compress(word, ~(dropped * 0xff)));
            out += Long.BYTES - Long.bitCount(dropped);
            odd = counts >>> 56 & 1;
        }
        for (; at < to; at++) {
            byte next = text[at];
            int quote = (((next & 0xff) ^ '"') - 1) >>> 31;
            odd ^= quote;
            text[out] = next;
            out += 1 - (quote & (int) odd);
        }
        return out - from;
    }

    /** The top bit of each byte that is this character. */
    private static long equalBytes(long word, int character) {
        return ~(((word & LOW_BITS) ^ (character * EACH_BYTE)) + LOW_BITS) & ~(word | LOW_BITS);
    }

    /** Bit j of byte i becomes bit i of byte j. */
    private static long transposed(long bits) {
        return swapped(swapped(swapped(bits, 7, 0x00aa_00aa_00aa_00aaL), 14, 0x0000_cccc_0000_ccccL), 28, 0xf0f0_f0f0L);
    }

    private static long swapped(long bits, int distance, long lower) {
        long differences = (bits ^ bits >>> distance) & lower;
        return bits ^ differences ^ differences << distance;
    }
}
