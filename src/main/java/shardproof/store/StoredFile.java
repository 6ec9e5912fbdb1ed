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

    private static final String MISNAMED = "name-is-not-UTF-8";

    /** An entry that cannot be opened, since its path is only a rendering of its name's bytes. */
    public static StoredFile misnamed(String path) {
        return new StoredFile(path, 0, MISNAMED, false);
    }

    /** Why an entry that is not {@link #regular} must not be read. */
    public String irregularity() {
        return version.equals(MISNAMED)
                ? "has a name that is not UTF-8; rename it"
                : "is a symbolic link or another special file, which is never followed";
    }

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
