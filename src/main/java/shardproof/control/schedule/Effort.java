package shardproof.control.schedule;

/** How long some files take to read, in bytes of one large file. */
public final class Effort {
    /** Opening a file takes about as long as reading this much of one. */
    private static final int BYTES_PER_FILE = 20_000;

    private Effort() {}

    public static long of(long files, long bytes) {
        return bytes + files * BYTES_PER_FILE;
    }
}
