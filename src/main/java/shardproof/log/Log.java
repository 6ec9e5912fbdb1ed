package shardproof.log;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The right to extend a durable log and to read its {@link Machine}, for one spell of leadership. No call blocks.
 * Futures complete on any thread, within seconds unless there is a {@link #stall}, and fail only with {@link NotLeaderException}.
 */
public interface Log {
    /** The largest entry. */
    int MAX_ENTRY_BYTES = 16 << 20;

    /**
     * Completes with the machine's reply once a majority has the entry on disk and the local machine has applied it.
     * After a failure the outcome is unknown. Entries appended by one thread are applied in that order.
     */
    CompletableFuture<byte[]> append(byte[] entry);

    /** Completes once the local machine has applied every entry that was committed anywhere before this call. */
    CompletableFuture<Void> barrier();

    /**
     * Completes once the local machine is known to have applied every entry that was answered, or read, anywhere before
     * this call. That is all that a read needs, and unlike a barrier it need not wait behind appends or for a disk.
     */
    default CompletableFuture<Void> confirm() {
        return barrier();
    }

    /**
     * Completes once no restart can lose an entry that the local machine had applied before this call. The machine may run a
     * moment ahead of that, so whatever was read from it waits for this before it is shown to anyone.
     */
    default CompletableFuture<Void> settled() {
        return CompletableFuture.completedFuture(null);
    }

    /** What would rest on a reply, and so how sure its sender must be. */
    enum Stake {
        ANSWER,
        DELETION
    }

    /**
     * Completes empty once it is known that no recovery had put another log in this one's place before this call. If that
     * cannot be shown within seconds, it completes with the cause, and the log stays usable.
     */
    default CompletableFuture<Optional<String>> ruleOutRecovery(Stake stake) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Why appends and barriers have been waiting for long, if they have. Reads are confirmed meanwhile. */
    default Optional<String> stall() {
        return Optional.empty();
    }
}
