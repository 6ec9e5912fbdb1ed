package shardproof.control.service;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import shardproof.common.BadInputException;
import shardproof.common.Parallel;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.workstore.Scratch;

/** Deletes the scratch of a job that the ledger no longer has. */
public final class ScratchRemoval {
    private static final int PARALLEL_DELETES = 32;
    private static final int MOST_IN_TURN = 1000;

    private ScratchRemoval() {}

    /** Returns how many objects it deleted. */
    public static int run(Store store, String workFolder, String jobId) {
        // Earlier versions kept an imported job's id unchecked, and such an id could name any folder.
        if (!jobId.matches("[0-9a-f]{32}")) {
            return 0;
        }
        String folder = Scratch.folder(workFolder, jobId);
        List<String> paths = new ArrayList<>();
        try {
            store.listing().visit(folder, PathRange.ALL, file -> paths.add(file.path()));
            return Parallel.map(
                            paths,
                            (Stores.isRemote(folder) || paths.size() > MOST_IN_TURN) ? PARALLEL_DELETES : 1,
                            path -> {
                                store.delete(path);
                                return path;
                            })
                    .size();
        } catch (IOException e) {
            throw new BadInputException(
                    "the job is removed, but you must delete its scratch, " + folder + ", yourself: " + e.getMessage());
        }
    }
}
