package shardproof.store.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import shardproof.store.Latency;
import shardproof.store.s3.AdaptiveLimiter.Load;
import shardproof.store.s3.HttpTransport.Exchange;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;

/**
 * Sends a request, and again on another connection if it stays silent for too long. The first goes on meanwhile. A hedge
 * counts only if it succeeds sooner, so every error and deadline is the first one's.
 */
final class HedgedRequest {
    /** One at a time. Where some requests fail or stall, so do some hedges. */
    private static final int MOST_HEDGES = 2;

    private final Hedging hedging;
    private final Latency.Kind kind;
    private final Sender sender;
    private final @Nullable SharedSink sink;
    private int hedges;

    interface Sender {
        Exchange start(@Nullable Sink sink) throws IOException;
    }

    HedgedRequest(Hedging hedging, Latency.Kind kind, @Nullable Sink sink, Sender sender) {
        this.hedging = hedging;
        this.kind = kind;
        this.sender = sender;
        this.sink = sink == null ? null : new SharedSink(sink);
    }

    /**
     * Returns an answer of any status.
     *
     * @param grace how much longer than usual it may be silent; null if it must not be hedged
     */
    Response run(@Nullable Duration grace) throws IOException {
        Exchange first = start();
        try {
            Response won = null;
            while (won == null
                    && grace != null
                    && hedges < MOST_HEDGES
                    && awaitSilence(first, first.ended(), grace, hedging::begin)) {
                won = race(first, grace);
            }
            Response response = won != null ? won : first.finish();
            if (response.isSuccess()) {
                first.close();
                Duration silence = first.longestSilence();
                hedging.record(kind, won == null ? first.answerWait() : silence, silence, hedges > 0);
            } else if (sink != null && sink.hasBegun()) {
                // The caller would send the same request again, into a sink that is no longer empty.
                throw new RetryableException("S3 answered " + response.status());
            }
            return response;
        } catch (RetryableException.TimedOut e) {
            hedging.record(kind, first.longestSilence(), first.longestSilence(), hedges > 0);
            throw e;
        } finally {
            first.close();
        }
    }

    /** Returns false once {@code ended} completes, and true once the exchange is late and {@code mayGoOn} agrees. */
    private boolean awaitSilence(Exchange watched, CompletableFuture<?> ended, Duration grace, BooleanSupplier mayGoOn)
            throws InterruptedIOException {
        // Nearly all end within the least patience, and need no look at the histogram.
        Duration nap = Hedging.LEAST_PATIENCE.minus(watched.silence());
        while (!endsWithin(ended, nap.toNanos())) {
            Duration left = hedging.patience(kind).plus(grace).minus(watched.silence());
            if (!left.isPositive() && mayGoOn.getAsBoolean()) {
                return true;
            }
            nap = left.isPositive() ? left : Hedging.LEAST_PATIENCE;
        }
        return false;
    }

    /** Returns the hedge's answer if that has won. */
    private @Nullable Response race(Exchange first, Duration grace) throws IOException {
        hedges++;
        Load load = Load.UNKNOWN;
        try (Exchange second = start()) {
            var _ = awaitSilence(
                    second, CompletableFuture.anyOf(first.ended(), second.ended()), grace, () -> hedges < MOST_HEDGES);
            if (!second.ended().isDone()) {
                return null;
            }
            Response response = second.finish();
            if (response.isSuccess()) {
                return response;
            }
            load = response.status() == 503 || S3Error.of(response).isThrottling() ? Load.TURNED_AWAY : load;
            return null;
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            if (sink != null) {
                sink.throwIfRefused();
            }
            return null;
        } finally {
            hedging.end(load);
        }
    }

    private Exchange start() throws IOException {
        return sender.start(sink == null ? null : sink.lane());
    }

    private static boolean endsWithin(CompletableFuture<?> ended, long nanos) throws InterruptedIOException {
        try {
            ended.get(nanos, NANOSECONDS);
            return true;
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        } catch (ExecutionException e) {
            throw new IllegalStateException("an exchange keeps its failure for finish()", e);
        }
    }
}
