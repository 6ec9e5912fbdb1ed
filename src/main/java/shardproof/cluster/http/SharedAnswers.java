package shardproof.cluster.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets equal reads that wait together share one answer, so that a slow node has more reads in each answer rather than a
 * growing queue. A read joins only an answer that has not been begun, which therefore is as current as its own would be.
 */
final class SharedAnswers {
    /** Each answer has the followers confirm the leader, which costs more than the view. So a busy node lets reads gather. */
    private static final Duration GATHERING = Duration.ofMillis(20);

    private final Duration longestWait;
    private final Map<Object, Turn> latest = new HashMap<>();

    /** An answer that hangs holds up the next for {@code longestWait} at most. */
    SharedAnswers(Duration longestWait) {
        this.longestWait = longestWait;
    }

    private static final class Turn {
        final CompletableFuture<Content> answer = new CompletableFuture<>();
        final ReadLimiter.Permit permit;

        /** The turn that it waits for. It is open to further reads until that is null. */
        @Nullable
        Turn before;

        Turn(ReadLimiter.Permit permit, @Nullable Turn before) {
            this.permit = permit;
            this.before = before;
        }
    }

    /** All reads of one answer count as one, so they give up their own {@code permit} for that of the first. */
    Content get(Object question, ReadLimiter.Permit permit, Bulkhead.Work<Content> compute) throws IOException {
        Turn turn = enter(question, permit);
        if (!turn.permit.equals(permit)) {
            return turn.answer.join();
        }
        try {
            begin(turn);
            turn.answer.complete(compute.get());
            return turn.answer.join();
        } catch (IOException | RuntimeException | Error failure) {
            turn.answer.completeExceptionally(failure);
            throw failure;
        } finally {
            synchronized (this) {
                latest.remove(question, turn);
            }
        }
    }

    private synchronized Turn enter(Object question, ReadLimiter.Permit permit) {
        Turn last = latest.get(question);
        if (last != null && last.before != null) {
            permit.exchangeFor(last.permit);
            return last;
        }
        var next = new Turn(permit, last);
        latest.put(question, next);
        return next;
    }

    private void begin(Turn turn) {
        if (turn.before != null) {
            Uninterruptibles.sleepUninterruptibly(GATHERING);
            turn.before
                    .answer
                    .handle((_, _) -> true)
                    .completeOnTimeout(true, longestWait.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            synchronized (this) {
                turn.before = null;
            }
        }
    }
}
