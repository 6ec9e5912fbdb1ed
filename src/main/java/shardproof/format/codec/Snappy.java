package shardproof.format.codec;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * One thread's Snappy decoder, twice as fast as the published builds of the C++ library (journal/snappy.md).
 *
 * <p>A block is a series of elements, each a literal or a copy of earlier output, and a processor cannot predict which
 * comes next. So the input is staged, a piece at a time, after the page in the output array. A literal is then a copy
 * within that array too, and {@link #decodeShort} treats both alike, without a branch. Every unusual element goes to
 * {@link #decodeOne}.
 */
sealed class Snappy permits VectorSnappy {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final byte[] NOTHING = {};

    // The kinds of element, in the two low bits of its first byte, the tag. A copy's offset has 1, 2 or 4 bytes.
    static final int LITERAL = 0;
    static final int COPY_1 = 1;
    static final int COPY_2 = 2;
    static final int COPY_4 = 3;

    /** A longer literal gives its length in the bytes after the tag. */
    static final int SHORT_LITERAL_BYTES = 60;

    /** A copy or a short literal takes and gives at most 64 bytes, and its last word may be written past them. */
    static final int ELEMENT_BYTES = 64 + Long.BYTES;

    /** The input that is staged at once. Its output must stay below 64 KiB for {@link VectorSnappy}. */
    static final int STAGE_BYTES = 2048;

    /** The most input that one stage takes, if it ends in the library's longest literal. */
    static final int SPARE_INPUT_BYTES = PageStream.HISTORY_BYTES + 2 * STAGE_BYTES;

    // Five tables by tag, in one array so that one register addresses them.
    private static final int LENGTH = 0;
    private static final int OFFSET_MASK = 256;
    private static final int OFFSET_BASE = 2 * 256;
    private static final int LITERAL_MASK = 3 * 256;
    private static final int INPUT_BYTES = 4 * 256;
    private static final int[] TAGS = new int[5 * 256];

    static {
        for (int tag = 0; tag < 256; tag++) {
            int kind = tag & 3;
            int length = kind == COPY_1 ? 4 + ((tag >> 2) & 7) : 1 + (tag >> 2);
            TAGS[LENGTH + tag] = length;
            TAGS[INPUT_BYTES + tag] = 1 + (kind == LITERAL ? length : 1 << (kind - 1));
            // Other tags get the offset 0, which stops the fast loop.
            if (kind == COPY_1 || kind == COPY_2) {
                TAGS[OFFSET_MASK + tag] = kind == COPY_1 ? 0xff : 0xffff;
                TAGS[OFFSET_BASE + tag] = kind == COPY_1 ? (tag >> 5) << Byte.SIZE : 0;
            } else if (kind == LITERAL && length <= SHORT_LITERAL_BYTES) {
                TAGS[OFFSET_BASE + tag] = ELEMENT_BYTES;
                TAGS[LITERAL_MASK + tag] = -1;
            }
        }
    }

    private MemorySegment input = MemorySegment.NULL;

    /** What a position in the stage exceeds the same byte's in the input by. */
    private int shift;

    private long workBytes;

    // The output is array[start, end), and in and out are the places of the next element in that array.
    byte[] array = NOTHING;
    int start;
    int end;
    int stageEnd;
    int in;
    int out;

    /**
     * Returns whether the block gives exactly {@code length} bytes. The output needs {@link Codecs#SLACK_BYTES} more.
     *
     * @throws IndexOutOfBoundsException if an element reaches outside the block or the output
     */
    final boolean decompress(MemorySegment block, byte[] output, int offset, int length) {
        begin(block, output, offset, offset, offset + length);
        try {
            if (readDeclaredLength() != length) {
                return false;
            }
            decode(0, Integer.MAX_VALUE);
            return out == end && consumed() == block.byteSize();
        } finally {
            letGo();
        }
    }

    /**
     * Goes on with a block until it has given {@code wanted} bytes or its part at hand runs short, and returns how many it gave.
     * That is 0 for damage, and for an element that exceeds the room or the history of a {@link PageStream}.
     *
     * @param declared the whole block's length if the part is its start, and else -1
     */
    final int decompressPiece(MemorySegment part, int declared, boolean last, byte[] output, int offset, int wanted) {
        begin(part, output, Math.max(0, offset - PageStream.HISTORY_BYTES), offset, offset + PageStream.ROOM_BYTES);
        try {
            if (declared < 0 || readDeclaredLength() == declared) {
                decode(last ? 0 : SPARE_INPUT_BYTES, offset + wanted);
            }
            return out <= end && consumed() <= part.byteSize() ? out - offset : 0;
        } catch (IndexOutOfBoundsException e) {
            return 0;
        } finally {
            letGo();
        }
    }

    /** The bytes that the last call has taken from its input. */
    final int consumed() {
        return in - shift;
    }

    /** About the output since the last call, without that of long literals, which no vector speeds up. */
    final long takeWork() {
        long work = workBytes;
        workBytes = 0;
        return work;
    }

    private void begin(MemorySegment block, byte[] output, int first, int offset, int limit) {
        input = block;
        array = output;
        start = first;
        end = limit;
        shift = 0;
        in = 0;
        out = offset;
    }

    /** An idle decoder must not keep a large page or file in memory. */
    private void letGo() {
        input = MemorySegment.NULL;
        array = NOTHING;
    }

    private void decode(int spareInput, int enough) {
        for (int left; (left = (int) input.byteSize() - consumed()) > spareInput && out < enough; ) {
            int before = out;
            stage(left);
            decodeStaged();
            workBytes += in <= stageEnd ? out - before : 0;
        }
    }

    private void stage(int left) {
        int position = consumed();
        in = end + ELEMENT_BYTES;
        shift = in - position;
        stageEnd = in + Math.min(left, STAGE_BYTES);
        MemorySegment.copy(input, JAVA_BYTE, position, array, in, stageEnd - in);
    }

    final boolean isLastStage() {
        return stageEnd - shift == input.byteSize();
    }

    /** Decodes at least one element, and goes on until about the stage's end. */
    void decodeStaged() {
        // Where elements are long, copying 32 bytes of each costs less than guessing which need it.
        int narrowBytes = (end - start) / 3 > input.byteSize() ? 0 : 2 * Long.BYTES;
        int limit = isLastStage() ? stageEnd : stageEnd - ELEMENT_BYTES;
        while (in < limit) {
            if (!decodeShort(limit, narrowBytes) && !decodeRun()) {
                decodeOne();
            }
        }
    }

    /** Returns false if it stops early, at an element that is long, overlaps its own output, or is damaged. */
    private boolean decodeShort(int limit, int narrowBytes) {
        byte[] bytes = array;
        int read = in;
        int write = out;
        int first = start;
        int last = end;
        while (read < limit) {
            int head = (int) (long) WORD.get(bytes, read);
            int tag = head & 0xff;
            int length = TAGS[LENGTH + tag];
            int offset = ((head >>> Byte.SIZE) & TAGS[OFFSET_MASK + tag]) + TAGS[OFFSET_BASE + tag];
            int from = write - offset + ((read + 1 + ELEMENT_BYTES - write) & TAGS[LITERAL_MASK + tag]);
            if (((offset - length) | (from - first) | (last - write)) < 0) {
                break;
            }
            copy16(bytes, from, write);
            if (length > narrowBytes) {
                copy16(bytes, from + 16, write + 16);
                if (length > 32) {
                    copy16(bytes, from + 32, write + 32);
                    copy16(bytes, from + 48, write + 48);
                }
            }
            write += length;
            read += TAGS[INPUT_BYTES + tag];
        }
        in = read;
        out = write;
        return read >= limit;
    }

    private static void copy16(byte[] bytes, int from, int to) {
        long first = (long) WORD.get(bytes, from);
        long second = (long) WORD.get(bytes, from + Long.BYTES);
        WORD.set(bytes, to, first);
        WORD.set(bytes, to + Long.BYTES, second);
    }

    /** Decodes the next element if it is a sound copy that overlaps its own output, and so repeats a pattern. */
    private boolean decodeRun() {
        int head = (int) (long) WORD.get(array, in);
        int tag = head & 0xff;
        int length = TAGS[LENGTH + tag];
        int offset = ((head >>> Byte.SIZE) & TAGS[OFFSET_MASK + tag]) + TAGS[OFFSET_BASE + tag];
        if (offset == 0 || offset >= length || offset > out - start || out > end) {
            return false;
        }
        if (offset >= Long.BYTES) {
            for (int done = 0; done < length; done += Long.BYTES) {
                WORD.set(array, out + done, (long) WORD.get(array, out + done - offset));
            }
        } else {
            long pattern = (long) WORD.get(array, out - offset) & ((1L << (offset * Byte.SIZE)) - 1);
            for (int filled = offset; filled < Long.BYTES; filled *= 2) {
                pattern |= pattern << (filled * Byte.SIZE);
            }
            int step = Long.BYTES - Long.BYTES % offset;
            for (int done = 0; done < length; done += step) {
                WORD.set(array, out + done, pattern);
            }
        }
        in += TAGS[INPUT_BYTES + tag];
        out += length;
        return true;
    }

    /** The plain decoder of any element, which reads the original input and writes nothing but the element's bytes. */
    final void decodeOne() {
        int tag = (int) read(1);
        int kind = tag & 3;
        long length = TAGS[LENGTH + tag];
        if (kind == LITERAL) {
            length = length > SHORT_LITERAL_BYTES ? 1 + read((int) length - SHORT_LITERAL_BYTES) : length;
            Objects.checkFromIndexSize(out, length, end);
            MemorySegment.copy(input, JAVA_BYTE, in - shift, array, out, (int) length);
            in += (int) length;
        } else {
            long offset = read(1 << (kind - 1)) + TAGS[OFFSET_BASE + tag];
            Objects.checkFromIndexSize(out, length, end);
            Objects.checkIndex(offset - 1, out - start);
            for (int at = out; at < out + length; at++) {
                array[at] = array[at - (int) offset];
            }
        }
        out += (int) length;
    }

    /** Seven bits a byte, in at most five bytes. */
    private long readDeclaredLength() {
        long length = 0;
        for (int bits = 0; bits < Integer.SIZE; bits += 7) {
            long next = read(1);
            length |= (next & 0x7f) << bits;
            if (next < 0x80) {
                return length;
            }
        }
        return -1;
    }

    /** An unsigned little-endian number. */
    private long read(int bytes) {
        long number = 0;
        for (int index = 0; index < bytes; index++) {
            number |= (input.get(JAVA_BYTE, in++ - shift) & 0xffL) << (index * Byte.SIZE);
        }
        return number;
    }
}
