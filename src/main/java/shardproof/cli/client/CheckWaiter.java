package shardproof.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.Failures;

/** Waits for a check or an erasure. Workers list the stores, so a cluster that has none would never answer. */
final class CheckWaiter {
    /** Enough for a worker to restart. */
    static final Duration WITHOUT_WORKERS = Duration.ofSeconds(30);

    private static final int POLLS = 10;

    private CheckWaiter() {}

    /** Waits however long the listing takes, unless no worker is seen for as long as {@code timeout}. It tells once of each wait for another command. */
    static <R> R await(Api api, Request<R> request, Duration timeout, Consumer<String> told) {
        Set<String> known = new HashSet<>();
        var reply = new FutureTask<>(() -> api.call(request));
        Thread.startVirtualThread(reply);
        int pollsWithoutWorkers = 0;
        while (pollsWithoutWorkers < POLLS) {
            try {
                return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(reply, timeout.dividedBy(POLLS)));
            } catch (TimeoutException e) {
                Reply.Deployment seen = look(api);
                pollsWithoutWorkers = seen != null && seen.workers().isEmpty() ? pollsWithoutWorkers + 1 : 0;
                if (seen != null) {
                    seen.waits().stream().filter(known::add).forEach(told);
                }
            } catch (ExecutionException e) {
                throw new UncheckedIOException(Failures.unwrap(e));
            }
        }
        throw new UnavailableException("no worker is connected to list the stores; start one, and run this again");
    }

    private static Reply.@Nullable Deployment look(Api api) {
        try {
            return api.call(new Request.Overview());
        } catch (UnavailableException e) {
            // The check's own request reports an outage that lasts.
            return null;
        }
    }
}
