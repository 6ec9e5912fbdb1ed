package shardproof.format.parquet;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.row.ColumnVector;

/** Copies the parts of a file that are parsed to the heap. A small file is copied once, whole. */
final class FileWindow {
    private static final int SMALL_FILE_BYTES = 32 << 10;

    /** A larger array, for an unusual footer or header, goes with its file. */
    private static final int KEPT_BYTES = 1 << 20;

    private static final byte[] NONE = new byte[0];

    private FileContent file = FileContent.of(MemorySegment.NULL);
    private boolean small;
    private byte[] window = NONE;
    private byte[] footer = NONE;

    void open(FileContent newFile) throws FileFault {
        file = newFile;
        window = window.length > KEPT_BYTES ? NONE : window;
        footer = footer.length > KEPT_BYTES ? NONE : footer;
        small = file.isWhole() && file.size() <= SMALL_FILE_BYTES;
        if (small) {
            window = withRoom(window, SMALL_FILE_BYTES);
            copy(0, (int) file.size(), window, "");
        }
    }

    long size() {
        return file.size();
    }

    FileContent content() {
        return file;
    }

    boolean isWhole() {
        return file.isWhole();
    }

    /** A range of the file, in place. */
    MemorySegment slice(long offset, int length) throws FileFault {
        return file.slice(offset, length);
    }

    /**
     * A range of the file, valid until the next call.
     *
     * @param what names the range in a fault
     */
    Cursor read(long offset, int length, String what) throws FileFault {
        if (small) {
            return inWindow(offset, length, what);
        }
        window = withRoom(window, length);
        return copy(offset, length, window, what);
    }

    /** A range that stays valid as long as the buffer's content does. */
    Cursor read(long offset, int length, String what, Memory.Buffer buffer) throws FileFault {
        return small ? inWindow(offset, length, what) : copy(offset, length, buffer.take(length), what);
    }

    /** A range that stays valid until the next file. */
    Cursor readFooter(long offset, int length, String what) throws FileFault {
        if (small) {
            return inWindow(offset, length, what);
        }
        footer = withRoom(footer, length);
        return copy(offset, length, footer, what);
    }

    int intAt(long offset) throws FileFault {
        return read(offset, Integer.BYTES, "the file").littleEndianInt();
    }

    private Cursor inWindow(long offset, int length, String what) {
        return new Cursor(window, (int) offset, (int) offset + length, what);
    }

    private Cursor copy(long offset, int length, byte[] target, String what) throws FileFault {
        MemorySegment.copy(file.slice(offset, length), JAVA_BYTE, 0, target, 0, length);
        return new Cursor(target, 0, length, what);
    }

    private static byte[] withRoom(byte[] array, int length) throws FileFault {
        return array.length >= length + ColumnVector.SLACK_BYTES ? array : Memory.allocate(length + length / 8);
    }
}
