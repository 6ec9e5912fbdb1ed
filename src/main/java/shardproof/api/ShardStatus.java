package shardproof.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/**
 * A shard as {@code status --json} prints it.
 *
 * @param generation rises with every change seen in the shard's input
 * @param totals offending keys by kind
 * @param totalsExact false if the totals are only lower bounds
 * @param totalsByColumn for each column, how many of the listed altered keys differ in it
 * @param code the kind of cause, wherever the shard is REFUSED
 * @param released true if a release covers all of the source's files, and else null
 * @param releases how often the shard has been released, if ever; unlike {@code released}, this never falls
 * @param releasedFilesLeft how many of the files that a release prints the last listing still showed, if that
 *     is known
 * @param sourceFiles how many data files the last listing showed in the source
 * @param mismatchedSinceRelease true from a MISMATCH of a released shard until its next VERIFIED, and else null
 * @param voided under VOID, the verdict that was voided; the counts, manifest and offenders are then its own
 */
public record ShardStatus(
        int shard,
        Verdict verdict,
        @Nullable Long sourceRows,
        @Nullable Long archiveRows,
        @Nullable String manifest,
        @Nullable Boolean truncated,
        @Nullable List<Offender> offenders,
        @Nullable Map<Offender.Kind, Long> totals,
        @Nullable Boolean totalsExact,
        @Nullable Map<String, Long> totalsByColumn,
        @Nullable Code code,
        @Nullable String reason,
        @Nullable Boolean released,
        @Nullable Integer releases,
        @Nullable Long releasedFilesLeft,
        @Nullable Long sourceFiles,
        @Nullable Boolean mismatchedSinceRelease,
        @Nullable Verdict voided,
        long generation) {

    /** This verdict, with what another status says about the shard's releases and source files. */
    public ShardStatus withReleasesOf(ShardStatus other) {
        return new ShardStatus(
                shard,
                verdict,
                sourceRows,
                archiveRows,
                manifest,
                truncated,
                offenders,
                totals,
                totalsExact,
                totalsByColumn,
                code,
                reason,
                other.released,
                other.releases,
                other.releasedFilesLeft,
                other.sourceFiles,
                mismatchedSinceRelease,
                voided,
                generation);
    }

    /** This shard without its verdict's findings. */
    public ShardStatus refused(Refusal refusal) {
        return new ShardStatus(
                shard,
                Verdict.REFUSED,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                refusal.code(),
                refusal.reason(),
                released,
                releases,
                releasedFilesLeft,
                sourceFiles,
                mismatchedSinceRelease,
                null,
                generation);
    }
}
