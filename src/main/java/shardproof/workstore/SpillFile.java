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

    public Spilled write(long[] words) throws IOException {
        buffer.copyFrom(MemorySegment.ofArray(words));
        var spilled = new Spilled(size, checksum());
        for (ByteBuffer rest = buffer.asByteBuffer(); rest.hasRemaining(); ) {
            size += channel.write(rest, size);
        }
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
