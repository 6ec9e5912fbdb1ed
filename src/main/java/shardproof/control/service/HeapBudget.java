package shardproof.control.service;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.api.Event;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;

/**
 * Limits the jobs and shards in the ledger, whose states stay on every control node's heap. Verified and released, they may
 * take half of it. Only a new job, or one that gains many shards, is refused by that budget, so a job that is kept can be
 * repaired, released and audited. Restores meet a ceiling of three quarters, beyond which a cluster would fail all its jobs.
 */
public final class HeapBudget {
    /** A shard's state, its offenders or its release, and the statements' fixed parts. */
    private static final long SHARD_BYTES = 10 << 10;

    private static final long EVENT_BYTES = 500;

    /** The objects that JSON is parsed into take about so many times its size. */
    private static final int PARSED = 3;

    /** A kept job may always grow by this fraction of itself, and by {@link #SLACK_BYTES} more. */
    private static final int SLACK_FRACTION = 8;

    private static final long SLACK_BYTES = 1 << 20;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private static final long CEILING_BYTES = HEAP_BYTES / 4 * 3;

    private static final LoadingCache<Job, Size> SIZES =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(Size::of));

    private final Ledger ledger;

    /** A job as JSON: its sources together, and the rest, which each certificate repeats. */
    private record Size(long sourceBytes, long termBytes) {
        static Size of(Job job) {
            long sources = Json.bytes(job.sources()).length;
            return new Size(sources, Json.bytes(job).length - sources);
        }
    }

    public HeapBudget(Ledger ledger) {
        this.ledger = ledger;
    }

    /** What a job needs more, or less, under this job file than it has now. */
    public long growth(Job job) {
        JobState kept = ledger.find(job.name());
        return bytes(job) - (kept == null ? 0 : bytes(kept.job()));
    }

    /** Why this job file cannot be taken beside those that are on their way and need {@code pendingBytes}. */
    public @Nullable String refusal(Job job, long pendingBytes) {
        JobState kept = ledger.find(job.name());
        long growth = growth(job);
        return kept != null && isSlight(growth, bytes(kept))
                ? null
                : shortage(job, usedBytes() + pendingBytes + growth, HEAP_BYTES / 2);
    }

    /** Why a cluster cannot take this job in any way, even from a bundle or as a copy, beside those that need {@code pendingBytes}. */
    public @Nullable String ceilingRefusal(Job job, long pendingBytes) {
        long growth = growth(job);
        return growth <= 0 ? null : shortage(job, usedBytes() + pendingBytes + growth, CEILING_BYTES);
    }

    /** Why a leader cannot export a job with such a map. Its reply holds the map in Base64 of Base64, and is copied once. */
    public static @Nullable String exportRefusal(long mapBytes) {
        return 5 * mapBytes <= HEAP_BYTES
                ? null
                : ("its shard map needs a heap of %d MiB, and the service has %d MiB. Raise -Xmx in SHARDPROOF_JAVA_OPTS on"
                                + " every control node")
                        .formatted(Math.ceilDiv(8 * mapBytes, 1 << 20), HEAP_BYTES >> 20);
    }

    /** The heap that is enough to restore an export of this size, which is held several times over. */
    public static long restoreMiB(long exportBytes) {
        return Math.ceilDiv(10 * exportBytes, 1 << 20);
    }

    /** Throws at once if such a restore would exhaust this process's heap. Seven times the size is the least that has worked. */
    public static void requireRoomToRestore(long exportBytes) {
        if (7 * exportBytes > HEAP_BYTES) {
            throw new BadInputException(
                    ("the bundle needs a heap of %d MiB, and there are %d MiB. Raise -Xmx in SHARDPROOF_JAVA_OPTS, for this"
                                    + " command and on every control node that is to take it")
                            .formatted(restoreMiB(exportBytes), HEAP_BYTES >> 20));
        }
    }

    /** What is left below the ceiling for the work on jobs. It may be negative. */
    public long freeBytes() {
        return CEILING_BYTES - usedBytes();
    }

    private static boolean isSlight(long growthBytes, long heldBytes) {
        return growthBytes <= heldBytes / SLACK_FRACTION + SLACK_BYTES;
    }

    private static @Nullable String shortage(Job job, long neededBytes, long mostBytes) {
        return neededBytes <= mostBytes
                ? null
                : ("there is no memory for the job %s: with it, all jobs need a heap of %d MiB, and the service has %d MiB."
                                + " Forget a job, wait for audits of copies, or raise -Xmx in SHARDPROOF_JAVA_OPTS, in a"
                                + " cluster on every control node")
                        .formatted(job.name(), Math.ceilDiv(2 * neededBytes, 1 << 20), HEAP_BYTES >> 20);
    }

    private long usedBytes() {
        return ledger.states().stream().mapToLong(this::bytes).sum();
    }

    private long bytes(JobState state) {
        Job job = state.job();
        long permissions = (long) state.custody().obligations().size()
                + state.custody().heirs().size();
        long history =
                ledger.history(job.name()).stream().mapToLong(HeapBudget::bytes).sum();
        // Each shard has room for a certificate, a check and a release of one verdict.
        long further = Math.max(0, permissions - 3L * job.shardCount());
        return bytes(job) + further * shardBytes(job) + history;
    }

    private static long bytes(Job job) {
        return PARSED * SIZES.getUnchecked(job).termBytes + job.shardCount() * shardBytes(job);
    }

    /** A released shard that is verified again has two certificates. Both name its source, as the job and the verdict do. */
    private static long shardBytes(Job job) {
        Size size = SIZES.getUnchecked(job);
        return SHARD_BYTES + 2 * size.termBytes + 2 * PARSED * size.sourceBytes / job.shardCount();
    }

    private static long bytes(Event event) {
        return EVENT_BYTES + Objects.requireNonNullElse(event.cause(), "").length();
    }
}
