package shardproof.control.listing;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.session.HeapBudget;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailedException;
import shardproof.task.Chunk;
import shardproof.task.Result;

/** Adds up the heap that one listing's chunks will take, and ends the listing when there is no room for them. */
final class ListingMemory {
    private final Session session;
    private final Supplier<Map<String, Long>> underWay;
    private long knownBytes;
    private long listedBytes;
    private long checkedGrowthBytes;
    private @Nullable String refusal;

    /** {@code underWay} gives the {@link #heldBytes} of each job's listing. */
    ListingMemory(Session session, Supplier<Map<String, Long>> underWay) {
        this.session = session;
        this.underWay = underWay;
    }

    void begin(Collection<Chunk> known) {
        knownBytes = HeapBudget.bytes(known);
    }

    /** How much more the chunks so far need than those that the job has. */
    long growthBytes() {
        return listedBytes - knownBytes;
    }

    boolean isRefused() {
        return refusal != null;
    }

    /** A listing that was refused leaves its room to the others. */
    long heldBytes() {
        return isRefused() ? 0 : listedBytes;
    }

    void add(Collection<Chunk> chunks) {
        throwIfRefused();
        listedBytes += HeapBudget.bytes(chunks);
        refusal = HeapBudget.listingRefusal(session.job, growthBytes());
        if (refusal == null && growthBytes() > checkedGrowthBytes + HeapBudget.STEP_BYTES) {
            checkedGrowthBytes = growthBytes();
            refusal = beyondCeiling(underWay.get());
        }
        throwIfRefused();
    }

    /** Even slight growth adds up, as in a live archive. But it need not wait for other jobs' listings. */
    void end() {
        if (growthBytes() > 0) {
            refusal = beyondCeiling(Map.of());
        }
        throwIfRefused();
    }

    /** A lone process that runs out of heap fails only its own command, which may well need less than the forecast. */
    private @Nullable String beyondCeiling(Map<String, Long> others) {
        if (session.environment.oneProcess()) {
            return null;
        }
        Map<String, Long> all = new HashMap<>(others);
        all.put(session.job.name(), listedBytes);
        return new HeapBudget(session.ledger).ceilingRefusal(session.job, all);
    }

    private void throwIfRefused() {
        if (refusal != null) {
            throw new TaskFailedException(Result.Refused.of(new Refusal(Code.CONTROL_FULL, refusal)));
        }
    }
}
