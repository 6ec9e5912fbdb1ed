package shardproof.worker.custody;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Set;
import shardproof.store.StoredFile;

/**
 * Picks the files whose encryption keys are asked for, since a request for each can take an hour (journal/keys-and-replicas.md).
 * A key comes from a writer's settings or a bucket's default at some time, so every hour of writing is in the sample.
 */
final class KeySample {
    /** So many more files are picked each time that the number of files doubles. */
    private static final long PICKS_PER_DOUBLING = 64;

    private final Set<Instant> hours = new HashSet<>();
    private long seen;
    private boolean whole = true;

    synchronized boolean picks(StoredFile file) {
        TwinTime time = TwinTime.of(file);
        boolean newHour = time == null || hours.add(time.written().truncatedTo(ChronoUnit.HOURS));
        long stride = Math.max(1, Long.highestOneBit(seen) / PICKS_PER_DOUBLING);
        boolean picked = seen++ % stride == 0 || newHour;
        whole &= picked;
        return picked;
    }

    /** Whether every file has been picked. */
    synchronized boolean isWhole() {
        return whole;
    }
}
