package shardproof.control.service;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.ReadWarning;
import shardproof.common.Refusal;
import shardproof.ledger.JobState;
import shardproof.manifest.Manifest;
import shardproof.reconcile.DamagedTenant;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;
import shardproof.rules.TopUp;
import shardproof.rules.Trail;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;

/** Shows a shard's state as its status. */
public final class ShardViews {
    /** A list may be voided because a repair by it has become unsafe, so this is said whatever its verdict said. */
    private static final String OUTDATED_KEYS =
            "; the voided verdict's keys are out of date, so keep every row until verify has run again";

    private ShardViews() {}

    /** How much of a shard's list a status may hold. */
    public record Limit(int offenders, long bytes) {}

    /** A shard's status, with no list of keys if {@code limit} is null. */
    public static ShardStatus of(int shard, ShardState state, Trail trail, @Nullable Limit limit) {
        return view(shard, state, trail, state.verdict(), state.reason(), limit, false);
    }

    /** The same as clients see it, with what the job's range has left out of the source. */
    public static ShardStatus of(int shard, JobState job, @Nullable Limit limit) {
        ShardState state = job.shown(shard);
        return view(
                        shard,
                        state,
                        job.trails().of(shard),
                        state.verdict(),
                        state.reason(),
                        limit,
                        job.job().range() != null)
                .withPath(state.refusedPath(), job.job());
    }

    /** A shard that the caller's job file defines otherwise than the ledger does. */
    public static ShardStatus ofOtherJob(int shard, ShardState state, Trail trail) {
        return view(
                shard,
                state,
                trail,
                Verdict.PENDING,
                "the job file, its map or its counts differ from those that were verified",
                null,
                false);
    }

    public static List<ShardStatus.Owed> obligations(List<Obligation> obligations, Custody custody) {
        return obligations.stream()
                .map(each -> new ShardStatus.Owed(
                        each.id(),
                        each.kind().word(),
                        each.digest() == null ? null : each.digest().count(),
                        each.home().path(),
                        each.state().word(),
                        rowsAfterErasures(each, custody)))
                .toList();
    }

    /** A remainder may have later rows too, so the smallest is the closest to the obligation's own. */
    private static @Nullable Long rowsAfterErasures(Obligation owed, Custody custody) {
        return !owed.isOpen()
                ? null
                : custody.lineage(owed).stream()
                        .filter(record -> record.remainder() != null && !custody.isOutdated(record))
                        .flatMap(record -> Stream.ofNullable(record.digest()))
                        .map(Digest::count)
                        .min(Long::compare)
                        .orElse(null);
    }

    /** The erasures that were open when an audit ended. */
    public static List<JobStatus.OpenErasure> erasures(AuditReport report, Custody custody) {
        return report.erasures().stream()
                .map(open -> new JobStatus.OpenErasure(
                        open.id(),
                        open.rowsLeft(),
                        reasonOf(open.id(), custody),
                        open.wasSought() ? report.at() : null))
                .toList();
    }

    public static @Nullable String reasonOf(String actId, Custody custody) {
        Act act = custody.act(actId);
        return act == null ? null : act.reason();
    }

    /** {@code evidence} reads an object by its name, unless that is lost. */
    public static List<DamagedTenant> damaged(
            @Nullable AuditReport report, int shard, Function<String, Optional<byte[]>> evidence) {
        return Optional.ofNullable(report)
                .map(found -> found.damage().get(shard))
                .flatMap(evidence)
                .map(list -> List.of(Json.parse(list, DamagedTenant[].class)))
                .orElse(List.of());
    }

    public static JobStatus.Audit summary(AuditReport report) {
        List<AuditReport.Finding> failed =
                report.shards().stream().filter(each -> !each.passes()).toList();
        return new JobStatus.Audit(
                report.id(),
                report.by(),
                report.at(),
                report.oldestRead(),
                report.archivePath(),
                report.archiveAt(),
                report.passed(),
                (int) report.shards().stream().filter(each -> !each.isRetired()).count(),
                failed.size(),
                failed.stream()
                        .limit(JobStatus.Audit.MAX_FAILURES)
                        .map(each ->
                                new JobStatus.FailedShard(each.shard(), each.verdict(), each.code(), each.reason()))
                        .toList());
    }

    /** An audit passes a release although the job asks about another export. That is no verdict on the job. */
    public static JobStatus ofJob(JobStatus recorded) {
        return recorded.withShards(recorded.shards().stream()
                .map(shard -> shard.verdict() == Verdict.VERIFIED && shard.code() == Code.RELEASED_TERMS_DIFFER
                        ? shard.refused(new Refusal(Code.RELEASED_TERMS_DIFFER, Objects.requireNonNull(shard.reason())))
                        : shard)
                .toList());
    }

    private static ShardStatus view(
            int shard,
            ShardState state,
            Trail trail,
            Verdict verdict,
            @Nullable String reason,
            @Nullable Limit limit,
            boolean hasRange) {
        Decision decision = verdict == Verdict.PENDING ? null : state.decision();
        Decision.Basis basis = decision == null ? null : decision.basis();
        Decision.Offences offences = decision == null ? null : decision.offences();
        List<Offender> listed =
                offences == null || limit == null ? null : offences.listed().read(limit.offenders(), limit.bytes());
        // A table is asked only for the rows in the range.
        Decision.Source ranged =
                hasRange && basis != null && !basis.source().export().readsDatabase() ? basis.source() : null;
        TopUp topUp = basis == null ? null : basis.source().topUp();
        // A restored release covers the source until a listing shows otherwise.
        boolean released = state.sourceIsReleased() || (state.release() != null && state.sourceFiles() == null);
        String statement = decision == null || verdict != Verdict.VERIFIED ? null : decision.statement();
        List<ReadWarning> warnings = statement == null ? List.of() : Certificate.warningsIn(statement);
        return new ShardStatus(
                shard,
                verdict,
                basis == null ? null : basis.source().exportedRows().count(),
                basis == null ? null : basis.archiveRows(),
                topUp == null ? null : topUp.stated(),
                basis == null ? null : Manifest.PREFIX + basis.manifest(),
                offences == null
                        ? null
                        : offences.truncated()
                                || (listed != null
                                        && listed.size() < offences.listed().size()),
                listed,
                offences == null ? null : offences.totals(),
                offences == null ? null : offences.exact(),
                offences == null || offences.truncated() ? null : offences.totalsByColumn(),
                decision == null || verdict == Verdict.VOID ? null : decision.code(),
                verdict == Verdict.VOID && offences != null && offences.listed().size() > 0
                        ? reason + OUTDATED_KEYS
                        : reason,
                null,
                null,
                released ? true : null,
                state.releases().isEmpty() ? null : state.releases().size(),
                (released
                                && !Objects.requireNonNull(state.release())
                                        .source()
                                        .export()
                                        .readsDatabase())
                        ? trail.deletableFiles(
                                Objects.requireNonNull(state.release()).source(), state.dataFiles())
                        : null,
                state.dataFiles(),
                (state.release() != null && trail.isMismatchedSinceRelease(state)) ? true : null,
                decision != null && verdict == Verdict.VOID ? decision.verdict() : null,
                state.generation(),
                List.of(),
                null,
                ranged == null ? null : ranged.outsideRows(),
                ranged == null ? null : ranged.outsideRows() == 0 ? Long.valueOf(0) : ranged.nullRows(),
                offences != null && offences.truncated() ? offences.totalsByColumn() : null,
                null,
                warnings.isEmpty() ? null : warnings);
    }
}
