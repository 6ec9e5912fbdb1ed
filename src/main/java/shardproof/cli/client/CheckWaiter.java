package shardproof.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.Failures;

/** Waits for a check or an erasure. Workers list the stores, so a cluster that has none would never answer. */
final class CheckWaiter {
    private static final int POLLS = 10;

    private CheckWaiter() {}

    /** Waits however long the listing takes, unless no worker is seen for as long as {@code timeout}. */
    static <R> R await(Api api, Request<R> request, Duration timeout) {
        var reply = new FutureTask<>(() -> api.call(request));
        Thread.startVirtualThread(reply);
        int pollsWithoutWorkers = 0;
        while (pollsWithoutWorkers < POLLS) {
            try {
                return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(reply, timeout.dividedBy(POLLS)));
            } catch (TimeoutException e) {
                pollsWithoutWorkers = lacksWorkers(api) ? pollsWithoutWorkers + 1 : 0;
            } catch (ExecutionException e) {
                throw new UncheckedIOException(Failures.unwrap(e));
            }
        }
        throw new UnavailableException("no worker is connected to list the stores; start one, and run this again");
    }

    private static boolean lacksWorkers(Api api) {
        try {
            return api.call(new Request.Overview()).workers().isEmpty();
        } catch (UnavailableException e) {
            // The check's own request reports an outage that lasts.
            return false;
        }
    }
}
