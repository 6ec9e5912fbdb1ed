package shardproof.format.codec;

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
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int[] HEADER_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
    private static final int STAGE_BYTES = 16 << 10;

    /** More than a block's header takes. */
    private static final int SPARE_BYTES = 1 << 10;

    private final HuffmanTable literals = HuffmanTable.ofLiterals();
    private final HuffmanTable distances = HuffmanTable.ofDistances();
    private final byte[] lengths = new byte[320];

    /** A piece of the input, from {@link #stageStart} on. */
    private final byte[] stage = new byte[STAGE_BYTES + SPARE_BYTES];

    private long stageStart;

    /** The next bit in the stage. */
    private int bit;

    private int out;

    /** Returns whether the whole input gives exactly {@code length} bytes. The output needs {@link Codecs#SLACK_BYTES} more. */
    boolean inflate(MemorySegment input, byte[] output, int offset, int length) {
        try {
            return decodeBlocks(input, output, offset, length);
        } catch (IndexOutOfBoundsException e) {
            return false;
        }
    }

    private boolean decodeBlocks(MemorySegment input, byte[] output, int offset, int length) {
        int end = offset + length;
        out = offset;
        stageFrom(input, 0);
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
    }

    private void refill(MemorySegment input) {
        if (bit >= STAGE_BYTES * Byte.SIZE) {
            stageFrom(input, stageStart * Byte.SIZE + bit);
        }
    }

    /** At least the next 57 bits. */
    private static long peek(byte[] bytes, int bit) {
        return (long) WORD.get(bytes, bit >>> 3) >>> (bit & 7);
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
        return literals.build(lengths, 0, 288) && distances.build(lengths, 288, 32);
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
                && literals.build(lengths, 0, HEADER_ORDER.length)
                && readLengths(literalCount + distanceCount)
                && literals.build(lengths, 0, literalCount)
                && distances.build(lengths, literalCount, distanceCount);
    }

    /** The header's own code is in {@link #literals} meanwhile. */
    private boolean readLengths(int count) {
        for (int at = 0, repeats; at < count; at += repeats) {
            int entry = HuffmanTable.find(literals.entries, peek(stage, bit));
            bit += HuffmanTable.bits(entry);
            int symbol = entry >>> Short.SIZE;
            repeats = symbol < 16 ? 1 : symbol == 18 ? 11 + take(7) : 3 + take(symbol - 14);
            if (repeats > count - at) {
                return false;
            }
            Arrays.fill(lengths, at, at + repeats, symbol < 16 ? (byte) symbol : symbol == 16 ? lengths[at - 1] : 0);
        }
        return true;
    }

    private boolean decodeBlock(MemorySegment input, byte[] output, int start, int end) {
        int stop = 0;
        while (stop == 0 && out <= end) {
            refill(input);
            stop = decodeSome(output, start, end);
        }
        return (stop & HuffmanTable.END) != 0;
    }

    /** Returns 0 if the block goes on. The calls are short, so that the JVM compiles this early, and not in mid-call. */
    private int decodeSome(byte[] output, int start, int end) {
        byte[] bytes = stage;
        int[] literalEntries = literals.entries;
        int[] distanceEntries = distances.entries;
        int read = bit;
        int write = out;
        int limit = Math.min(read + 4096, STAGE_BYTES * Byte.SIZE);
        int stop = 0;
        long bits = peek(bytes, read);
        int entry = HuffmanTable.find(literalEntries, bits);
        while (((read - limit) & (write - end - 1)) < 0) {
            // The next entry comes from the bits that are left, so that it need not wait for their refill.
            long rest = bits >>> entry;
            read += HuffmanTable.bits(entry);
            if ((entry & HuffmanTable.LITERAL) != 0) {
                output[write++] = (byte) (entry >>> Short.SIZE);
            } else {
                int far = HuffmanTable.find(distanceEntries, rest);
                int length = HuffmanTable.value(entry, bits);
                int from = write - HuffmanTable.value(far, rest);
                if ((entry & far & HuffmanTable.NUMBER) == 0 || from < start) {
                    stop = entry;
                    break;
                }
                read += HuffmanTable.bits(far);
                rest >>>= far;
                WORD.set(output, write, (long) WORD.get(output, from));
                WORD.set(output, write + Long.BYTES, (long) WORD.get(output, from + Long.BYTES));
                if (length > 2 * Long.BYTES || write - from < Long.BYTES) {
                    copy(output, from, write, length);
                }
                write += length;
            }
            bits = peek(bytes, read);
            entry = HuffmanTable.find(literalEntries, rest, bits);
        }
        bit = read;
        out = write;
        return stop;
    }

    /** Of each word, only the bytes before the overlap count, so a short pattern is doubled until it fills one. */
    private static void copy(byte[] output, int from, int to, int length) {
        for (int at = to, distance = to - from; at < to + length; ) {
            WORD.set(output, at, (long) WORD.get(output, at - distance));
            at += Math.min(distance, Long.BYTES);
            distance *= distance < Long.BYTES ? 2 : 1;
        }
    }
}
