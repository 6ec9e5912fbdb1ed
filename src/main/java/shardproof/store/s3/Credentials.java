package shardproof.store.s3;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.store.WorkerFaultException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** The keys that requests are signed with. It waits for a source that fails, and renews keys that S3 calls expired. */
final class Credentials implements AutoCloseable {
    private final Source source;
    private final RetryPolicy policy;
    private final Lock renewing = new ReentrantLock();
    private volatile @Nullable AwsCredentialsProvider working;
    private boolean hasWorked;
    private @Nullable Failures failures;

    /**
     * @param provider makes one that has cached nothing
     * @param isHelper whether a program or service is set up to give the keys, so that a failure may pass
     * @param advice what the operator should do if there are no keys
     */
    record Source(Supplier<AwsCredentialsProvider> provider, boolean isHelper, String advice) {}

    private record Failures(long firstNanos, long lastNanos) {}

    Credentials(Source source, RetryPolicy policy) {
        this.source = source;
        this.policy = policy;
    }

    AwsCredentials current() throws IOException {
        AwsCredentialsProvider provider = working;
        if (provider != null) {
            AwsCredentials keys = tryResolve(provider);
            if (keys != null) {
                return keys;
            }
        }
        return resolveAfresh(provider);
    }

    /** Asks the source again, past every cache, and says whether it now gives other keys than the rejected ones. */
    boolean renew(AwsCredentials rejected) throws IOException {
        AwsCredentialsProvider provider = working;
        return !current().equals(rejected) || !resolveAfresh(provider).equals(rejected);
    }

    @Override
    public void close() {
        discard(working);
    }

    /** One thread asks at a time, since each try may start a program. */
    private AwsCredentials resolveAfresh(@Nullable AwsCredentialsProvider stale) throws IOException {
        try {
            renewing.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        }
        try {
            while (true) {
                AwsCredentialsProvider before = working;
                // Another thread may have renewed them meanwhile.
                AwsCredentials keys = before != null && !before.equals(stale) ? tryResolve(before) : null;
                if (keys == null && !failedJustNow()) {
                    keys = replaceProvider();
                }
                if (keys != null) {
                    return keys;
                }
                if (!isWorthWaiting()) {
                    throw new WorkerFaultException(Code.CREDENTIALS, "no S3 credentials: " + source.advice);
                }
                Retries.pause(policy.longestPause());
            }
        } finally {
            renewing.unlock();
        }
    }

    private @Nullable AwsCredentials replaceProvider() throws InterruptedIOException {
        AwsCredentialsProvider fresh = tryCreate();
        AwsCredentials keys = fresh == null ? null : tryResolve(fresh);
        if (keys == null) {
            long now = System.nanoTime();
            boolean continues = failures != null
                    && now - failures.lastNanos < policy.attemptLimit().toNanos();
            failures = new Failures(continues && failures != null ? failures.firstNanos : now, now);
            discard(fresh);
        } else {
            discard(working);
            failures = null;
            hasWorked = true;
        }
        working = keys == null ? null : fresh;
        return keys;
    }

    private boolean failedJustNow() {
        return failures != null
                && System.nanoTime() - failures.lastNanos
                        < policy.longestPause().toNanos() / 2;
    }

    private boolean isWorthWaiting() {
        return (hasWorked || source.isHelper)
                && failures != null
                && failures.lastNanos - failures.firstNanos
                        < policy.attemptLimit().toNanos();
    }

    /** Null if the files that it reads are malformed just now. */
    private @Nullable AwsCredentialsProvider tryCreate() {
        try {
            return source.provider.get();
        } catch (RuntimeException e) {
            return null;
        }
    }

    /** A provider's own message can quote a helper's output, and so a secret. The SDK lets a helper run for ever. */
    private @Nullable AwsCredentials tryResolve(AwsCredentialsProvider provider) throws InterruptedIOException {
        FutureTask<AwsCredentials> keys = new FutureTask<>(provider::resolveCredentials);
        if (source.isHelper) {
            Thread.startVirtualThread(keys);
        } else {
            keys.run();
        }
        try {
            return keys.get(policy.helperLimit().toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            Throwables.throwIfInstanceOf(Objects.requireNonNullElse(e.getCause(), e), Error.class);
            return null;
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        } finally {
            keys.cancel(true);
        }
    }

    private static void discard(@Nullable AwsCredentialsProvider provider) {
        if (provider instanceof SdkAutoCloseable closeable) {
            closeable.close();
        }
    }
}
