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
sealed class StrictInflater permits LaneInflater, GzipStream {
    enum Progress {
        GOING_ON,
        BLOCK_ENDED,
        DECLINED
    }

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int[] HEADER_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
    private static final int STAGE_BYTES = 16 << 10;

    /** More than a block's header takes. */
    private static final int SPARE_BYTES = 1 << 10;

    private static final byte[] NO_OUTPUT = {};

    final HuffmanTable literals = HuffmanTable.ofLiterals();
    final HuffmanTable distances = HuffmanTable.ofDistances();
    private final byte[] lengths = new byte[320];

    /** A piece of the input, from {@link #stageStart} on. Past the input's end it holds anything. */
    final byte[] stage;

    private long stageStart;

    /** So many bytes of the stage are filled, and {@link #SPARE_BYTES} more. */
    private int stagedBytes;

    /** The next bit in the stage. */
    int bit;

    // The page lies from start to end in the output, and has been written up to out.
    byte[] output = NO_OUTPUT;
    int start;
    int out;
    int end;

    StrictInflater() {
        this(STAGE_BYTES);
    }

    StrictInflater(int mostStagedBytes) {
        stage = new byte[mostStagedBytes + SPARE_BYTES];
    }

    /** Returns whether the whole input gives exactly {@code length} bytes. The output needs {@link Codecs#SLACK_BYTES} more. */
    final boolean inflate(MemorySegment input, byte[] into, int offset, int length) {
        output = into;
        start = offset;
        out = offset;
        end = offset + length;
        rewind();
        try {
            return decodeBlocks(input);
        } catch (IndexOutOfBoundsException e) {
            return false;
        } finally {
            output = NO_OUTPUT;
        }
    }

    /** Reads only the codes of the first block. Returns false if it brings none of its own, or they are damaged. */
    final boolean readFirstCodes(MemorySegment input) {
        rewind();
        stage(input, 1);
        take(1);
        return take(2) == 2 && readCodes();
    }

    final void rewind() {
        stageStart = 0;
        stagedBytes = 0;
        bit = 0;
    }

    private boolean decodeBlocks(MemorySegment input) {
        boolean last;
        do {
            last = takeLastFlag(input);
            Progress progress = beginBlock(input);
            if ((progress == Progress.GOING_ON ? decodeBlock(input, last) : progress) != Progress.BLOCK_ENDED) {
                return false;
            }
        } while (!last);
        return out == end && Math.ceilDiv(position(), Byte.SIZE) == input.byteSize();
    }

    /** Takes a block's first bit, which says whether it is the last. */
    final boolean takeLastFlag(MemorySegment input) {
        if (bit >= stagedBytes * Byte.SIZE) {
            stage(input, 1);
        }
        return take(1) == 1;
    }

    /** Takes the rest of a block's header, and all of a block that is not compressed. */
    final Progress beginBlock(MemorySegment input) {
        return switch (take(2)) {
            case 0 -> copyStored(input) ? Progress.BLOCK_ENDED : Progress.DECLINED;
            case 1 -> useFixedCodes() ? Progress.GOING_ON : Progress.DECLINED;
            case 2 -> readCodes() ? Progress.GOING_ON : Progress.DECLINED;
            default -> Progress.DECLINED;
        };
    }

    /** The next bit in the input. */
    final long position() {
        return stageStart * Byte.SIZE + bit;
    }

    /** Fills the stage anew, from the byte of the next bit on. It throws if that lies past the input's end. */
    final void stage(MemorySegment input, int bytes) {
        stageStart += bit / Byte.SIZE;
        bit %= Byte.SIZE;
        stagedBytes = bytes;
        int count = (int) Math.min(bytes + SPARE_BYTES, input.byteSize() - stageStart);
        MemorySegment.copy(input, JAVA_BYTE, stageStart, stage, 0, count);
    }

    /** At least the next 57 bits. */
    static long peek(byte[] bytes, int bit) {
        return (long) WORD.get(bytes, bit >>> 3) >>> (bit & 7);
    }

    private int take(int count) {
        int bits = (int) peek(stage, bit) & ((1 << count) - 1);
        bit += count;
        return bits;
    }

    private boolean copyStored(MemorySegment input) {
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
            if (repeats > count - at || (symbol == 16 && at == 0)) {
                return false;
            }
            Arrays.fill(lengths, at, at + repeats, symbol < 16 ? (byte) symbol : symbol == 16 ? lengths[at - 1] : 0);
        }
        return true;
    }

    /** Decodes the rest of a block, whose codes are in {@link #literals} and {@link #distances}. */
    Progress decodeBlock(MemorySegment input, boolean last) {
        Progress progress;
        do {
            progress = decodeSome(input);
        } while (progress == Progress.GOING_ON);
        return progress;
    }

    /** The calls are short, so that the JVM compiles the loop early, and not in mid-call. */
    final Progress decodeSome(MemorySegment input) {
        if (bit >= stagedBytes * Byte.SIZE) {
            stage(input, STAGE_BYTES);
        }
        return decodeUntil(Math.min(bit + 4096, stagedBytes * Byte.SIZE));
    }

    /** Decodes the tokens that start before a bit of the stage. */
    final Progress decodeUntil(int limit) {
        byte[] bytes = stage;
        byte[] output = this.output;
        int[] literalEntries = literals.entries;
        int[] distanceEntries = distances.entries;
        int start = this.start;
        int end = this.end;
        int read = bit;
        int write = out;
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
        if (write > end) {
            return Progress.DECLINED;
        }
        return stop == 0
                ? Progress.GOING_ON
                : (stop & HuffmanTable.END) != 0 ? Progress.BLOCK_ENDED : Progress.DECLINED;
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
