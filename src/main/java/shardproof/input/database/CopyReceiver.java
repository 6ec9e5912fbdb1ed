package shardproof.input.database;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Receives a COPY's messages on a thread of its own, so that the server need not wait while rows are hashed. */
final class CopyReceiver implements AutoCloseable {
    private static final int BATCH_BYTES = 256 << 10;

    /** A batch can be one huge row, so only one waits. */
    private final BlockingQueue<List<byte[]>> batches = new ArrayBlockingQueue<>(1);

    private final Thread thread;
    private volatile @Nullable Throwable failure;

    CopyReceiver(CopyOut copy) {
        thread = Thread.ofPlatform().daemon().name("copy-receiver").start(() -> receive(copy));
    }

    /** The next messages. It is empty at the end. */
    List<byte[]> next() throws SQLException {
        List<byte[]> batch;
        try {
            batch = batches.take();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SQLException("the read was interrupted", e);
        }
        Throwable cause = failure;
        if (cause != null) {
            Throwables.throwIfUnchecked(cause);
            throw (SQLException) cause;
        }
        return batch;
    }

    /** If the COPY has not ended, the caller must abort the connection, on which the thread may be waiting. */
    @Override
    public void close() {
        thread.interrupt();
    }

    private void receive(CopyOut copy) {
        try {
            List<byte[]> batch;
            do {
                batch = nextBatch(copy);
                batches.put(batch);
            } while (!batch.isEmpty());
        } catch (InterruptedException _) {
            // Nobody wants the rest.
        }
    }

    private List<byte[]> nextBatch(CopyOut copy) {
        try {
            List<byte[]> batch = new ArrayList<>();
            for (long bytes = 0; bytes < BATCH_BYTES && copy.isActive(); ) {
                byte[] message = copy.readFromCopy();
                if (message != null) {
                    batch.add(message);
                    bytes += message.length;
                }
            }
            return batch;
        } catch (SQLException | RuntimeException | Error e) {
            failure = e;
            return List.of();
        }
    }
}
