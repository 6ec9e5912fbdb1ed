package shardproof.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.StatedTopUp;
import shardproof.common.Code;
import shardproof.common.ReadWarning;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.reconcile.DamagedTenant;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/**
 * A shard as {@code status --json} prints it.
 *
 * @param generation rises with every change seen in the shard's input
 * @param topUp set if {@code sourceRows} counts only the later rows
 * @param totals offending keys by kind
 * @param totalsExact false if the totals are only lower bounds
 * @param totalsByColumn for each column, how many altered keys differ in it, unless more keys offend than the verdict lists
 * @param listedByColumn in that case, the same for the keys that it lists
 * @param alarms what acts and audits have shown to be at risk, whatever the verdict says; null if nothing is
 * @param code the kind of cause, wherever the shard is REFUSED
 * @param released true if a release covers all of the source's files, and else null
 * @param releases how often the shard has been released, if ever; unlike {@code released}, this never falls
 * @param side {@code source} or {@code archive}, if {@code path} lies in one
 * @param path the first file or folder that is at fault, if one is
 * @param releasedFilesLeft how many of the files that a release prints the last listing still showed, if that
 *     is known
 * @param sourceFiles how many data files the last listing showed in the source
 * @param mismatchedSinceRelease true from a MISMATCH of a released shard until its next VERIFIED or the retirement of its releases, and else null
 * @param voided under VOID, the verdict that was voided; the counts, manifest and offenders are then its own
 * @param obligations what the archive owes or has owed of the shard, oldest first
 * @param damaged only in an audit: the first tenants that differ from the closest tally
 * @param sourceRowsOutside under a range, the source's rows that lie outside it
 * @param sourceRowsNull those of them with NULL in the range's column, which no range covers
 * @param warnings under VERIFIED, what its certificate says that some engines may misread; null if nothing
 */
public record ShardStatus(
        int shard,
        Verdict verdict,
        @Nullable Long sourceRows,
        @Nullable Long archiveRows,
        @Nullable StatedTopUp topUp,
        @Nullable String manifest,
        @Nullable Boolean truncated,
        @Nullable List<Offender> offenders,
        @Nullable Map<Offender.Kind, Long> totals,
        @Nullable Boolean totalsExact,
        @Nullable Map<String, Long> totalsByColumn,
        @Nullable Code code,
        @Nullable String reason,
        @Nullable String side,
        @Nullable String path,
        @Nullable Boolean released,
        @Nullable Integer releases,
        @Nullable Long releasedFilesLeft,
        @Nullable Long sourceFiles,
        @Nullable Boolean mismatchedSinceRelease,
        @Nullable Verdict voided,
        long generation,
        List<Owed> obligations,
        @Nullable List<DamagedTenant> damaged,
        @Nullable Long sourceRowsOutside,
        @Nullable Long sourceRowsNull,
        @Nullable Map<String, Long> listedByColumn,
        @Nullable List<Alarm> alarms,
        @Nullable List<ReadWarning> warnings) {

    public ShardStatus {
        obligations = List.copyOf(Objects.requireNonNullElse(obligations, List.of()));
    }

    /**
     * One obligation.
     *
     * @param kind {@code certificate}, {@code check} or {@code release}
     * @param rows null if they are not known
     * @param home the path of the archive in which its rows were last found
     * @param state {@code proved}, {@code unproved}, {@code blank}, {@code withdrawn} or {@code retired}
     * @param rowsAfterErasures how many rows are owed in their place, if {@code erase} has changed that
     */
    public record Owed(
            String id,
            String kind,
            @Nullable Long rows,
            String home,
            String state,
            @Nullable Long rowsAfterErasures) {}

    /** A reason to stop deleting. */
    public record Alarm(Code code, String reason) {}

    /** Whether the last look at the archive has not found the rows of one of the shard's releases. */
    public boolean lacksReleasedRows() {
        return obligations.stream().anyMatch(each -> each.kind.equals("release") && each.state.equals("unproved"));
    }

    /** Whether an erase has changed what the archive owes, so that too many rows fail a proof as too few do. */
    public boolean owesRemainder() {
        return obligations.stream().anyMatch(each -> each.rowsAfterErasures != null);
    }

    public ShardStatus withObligations(List<Owed> owed) {
        return copy(side, path, owed, damaged, alarms);
    }

    public ShardStatus withAlarms(List<Alarm> raised) {
        return copy(side, path, obligations, damaged, raised.isEmpty() ? null : raised);
    }

    public ShardStatus withVerdict(
            Verdict found,
            @Nullable Long owedRows,
            @Nullable Long foundRows,
            @Nullable Code cause,
            @Nullable String why) {
        return new ShardStatus(
                shard,
                found,
                owedRows,
                foundRows,
                null,
                manifest,
                truncated,
                offenders,
                totals,
                totalsExact,
                totalsByColumn,
                cause,
                why,
                null,
                null,
                released,
                releases,
                releasedFilesLeft,
                sourceFiles,
                mismatchedSinceRelease,
                null,
                generation,
                obligations,
                damaged,
                null,
                null,
                listedByColumn,
                alarms,
                found == Verdict.VERIFIED ? warnings : null);
    }

    /** This shard with no more of its verdict than its name. */
    public ShardStatus withoutFindings() {
        return new ShardStatus(
                shard,
                verdict,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                released,
                releases,
                releasedFilesLeft,
                sourceFiles,
                mismatchedSinceRelease,
                null,
                generation,
                obligations,
                damaged,
                null,
                null,
                null,
                alarms,
                null);
    }

    public ShardStatus refused(Refusal refusal) {
        return withoutFindings().withVerdict(Verdict.REFUSED, null, null, refusal.code(), refusal.reason());
    }

    public ShardStatus withReason(String other) {
        return withVerdict(verdict, sourceRows, archiveRows, code, other);
    }

    public ShardStatus withDamaged(List<DamagedTenant> found) {
        return copy(side, path, obligations, found, alarms);
    }

    public ShardStatus withPath(@Nullable String atFault, Job job) {
        return atFault == null
                ? this
                : copy(Locations.sideOf(atFault, job, shard), atFault, obligations, damaged, alarms);
    }

    private ShardStatus copy(
            @Nullable String side,
            @Nullable String path,
            List<Owed> obligations,
            @Nullable List<DamagedTenant> damaged,
            @Nullable List<Alarm> alarms) {
        return new ShardStatus(
                shard,
                verdict,
                sourceRows,
                archiveRows,
                topUp,
                manifest,
                truncated,
                offenders,
                totals,
                totalsExact,
                totalsByColumn,
                code,
                reason,
                side,
                path,
                released,
                releases,
                releasedFilesLeft,
                sourceFiles,
                mismatchedSinceRelease,
                voided,
                generation,
                obligations,
                damaged,
                sourceRowsOutside,
                sourceRowsNull,
                listedByColumn,
                alarms,
                warnings);
    }
}
