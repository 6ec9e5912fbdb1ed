package shardproof.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.PlaceRule;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.Terms;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.FailedAudits;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.RestoreRule;
import shardproof.task.JobContext;

/** Keeps a job's {@link Custody} and its audits, in step with its shards. */
final class JobCustody {
    private static final int KEPT_AUDITS = 8;

    Custody owed;
    List<AuditReport> audits;

    @Nullable
    String auditedAt;

    private final JobDefinition definition;
    private final Verdicts shards;

    JobCustody(JobState state, JobDefinition definition, Verdicts shards) {
        owed = state.custody();
        audits = state.audits();
        auditedAt = state.auditedAt();
        this.definition = definition;
        this.shards = shards;
    }

    /** Takes over from a job that has given way to a bundle's. */
    void inherit(JobState replaced) {
        owed = replaced.custody();
        audits = replaced.audits();
        auditedAt = replaced.auditedAt();
    }

    /** Takes back every pass. Failures stay, since they permit nothing. */
    void distrustAudits(String reason) {
        audits = audits.stream().map(report -> report.withoutPasses(reason)).toList();
        auditedAt = null;
    }

    /** Records what has passed the gate. A repeat adds no obligation while the first is open. */
    void owe(List<Obligation> granted, @Nullable Act waiver) {
        owed = owed.plus(granted.stream()
                .filter(each -> owed.recorded(each.shard(), each.kind(), requireNonNull(each.certificate())) == null)
                .toList());
        granted.forEach(this::inheritRemainders);
        if (waiver != null && !granted.isEmpty()) {
            record(waiver, granted);
        }
    }

    /** Records what the job has promised so far, and what it promises as {@code edited}. */
    void beforeEdit(Job edited) {
        Job job = definition.context.job();
        noteVerified(job.shards());
        owed = Lifetime.afterEdit(owed, job, edited);
    }

    /** Records what the job's defaults say of the released rows, for those of these shards that are VERIFIED. */
    void noteVerified(List<Integer> candidates) {
        owed = owed.passedUnder(definition.context.job(), Set.copyOf(shards.verifiedAmong(candidates)));
    }

    void prove(Proofs proofs) {
        owed = owed.after(proofs);
    }

    /**
     * Records what new verdicts prove. Beyond what the leader has {@code found}, a VERIFIED proves each record that has its
     * very rows, and the obligations for which that one stands in.
     *
     * @param doomed whether files of the archive's folder have been released as a source, so that no home moves there
     */
    void proveByVerdicts(JobState job, List<Decision> decided, Map<Integer, Proofs> found, Supplier<Boolean> doomed) {
        Map<String, Home> homes = new HashMap<>();
        for (Decision decision : decided) {
            List<Obligation> open = owed.open(decision.shard());
            if (decision.verdict() != Verdict.VERIFIED || open.isEmpty()) {
                continue;
            }
            Heir verdict = job.heir(decision, Set.of());
            for (Obligation each : open) {
                List<Provable> same =
                        owed.lineage(each).stream().filter(verdict::hasRowsOf).toList();
                if (!same.isEmpty()
                        && (each.home().folder().equals(verdict.home().folder()) || !doomed.get())) {
                    homes.put(each.id(), verdict.home().withNode(each.home().node()));
                    same.forEach(proved -> homes.put(proved.id(), verdict.home()));
                }
            }
        }
        Stream<Proofs> given = decided.stream().flatMap(decision -> Stream.ofNullable(found.get(decision.shard())));
        prove(Proofs.all(Stream.concat(Stream.of(Proofs.ofHomes(homes)), given).toList()));
    }

    /** Adds this job's part of an erasure. A MISMATCH may be none once fewer rows are owed. */
    void subtract(ErasureCommand.Subtract command) {
        Custody before = owed;
        prove(Proofs.ofHeirs(command.remainders()));
        Set<Integer> reduced = command.remainders().stream()
                .filter(heir -> owed.provable(heir.id()) != null)
                .map(Heir::shard)
                .collect(Collectors.toSet());
        Act act = command.act();
        if (act != null
                && (!reduced.isEmpty()
                        || command.jobs().contains(definition.context.job().name()))) {
            Erasure opened = command.opened();
            owed = opened == null
                    ? owed.after(act).accepting(command.outdated()).pruned()
                    : owed.opening(opened.with(verified()), act);
            shards.history.addErasure(act);
            // An open erasure may also take rows that are in the way of a top-up.
            shards.voidIf(
                    decision -> decision.verdict() == Verdict.MISMATCH
                            && (reduced.contains(decision.shard())
                                    || (opened != null
                                            && !before.open(decision.shard()).isEmpty())),
                    "rows were erased",
                    command.stamp());
        }
    }

    private Map<Integer, Long> verified() {
        return Maps.toMap(shards.verifiedAmong(definition.context.job().shards()), shards::generationOf);
    }

    /** Any verdict since an erasure began may rest on it. */
    private void voidVerdictsSince(Erasure erasure, Act withdrawal) {
        for (int shard : owed.shards().headSet(shards.size())) {
            if (erasure.verifiedBefore().getOrDefault(shard, -1L) != shards.generationOf(shard)) {
                shards.raise(
                        shard,
                        withdrawal.type() == Act.Type.WITHDRAW ? "an erasure was withdrawn" : "an erasure was retired",
                        new Command.Stamp(withdrawal.by(), withdrawal.at()));
            }
        }
    }

    /** A source that passes the gate again after some of its rows were erased owes no more than it did before. */
    private void inheritRemainders(Obligation added) {
        for (Obligation earlier : ProofRule.releasesRepeatedBy(added, owed)) {
            if (owed.find(added.id()) != null
                    && owed.lineage(earlier).stream().anyMatch(each -> each.remainder() != null)) {
                prove(Proofs.ofHomes(
                        Map.of(added.id(), added.home().withNode(earlier.home().node()))));
                prove(Proofs.ofHeirs(Lists.transform(owed.heirsOf(earlier), heir -> heir.alsoOf(Set.of(added.id())))));
                owed = owed.isOutdated(earlier) ? owed.outdating(Set.of(added.id())) : owed;
                return;
            }
        }
    }

    void end(Act act) {
        act.obligations().stream().filter(owed::keepsErasure).forEach(_ -> shards.history.addErasure(act));
        owed.erasures().stream()
                .filter(erasure -> act.obligations().contains(erasure.id()))
                .forEach(erasure -> voidVerdictsSince(erasure, act));
        record(
                act,
                act.obligations().stream()
                        .flatMap(id -> Stream.ofNullable(owed.find(id)))
                        .filter(Obligation::isOpen)
                        .toList());
    }

    void recordAudit(AuditReport report, Proofs proofs, @Nullable Job readAs, int version) {
        if (audits.stream().noneMatch(kept -> kept.id().equals(report.id()))) {
            List<AuditReport> all =
                    Stream.concat(audits.stream(), Stream.of(report)).toList();
            Job job = definition.context.job();
            Map<String, String> pins =
                    version >= Entry.LINKED ? MoveRule.pinsOrHomes(job, definition.pins, owed) : definition.pins;
            audits = version >= Entry.UNMIXED
                    ? new FailedAudits(job, new PlaceRule(job, pins)).worthKeeping(all, KEPT_AUDITS)
                    : all.stream().skip(Math.max(0, all.size() - KEPT_AUDITS)).toList();
            auditedAt = report.countsAsLast() ? report.vouchesSince() : auditedAt;
            shards.history.addAudit(report);
            prove(proofs);
            if (readAs != null) {
                owed = owed.passedUnder(
                        readAs,
                        report.shards().stream()
                                .filter(finding -> finding.verdict() == Verdict.VERIFIED)
                                .map(AuditReport.Finding::shard)
                                .collect(Collectors.toSet()));
            }
        }
    }

    /**
     * Gives a placeholder obligation to each shard, from {@code first} on, that has neither one nor an open release. Where keys repeat, a released
     * shard needs one too, since twins of a lost top-up would pass on that top-up's copies.
     */
    void addBlanks(int first) {
        JobContext context = definition.context;
        Terms terms = definition.terms();
        owed = owed.plus(IntStream.range(first, context.job().shardCount())
                .filter(shard -> owed.blank(shard) == null && (terms.keysRepeat() || !isReleased(shard)))
                .mapToObj(
                        shard -> Obligation.blank(newId(shard), context.job().name(), shard, terms, context.hashKey()))
                .toList());
    }

    /** An id that no obligation of the job has. */
    private String newId(int shard) {
        return Obligation.idOf(
                definition.context.id(),
                shard,
                shards.generationOf(shard),
                owed.of(shard).size());
    }

    /** An archive that equals its source holds no other rows, of a lost release or any other. */
    void settleBlanks(List<Integer> candidates) {
        owed = owed.settling(shards.verifiedAmong(candidates));
    }

    /** Adds what a bundle owes, and returns the shards of {@link RestoreRule.Joined#forked}. */
    List<Integer> unite(Custody given, Command.Stamp stamp, int version) {
        Custody before = owed;
        // A placeholder obligation stands for a lost release, and the bundle may have it.
        List<Integer> found = given.obligations().stream()
                .filter(each ->
                        each.kind() == Obligation.Kind.RELEASE && each.isOpen() && before.find(each.id()) == null)
                .map(Obligation::shard)
                .toList();
        Custody own = owed.settling(found);
        Custody added = given.keeping(each ->
                !each.isBlank() || each.covers() || (before.blank(each.shard()) == null && !isReleased(each.shard())));
        RestoreRule.Joined joined = version >= Entry.UNMIXED
                ? RestoreRule.join(own, added)
                : new RestoreRule.Joined(own.union(added), List.of());
        owed = version >= Entry.CHECKPOINTED
                ? OutdatingRule.afterWithdrawals(added, joined.custody())
                : joined.custody();
        // A verdict must hold the rows of every release, and has not been held against these.
        Job job = definition.context.job();
        owed.open().stream()
                .filter(each -> each.kind() == Obligation.Kind.RELEASE && before.find(each.id()) == null)
                .map(each -> Placing.of(job).equals(each.terms().placing()) ? List.of(each.shard()) : job.shards())
                .distinct()
                .flatMap(List::stream)
                .filter(shard -> shard < shards.size() && shards.get(shard).standing() != null)
                .forEach(shard -> shards.raise(shard, Restoration.CAUSE, stamp));
        return joined.forked();
    }

    /** Keeps the documents of releases that cannot join their shards' own. */
    void shelve(List<Release> releases) {
        owed = owed.shelving(releases);
    }

    /** Takes the retired releases from their shards, whose verdicts they no longer bind. Returns whether there was any. */
    boolean shelveRetired(Command.Stamp stamp) {
        List<Release> retired = new ArrayList<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            int own = shard;
            Map<Boolean, List<Release>> parts = shards.get(shard).releases().stream()
                    .collect(Collectors.partitioningBy(release -> owed.isRetired(own, release)));
            if (retired.addAll(requireNonNull(parts.get(true)))) {
                shards.raise(shard, "a release was retired", stamp);
                shards.set(shard, shards.get(shard).withReleases(requireNonNull(parts.get(false))));
            }
        }
        shelve(retired);
        return !retired.isEmpty();
    }

    /** A release of an earlier version may get its terms, or its placing, only after it has become an obligation. */
    void completeTerms() {
        owed = owed.replacing(each -> {
            boolean incomplete = each.digest() == null || each.terms().placing() == null;
            return each.kind() != Obligation.Kind.RELEASE || !incomplete || each.shard() >= shards.size()
                    ? each
                    : shards.get(each.shard()).releases().stream()
                            .filter(release -> release.certificate().equals(each.certificate()))
                            .flatMap(release -> Stream.ofNullable(release.terms())
                                    .map(terms -> each.withTerms(
                                            terms, release.basis().rows())))
                            .findFirst()
                            .orElse(each);
        });
    }

    private void record(Act act, List<Obligation> concerned) {
        concerned.forEach(each -> shards.history.addAct(act, each, shards.generationOf(each.shard())));
        owed = owed.after(act);
    }

    private boolean isReleased(int shard) {
        return owed.open(shard).stream().anyMatch(each -> each.kind() == Obligation.Kind.RELEASE);
    }
}
