package shardproof.control.listing;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.task.Chunk;
import shardproof.task.Result;

/** Adds up the heap that one listing's chunks take, and ends the listing if no waiting would give it room for them. */
final class ListingMemory {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** A listing that grows by less is never refused for the sake of other jobs. */
    private static final long SLIGHT_BYTES = HEAP_BYTES / 64;

    private final Session session;
    private final WorkingSets.WorkingSet room;
    private long knownBytes;
    private long listedBytes;
    private @Nullable String refusal;

    ListingMemory(Session session, WorkingSets.WorkingSet room) {
        this.session = session;
        this.room = room;
    }

    void begin(Collection<Chunk> known) {
        knownBytes = WorkingSets.bytes(known);
        room.resize(knownBytes);
    }

    boolean isRefused() {
        return refusal != null;
    }

    void add(Collection<Chunk> chunks) {
        throwIfRefused();
        listedBytes += WorkingSets.bytes(chunks);
        long growthBytes = listedBytes - knownBytes;
        // A lone process that runs out of heap fails only its own command, which may well need less than this sum.
        if (growthBytes > HEAP_BYTES / 2
                || (growthBytes > 0
                        && !session.environment.oneProcess()
                        && listedBytes > room.mostBytes(growthBytes > SLIGHT_BYTES))) {
            refusal =
                    ("there is no memory for the job %s: its files need more than %d MiB of a heap of %d MiB. Check its paths, or"
                                    + " raise -Xmx in SHARDPROOF_JAVA_OPTS, in a cluster on every control node")
                            .formatted(session.job.name(), listedBytes >> 20, HEAP_BYTES >> 20);
        }
        room.resize(isRefused() ? knownBytes : Math.max(knownBytes, listedBytes));
        throwIfRefused();
    }

    private void throwIfRefused() {
        if (refusal != null) {
            throw new TaskFailedException(Result.Refused.of(new Refusal(Code.CONTROL_FULL, refusal)));
        }
    }
}
