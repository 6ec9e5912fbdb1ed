package shardproof.workstore;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** A temporary file of equally long arrays of words, which one thread writes only to read them again. */
public final class SpillFile implements AutoCloseable {
    /** A channel copies what it is given at once to memory outside the heap, and keeps that memory. */
    private static final int WRITE_BYTES = 256 << 10;

    private final Path folder;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final MemorySegment buffer;
    private long size;

    /** Where an array lies. */
    public record Spilled(long offset, long checksum) {}

    public SpillFile(Path folder, int arrayWords) throws IOException {
        this.folder = folder;
        channel = newChannel(folder);
        buffer = arena.allocate(JAVA_LONG, arrayWords);
    }

    /** Opens a file that leaves nothing behind. */
    static FileChannel newChannel(Path folder) throws IOException {
        Files.createDirectories(folder);
        return FileChannel.open(Files.createTempFile(folder, "draft", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    /** The system's own message names no path, and an operator would take it for one about the work store. */
    static void write(FileChannel to, ByteBuffer bytes, Path folder) throws IOException {
        try {
            for (int at = bytes.position(); at < bytes.limit(); ) {
                at += to.write(bytes.slice(at, Math.min(WRITE_BYTES, bytes.limit() - at)));
            }
        } catch (IOException e) {
            throw new IOException(folder + ": cannot take a worker's temporary file: " + e.getMessage(), e);
        }
    }

    public Spilled write(long[] words) throws IOException {
        buffer.copyFrom(MemorySegment.ofArray(words));
        var spilled = new Spilled(size, checksum());
        write(channel, buffer.asByteBuffer(), folder);
        size += buffer.byteSize();
        return spilled;
    }

    public void read(Spilled spilled, long[] into) throws IOException {
        for (ByteBuffer rest = buffer.asByteBuffer(); rest.hasRemaining(); ) {
            if (channel.read(rest, spilled.offset + rest.position()) < 0) {
                throw new EOFException(folder + ": a temporary file is shorter than it was written");
            }
        }
        if (checksum() != spilled.checksum) {
            throw new IOException(folder + ": a temporary file gives other bytes than were written");
        }
        MemorySegment.ofArray(into).copyFrom(buffer);
    }

    @Override
    public void close() throws IOException {
        arena.close();
        channel.close();
    }

    private long checksum() {
        var crc = new CRC32C();
        crc.update(buffer.asByteBuffer());
        return crc.getValue();
    }
}
