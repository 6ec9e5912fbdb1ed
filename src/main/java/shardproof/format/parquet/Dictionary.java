package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import shardproof.format.FileFault;

/** A chunk's dictionary, left as its page stores it. Only entries of varying length take more: four bytes each. */
final class Dictionary {
    private final Memory.Buffer pageBuffer;
    private final Memory.Buffer startsBuffer;
    private byte[] page = new byte[0];

    /** For entries of varying length, where each one's length lies in the page, and then where the last one ends. */
    private byte[] starts = new byte[0];

    private Type type = Type.INT32;
    private int width;
    private int size;
    private int longest;
    private int bytes;

    Dictionary(Memory memory) {
        pageBuffer = memory.new Buffer();
        startsBuffer = memory.new Buffer();
    }

    static void expect(StoredPage header, StoredColumn column, Memory memory) {
        memory.expect(header.contentBytes);
        if (column.physical() == Type.BYTE_ARRAY) {
            memory.expect(Math.min(header.values, header.contentBytes / Integer.BYTES) * Integer.BYTES);
        }
    }

    void load(StoredPage header, StoredColumn column, StoredChunk chunk, ReadContext context) throws FileFault {
        Cursor cursor = header.content(context, chunk.codec(), pageBuffer);
        cursor.require(header.encoding() == Encoding.PLAIN || header.encoding() == Encoding.PLAIN_DICTIONARY);
        page = cursor.bytes;
        type = column.physical();
        width = column.width();
        size = header.values;
        longest = width;
        bytes = header.contentBytes;
        if (type == Type.BYTE_ARRAY) {
            findStarts(cursor);
        } else {
            cursor.take(type == Type.BOOLEAN ? Math.ceilDiv(size, Byte.SIZE) : (long) size * width);
        }
        cursor.requireEnd();
    }

    int size() {
        return size;
    }

    /** The bytes of all entries, as they are stored. */
    int bytes() {
        return bytes;
    }

    /** The bytes of the longest entry. */
    int longest() {
        return longest;
    }

    /** Lets go of arrays that the reader's memory no longer counts. */
    void release() {
        page = starts = Memory.EMPTY;
    }

    /** Reads the entries from {@code first} on, at most a batch of them, and returns how many. */
    int read(int first, StoredValues out) {
        int count = Math.min(size - first, BATCH_ROWS);
        if (width > 0) {
            out.setFixed(page, first * width, width, type == Type.INT96 || type == Type.FIXED_LEN_BYTE_ARRAY, count);
            return count;
        }
        for (int i = 0; i < count; i++) {
            out.indexes[i] = first + i;
        }
        gather(out.indexes, count, out);
        return count;
    }

    /** Looks up indexes that are all below the size. */
    void gather(int[] indexes, int count, StoredValues out) {
        switch (type) {
            case INT32, FLOAT -> gatherInts(indexes, count, out.numbers);
            case INT64, DOUBLE -> gatherLongs(indexes, count, out.numbers);
            case BYTE_ARRAY -> gatherArrays(indexes, count, out);
            case INT96, FIXED_LEN_BYTE_ARRAY -> gatherFixed(indexes, count, out);
            case BOOLEAN -> {
                for (int i = 0; i < count; i++) {
                    out.numbers[i] = page[indexes[i] / Byte.SIZE] >> (indexes[i] % Byte.SIZE) & 1;
                }
            }
        }
    }

    private void findStarts(Cursor cursor) throws FileFault {
        cursor.require(size <= cursor.remaining() / Integer.BYTES);
        starts = startsBuffer.take((size + 1) * Integer.BYTES);
        int position = 0;
        for (int i = 0, fetched = 0; i < size; i++) {
            if (position >= fetched) {
                fetched = cursor.fetchAhead(position);
            }
            LittleEndian.setInt(starts, i * Integer.BYTES, position);
            // At the page's end this reads the slack, and the check then fails whatever it finds.
            int length = LittleEndian.intAt(page, position);
            position += Integer.BYTES;
            cursor.require(length >= 0 && length <= cursor.end - position);
            position += length;
            longest = Math.max(longest, length);
        }
        LittleEndian.setInt(starts, size * Integer.BYTES, position);
        cursor.position = position;
    }

    private void gatherInts(int[] indexes, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = LittleEndian.intAt(page, indexes[i] * Integer.BYTES);
        }
    }

    private void gatherLongs(int[] indexes, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = LittleEndian.longAt(page, indexes[i] * Long.BYTES);
        }
    }

    private void gatherFixed(int[] indexes, int count, StoredValues out) {
        for (int i = 0; i < count; i++) {
            out.offsets[i] = indexes[i] * width;
        }
        Arrays.fill(out.lengths, 0, count, width);
        out.data = page;
        out.prefixBytes = 0;
    }

    private void gatherArrays(int[] indexes, int count, StoredValues out) {
        for (int i = 0; i < count; i++) {
            long startAndNext = LittleEndian.longAt(starts, indexes[i] * Integer.BYTES);
            int offset = (int) startAndNext + Integer.BYTES;
            out.offsets[i] = offset;
            out.lengths[i] = (int) (startAndNext >>> Integer.SIZE) - offset;
        }
        out.data = page;
        out.prefixBytes = Integer.BYTES;
    }
}
