package shardproof.store;

import java.io.IOException;

/** The store answers, but does not tell whether it will delete a file. The message says what the operator can do. */
public final class UnknownExpiryException extends IOException {
    public UnknownExpiryException(String message) {
        super(message);
    }
}
