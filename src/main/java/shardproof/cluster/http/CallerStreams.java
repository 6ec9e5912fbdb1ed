package shardproof.cluster.http;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import shardproof.common.Failures;

/**
 * Gives up on a caller that has stopped sending its request, or taking its reply. A paused machine keeps its connections
 * open, and its exchanges would hold permits that others need.
 */
final class CallerStreams {
    private static final Duration STALL = Duration.ofSeconds(8);
    private static final int PIECE_BYTES = 64 << 10;

    private CallerStreams() {}

    static InputStream body(InputStream in) {
        // The buffer also keeps reads of single bytes from reaching the stream below it.
        return new BufferedInputStream(new FilterInputStream(in) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return unlessStalled(() -> in.read(into, offset, length));
            }
        });
    }

    /** Flushes, and leaves the stream open: closing would first wait for the rest of a refused body. */
    static void write(OutputStream out, byte[] reply) throws IOException {
        for (int start = 0; start < reply.length; start += PIECE_BYTES) {
            int offset = start;
            var _ = unlessStalled(() -> {
                out.write(reply, offset, Math.min(PIECE_BYTES, reply.length - offset));
                out.flush();
                return offset;
            });
        }
    }

    private static int unlessStalled(Callable<Integer> transfer) throws IOException {
        var piece = new FutureTask<>(transfer);
        Thread.startVirtualThread(piece);
        try {
            return piece.get(STALL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw Failures.unwrap(e);
        } catch (TimeoutException e) {
            throw new IOException("the caller has stalled", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("this node is stopping", e);
        } finally {
            // An interrupt closes the connection's channel, which nothing else can do under a blocked transfer.
            piece.cancel(true);
        }
    }
}
