package shardproof.format.parquet;

import shardproof.format.FileFault;
import shardproof.format.codec.PageStream;

/**
 * A sliding window on a large page of plain arrays. DuckDB writes pages of 100 MB. Whole, each takes that much fresh memory,
 * and has left the processor's cache before its first value is hashed.
 *
 * <p>It names no fault. At anything but sound values that fit, it declines, and the page is decompressed whole after all.
 */
final class PageWindow implements AutoCloseable {
    /** A larger page gets a window of this size, of which only a batch of huge values uses more than the start. */
    static final int BYTES = 7 << 19;

    private static final int WIDE_BYTES = 4 * BYTES;
    private static final int SLIDE_BYTES = 384 << 10;

    private final PageStream stream;
    private final Whole whole;
    private final Memory.Buffer spare;
    private byte[] bytes;
    private int room = BYTES;

    /** The levels must lie in the first array, since the spare one is given up if the page is read whole after all. */
    private boolean mayWiden;

    /** The levels stay in place, up to here. */
    private int valuesStart;

    private int position;
    private int filled;
    private int droppedBytes;

    /** The checks of values overwrite their lengths, so none is handed out that the codec may still copy from. */
    private int limit;

    interface Whole {
        Cursor content() throws FileFault;
    }

    /** {@code spare} is for a batch of huge values. */
    PageWindow(PageStream stream, Whole whole, Memory.Buffer buffer, Memory.Buffer spare) throws FileFault {
        this.spare = spare;
        this.stream = stream;
        this.whole = whole;
        bytes = buffer.take(BYTES);
    }

    /** Passes the levels, which have their lengths before them as values do, and returns whether they and a value fit. */
    boolean passLevels(StoredColumn column) throws FileFault {
        boolean fit = (column.repetition() == 0 || passArray()) && (column.definition() == 0 || passArray());
        valuesStart = position;
        return fit && reach(position + 1L);
    }

    /** The page from its start, as far as it is there. */
    Cursor start() {
        return new Cursor(bytes, 0, limit, StoredPage.WHAT);
    }

    /** Returns false if it declines, and must then not be asked again. */
    boolean read(int count, StoredValues out) throws FileFault {
        if (position - valuesStart >= SLIDE_BYTES) {
            slide();
        }
        mayWiden = true;
        int first = position;
        for (int i = 0; i < count; i++) {
            int offset = position + Integer.BYTES;
            if (!passArray()) {
                position = first;
                return false;
            }
            out.offsets[i] = offset;
            out.lengths[i] = position - offset;
        }
        out.data = bytes;
        out.prefixBytes = Integer.BYTES;
        return true;
    }

    boolean isAtEnd() {
        return stream.isComplete() && position == filled;
    }

    /** The whole page, from the next value on. */
    Cursor rest() throws FileFault {
        Cursor content = whole.content();
        content.take((long) droppedBytes + position);
        return content;
    }

    @Override
    public void close() {
        stream.close();
    }

    private boolean passArray() throws FileFault {
        long start = (long) position + Integer.BYTES;
        if (start > limit && !reach(start)) {
            return false;
        }
        long end = start + Integer.toUnsignedLong(LittleEndian.intAt(bytes, position));
        position = (int) end;
        return end <= limit || reach(end);
    }

    private boolean reach(long end) throws FileFault {
        while (limit < end) {
            if (mayWiden && room == BYTES && filled > room - PageStream.ROOM_BYTES) {
                widen();
            }
            int more = stream.isComplete() || filled > room - PageStream.ROOM_BYTES ? 0 : stream.read(bytes, filled);
            if (more == 0) {
                return false;
            }
            filled += more;
            limit = stream.isComplete() ? filled : filled - PageStream.HISTORY_BYTES;
        }
        return true;
    }

    /** A page that is little larger is better read whole. */
    private void widen() throws FileFault {
        if (droppedBytes + filled + stream.missingBytes() > WIDE_BYTES) {
            byte[] wide = spare.take(WIDE_BYTES);
            System.arraycopy(bytes, 0, wide, 0, filled);
            bytes = wide;
            room = WIDE_BYTES;
        }
    }

    private void slide() {
        int distance = position - valuesStart;
        System.arraycopy(bytes, position, bytes, valuesStart, filled - position);
        droppedBytes += distance;
        position -= distance;
        filled -= distance;
        limit -= distance;
    }
}
