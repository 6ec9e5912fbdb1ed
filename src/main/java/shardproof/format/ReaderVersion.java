package shardproof.format;

/**
 * Numbers the rules to which input files are held. Verdicts record the number and task ids depend on it, so raising it
 * makes the next run read every file again, and no earlier verdict licenses a deletion until then.
 */
public final class ReaderVersion {
    /**
     * Raise this whenever input that used to pass may now be refused. It was 0 up to 0.3.0, 1 in 0.4.0, 2 in 0.5.0, 3 in
     * 0.6.0, and 4 in early builds of 0.7.0.
     */
    public static final int CURRENT = 5;

    private ReaderVersion() {}
}
