package shardproof.worker.custody;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowScanner;
import shardproof.task.ProofTask;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.RestoredKeys;
import shardproof.workstore.Scratch;

/** Goes through the rows that a pick by keys admits, in as many passes as its keys need to fit into memory. */
final class KeyShares {
    private KeyShares() {}

    interface Pass {
        void read(RowScanner.RowFilter filter) throws IOException;
    }

    /** No two passes want the same row. Without {@code keys} there is one, which wants all. */
    static void forEach(ProofTask.@Nullable Keys keys, TaskContext context, TaskStores stores, Pass pass)
            throws IOException {
        int shares = keys == null ? 1 : keys.of().shares(context.budgetBytes);
        for (int share = 0; share < shares; share++) {
            pass.read(keys == null ? (_, _) -> true : filter(keys, context, stores, share, shares));
        }
    }

    private static RowScanner.RowFilter filter(
            ProofTask.Keys keys, TaskContext context, TaskStores stores, int share, int shares) throws IOException {
        try {
            Scratch kept = keys.keeper() == null ? stores.scratch() : context.scratchOf(keys.keeper());
            return keys.of().filter(kept, share, shares, keys.others());
        } catch (LostObjectException own) {
            try {
                return keys.of().filter(context.scratchOf(RestoredKeys.FOLDER), share, shares, keys.others());
            } catch (LostObjectException _) {
                // The leader may be able to make the job's own run again.
                throw own;
            }
        }
    }
}
