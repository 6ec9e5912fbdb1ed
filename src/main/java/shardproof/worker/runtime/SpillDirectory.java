package shardproof.worker.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.LongConsumer;
import shardproof.common.FileTrees;
import shardproof.store.Store;
import shardproof.workstore.Scratch;

/** For what one task writes only to read it again itself. Two tasks may write the same object, so none is shared. */
public final class SpillDirectory implements AutoCloseable {
    private static final String FOLDER = "gathered";

    public final Scratch scratch;
    public final Path folder;

    SpillDirectory(Store store, Path workerFolder, LongConsumer onRead) {
        folder = workerFolder
                .toAbsolutePath()
                .resolve(FOLDER)
                .resolve(UUID.randomUUID().toString());
        scratch = new Scratch(store, store::write, folder + "/", "own", onRead);
    }

    /** Removes what a killed worker has left. */
    public static void clear(Path workerFolder) throws IOException {
        FileTrees.deleteIfExists(workerFolder.resolve(FOLDER));
    }

    @Override
    public void close() throws IOException {
        FileTrees.deleteIfExists(folder);
    }
}
