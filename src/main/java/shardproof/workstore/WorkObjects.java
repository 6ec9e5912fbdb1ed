package shardproof.workstore;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;

/**
 * Tells a damaged work object from a store that is down. A file system or a server that detects rot answers with an
 * error, and waiting for such an object would never end.
 */
final class WorkObjects {
    /** No object has this name, since all are hexadecimal. */
    private static final String ABSENT = "probe";

    private static final int ATTEMPTS = 2;

    private WorkObjects() {}

    /** Throws {@link LostObjectException} if the read keeps failing while the store answers for its folder. */
    static byte[] read(Store store, String folder, String name, ReadAhead.Fetch<String, byte[]> read)
            throws IOException {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            try {
                return read.apply(folder + name);
            } catch (NoSuchFileException | EOFException | StoreAccessException | InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                if (!answers(store, folder)) {
                    throw e;
                }
            }
        }
        throw new LostObjectException(List.of(name));
    }

    private static boolean answers(Store store, String folder) {
        try {
            var _ = store.read(folder + ABSENT);
            return true;
        } catch (IOException e) {
            return e instanceof NoSuchFileException;
        }
    }
}
