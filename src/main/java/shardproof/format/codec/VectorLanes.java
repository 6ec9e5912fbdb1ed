package shardproof.format.codec;

import static jdk.incubator.vector.ShortVector.fromArray;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.REVERSE;
import static shardproof.format.codec.LaneCodes.ROW;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decodes DEFLATE's tokens at 64 places of one block, in lanes of 16 bits. It looks everything up by permutations, since
 * gathers from memory are slow on AMD's processors.
 *
 * <p>A token is an int. Its low half has a length, or a byte and {@link LaneCodes#LITERAL}, and its high half a distance.
 * A lane that waits or has ended gives zeros, which stand for nothing.
 *
 * <p>The compiler stops inlining this class's own methods once a method has grown large, and their vectors then go to the
 * heap. So the longer methods call them only near their start. The benchmark {@code Kernels} shows such a fault.
 */
final class VectorLanes {
    static final int LANES = 64;

    /** A tile has so many tokens of each lane. */
    static final int TILE = 16;

    static final int MOST_TILES = 48;

    /** One tile more than is needed, so that the lanes' tokens do not compete for the same sets of the cache. */
    static final int LANE_INTS = (MOST_TILES + 1) * TILE;

    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;

    /** So many words of 16 bits are fetched for each lane. They last for {@link #TOKENS_A_FETCH} of 31 bits. */
    private static final int WORDS = 16;

    private static final int TOKENS_A_FETCH = 8;

    // The state has rows with an entry for each lane. These three are bits, counted from the lane's origin.
    private static final int PLACE = 0;
    private static final int LIMIT = PLACE + LANES;
    private static final int FETCHED = LIMIT + LANES;

    /** How many tiles the lane has taken part in. */
    private static final int TILES = FETCHED + LANES;

    // The next 32 bits, and how many bits the last token took or would take.
    private static final int LOW = TILES + LANES;
    private static final int HIGH = LOW + LANES;
    private static final int USED = HIGH + LANES;

    // A row for each token of a tile, and for each word of the input.
    private static final int VALUES = USED + LANES;
    private static final int DISTANCES = VALUES + TILE * LANES;
    private static final int INPUT = DISTANCES + TILE * LANES;
    private static final int HALF_UNZIPPED = INPUT + WORDS * LANES;

    // Among the tokens: the present tile by rows, and then all tiles by lanes.
    private static final int ROWS = 0;
    private static final int HALF_ZIPPED = ROWS + TILE * LANES;
    private static final int KEPT = HALF_ZIPPED + TILE * LANES;

    private static final ShortVector ZERO = ShortVector.zero(SHORTS);
    private static final ShortVector ONE = ZERO.add((short) 1);
    private static final ShortVector ONES = ZERO.not();
    private static final ShortVector EVEN = ZERO.addIndex(2);
    private static final ShortVector ODD = EVEN.add(ONE);
    private static final ShortVector PAIRS_LOW =
            ZERO.addIndex(1).lanewise(LSHR, 1).add(ZERO.addIndex(1).and(ONE).mul((short) ROW));
    private static final ShortVector PAIRS_HIGH = PAIRS_LOW.add((short) (ROW / 2));
    private static final IntVector INDEXES = IntVector.zero(INTS).addIndex(1);
    private static final IntVector ZIP_LOW =
            INDEXES.lanewise(LSHR, 1).add(INDEXES.and(1).mul(TILE));
    private static final IntVector ZIP_HIGH = ZIP_LOW.add(TILE / 2);

    final int[] tokens = new int[KEPT + LANES * LANE_INTS];

    private final short[] state = new short[HALF_UNZIPPED + WORDS * LANES];
    private final byte[] input;
    private final short[] codes;
    private int firstOrigin;
    private int laneBytes;

    VectorLanes(byte[] input, LaneCodes codes) {
        this.input = input;
        this.codes = codes.rows;
    }

    static int firstToken(int lane) {
        return KEPT + lane * LANE_INTS;
    }

    /** Puts the lanes at their origins, which are bytes of the input, with no limit. */
    void spread(int firstOrigin, int laneBytes) {
        this.firstOrigin = firstOrigin;
        this.laneBytes = laneBytes;
        Arrays.fill(state, PLACE, PLACE + LANES, (short) 0);
        Arrays.fill(state, LIMIT, LIMIT + LANES, Short.MAX_VALUE);
        Arrays.fill(state, TILES, TILES + LANES, (short) 0);
    }

    /** The bit of the input at which the lane's next token starts. */
    int place(int lane) {
        return originBit(lane) + state[PLACE + lane];
    }

    void moveTo(int lane, int bit) {
        state[PLACE + lane] = (short) (bit - originBit(lane));
    }

    /** The lane starts no token from this bit on. */
    void limit(int lane, int bit) {
        state[LIMIT + lane] = (short) (bit - originBit(lane));
    }

    int tiles(int lane) {
        return state[TILES + lane];
    }

    /** For a lane that waits, between {@link #formTokens} and {@link #keepTile}. */
    void putLastToken(int lane, int token) {
        tokens[ROWS + (TILE - 1) * LANES + lane] = token;
    }

    /** Returns how many lanes are short of their limits, and counts the next tile for each of those. */
    int countRunning() {
        int running = 0;
        for (int lane = 0; lane < LANES; lane += ROW) {
            VectorMask<Short> runs = load(state, PLACE + lane).lt(load(state, LIMIT + lane));
            load(state, TILES + lane).add(ONE, runs).intoArray(state, TILES + lane);
            running += runs.trueCount();
        }
        return running;
    }

    /** A bit for each lane that stands before a token which it cannot decode. */
    long findWaiting() {
        long waiting = 0;
        for (int lane = 0; lane < LANES; lane += ROW) {
            VectorMask<Short> runs = load(state, PLACE + lane).lt(load(state, LIMIT + lane));
            waiting |= load(state, USED + lane)
                            .compare(GE, (short) LaneCodes.WAIT_BITS)
                            .and(runs)
                            .toLong()
                    << lane;
        }
        return waiting;
    }

    void decodeTile() {
        for (int row = 0; row < TILE; row++) {
            if (row % TOKENS_A_FETCH == 0) {
                fetch();
                unzip(state, INPUT, HALF_UNZIPPED);
                unzip(state, HALF_UNZIPPED, INPUT);
            }
            peek(state);
            decodeRow(state, codes, row * LANES);
        }
    }

    /** Looks up the literals of the tile just decoded, and pairs its lengths with their distances. */
    void formTokens() {
        for (int at = 0; at < TILE * LANES; at += ROW) {
            ShortVector value = load(state, VALUES + at);
            ShortVector distance = ZERO.blend(load(state, DISTANCES + at), value.compare(GT, ZERO));
            value = value.blend(literal(codes, value), value.compare(LT, ZERO));
            PAIRS_LOW.selectFrom(value, distance).reinterpretAsInts().intoArray(tokens, ROWS + at);
            PAIRS_HIGH.selectFrom(value, distance).reinterpretAsInts().intoArray(tokens, ROWS + at + ROW / 2);
        }
    }

    /** Appends the tile's tokens to their lanes'. */
    void keepTile(int tile) {
        zip(tokens, ROWS, HALF_ZIPPED, TILE);
        zip(tokens, HALF_ZIPPED, KEPT + tile * TILE, LANE_INTS);
    }

    private int originBit(int lane) {
        return (firstOrigin + lane * laneBytes) * Byte.SIZE;
    }

    /** Copies each lane's next words, lane after lane. */
    private void fetch() {
        for (int lane = 0, origin = firstOrigin; lane < LANES; lane++, origin += laneBytes) {
            ByteVector.fromArray(ByteVector.SPECIES_256, input, origin + (state[PLACE + lane] >> 3))
                    .reinterpretAsShorts()
                    .intoArray(state, INPUT + lane * WORDS);
        }
        for (int lane = 0; lane < LANES; lane += ROW) {
            load(state, PLACE + lane).and((short) -Byte.SIZE).intoArray(state, FETCHED + lane);
        }
    }

    /** Deals the words out to four quarters, like cards. Done twice, that turns 16 words a lane into 16 rows. */
    private static void unzip(short[] state, int from, int to) {
        int quarter = WORDS * LANES / 4;
        for (int at = 0; at < quarter; at += ROW) {
            ShortVector a = load(state, from + 4 * at);
            ShortVector b = load(state, from + 4 * at + ROW);
            ShortVector c = load(state, from + 4 * at + 2 * ROW);
            ShortVector d = load(state, from + 4 * at + 3 * ROW);
            ShortVector firstEven = EVEN.selectFrom(a, b);
            ShortVector firstOdd = ODD.selectFrom(a, b);
            ShortVector secondEven = EVEN.selectFrom(c, d);
            ShortVector secondOdd = ODD.selectFrom(c, d);
            EVEN.selectFrom(firstEven, secondEven).intoArray(state, to + at);
            EVEN.selectFrom(firstOdd, secondOdd).intoArray(state, to + quarter + at);
            ODD.selectFrom(firstEven, secondEven).intoArray(state, to + 2 * quarter + at);
            ODD.selectFrom(firstOdd, secondOdd).intoArray(state, to + 3 * quarter + at);
        }
    }

    /** Takes a token from each quarter in turn. Done twice, that turns 16 rows into a vector for each lane. */
    private static void zip(int[] tokens, int from, int to, int stride) {
        int quarter = TILE * LANES / 4;
        for (int at = 0, out = to; at < quarter; at += TILE, out += 4 * stride) {
            IntVector a = IntVector.fromArray(INTS, tokens, from + at);
            IntVector b = IntVector.fromArray(INTS, tokens, from + quarter + at);
            IntVector c = IntVector.fromArray(INTS, tokens, from + 2 * quarter + at);
            IntVector d = IntVector.fromArray(INTS, tokens, from + 3 * quarter + at);
            IntVector lowEven = ZIP_LOW.selectFrom(a, c);
            IntVector highEven = ZIP_HIGH.selectFrom(a, c);
            IntVector lowOdd = ZIP_LOW.selectFrom(b, d);
            IntVector highOdd = ZIP_HIGH.selectFrom(b, d);
            ZIP_LOW.selectFrom(lowEven, lowOdd).intoArray(tokens, out);
            ZIP_HIGH.selectFrom(lowEven, lowOdd).intoArray(tokens, out + stride);
            ZIP_LOW.selectFrom(highEven, highOdd).intoArray(tokens, out + 2 * stride);
            ZIP_HIGH.selectFrom(highEven, highOdd).intoArray(tokens, out + 3 * stride);
        }
    }

    /** Finds each lane's next 32 bits. Each bit of a word's index halves the words among which its three lie. */
    private static void peek(short[] state) {
        for (int lane = 0; lane < LANES; lane += ROW) {
            ShortVector bit = load(state, PLACE + lane).sub(load(state, FETCHED + lane));
            int at = INPUT + lane;
            VectorMask<Short> skip = has(bit, 8 * Short.SIZE);
            ShortVector a8 = load(state, at + 8 * LANES);
            ShortVector a9 = load(state, at + 9 * LANES);
            ShortVector a0 = load(state, at).blend(a8, skip);
            ShortVector a1 = load(state, at + LANES).blend(a9, skip);
            ShortVector a2 = load(state, at + 2 * LANES).blend(load(state, at + 10 * LANES), skip);
            ShortVector a3 = load(state, at + 3 * LANES).blend(load(state, at + 11 * LANES), skip);
            ShortVector a4 = load(state, at + 4 * LANES).blend(load(state, at + 12 * LANES), skip);
            ShortVector a5 = load(state, at + 5 * LANES).blend(load(state, at + 13 * LANES), skip);
            ShortVector a6 = load(state, at + 6 * LANES).blend(load(state, at + 14 * LANES), skip);
            ShortVector a7 = load(state, at + 7 * LANES).blend(load(state, at + 15 * LANES), skip);
            skip = has(bit, 4 * Short.SIZE);
            ShortVector b0 = a0.blend(a4, skip);
            ShortVector b1 = a1.blend(a5, skip);
            ShortVector b2 = a2.blend(a6, skip);
            ShortVector b3 = a3.blend(a7, skip);
            ShortVector b4 = a4.blend(a8, skip);
            ShortVector b5 = a5.blend(a9, skip);
            skip = has(bit, 2 * Short.SIZE);
            ShortVector c0 = b0.blend(b2, skip);
            ShortVector c1 = b1.blend(b3, skip);
            ShortVector c2 = b2.blend(b4, skip);
            ShortVector c3 = b3.blend(b5, skip);
            skip = has(bit, Short.SIZE);
            ShortVector first = c0.blend(c1, skip);
            ShortVector second = c1.blend(c2, skip);
            ShortVector third = c2.blend(c3, skip);
            ShortVector rest = bit.not();
            first.lanewise(LSHR, bit)
                    .or(second.add(second).lanewise(LSHL, rest))
                    .intoArray(state, LOW + lane);
            second.lanewise(LSHR, bit).or(third.add(third).lanewise(LSHL, rest)).intoArray(state, HIGH + lane);
        }
    }

    /** Decodes a token in each lane. A distance is decoded after a literal too, and then dropped. */
    private static void decodeRow(short[] state, short[] codes, int row) {
        for (int lane = 0; lane < LANES; lane += ROW) {
            ShortVector low = load(state, LOW + lane);
            ShortVector high = load(state, HIGH + lane);
            ShortVector reversed = low.lanewise(REVERSE).lanewise(LSHR, 1);
            ShortVector bits = codewordBits(reversed, codes);
            ShortVector codeword = reversed.lanewise(LSHR, bits.not());
            VectorMask<Short> isMatch = codeword.compare(GT, lookUp(codes, LaneCodes.LAST_LITERALS, bits));
            ShortVector literal = codeword.add(lookUp(codes, LaneCodes.LITERAL_RANKS, bits));
            ShortVector rank = codeword.add(lookUp(codes, LaneCodes.LENGTH_RANKS, bits));
            ShortVector extraBits = lookUp(codes, LaneCodes.LENGTH_EXTRA_BITS, rank);
            ShortVector length = rank.selectFrom(fromArray(SHORTS, codes, LaneCodes.LENGTH_BASES))
                    .add(low.lanewise(LSHR, bits).lanewise(AND_NOT, ONES.lanewise(LSHL, extraBits)));
            ShortVector used = bits.add(extraBits);
            low = low.lanewise(LSHR, used).or(high.lanewise(LSHL, used.neg()));
            high = high.lanewise(LSHR, used);

            ShortVector prefix = fromArray(SHORTS, codes, LaneCodes.PREFIX);
            ShortVector ifShort = low.selectFrom(
                    fromArray(SHORTS, codes, LaneCodes.SHORT_DISTANCES),
                    fromArray(SHORTS, codes, LaneCodes.SHORT_DISTANCES + ROW));
            ShortVector ifLong = low.lanewise(LSHR, fromArray(SHORTS, codes, LaneCodes.PREFIX_BITS))
                    .selectFrom(
                            fromArray(SHORTS, codes, LaneCodes.LONG_DISTANCES),
                            fromArray(SHORTS, codes, LaneCodes.LONG_DISTANCES + ROW));
            ShortVector entry = ifShort.blend(ifLong, low.and(prefix).eq(prefix));
            used = bits.blend(used.add(entry.and((short) 0xff)), isMatch);
            ShortVector place = fromArray(SHORTS, state, PLACE + lane);
            VectorMask<Short> moves =
                    used.compare(LT, (short) LaneCodes.WAIT_BITS).and(place.lt(fromArray(SHORTS, state, LIMIT + lane)));
            place.add(used, moves).intoArray(state, PLACE + lane);
            used.intoArray(state, USED + lane);
            ZERO.blend(literal.blend(length, isMatch), moves).intoArray(state, VALUES + row + lane);

            ShortVector symbol = entry.lanewise(LSHR, Byte.SIZE);
            bits = symbol.selectFrom(fromArray(SHORTS, codes, LaneCodes.DISTANCE_CODEWORD_BITS));
            low.lanewise(LSHR, bits)
                    .or(high.lanewise(LSHL, bits.neg()))
                    .and(symbol.selectFrom(fromArray(SHORTS, codes, LaneCodes.DISTANCE_MASKS)))
                    .add(symbol.selectFrom(fromArray(SHORTS, codes, LaneCodes.DISTANCE_BASES)))
                    .intoArray(state, DISTANCES + row + lane);
        }
    }

    /** The 15 bits are reversed, so that they start with a codeword's highest. */
    private static ShortVector codewordBits(ShortVector reversed, short[] codes) {
        ShortVector least = ONE.blend((short) 5, reversed.compare(GT, load(codes, LaneCodes.COARSE_LIMITS)))
                .blend((short) 9, reversed.compare(GT, load(codes, LaneCodes.COARSE_LIMITS + ROW)))
                .blend((short) 13, reversed.compare(GT, load(codes, LaneCodes.COARSE_LIMITS + 2 * ROW)));
        return least.add(ONE, reversed.compare(GT, lookUp(codes, LaneCodes.FINE_LIMITS, least)))
                .add(ONE, reversed.compare(GT, lookUp(codes, LaneCodes.FINE_LIMITS + ROW, least)))
                .add(ONE, reversed.compare(GT, lookUp(codes, LaneCodes.FINE_LIMITS + 2 * ROW, least)));
    }

    private static ShortVector literal(short[] codes, ShortVector rank) {
        int at = LaneCodes.LITERALS;
        VectorMask<Short> odd = has(rank, 2 * ROW);
        ShortVector low = rank.selectFrom(load(codes, at), load(codes, at + ROW))
                .blend(rank.selectFrom(load(codes, at + 2 * ROW), load(codes, at + 3 * ROW)), odd);
        ShortVector high = rank.selectFrom(load(codes, at + 4 * ROW), load(codes, at + 5 * ROW))
                .blend(rank.selectFrom(load(codes, at + 6 * ROW), load(codes, at + 7 * ROW)), odd);
        return low.blend(high, has(rank, 4 * ROW));
    }

    /** An index wraps around, as does the count of a shift. */
    private static ShortVector lookUp(short[] codes, int row, ShortVector index) {
        return index.selectFrom(load(codes, row));
    }

    private static VectorMask<Short> has(ShortVector value, int bit) {
        return value.and((short) bit).compare(NE, ZERO);
    }

    private static ShortVector load(short[] array, int at) {
        return ShortVector.fromArray(SHORTS, array, at);
    }
}
