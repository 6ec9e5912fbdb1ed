package shardproof.store.s3;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;

/** Sends requests whose answers may take minutes to begin, as a page across many deleted objects does. One thread uses it. */
final class PageSender {
    /** The factor by which the wait for a page grows when a store that is up has not begun it in time. */
    private static final int TIMEOUT_GROWTH = 4;

    private final S3Client client;
    private Duration timeout;

    PageSender(S3Client client) {
        this.client = client;
        timeout = client.policy().stall();
    }

    /** Makes one attempt, and returns the answer's body. */
    byte[] send(S3Request request) throws IOException {
        try {
            return client.send(request, timeout, null).body();
        } catch (RetryableException.TimedOut e) {
            if (client.isUp(request.path())) {
                timeout = Comparators.min(
                        timeout.multipliedBy(TIMEOUT_GROWTH), client.policy().longestOutage());
            }
            throw e;
        }
    }
}
