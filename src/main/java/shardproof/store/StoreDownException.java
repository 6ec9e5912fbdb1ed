package shardproof.store;

import java.io.IOException;

/** A store that is known to exist does not answer for now. This says nothing about the file that was asked for. */
public final class StoreDownException extends IOException {
    StoreDownException(String message) {
        super(message);
    }
}
