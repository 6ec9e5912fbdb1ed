package shardproof.format.codec;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.io.Closeables;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileContent;

/** Decompresses one page a piece at a time. It gives up on whatever is unusual, and only {@link Codecs} tells whether that is damage. */
public final class PageStream implements AutoCloseable {
    /** So many bytes before a piece must be as the last pieces left them. The Snappy library refers no further back. */
    public static final int HISTORY_BYTES = 64 << 10;

    /** The room that a piece needs, besides {@link Codecs#SLACK_BYTES}. */
    public static final int ROOM_BYTES = 4 * HISTORY_BYTES;

    private static final int PIECE_BYTES = 2 * HISTORY_BYTES;

    /** Of stored bytes. With the blocks around it, a part fits a buffer of 256 KiB. */
    private static final int PART_BYTES = 224 << 10;

    private static final int LEAST_ZSTD_BYTES = 12 << 20;

    private final Codecs codecs;
    private final CompressionCodec codec;
    private final FileContent file;
    private final long start;
    private final long end;
    private long position;
    private long partEnd;
    private int missingBytes;
    private @Nullable InputStream stream;

    public PageStream(Codecs codecs, CompressionCodec codec, FileContent file, long start, long end, int contentBytes) {
        this.codecs = codecs;
        this.codec = codec;
        this.file = file;
        this.start = start;
        this.end = end;
        position = start;
        missingBytes = contentBytes;
    }

    /** zstd keeps a window of its own and copies from it, which takes a fifth longer. */
    public static boolean suits(CompressionCodec codec, int contentBytes) {
        return codec == CompressionCodec.SNAPPY
                || codec == CompressionCodec.UNCOMPRESSED
                || (codec == CompressionCodec.ZSTD && contentBytes > LEAST_ZSTD_BYTES);
    }

    public int missingBytes() {
        return missingBytes;
    }

    /** Whether all stored bytes have given exactly the page's content. */
    public boolean isComplete() {
        return missingBytes == 0;
    }

    /** Returns the length of the next piece, or 0 if it gives up. */
    public int read(byte[] output, int offset) {
        int length = codec == CompressionCodec.SNAPPY ? readSnappy(output, offset) : readStream(output, offset);
        missingBytes -= length;
        return length;
    }

    @Override
    public void close() {
        Closeables.closeQuietly(stream);
    }

    private int readSnappy(byte[] output, int offset) {
        if (partEnd - position <= Snappy.SPARE_INPUT_BYTES) {
            partEnd = Math.min(end, position + PART_BYTES);
        }
        MemorySegment input = file.slice(position, partEnd - position);
        Snappy snappy = codecs.snappy();
        int length = snappy.decompressPiece(
                input, position == start ? missingBytes : -1, partEnd == end, output, offset, PIECE_BYTES);
        position += snappy.consumed();
        return length < missingBytes || (length == missingBytes && position == end) ? length : 0;
    }

    private int readStream(byte[] output, int offset) {
        try {
            if (stream == null) {
                stream = codec == CompressionCodec.ZSTD
                        ? new ZstdInputStreamNoFinalizer(new Stored(), RecyclingBufferPool.INSTANCE)
                        : new Stored();
            }
            int length = stream.readNBytes(output, offset, Math.min(PIECE_BYTES, missingBytes));
            return length < missingBytes || stream.read() < 0 ? length : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    private final class Stored extends InputStream {
        @Override
        public int read() {
            return position == end ? -1 : file.slice(position++, 1).get(JAVA_BYTE, 0) & 0xff;
        }

        @Override
        public int read(byte[] into, int offset, int most) {
            if (position == end) {
                return -1;
            }
            int length = (int) Math.min(most, end - position);
            MemorySegment.copy(file.slice(position, length), JAVA_BYTE, 0, into, offset, length);
            position += length;
            return length;
        }
    }
}
