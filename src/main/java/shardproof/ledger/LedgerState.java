package shardproof.ledger;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.ledger.upgrade.ForgottenSources;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.custody.RevivedRemainders;

/** All that the {@link Ledger} holds. It hands each entry to the part that it is about, and knows nothing of threads. */
final class LedgerState {
    final Jobs jobs;
    final Deliveries deliveries;
    final Set<String> workers;
    final Set<String> revoked;

    @Nullable
    Deployment deployment;

    Lineage lineage;

    private final Restores restores;
    private final OldEntries old;

    /** Empty from the first entry of format 6 on. */
    private final List<ForgottenSources> bequeathed;

    /** Null until the first entry of format 6. */
    private @Nullable CustodyLedger custody;

    LedgerState(LedgerSnapshot snapshot) {
        jobs = new Jobs(snapshot);
        deliveries = new Deliveries(snapshot.deliveries());
        workers = new TreeSet<>(snapshot.workers());
        revoked = new TreeSet<>(snapshot.revoked());
        bequeathed = new ArrayList<>(snapshot.bequeathed());
        deployment = snapshot.deployment();
        lineage = Objects.requireNonNullElse(snapshot.lineage(), Lineage.NONE);
        restores = new Restores(jobs);
        old = new OldEntries(jobs);
        custody = snapshot.custody() == null ? null : new CustodyLedger(jobs, snapshot.custody());
    }

    /** Copies only references. */
    LedgerSnapshot snapshot() {
        return new LedgerSnapshot(
                Entry.VERSION,
                deployment,
                new TreeMap<>(Maps.transformValues(jobs.byName, JobLedger::stored)),
                List.copyOf(workers),
                List.copyOf(revoked),
                List.copyOf(jobs.forgotten),
                jobs.restored,
                jobs.firstNumber,
                List.copyOf(jobs.removed),
                new TreeMap<>(jobs.unswept),
                deliveries.stored(),
                List.copyOf(bequeathed),
                jobs.evidenceLists,
                custody == null ? null : custody.stored(),
                lineage.equals(Lineage.NONE) ? null : lineage);
    }

    /** The fence and what forgotten jobs owe, in format 6 even before its first entry. */
    CustodyLedger.Stored custody() {
        if (custody != null) {
            return custody.stored();
        }
        List<Job> kept = jobs.all().stream().map(JobLedger::job).toList();
        return new CustodyLedger.Stored(ForgottenSources.custody(bequeathed, kept), Fence.START, Set.of(), false);
    }

    ErasureMarks openErasures() {
        return new ErasureMarks(jobs);
    }

    /** Whether no entry of format 12 has taken effect yet. */
    boolean precedesCheckpoints() {
        return lineage.entries() == 0;
    }

    /** Whether every job's custody follows the rules of format 10. */
    boolean isMended() {
        return custody != null && custody.isMended();
    }

    Outcome deliver(Entry entry) {
        Outcome earlier = deliveries.answerTo(entry.request());
        if (earlier != null) {
            return earlier;
        }
        if (entry.jobId() != null
                && jobs.all().stream().noneMatch(job -> job.id().equals(entry.jobId()))) {
            return Outcome.STALE;
        }
        upgrade(entry.version());
        Map<String, Holding> before = holdings(entry.command());
        boolean applied = false;
        try {
            Outcome outcome = custody == null
                    ? execute(entry.command(), entry.version())
                    : custody.fencing(
                            entry.version(), timeOfMoves(entry), () -> execute(entry.command(), entry.version()));
            applied = outcome.applied();
            deliveries.remember(entry.request(), outcome, entry.version());
            return outcome;
        } finally {
            if (entry.version() >= Entry.CHECKPOINTED) {
                lineage = lineage.after(entry, applied, before, holdings(entry.command()));
            }
            if (entry.version() >= Entry.LINKED && entry.command() instanceof Command.Restore) {
                var _ = Objects.requireNonNull(custody).fencing(entry.version(), 0, () -> {
                    lineage = Handovers.repeat(jobs, lineage);
                    return Outcome.APPLIED;
                });
            }
        }
    }

    /** After an entry, and before its events are told. */
    void linkEvents(int version, byte[] entry) {
        if (version >= Entry.CHECKPOINTED && jobs.all().stream().anyMatch(job -> job.shards.history.hasFresh())) {
            lineage = lineage.linking(entry);
        }
    }

    /** A job's whole state is costly to make, and only an edit needs its pins. */
    private Map<String, Holding> holdings(Command command) {
        String edited = command instanceof Command.Submit submit
                ? submit.context().job().name()
                : null;
        return jobs.lasting()
                .map(job -> new Holding(
                        job.job(),
                        job.job().name().equals(edited) ? job.state().pins() : ImmutableSortedMap.of(),
                        job.owed()))
                .collect(Collectors.toMap(holding -> holding.job().name(), holding -> holding));
    }

    /** Brings the state to the format of the entry that is about to be applied. */
    private void upgrade(int version) {
        if (version >= Entry.GUARDED) {
            jobs.byName.replaceAll((_, job) -> job.migrated());
        }
        if (version >= Entry.FENCED) {
            jobs.all().forEach(job -> job.shards.history.keepNumbers());
        }
        if (version >= Entry.OBLIGED) {
            jobs.byName.replaceAll((_, job) -> job.converted());
            custody = custody == null ? new CustodyLedger(jobs, custody()) : custody;
            bequeathed.clear();
            if (version >= Entry.UNMIXED) {
                custody.mend();
            }
            if (version >= Entry.CHECKPOINTED && precedesCheckpoints()) {
                jobs.all().forEach(job -> job.custody.owed = RevivedRemainders.marked(job.owed()));
            }
        }
    }

    private Outcome execute(Command any, int version) {
        switch (any) {
            case Command.Bootstrap command -> deployment = deployment == null ? command.deployment() : deployment;
            case Command.AdmitWorker command -> workers.add(command.name());
            case Command.Revoke command -> {
                if (revoked.add(command.name())) {
                    jobs.all().forEach(job -> job.revoke(command, workers.contains(command.name()), version));
                }
            }
            case Command.Submit command -> {
                return submit(command, version);
            }
            case Command.Remove command -> remove(command, version);
            case Command.Swept command -> jobs.unswept.remove(command.jobId());
            case Command.Cancel command ->
                command.jobs().stream()
                        .map(jobs::find)
                        .filter(Objects::nonNull)
                        .forEach(job -> job.endRuns(command.note()));
            case Command.Restore command -> {
                if (custody != null && command.forgotten() != null) {
                    custody.restoreForgotten(command.forgotten());
                }
                if (custody != null && command.removed() != null) {
                    jobs.remember(command.removed());
                    custody.restoreErased(command.removed().erased());
                }
                String name = command.context().job().name();
                return restores.restore(
                        command, lineage.chain(name), rival -> lineage = lineage.withRival(name, rival), version);
            }
            case Command.Recover command -> restores.recover(command, version);
            case Command.DoubtHistory command -> restores.doubt(command.cause(), version);
            case EvidenceCommand command -> jobs.evidenceLists = jobs.evidenceLists.apply(command);
            case Command.Part _ -> throw new IllegalArgumentException("a part is no command by itself");
            case Command.DiscardParts _ -> deliveries.discardUnfinished();
            case Command.AlignTimeline command -> lineage = lineage.alignedTo(new Timeline(command.blocks()));
            case ErasureCommand.CloseErasures command
            when version >= Entry.LINKED -> {
                return Objects.requireNonNull(custody).apply(openErasures().onlyFinished(command), revoked, version);
            }
            case ErasureCommand.FinishErasures command
            when openErasures().isOvertaken(command) -> {
                return Outcome.UNMET;
            }
            case ErasureCommand.Subtract command
            when command.homes() != null -> {
                Outcome outcome = Objects.requireNonNull(custody).apply(command, revoked, version);
                if (outcome.applied()) {
                    var _ = execute(Objects.requireNonNull(command.homes()), version);
                }
                return outcome;
            }
            case CustodyCommand command -> {
                return Objects.requireNonNull(custody).apply(command, revoked, version);
            }
            case VerdictCommand.Decide command
            when version >= Entry.GUARDED -> {
                return decide(command, version);
            }
            case VerdictCommand.NoteMisplaced command -> noteMisplaced(command, version);
            case OldCommand command -> {
                return old.apply(command, revoked, version);
            }
            case Command.OfJob command -> {
                return jobs.get(command.job()).apply(command, version);
            }
        }
        return Outcome.APPLIED;
    }

    private Outcome submit(Command.Submit command, int version) {
        Job job = command.context().job();
        JobLedger kept = Objects.requireNonNullElseGet(
                jobs.find(job.name()), () -> jobs.create(command.context(), false, version));
        long run = kept.submit(job, command.run(), command.moves(), version);
        jobs.noteForgotten();
        lineage = lineage.withRival(job.name(), null);
        return Outcome.numbered(run);
    }

    private void remove(Command.Remove command, int version) {
        JobLedger job = jobs.get(command.job()).migrated();
        if (custody != null && !job.isTemporary()) {
            custody.inherit(command.job(), job.owed(), command.withdrawal(), version);
        } else if (!job.isTemporary()) {
            bequeathed.addAll(old.forget(job, version));
        }
        jobs.remove(job, version);
    }

    private Outcome decide(VerdictCommand.Decide command, int version) {
        JobLedger job = jobs.get(command.job());
        JobState before = job.state();
        boolean outdated =
                (command.earlierRows() != null && !command.earlierRows().equals(old.earlierRows(before)))
                        || (command.obligations() != null
                                && command.obligations() != custody().fence().obligations());
        boolean unlisted = !openErasures().ids().containsAll(command.erasures());
        List<Decision> decisions = command.decisions().stream()
                .filter(decision -> !(unlisted && decision.verdict() == Verdict.VERIFIED))
                .filter(decision -> !(outdated && Fence.fencedLists(version).test(decision)))
                .toList();
        List<Integer> decided = job.apply(new VerdictCommand.Decide(command.job(), decisions, command.stamp()), version)
                .shards();
        if (custody != null) {
            custody.decided(job, decided, command.proofs(), version);
        }
        if (version >= Entry.LINKED && !job.shards.verifiedAmong(decided).isEmpty()) {
            ErasureMarks.clear(job);
        }
        if (version < Entry.OBLIGED) {
            old.afterVerdicts(job, OldEntries.protectedRows(before), command.stamp(), version);
        } else if (!decided.isEmpty() && !job.isTemporary()) {
            jobs.adviseRelated(job, version);
        }
        return Outcome.of(decided, command.decisions().size());
    }

    private void noteMisplaced(VerdictCommand.NoteMisplaced command, int version) {
        JobLedger job = jobs.get(command.job());
        if (!job.apply(command, version).applied()) {
            return;
        }
        if (version >= Entry.WITNESSED) {
            String why = "the job " + command.job() + " has found a source row in another shard's folder";
            jobs.resembling(job).forEach(other -> other.advice.keepExtraRows(why));
        } else {
            old.voidOthersLists(job, "found a misplaced row in", Decision::listsExtraKeys, command.stamp());
        }
    }

    /** In milliseconds since 1970, for the commands that move homes. */
    private static long timeOfMoves(Entry entry) {
        Command.Stamp stamp = switch (entry.command()) {
            case VerdictCommand.Decide decide -> decide.stamp();
            case CustodyCommand.Owe owe -> owe.stamp();
            default -> null;
        };
        return stamp == null || entry.version() < Entry.UNMIXED
                ? 0
                : Instant.parse(stamp.at()).toEpochMilli();
    }
}
