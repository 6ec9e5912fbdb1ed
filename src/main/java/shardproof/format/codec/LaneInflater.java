package shardproof.format.codec;

import static shardproof.format.codec.VectorLanes.LANES;
import static shardproof.format.codec.VectorLanes.TILE;

import java.lang.foreign.MemorySegment;

/**
 * Decodes one block in 64 lanes at once (journal/inflate-in-lanes.md). The lanes start at even steps, mostly in the middle
 * of a token, but a Huffman code soon falls into step by itself. A lane's tokens are used only from a bit at which the
 * tokens before it end, so no byte rests on a guess. Plain code decodes whatever the lanes leave out.
 */
final class LaneInflater extends StrictInflater {
    /** So many tiles are decoded and dropped while a lane falls into step. About one lane in 50 needs more. */
    private static final int LEAD_TILES = 3;

    /** Plain code finishes so many lanes sooner than a tile of all would. */
    private static final int FEW_LANES = 3;

    // Of one pass. A lane has room for a third more than its share.
    private static final int LEAST_TOKENS = 1000;
    private static final int MOST_TOKENS = LANES * VectorLanes.MOST_TILES * TILE * 3 / 4;

    /** A lane counts its bits in a short. */
    private static final int MOST_LANE_BYTES = 1536;

    /** The share of tokens that must be matches from more than 32 bytes back. */
    private static final float LEAST_FAR_SHARE = 0.25f;

    private static final int FIRST_LENGTH = 257;
    private static final int FIRST_FAR_DISTANCE = 10;

    private final LaneCodes codes = new LaneCodes();
    private final VectorLanes lanes = new VectorLanes(stage, codes);
    private final VectorTokens writer = new VectorTokens();

    /** The bit of the stage at which each lane's first token starts. */
    private final int[] starts = new int[LANES];

    /** A block's end shows only when it is reached, but zlib gives every block as many tokens. */
    private float usualTokens = 1 << 14;

    /** What {@link #readToken} has read. */
    private int token;

    LaneInflater() {
        super(LANES * MOST_LANE_BYTES);
    }

    /**
     * Whether the lanes are likely to be faster than libdeflate, by the first block's codes. They are not on literals alone,
     * whose codewords are often too alike to fall into step, or on copies that each wait for the one before.
     */
    boolean suits(MemorySegment input) {
        return readFirstCodes(input)
                && literals.share(FIRST_LENGTH) * distances.share(FIRST_FAR_DISTANCE) >= LEAST_FAR_SHARE;
    }

    @Override
    Progress decodeBlock(MemorySegment input, boolean last) {
        float tokenBits = codes.build(literals, distances);
        long first = position();
        float done = 0;
        Progress progress;
        do {
            float left = (input.byteSize() * Byte.SIZE - position()) / tokenBits;
            float expected = last ? left : Math.min(left, Math.max(1.03f * usualTokens - done, done / 5));
            progress = expected < LEAST_TOKENS ? decodeSome(input) : decodePass(input, expected, tokenBits);
            done = (position() - first) / tokenBits;
        } while (progress == Progress.GOING_ON);
        if (!last) {
            usualTokens = done;
        }
        return progress;
    }

    private Progress decodePass(MemorySegment input, float expectedTokens, float tokenBits) {
        float laneTokens = expectedTokens / (float) Math.ceil(expectedTokens / MOST_TOKENS) / LANES;
        int laneBytes = Math.min(MOST_LANE_BYTES, (int) (laneTokens * tokenBits / Byte.SIZE) + 1);
        int stop = LANES * laneBytes * Byte.SIZE;
        stage(input, LANES * laneBytes);
        startLanes(laneBytes, Math.min(laneBytes, (int) (LEAD_TILES * TILE * tokenBits / Byte.SIZE)), stop);
        int tiles = 0;
        for (; tiles < VectorLanes.MOST_TILES && lanes.countRunning() > FEW_LANES; tiles++) {
            lanes.decodeTile();
            lanes.formTokens();
            helpWaitingLanes();
            lanes.keepTile(tiles);
        }
        Progress progress = Progress.GOING_ON;
        for (int lane = 0; lane < LANES && progress == Progress.GOING_ON; lane++) {
            progress = join(lane, Math.min(lanes.tiles(lane), tiles) * TILE);
        }
        return progress == Progress.GOING_ON ? decodeUntil(stop) : progress;
    }

    /** Each lane is to run until it reaches the next one's start. The first starts at the true place. */
    private void startLanes(int laneBytes, int leadBytes, int stop) {
        lanes.spread(-leadBytes, laneBytes);
        lanes.moveTo(0, bit);
        for (int tile = 0; tile < LEAD_TILES; tile++) {
            lanes.decodeTile();
        }
        lanes.moveTo(0, bit);
        for (int lane = LANES - 1, limit = stop; lane >= 0; lane--) {
            lanes.limit(lane, limit);
            limit = lanes.place(lane);
            starts[lane] = limit;
        }
    }

    /** A lane waits at a token that is rare or long. It ends at what is no token, which only the true path can judge. */
    private void helpWaitingLanes() {
        for (long waiting = lanes.findWaiting(); waiting != 0; waiting &= waiting - 1) {
            int lane = Long.numberOfTrailingZeros(waiting);
            int at = lanes.place(lane);
            int bits = readToken(at);
            if (bits == 0) {
                lanes.limit(lane, at);
            } else {
                lanes.putLastToken(lane, token);
                lanes.moveTo(lane, at + bits);
            }
        }
    }

    /** Follows the true path and the lane's until they meet, which is mostly at once, and writes the lane's tokens from there. */
    private Progress join(int lane, int count) {
        int[] tokens = lanes.tokens;
        int from = VectorLanes.firstToken(lane);
        int reached = lanes.place(lane);
        int at = starts[lane];
        for (int next = from; at != bit && at < reached; ) {
            if (bit < at) {
                Progress progress = decodeUntil(at);
                if (progress != Progress.GOING_ON) {
                    return progress;
                }
            } else {
                at += readToken(at);
                while (tokens[next] == 0) {
                    next++;
                }
                tokens[next++] = 0;
            }
        }
        if (at == bit) {
            out = writer.write(tokens, from, count, output, start, out, end);
            bit = reached;
        }
        return out < 0 ? Progress.DECLINED : Progress.GOING_ON;
    }

    /** Returns the token's bits, or 0 at the block's end or a reserved symbol. */
    private int readToken(int at) {
        long bits = peek(stage, at);
        int entry = HuffmanTable.find(literals.entries, bits);
        if ((entry & HuffmanTable.LITERAL) != 0) {
            token = LaneCodes.LITERAL | entry >>> Short.SIZE;
            return HuffmanTable.bits(entry);
        }
        long rest = bits >>> entry;
        int far = HuffmanTable.find(distances.entries, rest);
        token = HuffmanTable.value(far, rest) << Short.SIZE | HuffmanTable.value(entry, bits);
        return (entry & far & HuffmanTable.NUMBER) == 0 ? 0 : HuffmanTable.bits(entry) + HuffmanTable.bits(far);
    }
}
