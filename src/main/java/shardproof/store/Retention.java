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

    /** The same look for a caller that needs the files only until then, and so may go by the rules alone for later dates. */
    default Retention neededUntil(Instant time) {
        return this;
    }

    /** Empty if no key can be taken from the store's files. */
    default Optional<Keyring> keyring() {
        return Optional.empty();
    }
}
