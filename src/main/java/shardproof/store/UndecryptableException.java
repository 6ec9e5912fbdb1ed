package shardproof.store;

import java.io.IOException;

/** The store has a file, but cannot use the key that the file is encrypted with. */
public final class UndecryptableException extends IOException {
    public UndecryptableException(String message, IOException cause) {
        super(message, cause);
    }
}
