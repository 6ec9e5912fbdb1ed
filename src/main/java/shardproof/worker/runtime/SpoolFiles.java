package shardproof.worker.runtime;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Mapped temporary files, for a page or a footer that is too large for a task's memory. They are reused for a while, since claiming and
 * mapping their pages costs more than the SHA-256 of what they hold.
 */
final class SpoolFiles {
    /** Linux writes pages to disk once they have been dirty for 30 seconds, so a file that ends sooner costs no I/O. */
    private static final Duration LIFETIME = Duration.ofSeconds(20);

    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);

    private final Path folder;
    private final List<Spool> idle = new ArrayList<>();

    private static final class Spool {
        final Arena arena;
        final MemorySegment bytes;
        boolean expired;

        Spool(Arena arena, MemorySegment bytes) {
            this.arena = arena;
            this.bytes = bytes;
        }

        long capacity() {
            return bytes.byteSize();
        }
    }

    SpoolFiles(Path folder) {
        this.folder = folder;
    }

    Buffers.Buffer take(long size) throws IOException {
        Optional<Spool> reused = takeIdle(size);
        Spool spool = reused.isPresent() ? reused.get() : create(size);
        return new Buffers.Buffer(spool.bytes.asSlice(0, size), () -> giveBack(spool));
    }

    /** Fails if the disk could not take a file of that size. */
    synchronized void requireRoom(long size) throws IOException {
        Files.createDirectories(folder);
        long held = idle.stream().mapToLong(Spool::capacity).sum();
        if (Files.getFileStore(folder).getUsableSpace() + held < size) {
            throw new WorkerDiskException(folder, size, "the disk is too full");
        }
    }

    /** If all are too small, they leave their room on the disk to a new one. */
    private synchronized Optional<Spool> takeIdle(long size) {
        Optional<Spool> fitting =
                idle.stream().filter(spool -> spool.capacity() >= size).min(Comparator.comparingLong(Spool::capacity));
        if (fitting.isPresent()) {
            idle.remove(fitting.get());
        } else {
            idle.forEach(spool -> spool.arena.close());
            idle.clear();
        }
        return fitting;
    }

    private synchronized void giveBack(Spool spool) {
        if (spool.expired) {
            spool.arena.close();
        } else {
            idle.add(spool);
        }
    }

    private synchronized void expire(Spool spool) {
        spool.expired = true;
        if (idle.remove(spool)) {
            spool.arena.close();
        }
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed once the spool has expired and is idle.
    private Spool create(long size) throws IOException {
        Files.createDirectories(folder);
        try (FileChannel channel =
                FileChannel.open(Files.createTempFile(folder, "input", null), READ, WRITE, DELETE_ON_CLOSE)) {
            // A mapping cannot report a full disk, so its blocks are claimed by writing them first.
            for (long at = 0; at < size; ) {
                at += channel.write(ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), size - at)), at);
            }
            Arena arena = Arena.ofShared();
            Spool spool = new Spool(arena, channel.map(FileChannel.MapMode.READ_WRITE, 0, size, arena));
            CompletableFuture.delayedExecutor(LIFETIME.toSeconds(), TimeUnit.SECONDS)
                    .execute(() -> expire(spool));
            return spool;
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            throw new WorkerDiskException(folder, size, String.valueOf(e.getMessage()));
        }
    }
}
