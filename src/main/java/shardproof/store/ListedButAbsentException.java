package shardproof.store;

import java.io.IOException;

/** The store goes on listing a version of a file, but says each time that it has no such version. */
public final class ListedButAbsentException extends IOException {
    private final String path;

    public ListedButAbsentException(String path) {
        super(path + ": the store lists this version of the file, but no longer has it");
        this.path = path;
    }

    public String path() {
        return path;
    }
}
