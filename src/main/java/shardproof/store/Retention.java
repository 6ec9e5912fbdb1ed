package shardproof.store;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One look at a store's plans to delete files, which many threads may share. */
public interface Retention {
    /** That of a store which deletes nothing by itself. */
    Retention FOR_GOOD = new Retention() {
        @Override
        public @Nullable Instant expires(StoredFile file) {
            return null;
        }

        @Override
        public boolean mayDeleteIn(String folder) {
            return false;
        }
    };

    /**
     * When the store will delete the file, or null if it is known to have no such plan.
     *
     * @throws FileChangedException if the store says that the listed version is gone
     * @throws ListedButAbsentException if it says so, but still lists that version
     * @throws UnknownExpiryException if it does not tell
     */
    @Nullable
    Instant expires(StoredFile file) throws IOException;

    /** False if it is known, without a question about any file, that none in the folder will be deleted. */
    default boolean mayDeleteIn(String folder) throws IOException {
        return true;
    }

    /**
     * All that one request shows of a file's future.
     *
     * @param key the name that a read of the file gives its encryption key
     */
    record Outlook(@Nullable Instant expires, @Nullable String key) {}

    /** The same as {@link #expires}, with the file's key. The {@link #keyring} learns that key. */
    default Outlook ask(StoredFile file) throws IOException {
        return new Outlook(expires(file), null);
    }

    /**
     * What {@link #ask} gives if the file still has the key under which it was read, and the store's rules have not just
     * changed. It costs no request, and is empty if those two do not tell.
     */
    default Optional<Outlook> presume(StoredFile file, String keyWhenRead) throws IOException {
        return Optional.empty();
    }

    /** Empty if no key can be taken from the store's files. */
    default Optional<Keyring> keyring() {
        return Optional.empty();
    }
}
