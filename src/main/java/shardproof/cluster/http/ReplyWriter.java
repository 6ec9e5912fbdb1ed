package shardproof.cluster.http;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import shardproof.common.Failures;

/**
 * Gives up on a caller that has stopped taking its reply. A paused relay keeps its connections open, and its replies would
 * hold the permits of the credentials that it speaks for.
 */
final class ReplyWriter {
    private static final Duration STALL = Duration.ofSeconds(8);
    private static final int PIECE_BYTES = 64 << 10;

    private ReplyWriter() {}

    /** Flushes, and leaves the stream open: closing would first wait for the rest of a refused body. */
    static void write(OutputStream out, byte[] reply) throws IOException {
        for (int start = 0; start < reply.length; start += PIECE_BYTES) {
            int offset = start;
            var piece = new FutureTask<>(() -> {
                out.write(reply, offset, Math.min(PIECE_BYTES, reply.length - offset));
                out.flush();
                return offset;
            });
            Thread.startVirtualThread(piece);
            try {
                piece.get(STALL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                throw Failures.unwrap(e);
            } catch (TimeoutException e) {
                throw new IOException("the caller does not take its reply", e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("this node is stopping", e);
            } finally {
                // An interrupt closes the connection's channel, which nothing else can do under a blocked write.
                piece.cancel(true);
            }
        }
    }
}
