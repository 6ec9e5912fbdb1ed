package shardproof.worker;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowScanner;
import shardproof.task.ProofTask;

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
            pass.read(keys == null ? (_, _) -> true : keys.of().filter(stores.scratch(), share, shares, keys.others()));
        }
    }
}
