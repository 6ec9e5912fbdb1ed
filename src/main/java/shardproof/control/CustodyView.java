package shardproof.control;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.api.ShardStatus.Alarm;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.KnownDamage;
import shardproof.control.custody.release.LossStep;
import shardproof.control.service.ShardViews;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.FailedAudits;
import shardproof.rules.custody.FailedAudits.Failure;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.VanishedSourceRule;

/** What a job's obligations, acts and audits add to its verdicts. */
final class CustodyView {
    /** Each shard's damaged tenants take a read of the work store. */
    private static final int MAX_SHARDS_WITH_TENANTS = 20;

    private final JobState job;
    private final Custody custody;
    private final List<Custody> custodies;
    private final KnownDamage damage;
    private final FailedAudits audits;
    private final SortedMap<Integer, Failure> failures;
    private final Set<String> acceptedLosses;

    /** {@code custodies} are those of all jobs. */
    CustodyView(JobState job, List<Custody> custodies, KnownDamage damage) {
        this.damage = damage;
        this.job = job;
        this.custodies = custodies;
        custody = job.custody();
        audits = new FailedAudits(job.job(), job.places());
        failures = audits.standing(job.audits());
        acceptedLosses = LossStep.unproved(custody, custodies);
    }

    /** {@code evidence} reads an object by its name, unless that is lost or not wanted. */
    JobStatus addTo(JobStatus status, Function<String, Optional<byte[]>> evidence) {
        Set<Integer> withTenants = status.shards().stream()
                .map(ShardStatus::shard)
                .filter(shard -> failure(shard) != null)
                .limit(MAX_SHARDS_WITH_TENANTS)
                .collect(Collectors.toSet());
        JobStatus shown = status.withShards(status.shards().stream()
                        .map(this::addTo)
                        .map(shard -> withTenants.contains(shard.shard())
                                ? shard.withDamaged(ShardViews.damaged(
                                        requireNonNull(failure(shard.shard())).report(), shard.shard(), evidence))
                                : shard)
                        .toList())
                .withAudits(
                        job.auditedAt(),
                        job.audits().reversed().stream()
                                .filter(report -> !report.comparedNothing())
                                .findFirst()
                                .map(ShardViews::summary)
                                .orElse(null));
        return custody.erasures().isEmpty()
                ? shown
                : shown.withErasures(custody.erasures().stream()
                        .map(open -> erasure(open.id()))
                        .toList());
    }

    /** Whether any shard has an alarm, or lacks released rows. */
    boolean hasAlarm() {
        return custody.open().stream().anyMatch(owed -> owed.state() == Obligation.State.UNPROVED)
                || Stream.of(
                                failures.keySet(),
                                custody.shards(),
                                job.trails().shards().keySet())
                        .flatMap(Collection::stream)
                        .distinct()
                        .anyMatch(shard -> !alarms(shard).isEmpty());
    }

    private ShardStatus addTo(ShardStatus shard) {
        ShardStatus shown = shard.withObligations(ShardViews.obligations(custody.of(shard.shard()), custody))
                .withAlarms(alarms(shard.shard()));
        return shard.verdict() == Verdict.MISMATCH && AdviceRule.namesEnded(job.shard(shard.shard()), custodies)
                ? shown.withReason(
                        shard.reason() + ". That obligation has ended since, so verify again for today's advice")
                : shown;
    }

    private List<Alarm> alarms(int shard) {
        Failure failure = failure(shard);
        Alarm own = failure == null ? unproved(shard) : alarmOf(failure);
        return Stream.of(lastCopy(shard), own == null ? sharedDamage(shard) : own, differingTable(shard))
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable Alarm sharedDamage(int shard) {
        return custody.open(shard).stream()
                .filter(owed -> !owed.isBlank() && owed.state() == Obligation.State.PROVED && !job.temporary())
                .flatMap(owed -> damage.unseenBy(job, owed).stream())
                .findFirst()
                .map(seen -> new Alarm(
                        Code.ARCHIVE_IN_DOUBT,
                        "the job %s found damage in the same archive at %s, and this job has not looked there since. Delete nothing until you have audited it"
                                .formatted(seen.job().job().name(), seen.since())))
                .orElse(null);
    }

    private @Nullable Alarm differingTable(int shard) {
        Trail.DifferingTable found = job.trails().of(shard).differingTable();
        return found == null || shard >= job.job().shardCount() || isRetiredSince(shard, found.at())
                ? null
                : new Alarm(
                        found.finding().code(),
                        "delete nothing from %s, which has passed no check since that of %s found: %s"
                                .formatted(
                                        found.table(),
                                        found.at(),
                                        found.finding().reason()));
    }

    /** No release may come to end the alarm of a shard that the operator has given up. */
    private boolean isRetiredSince(int shard, String at) {
        List<String> owed = custody.of(shard).stream().map(Obligation::id).toList();
        return custody.open(shard).stream().noneMatch(open -> open.kind() == Obligation.Kind.RELEASE)
                && hasActSince(at, Act.Type.RETIRE, owed);
    }

    /** The gate's refusal after an accepted loss, as far as the ledger can tell without a look at the source. */
    private @Nullable Alarm lastCopy(int shard) {
        if (acceptedLosses.isEmpty() || shard >= job.shards().size()) {
            return null;
        }
        ShardState state = job.shard(shard);
        Release release = state.release();
        if (release == null) {
            return null;
        }
        Decision.Source source =
                requireNonNullElse(state.verifiedBasis(), release.basis()).source();
        GoneRule.Loss loss = GoneRule.lossOf(custody, acceptedLosses, shard, source);
        String certificate = state.statement();
        if (loss == null || (certificate != null && loss.isWaived(custody, certificate))) {
            return null;
        }
        boolean inFiles = loss.mayBeIn(source.rows())
                && !Long.valueOf(0).equals(job.trails().of(shard).deletableFiles(source, state.dataFiles()));
        // Only the gate reads a table, so one may hold the rows until a release has passed after the loss.
        boolean inTable = GoneRule.mayHaveTable(job.job().sources().get(shard), state)
                && loss.releases().stream()
                        .anyMatch(owed -> acceptedLosses.contains(owed.id())
                                && release.certificate().equals(owed.certificate()));
        Refusal refusal = loss.refusal();
        return inFiles || inTable
                ? new Alarm(
                        refusal.code(),
                        "keep the source, and use no saved list or script of its release: " + refusal.reason())
                : null;
    }

    /** The standing failure, unless acts have since ended every obligation that it was about, or a run has read what it could not or found what it missed. */
    private @Nullable Failure failure(int shard) {
        Failure failure = failures.get(shard);
        if (failure == null) {
            return null;
        }
        if (failure.finding().owedRows() == null) {
            boolean ended = failure.finding().code() == Code.UNACCOUNTED
                    ? isAccountedFor(shard, failure.report())
                    : isVerifiedSince(shard, failure.report());
            return ended ? null : failure;
        }
        if (isMendedSince(shard, failure)) {
            return null;
        }
        List<String> unproved = failure.finding().unproved();
        return custody.open(shard).stream().anyMatch(owed -> unproved.isEmpty() || unproved.contains(owed.id()))
                ? failure
                : null;
    }

    /**
     * Whether a later run has found every release, and no row that it has not verified. That run went by the audit's own reads or
     * by later ones, unless the audit had another job file. Its verdict must stand, since a revocation may have voided it.
     */
    private boolean isMendedSince(int shard, Failure failure) {
        return failure.report().own()
                && failure.finding().verdict() == Verdict.MISMATCH
                && standsVerified(shard)
                && isVerifiedSince(shard, failure.report())
                && custody.open(shard).stream()
                        .noneMatch(owed ->
                                owed.kind() == Obligation.Kind.RELEASE && owed.state() == Obligation.State.UNPROVED);
    }

    /** Whether the operator has done what an audit advises for a shard that may have had a release. Two empty sides are equal too. */
    private boolean isAccountedFor(int shard, AuditReport report) {
        List<String> blanks = custody.of(shard).stream()
                .filter(owed -> owed.digest() == null)
                .map(Obligation::id)
                .toList();
        return custody.blank(shard) == null
                && ((isVerifiedSince(shard, report) && VanishedSourceRule.hadRows(job.shard(shard)))
                        || hasActSince(report.at(), Act.Type.WITHDRAW, blanks));
    }

    private boolean hasActSince(String at, Act.Type type, List<String> obligations) {
        Instant ended = Instant.parse(at);
        return custody.acts().stream()
                .anyMatch(act -> act.type() == type
                        && Instant.parse(act.at()).isAfter(ended)
                        && !Collections.disjoint(act.obligations(), obligations));
    }

    /** A later void does not undo this. Ledgers of earlier formats have only the verdict that stands. */
    private boolean isVerifiedSince(int shard, AuditReport report) {
        String verifiedAt = standsVerified(shard)
                ? job.comparedAt()
                : job.trails().of(shard).verifiedAt();
        return verifiedAt != null && Instant.parse(verifiedAt).isAfter(Instant.parse(report.at()));
    }

    private boolean standsVerified(int shard) {
        return job.doubt() == null
                && shard < job.shards().size()
                && job.shown(shard).verdict() == Verdict.VERIFIED;
    }

    /** An audit's advice may not fit what a later erasure or acceptance has left. */
    private Alarm alarmOf(Failure failure) {
        AuditReport.Finding finding = failure.finding();
        boolean overtaken = hasActSince(failure.report().at(), Act.Type.ERASE, finding.unproved());
        return new Alarm(
                requireNonNullElse(finding.code(), Code.UNSPECIFIED),
                "the shard has passed no audit since that of %s found it %s: %s"
                        .formatted(
                                failure.report().at(),
                                finding.verdict(),
                                overtaken ? "erase has changed what it owes since, so audit again" : finding.reason()));
    }

    private @Nullable Alarm unproved(int shard) {
        List<Obligation> unproved = custody.open(shard).stream()
                .filter(owed -> owed.state() == Obligation.State.UNPROVED)
                .toList();
        if (unproved.isEmpty() || unproved.stream().anyMatch(owed -> owed.kind() == Obligation.Kind.RELEASE)) {
            return null;
        }
        Refusal refusal = AuditRule.unproved(unproved);
        return new Alarm(refusal.code(), refusal.reason());
    }

    /** With the rows that the last audit of the job's own archive has counted. */
    private JobStatus.OpenErasure erasure(String id) {
        return job.audits().reversed().stream()
                .filter(audits::readOwnArchive)
                .flatMap(report -> ShardViews.erasures(report, custody).stream())
                .filter(open -> open.id().equals(id) && open.auditedAt() != null)
                .findFirst()
                .orElseGet(() -> new JobStatus.OpenErasure(id, null, ShardViews.reasonOf(id, custody), null));
    }
}
