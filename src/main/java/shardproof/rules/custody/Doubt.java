package shardproof.rules.custody;

import org.jspecify.annotations.Nullable;

/**
 * Why the records of 0.7.0 may ask too little of an archive.
 *
 * @param act the id of the erasure in doubt, if one can be named
 */
public record Doubt(Sign sign, @Nullable String act) {
    /** The trace of one mistake. Ledgers and bundles store these names. */
    public enum Sign {
        VACATED("it took an archive that had been released as a source"),
        UNCOUNTED("it counted none of those that it freed"),
        TWIN("only its repeat was withdrawn"),
        POSSIBLE_TWIN("a later erasure that was withdrawn may have been its repeat"),
        OTHER_READING("it read a column in another way than this job does"),
        RIVALS("an acceptance or a restore has left two accounts of the remaining rows"),
        IGNORED("it changed nothing, although it may have been meant to owe restored rows again"),
        UNDONE("a restore has brought its withdrawal to a ledger that may have closed it"),
        REUSED("a restore may have mixed up two verdicts"),
        POSSIBLY_IGNORED("an erasure that changed nothing may have been meant to owe restored rows again"),
        POSSIBLY_UNDONE("a bundle does not show that its withdrawal took effect"),
        POSSIBLY_REUSED("the history does not rule out a restore that mixed up two verdicts"),
        UNKNOWN_READING("it was announced under a job that is not kept here"),
        OTHER_FOLDERS("it was announced under a job with other folders"),
        UNREAD("no audit has found its older erasures in the work store, to which restoring a bundle returns them");

        final String why;

        Sign(String why) {
            this.why = why;
        }
    }
}
