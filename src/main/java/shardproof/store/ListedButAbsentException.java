package shardproof.store;

import java.io.IOException;

/** The store goes on listing a version of a file, but says each time that it has no such version. */
public final class ListedButAbsentException extends IOException {
    public ListedButAbsentException(String message) {
        super(message);
    }
}
