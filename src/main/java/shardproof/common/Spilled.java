package shardproof.common;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOError;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Bytes of the ledger that are seldom read and too many for the heap. They lie in a nameless temporary file, which the
 * JVM closes once nothing refers to it. The log and its snapshots hold the durable copy.
 */
public final class Spilled {
    private static final int MOST_HEAP_BYTES = 256;
    private static final long FILE_BYTES = 32 << 20;
    private static final Area SHARED = new Area();

    private final Supplier<byte[]> content;

    private Spilled(Supplier<byte[]> content) {
        this.content = content;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Spilled of(byte[] bytes) {
        return SHARED.put(bytes);
    }

    @JsonValue
    public byte[] bytes() {
        return content.get();
    }

    /** Files for values that live about equally long, since one value keeps a whole file. */
    public static final class Area {
        /** Not a channel, which one interrupted thread would close for all. */
        @VisibleForTesting
        @Nullable
        RandomAccessFile filling;

        public Spilled put(byte[] bytes) {
            if (bytes.length > MOST_HEAP_BYTES) {
                try {
                    return new Spilled(write(bytes));
                } catch (IOException e) {
                    // A committed entry must be applied, whatever this machine's disk says.
                    LoggerFactory.getLogger(Spilled.class)
                            .warn("Keeping {} bytes of the ledger in memory: {}", bytes.length, e.getMessage());
                }
            }
            return new Spilled(() -> bytes);
        }

        private synchronized Supplier<byte[]> write(byte[] bytes) throws IOException {
            if (filling == null || filling.length() >= FILE_BYTES) {
                Path path = Files.createTempFile("shardproof-", ".ledger");
                filling = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            RandomAccessFile file = filling;
            long offset = file.length();
            int length = bytes.length;
            HashCode checksum = Hashing.crc32c().hashBytes(bytes);
            synchronized (file) {
                file.seek(offset);
                file.write(bytes);
            }
            return () -> read(file, offset, length, checksum);
        }
    }

    private static byte[] read(RandomAccessFile file, long offset, int length, HashCode checksum) {
        try {
            byte[] bytes = new byte[length];
            synchronized (file) {
                file.seek(offset);
                file.readFully(bytes);
            }
            if (!Hashing.crc32c().hashBytes(bytes).equals(checksum)) {
                throw new IOException("it fails its checksum");
            }
            return bytes;
        } catch (IOException e) {
            // This process has lost a part of its ledger. The caller may swallow even an Error, so a node's handler,
            // which
            // ends the process, is told directly.
            var lost = new IOError(new IOException("a temporary file of the ledger cannot be read; start again", e));
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), lost);
            throw lost;
        }
    }
}
