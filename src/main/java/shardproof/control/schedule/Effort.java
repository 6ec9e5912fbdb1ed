package shardproof.control.schedule;

/** How long some files take to read, in bytes of one large file. */
public final class Effort {
    /** Opening a file takes about as long as reading this much of one. */
    private static final int BYTES_PER_FILE = 20_000;

    /** Even the smallest check of keys counts as taking a tick, in which it could have searched this many rows. */
    private static final int ROWS_PER_TICK = 2_000_000;

    private Effort() {}

    /** For a check of keys, in rows. */
    static long ofCheck(long rows) {
        return rows + ROWS_PER_TICK;
    }

    public static long of(long files, long bytes) {
        return bytes + files * BYTES_PER_FILE;
    }
}
