package shardproof.store;

import java.io.IOException;
import java.util.List;

/** The encryption keys that one look has found on a store's files. A file outlasts its key, and no listing shows either. */
public interface Keyring {
    /** The names of the keys that have been found so far. */
    List<String> keys();

    /** Throws {@link UndecryptableException} if the store cannot use the key. */
    void requireUsable(String key) throws IOException;
}
