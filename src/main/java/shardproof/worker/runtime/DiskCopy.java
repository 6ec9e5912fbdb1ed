package shardproof.worker.runtime;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import shardproof.reconcile.BlockChecksums;

/**
 * A file's copy on the worker's own disk, which takes no memory. Its failures are never the file's fault, and are
 * unchecked, so that they pass by whoever blames the file for an {@link IOException}.
 */
public final class DiskCopy implements AutoCloseable {
    private final Path folder;
    private final long size;
    private final FileChannel channel;

    public DiskCopy(Path folder, long size) {
        this.folder = folder;
        this.size = size;
        try {
            Files.createDirectories(folder);
            channel = FileChannel.open(Files.createTempFile(folder, "input", null), READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    public void write(long offset, MemorySegment bytes) {
        try {
            for (ByteBuffer rest = bytes.asByteBuffer(); rest.hasRemaining(); ) {
                channel.write(rest, offset + rest.position());
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** Reads whole blocks, on any thread, and holds them to the checksums that they had when they were {@code written}. */
    public void read(long offset, MemorySegment into, BlockChecksums written) {
        try {
            for (ByteBuffer rest = into.asByteBuffer(); rest.hasRemaining(); ) {
                if (channel.read(rest, offset + rest.position()) < 0) {
                    throw new IOException("it is shorter than it was written");
                }
            }
            if (!written.match(offset, into)) {
                throw new IOException("it gives other bytes than were written");
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** An interrupt closes the channel, and says nothing of the disk. */
    private UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException(
                cause instanceof ClosedChannelException
                        ? cause
                        : new WorkerDiskException(folder, size, String.valueOf(cause.getMessage())));
    }
}
