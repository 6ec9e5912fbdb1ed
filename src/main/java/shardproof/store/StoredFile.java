package shardproof.store;

/**
 * A file as listed.
 *
 * @param version differs after any change to the file; printable ASCII without spaces
 * @param regular false for a symbolic link, pipe, device or anything else that must not be read
 */
public record StoredFile(String path, long size, String version, boolean regular) {
    /** No store writes this character into a version. */
    private static final char BEFORE_DETAILS = '+';

    /** This file as one of a table's logical files, whose version also covers what the table says of it. */
    public StoredFile logical(String detailsSha256) {
        return detailsSha256.isEmpty()
                ? this
                : new StoredFile(path, size, version + BEFORE_DETAILS + detailsSha256, regular);
    }

    /** The file as its store knows it. */
    public StoredFile physical() {
        int end = version.indexOf(BEFORE_DETAILS);
        return end < 0 ? this : new StoredFile(path, size, version.substring(0, end), regular);
    }

    /** What {@link #logical} was given; empty for a physical file. */
    public String detailsSha256() {
        int end = version.indexOf(BEFORE_DETAILS);
        return end < 0 ? "" : version.substring(end + 1);
    }
}
