package shardproof.format.csv;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.io.ByteStreams;
import com.google.common.io.Closeables;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.FileFormat.Compression;
import shardproof.format.codec.GzipStream;

/** A file's bytes after decompression, from its first to its last. */
final class FileText implements AutoCloseable {
    private static final int LEAST_SLICE_BYTES = 64 << 10;

    /** So many bytes of a fetched file stay in a core's cache. */
    private static final int FETCHED_SLICE_BYTES = 512 << 10;

    /** Each slice of any other file may be a request. */
    private static final int MOST_SLICE_BYTES = 4 << 20;

    /** A fault's cause is sought no further in a compressed file. */
    private static final int MOST_DRAINED_BYTES = 64 << 20;

    private final FileContent file;
    private final FileFormat.Csv format;
    private final Supplier<GzipStream> inflater;
    private @Nullable InputStream stream;
    private boolean failed;

    FileText(FileContent file, FileFormat.Csv format, Supplier<GzipStream> inflater) {
        this.inflater = inflater;
        this.file = file;
        this.format = format;
    }

    /** Returns how many bytes it has read. They are fewer than asked only at the end, by which every checksum has been tested. */
    int read(byte[] into, int offset, int most) throws FileFault {
        int done = 0;
        try {
            for (int read = 0; read >= 0 && done < most; done += Math.max(0, read)) {
                read = stream().read(into, offset + done, most - done);
            }
        } catch (IOException e) {
            if (!format.sample()) {
                throw damaged(e);
            }
        }
        return done;
    }

    /** Damage to a compressed file spoils its text before a checksum shows it, and is then the fault to report. */
    FileFault explain(FileFault fault) {
        if (failed || format.sample() || format.compression() == Compression.NONE) {
            return fault;
        }
        try {
            ByteStreams.exhaust(ByteStreams.limit(stream(), MOST_DRAINED_BYTES));
            return fault;
        } catch (IOException e) {
            return damaged(e);
        }
    }

    @Override
    public void close() {
        Closeables.closeQuietly(stream);
    }

    private InputStream stream() throws IOException {
        if (stream == null) {
            stream = switch (file.size() == 0 ? Compression.NONE : format.compression()) {
                case NONE -> new Stored(0);
                case GZIP -> new Gunzipped();
                case ZSTD -> new ZstdInputStreamNoFinalizer(new Stored(0), RecyclingBufferPool.INSTANCE);
            };
        }
        return stream;
    }

    private FileFault damaged(IOException cause) {
        failed = true;
        return FileFault.damaged(
                "its name says that %s has compressed it, but it is cut off, damaged or not compressed so (%s)",
                format.compression() == Compression.GZIP ? "gzip" : "zstd",
                cause instanceof EOFException ? "it ends early" : String.valueOf(cause.getMessage()));
    }

    private int mostSliceBytes() {
        return file.isWhole() ? FETCHED_SLICE_BYTES : MOST_SLICE_BYTES;
    }

    private abstract static class BulkStream extends InputStream {
        @Override
        public abstract int read(byte[] into, int offset, int most) throws IOException;

        @Override
        public final int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }
    }

    /** Where the fast decoder gives up, the library starts the file again. The JDK's would pass over whatever follows a sound member. */
    private final class Gunzipped extends BulkStream {
        private final GzipStream fast = inflater.get();
        private final CRC32C given = new CRC32C();
        private long givenBytes;
        private @Nullable InputStream library;

        Gunzipped() {
            fast.open(file, mostSliceBytes());
        }

        @Override
        public int read(byte[] into, int offset, int most) throws IOException {
            if (library != null) {
                return library.read(into, offset, most);
            }
            int length = fast.read(into, offset, most);
            if (length == GzipStream.GAVE_UP) {
                library = openLibrary();
                // The file's checksum will cover the library's text, and not the one that has been given.
                var again = new CheckedInputStream(ByteStreams.limit(library, givenBytes), new CRC32C());
                if (ByteStreams.exhaust(again) != givenBytes
                        || again.getChecksum().getValue() != given.getValue()) {
                    throw new IOException("two decoders disagree on it");
                }
                return library.read(into, offset, most);
            }
            if (length > 0) {
                given.update(into, offset, length);
                givenBytes += length;
            }
            return length;
        }

        /** That library passes over a header's own checksum, which the JDK's tests. */
        private InputStream openLibrary() throws IOException {
            var stored = new Stored(0);
            long[] memberStart = {0};
            return GzipCompressorInputStream.builder()
                    .setInputStream(stored)
                    .setDecompressConcatenated(true)
                    .setOnMemberStart(member -> {
                        if (member.getMetaData().getHeaderCRC()) {
                            new GZIPInputStream(new Stored(memberStart[0])).close();
                        }
                    })
                    .setOnMemberEnd(_ -> memberStart[0] = stored.position)
                    .get();
        }

        @Override
        public void close() {
            fast.close();
            Closeables.closeQuietly(library);
        }
    }

    /** It supports marks, so that a library reads no further ahead than it returns from. */
    private final class Stored extends BulkStream {
        private MemorySegment slice = MemorySegment.NULL;
        private long sliceStart;
        private long position;
        private long mark;

        Stored(long start) {
            position = start;
        }

        @Override
        public boolean markSupported() {
            return true;
        }

        @Override
        public void mark(int limit) {
            mark = position;
        }

        @Override
        public void reset() {
            position = mark;
        }

        @Override
        public int read(byte[] into, int offset, int most) {
            if (position == file.size()) {
                return -1;
            }
            if (position < sliceStart || position >= sliceStart + slice.byteSize()) {
                long wanted = Math.clamp(position, LEAST_SLICE_BYTES, mostSliceBytes());
                slice = file.slice(position, Math.min(wanted, file.size() - position));
                sliceStart = position;
            }
            int length = (int) Math.min(most, sliceStart + slice.byteSize() - position);
            MemorySegment.copy(slice, JAVA_BYTE, position - sliceStart, into, offset, length);
            position += length;
            return length;
        }
    }
}
