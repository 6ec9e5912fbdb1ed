package shardproof.cluster.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Takes a large body onto the disk, so that it holds no share of the heap for as long as its sender takes. */
final class BodySpool {
    /** So many slow bodies of this size fit into a {@link BodyBudget} that they keep nobody out. */
    private static final int SMALL_BODY_BYTES = 4 << 20;

    /** The log shares the disk, and comes first. */
    private static final long RESERVE_BYTES = 1L << 30;

    private final Path folder;
    private final AtomicLong arrivingBytes = new AtomicLong();

    BodySpool(Path folder) {
        this.folder = folder;
    }

    /**
     * Returns the whole body from a file without a name, which closing removes. A body that is small, or for which the
     * disk has no room, is left unread, and the result is null.
     */
    @Nullable
    InputStream receive(InputStream body, long lengthBytes) throws IOException {
        if (lengthBytes <= SMALL_BODY_BYTES) {
            return null;
        }
        long neededBytes = RESERVE_BYTES + arrivingBytes.addAndGet(lengthBytes);
        try {
            return folder.toFile().getUsableSpace() < neededBytes ? null : copy(body);
        } finally {
            arrivingBytes.addAndGet(-lengthBytes);
        }
    }

    private InputStream copy(InputStream body) throws IOException {
        var file = FileChannel.open(Files.createTempFile(folder, "upload", null), READ, WRITE, DELETE_ON_CLOSE);
        try {
            body.transferTo(Channels.newOutputStream(file));
            return Channels.newInputStream(file.position(0));
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }
}
