package shardproof.store.s3;

import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import shardproof.store.s3.HttpTransport.Response;

/**
 * A rule of a bucket that deletes current objects. A condition that is not known here is left out, so the rule can only
 * seem to cover more than it does.
 */
interface LifecycleRule {
    /** What a rule may ask about an object beyond its listing. */
    interface Subject {
        Instant written() throws IOException;

        Response head();

        /** Whether the object has all of these tags. That costs a request, unless there are none. */
        boolean hasTags(Map<String, String> tags) throws IOException;
    }

    /** False if the listing alone shows that the rule spares such an object. */
    boolean mayCover(String key, long size);

    /** When it deletes an object that it {@link #mayCover}, if the listing alone shows that. */
    default Optional<Instant> listedExpiry(Instant written) {
        return Optional.empty();
    }

    /** The earliest time at which the rule deletes an object that it {@link #mayCover}; empty if it never does. */
    Optional<Instant> expiry(Subject object) throws IOException;
}
