package shardproof.format.codec;
import jdk.incubator.vector.*;
import static jdk.incubator.vector.VectorOperators.*;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Turns the bits of a DEFLATE block into tokens, each a literal or a match. From its top, a token has 16 bits for its
 * distance less one or for its inverted literal, nine for its length, a spare one, and six for the bits that it took.
 */
final class DeflateTokens {
    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // Where a token's fields start.
    static final int LENGTH = 7;
    static final int DISTANCE = 16;

    // The lengths that stand for a block's end, and for a symbol that the format reserves.
    static final int END = 510;
    static final int RESERVED = 511;

    static final int LANES = Integer.getInteger("lanes",32);

    private static final int[] LITERALS = new int[288];
    private static final int[] DISTANCES = new int[32];

    static {
        Arrays.setAll(LITERALS, symbol -> symbol < 256 ? ~symbol << DISTANCE | 1 << LENGTH : RESERVED << LENGTH);
        LITERALS[256] = END << LENGTH;
        putNumbers(LITERALS, 257, 28, 3, 4, LENGTH);
        LITERALS[285] = 258 << LENGTH;
        Arrays.fill(DISTANCES, HuffmanCode.LONG);
        putNumbers(DISTANCES, 0, 30, 0, 2, DISTANCE);
    }

    /** For literals, the end of the block, and the lengths of matches. */
    final HuffmanCode literals = new HuffmanCode(LITERALS, Integer.getInteger("lb",12), true);

    final HuffmanCode distances = new HuffmanCode(DISTANCES, 10, false);

    /** For a block's header, whose symbols it gives as literals. */
    final HuffmanCode header = new HuffmanCode(LITERALS, 7, true);

    static int bits(int token) {
        return token & (HuffmanCode.LONG - 1);
    }

    static int length(int token) {
        return (token & 0xffff) >>> LENGTH;
    }

    /** At least 57 bits. */
    static long peek(byte[] input, int bit) {
        return (long) WORD.get(input, bit >>> 3) >>> (bit & 7);
    }

    int decodeOne(long bits) {
        int entry = literals.find((int) bits);
        if (entry < 0 || length(entry) >= END) {
            return entry;
        }
        int rest = (int) (bits >>> entry);
        int far = distances.find(rest);
        return (far & HuffmanCode.LONG) != 0 ? RESERVED << LENGTH | 1 : token(entry, far, rest);
    }

    /**
     * Decodes the token at each place, and notes where its lane's next one starts. A token depends only on the one that lies
     * {@link #LANES} before it, so the processor works on all lanes at once.
     */
    void decodeLanes(byte[] input, int[] places, int[] tokens, int count) {
        int[] literalTable = literals.table;
        int[] distanceTable = distances.table;
        for (int i = 0; i < count; i++) {
            int place = places[i];
            long bits = peek(input, place);
            int entry = literalTable[(int) bits & (literalTable.length - 1)];
            int rest = (int) (bits >>> entry);
            int far = distanceTable[rest & (distanceTable.length - 1)] & ~(entry >> 31);
            int token = ((entry | far) & HuffmanCode.LONG) == 0 ? token(entry, far, rest) : decodeOne(bits);
            tokens[i] = token;
            places[i + LANES] = place + bits(token);
        }
    }

    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
    final int[] indexes = new int[48];
    void decodeV(byte[] input, int[] words, int[] places, int[] tokens, int count) {
        for (int i = 0; (i = decodeW(words, places, tokens, i, count)) < count; i += 16) {
            for (int m = unusual; m != 0; m &= m - 1) {
                int at = i + Integer.numberOfTrailingZeros(m);
                tokens[at] = decodeOne(peek(input, places[at]));
                places[at + LANES] = places[at] + bits(tokens[at]);
                if (StrictInflater.TIME) StrictInflater.T3++;
            }
        }
    }
    int unusual;
    int decodeW(int[] words, int[] places, int[] tokens, int first, int count) {
        int[] literalTable = literals.table;
        int[] distanceTable = distances.table;
        int[] map = indexes;
        for (int i = first; i < count; i += 16) {
            IntVector place = IntVector.fromArray(INTS, places, i);
            place.lanewise(LSHR, 5).intoArray(map, 0);
            IntVector bits = IntVector.fromArray(INTS, words, 0, map, 0).lanewise(LSHR, place)
                .or(IntVector.fromArray(INTS, words, 1, map, 0).lanewise(LSHL, 1).lanewise(LSHL, place.not()));
            bits.and(literalTable.length - 1).intoArray(map, 0);
            IntVector entry = IntVector.fromArray(INTS, literalTable, 0, map, 0);
            IntVector rest = bits.lanewise(LSHR, entry);
            rest.and(distanceTable.length - 1).intoArray(map, 0);
            IntVector far = IntVector.fromArray(INTS, distanceTable, 0, map, 0).and(entry.lanewise(ASHR, 31).not());
            IntVector extra = rest.and(IntVector.broadcast(INTS, -1).lanewise(LSHL, far).not()).lanewise(LSHR, far.lanewise(LSHR, LENGTH));
            IntVector token = entry.add(far.and(~(RESERVED << LENGTH))).add(extra.lanewise(LSHL, DISTANCE));
            token.intoArray(tokens, i);
            IntVector taken = entry.and(127).add(far.and(127));
            place.add(taken).intoArray(places, i + LANES);
            VectorMask<Integer> odd = taken.compare(GT, 32);
            if (odd.anyTrue()) {
                unusual = (int) odd.toLong();
                return i;
            }
        }
        return count;
    }

    private static int token(int entry, int far, int rest) {
        int extra = (rest & ~(-1 << far)) >>> (far >>> LENGTH);
        return entry + (far & ~(RESERVED << LENGTH)) + (extra << DISTANCE);
    }

    private static void putNumbers(int[] meanings, int first, int count, int least, int symbolsPerBit, int field) {
        for (int i = 0, base = least; i < count; i++) {
            int extraBits = Math.max(0, i / symbolsPerBit - 1);
            meanings[first + i] = base << field | extraBits;
            base += 1 << extraBits;
        }
    }
}
