package shardproof.format.codec;
import static shardproof.format.codec.DeflateTokens.WORD;
import static shardproof.format.codec.DeflateTokens.LANES;
import static shardproof.format.codec.DeflateTokens.END;
import static shardproof.format.codec.DeflateTokens.DISTANCE;
import static shardproof.format.codec.DeflateTokens.peek;
import static shardproof.format.codec.DeflateTokens.length;
import static shardproof.format.codec.DeflateTokens.bits;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One thread's decoder of DEFLATE (RFC 1951) that takes no stream which zlib refuses. libdeflate is faster, but takes some.
 * This one also declines a few sound streams, so only zlib tells whether one is damaged (journal/other-codecs.md).
 */
final class StrictInflater {
    private static final int[] HEADER_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
    private static final int STAGE_BYTES = 128 << 10;

    private static final int MOST_STEPS = Integer.getInteger("steps", 384);

    /** A lane starts about so many tokens before the end of the one before it. */
    private static final int OVERLAP = Integer.getInteger("overlap", 16);

    /** A token takes at most six bytes, and a block's header less than all lanes. */
    private static final int SPARE_BYTES = 6 * LANES * MOST_STEPS;

    private final DeflateTokens codes = new DeflateTokens();
    private final int[] places = new int[LANES * (MOST_STEPS + 1)];
    private final int[] tokens = new int[LANES * MOST_STEPS];
    private final int[] single = new int[1];
    static long T1,T2,N1,N2,N3,T3,NB; static final boolean VEC=Boolean.getBoolean("vec"), TIME=Boolean.getBoolean("time");
    private final byte[] lengths = new byte[320];

    /** A piece of the input, from {@link #stageStart} on. */
    private final byte[] stage = new byte[STAGE_BYTES + SPARE_BYTES];

    private final int[] words = new int[stage.length / 4];
    private long stageStart;

    /** The next bit in the stage. */
    private int bit;

    private int out;
    private int blockTokens;

    /** zlib ends its blocks after a fixed number of tokens. */
    private int usualTokens;

    /**
     * Returns whether the whole input gives exactly {@code length} bytes. The output needs {@link Codecs#SLACK_BYTES} more.
     *
     * @throws IndexOutOfBoundsException for some kinds of damage
     */
    boolean inflate(MemorySegment input, byte[] output, int offset, int length) {
        int end = offset + length;
        out = offset;
        usualTokens = 0;
        stageFrom(input, 0);
        for (int literal = 0; literal < 256; literal++) {
            output[end + 512 + literal] = (byte) literal;
        }
        boolean last;
        do {
            refill(input);
            last = take(1) == 1;
            boolean sound = switch (take(2)) {
                case 0 -> copyStored(input, output, end);
                case 1 -> useFixedCodes() && decodeBlock(input, output, offset, end);
                case 2 -> readCodes() && decodeBlock(input, output, offset, end);
                default -> false;
            };
            if (!sound) {
                return false;
            }
        } while (!last);
        return out == end && stageStart + Math.ceilDiv(bit, Byte.SIZE) == input.byteSize();
    }

    private void stageFrom(MemorySegment input, long firstBit) {
        stageStart = firstBit / Byte.SIZE;
        bit = (int) (firstBit % Byte.SIZE);
        int count = (int) Math.min(stage.length, input.byteSize() - stageStart);
        MemorySegment.copy(input, JAVA_BYTE, stageStart, stage, 0, count);
        java.nio.ByteBuffer.wrap(stage).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(words, 0, (count + 3) / 4);
    }

    private void refill(MemorySegment input) {
        if (bit >= STAGE_BYTES * Byte.SIZE) {
            stageFrom(input, stageStart * Byte.SIZE + bit);
        }
    }

    private int take(int count) {
        int bits = (int) peek(stage, bit) & ((1 << count) - 1);
        bit += count;
        return bits;
    }

    private boolean copyStored(MemorySegment input, byte[] output, int end) {
        take(-bit & 7);
        int length = take(Short.SIZE);
        if ((length ^ take(Short.SIZE)) != 0xffff || length > end - out) {
            return false;
        }
        long from = stageStart + bit / Byte.SIZE;
        MemorySegment.copy(input, JAVA_BYTE, from, output, out, length);
        out += length;
        bit += length * Byte.SIZE;
        return true;
    }

    private boolean useFixedCodes() {
        Arrays.fill(lengths, 0, 288, (byte) 8);
        Arrays.fill(lengths, 144, 256, (byte) 9);
        Arrays.fill(lengths, 256, 280, (byte) 7);
        Arrays.fill(lengths, 288, 320, (byte) 5);
        return codes.literals.build(lengths, 0, 288) && codes.distances.build(lengths, 288, 32);
    }

    private boolean readCodes() {
        int literalCount = 257 + take(5);
        int distanceCount = 1 + take(5);
        int headerCount = 4 + take(4);
        for (int i = 0; i < HEADER_ORDER.length; i++) {
            lengths[HEADER_ORDER[i]] = (byte) (i < headerCount ? take(3) : 0);
        }
        return literalCount <= 286
                && distanceCount <= 30
                && codes.header.build(lengths, 0, HEADER_ORDER.length)
                && readLengths(literalCount + distanceCount)
                && codes.literals.build(lengths, 0, literalCount)
                && codes.distances.build(lengths, literalCount, distanceCount);
    }

    private boolean readLengths(int count) {
        for (int at = 0, repeats; at < count; at += repeats) {
            int entry = codes.header.find((int) peek(stage, bit));
            bit += bits(entry);
            int symbol = ~entry >> DISTANCE;
            repeats = symbol < 16 ? 1 : symbol == 18 ? 11 + take(7) : 3 + take(symbol - 14);
            if (repeats > count - at) {
                return false;
            }
            Arrays.fill(lengths, at, at + repeats, symbol < 16 ? (byte) symbol : symbol == 16 ? lengths[at - 1] : 0);
        }
        return true;
    }

    private boolean decodeBlock(MemorySegment input, byte[] output, int start, int end) {
        blockTokens = 0; NB++;
        int stop = 0;
        for (int steps = 0, gap = 0; stop == 0; ) {
            int bitsBefore = bit;
            int tokensBefore = blockTokens;
            if (steps > 2 * OVERLAP) {
                stop = decodeRound(steps, gap, output, start, end);
            } else {
                for (int i = 0; i < 64 && stop == 0; i++) {
                    stop = decodeOne(output, start, end);
                }
            }
            double tokenBits = (double) (bit - bitsBefore) / (blockTokens - tokensBefore);
            refill(input);
            double left = ((input.byteSize() - stageStart) * Byte.SIZE - bit) / tokenBits;
            left = blockTokens < usualTokens ? Math.min(left, usualTokens - blockTokens) : left;
            steps = (int) Math.min(left / LANES + OVERLAP + 2, Math.min(MOST_STEPS, 2 * blockTokens));
            gap = (int) ((steps - OVERLAP) * tokenBits);
        }
        usualTokens = blockTokens;
        return length(stop) == END;
    }

    private int decodeRound(int steps, int gap, byte[] output, int start, int end) {
        for (int lane = 0; lane < LANES; lane++) {
            places[lane] = bit + lane * gap;
        }
        int count = steps * LANES;
        long t=TIME?System.nanoTime():0;
        if (VEC) codes.decodeV(stage, words, places, tokens, count); else codes.decodeLanes(stage, places, tokens, count);
        if (TIME) {T1+=System.nanoTime()-t; N1+=count;}
        int stop = 0;
        for (int lane = 0; lane < LANES; lane++) {
            for (int at = lane; at < count && stop == 0; ) {
                if (places[at] < bit) {
                    at += LANES;
                } else if (places[at] > bit) {
                    stop = decodeOne(output, start, end);
                } else {
                    t=TIME?System.nanoTime():0;
                    int next = VEC ? copyV(tokens, at, count, output, start, end) : copy(tokens, at, count, output, start, end);
                    if (TIME) {T2+=System.nanoTime()-t; N2+=(next-at)/LANES;}
                    blockTokens += (next - at) / LANES;
                    at = next;
                    bit = places[at];
                    stop = at < count ? decodeOne(output, start, end) : 0;
                }
            }
        }
        return stop;
    }

    private int decodeOne(byte[] output, int start, int end) {
        single[0] = codes.decodeOne(peek(stage, bit));
        bit += bits(single[0]);
        blockTokens++; if (TIME) N3++;
        return copy(single, 0, 1, output, start, end) == 0 ? single[0] : 0;
    }

    private int copy(int[] tokens, int first, int count, byte[] output, int start, int end) {
        int write = out;
        int literals = end + 512;
        int at = first;
        for (; at < count; at += LANES) {
            int token = tokens[at];
            int length = length(token);
            int from = write + ((literals - write) & (token >> 31)) + ~(token >> DISTANCE);
            if (((16 - length) | ((token >>> DISTANCE) + 1 - length) | (from - start) | (end - write)) >= 0) {
                long a = (long) WORD.get(output, from), b = (long) WORD.get(output, from + 8);
                WORD.set(output, write, a);
                WORD.set(output, write + 8, b);
            } else if (length >= END || from < start || write > end) {
                break;
            } else {
                int step = Math.min(write - from, Long.BYTES);
                for (int done = 0; done < length; done += step) {
                    WORD.set(output, write + done, (long) WORD.get(output, from + done));
                }
            }
            write += length;
        }
        out = write;
        return at;
    }
    private int copyV(int[] tokens, int first, int count, byte[] output, int start, int end) {
        int at = first;
        while ((at = copyW(tokens, at, count, output, start, end)) < count && copy(tokens, at, at+1, output, start, end) > at) at += LANES;
        return at;
    }
    private int copyW(int[] tokens, int first, int count, byte[] output, int start, int end) {
        int write = out;
        int literals = end + 512;
        int at = first;
        for (; at < count; at += LANES) {
            int token = tokens[at];
            int length = length(token);
            int from = write + ((literals - write) & (token >> 31)) + ~(token >> DISTANCE);
            if (length > 32 || (token >>> DISTANCE) < length || from < start || write > end) break;
            jdk.incubator.vector.ByteVector.fromArray(jdk.incubator.vector.ByteVector.SPECIES_256, output, from).intoArray(output, write);
            write += length;
        }
        out = write;
        return at;
    }
}
