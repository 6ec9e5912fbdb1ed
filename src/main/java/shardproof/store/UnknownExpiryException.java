package shardproof.store;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The store answers, but does not tell whether it will delete a file. The message says what the operator can do. */
public final class UnknownExpiryException extends IOException {
    private final @Nullable Instant atLatest;

    public UnknownExpiryException(String message) {
        this(message, null);
    }

    public UnknownExpiryException(String message, @Nullable Instant atLatest) {
        super(message);
        this.atLatest = atLatest;
    }

    /** When the file goes by what the store does tell. What it leaves open can only bring that forward. */
    public @Nullable Instant atLatest() {
        return atLatest;
    }
}
