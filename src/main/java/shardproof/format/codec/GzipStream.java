package shardproof.format.codec;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import shardproof.format.FileContent;

/**
 * Decompresses gzip files of any size a piece at a time, at about twice zlib's speed. It gives up on whatever is unusual,
 * and only a library tells whether that is damage. One thread uses it, for many files.
 */
public final class GzipStream extends StrictInflater {
    /** What {@link #read} returns after the last member, once every checksum has been tested. */
    public static final int ENDED = -1;

    public static final int GAVE_UP = -2;

    private static final ValueLayout.OfInt LITTLE_INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** A member's first four bytes, and the flag among them which says that a file's name follows its header. */
    private static final int MAGIC = 0x0008_8b1f;

    private static final int HAS_NAME = 8 << 24;
    private static final int HEADER_BYTES = 10;
    private static final int TRAILER_BYTES = 8;
    private static final int HISTORY_BYTES = 32 << 10;
    private static final int PIECE_BYTES = 128 << 10;

    /** More than one step writes. Its 4,096 bits may be 2,048 matches of 258 bytes. */
    private static final int STEP_BYTES = 520 << 10;

    /** More than one step reads. A block that is not compressed may have 64 KiB. */
    private static final int LOOK_AHEAD_BYTES = 68 << 10;

    private static final int LEAST_SLICE_BYTES = 256 << 10;
    private static final FileContent NO_FILE = FileContent.of(MemorySegment.NULL);

    private enum Next {
        MEMBER,
        BLOCK,
        TOKENS,
        TRAILER
    }

    private final CRC32 checksum = new CRC32();
    private FileContent file = NO_FILE;
    private int mostSliceBytes;
    private MemorySegment input = MemorySegment.NULL;
    private long inputStart;
    private Next next = Next.MEMBER;
    private boolean lastBlock;

    /** Of the member's text so far, modulo 2^32 as in its trailer. */
    private int memberBytes;

    /** The output before this has been read. */
    private int taken;

    public GzipStream() {
        output = new byte[HISTORY_BYTES + PIECE_BYTES + STEP_BYTES + Codecs.SLACK_BYTES];
        end = output.length - Codecs.SLACK_BYTES;
    }

    /** Begins a file that is not empty, which it fetches in growing slices of up to this size. */
    public void open(FileContent content, int sliceBytes) {
        file = content;
        mostSliceBytes = Math.max(sliceBytes, LEAST_SLICE_BYTES);
        next = Next.MEMBER;
        out = 0;
        taken = 0;
        sliceFrom(0);
    }

    public void close() {
        file = NO_FILE;
        input = MemorySegment.NULL;
    }

    /** Returns how many bytes it has read, or {@link #ENDED} or {@link #GAVE_UP}. */
    public int read(byte[] into, int offset, int most) {
        while (taken == out) {
            if (next == Next.MEMBER && nextByte() == file.size()) {
                return ENDED;
            }
            try {
                if (!decodePiece()) {
                    return GAVE_UP;
                }
            } catch (IndexOutOfBoundsException e) {
                return GAVE_UP;
            }
        }
        int length = Math.min(most, out - taken);
        System.arraycopy(output, taken, into, offset, length);
        taken += length;
        return length;
    }

    private boolean decodePiece() {
        int kept = next == Next.MEMBER ? 0 : Math.min(out, HISTORY_BYTES);
        System.arraycopy(output, out - kept, output, 0, kept);
        out = kept;
        taken = kept;
        while (next != Next.TRAILER && out < HISTORY_BYTES + PIECE_BYTES) {
            lookAhead();
            if (!step()) {
                return false;
            }
        }
        checksum.update(output, taken, out - taken);
        memberBytes += out - taken;
        // Past the end of a file that is cut off, anything has been decoded.
        return nextByte() < file.size() && (next != Next.TRAILER || takeTrailer());
    }

    private boolean step() {
        if (next == Next.MEMBER) {
            return takeHeader();
        }
        if (next == Next.BLOCK) {
            lastBlock = takeLastFlag(input);
        }
        Progress progress = next == Next.BLOCK ? beginBlock(input) : decodeSome(input);
        next = progress == Progress.GOING_ON ? Next.TOKENS : lastBlock ? Next.TRAILER : Next.BLOCK;
        return progress != Progress.DECLINED;
    }

    private boolean takeHeader() {
        long at = nextByte() - inputStart;
        int first = input.get(LITTLE_INT, at);
        at += HEADER_BYTES;
        for (boolean inName = first == (MAGIC | HAS_NAME); inName; at++) {
            inName = input.get(JAVA_BYTE, at) != 0;
        }
        skipTo(at);
        checksum.reset();
        memberBytes = 0;
        next = Next.BLOCK;
        return (first & ~HAS_NAME) == MAGIC;
    }

    private boolean takeTrailer() {
        lookAhead();
        long at = nextByte() - inputStart;
        skipTo(at + TRAILER_BYTES);
        next = Next.MEMBER;
        return input.get(LITTLE_INT, at) == (int) checksum.getValue()
                && input.get(LITTLE_INT, at + Integer.BYTES) == memberBytes;
    }

    /** The place in the file of the first byte of which no bit has been taken. */
    private long nextByte() {
        return inputStart + Math.ceilDiv(position(), Byte.SIZE);
    }

    private void skipTo(long at) {
        rewind();
        bit = Math.toIntExact(at * Byte.SIZE);
    }

    private void lookAhead() {
        long inputEnd = inputStart + input.byteSize();
        if (inputEnd < file.size() && inputEnd - nextByte() < LOOK_AHEAD_BYTES) {
            int bits = (int) (position() % Byte.SIZE);
            sliceFrom(inputStart + position() / Byte.SIZE);
            bit = bits;
        }
    }

    private void sliceFrom(long offset) {
        input = file.slice(
                offset, Math.min(file.size() - offset, Math.clamp(offset, LEAST_SLICE_BYTES, mostSliceBytes)));
        inputStart = offset;
        rewind();
    }
}
