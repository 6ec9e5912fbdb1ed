package shardproof.format;

/**
 * Numbers the rules to which input files are held. Verdicts record the number and task ids depend on it, so raising it
 * makes the next run read every file again, and no earlier verdict licenses a deletion until then.
 */
public final class ReaderVersion {
    /**
     * Raise this whenever input that used to pass may now be refused.
     */
    public static final int CURRENT = 10;

    private ReaderVersion() {}
}
