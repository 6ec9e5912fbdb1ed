package shardproof.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.ledger.Command;
import shardproof.ledger.Decision;
import shardproof.reconcile.Judge;
import shardproof.reconcile.Verdict;
import shardproof.task.Result;

/**
 * One attempt to bring shards from a listing to their verdicts: scan, compare, drill down, list again, commit. A shard
 * whose files change or whose work objects are lost meanwhile gets no decision, and is left to the next round.
 */
final class Round {
    private static final long MAX_WAIT_TICKS = 5 * Environment.TICKS_PER_SECOND;

    final Troubles troubles = new Troubles();

    /** The shards that this round has sent a decision for, or whose standing verdict it has borne out. */
    final List<Integer> settled = new ArrayList<>();

    private final Session session;
    private final Watch watch;
    private final Look look;
    private final Meter meter;
    private final Cases cases;
    private final Decisions decisions;
    private final String caller;
    private final boolean afresh;
    private @Nullable String doubt;

    Round(Session session, Watch watch, Look look, Meter meter, String caller, boolean afresh, Set<Integer> toRelease) {
        this.session = session;
        this.watch = watch;
        this.look = look;
        this.meter = meter;
        this.caller = caller;
        this.afresh = afresh;
        decisions = new Decisions(session, look.state());
        cases = new Cases(new Sides(session, look, troubles, new Evidence(session), meter), toRelease);
    }

    /** Why a standing verdict could be neither borne out nor voided. */
    @Nullable
    String doubt() {
        return doubt;
    }

    CompletableFuture<Void> run(List<Integer> shards, long listingTicks) {
        meter.phase("comparing");
        List<CompletableFuture<Case>> opened = shards.stream().map(cases::open).toList();
        return Futures.each(opened, each -> each.exceptionally(failure -> null))
                .thenCompose(compared -> recordDoubt().thenApply(recorded -> compared))
                .thenCompose(compared -> {
                    String contradiction = cases.contradiction();
                    if (contradiction != null) {
                        return raise(session.job.shards(), contradiction);
                    }
                    List<CompletableFuture<List<Decision>>> ready = new ArrayList<>();
                    List<Probe> damaged = new ArrayList<>();
                    for (int index = 0; index < shards.size(); index++) {
                        Case found = compared.get(index);
                        int shard = shards.get(index);
                        if (look.state().shard(shard).standing() != null) {
                            ready.add(review(shard, opened.get(index)).thenApply(reviewed -> List.of()));
                        } else if (found != null && found.needsJoin()) {
                            damaged.add(new Probe(found, session.job.offenderCap()));
                        } else {
                            ready.add(orRefusal(shard, opened.get(index).thenCompose(this::judgeWithoutJoin)));
                        }
                    }
                    // Clean shards wait for the drill-down of others only as long as the listing that this could save.
                    var drilled = drill(damaged);
                    return CompletableFuture.anyOf(
                                    drilled, session.alarms.after(Math.min(listingTicks + 1, MAX_WAIT_TICKS)))
                            .thenCompose(either -> drilled.isDone()
                                    ? commit(Stream.concat(ready.stream(), drilled.join().stream())
                                            .toList())
                                    : CompletableFuture.allOf(commit(ready), drilled.thenCompose(this::commit)));
                });
    }

    private CompletableFuture<Void> recordDoubt() {
        // What a finding voids needs no doubt.
        String cause =
                cases.contradiction() == null ? cases.doubt() : look.state().doubt();
        return Objects.equals(cause, look.state().doubt())
                ? Futures.done()
                : session.commit(new Command.Doubt(session.job.name(), cause));
    }

    /** Holds a verdict that stands against what was read again. The same manifest means the same bytes. */
    private CompletableFuture<Void> review(int shard, CompletableFuture<Case> opened) {
        Decision.Basis standing =
                Objects.requireNonNull(look.state().shard(shard).standing());
        return opened.thenCompose(found -> {
                    if (found.basis().manifest().equals(standing.manifest())) {
                        settled.add(shard);
                        return Futures.done();
                    }
                    return raise(List.of(shard), Cases.OTHER_CONTENT);
                })
                .exceptionallyCompose(failure -> {
                    if (TroubleException.of(failure) instanceof Result.Refused refused) {
                        if (afresh && refused.finding() != null) {
                            return raise(List.of(shard), refused.finding());
                        }
                        doubt = "a verdict's files cannot be read again: "
                                + refused.faults().getFirst();
                    }
                    return Futures.done();
                });
    }

    private CompletableFuture<Void> raise(List<Integer> shards, String cause) {
        return session.commit(new Command.Raise(session.job.name(), shards, cause, session.environment.stamp(caller)));
    }

    private CompletableFuture<Decision> judgeWithoutJoin(Case found) {
        Judge.Ruling ruling = Judge.decide(found.facts(), Judge.Drilled.NOTHING);
        if (ruling.verdict() != Verdict.MISMATCH) {
            return CompletableFuture.completedFuture(decisions.of(found, ruling, null));
        }
        return Objects.requireNonNull(ReleasedShard.of(session, look, found.shard()))
                .explainMismatch(found.basis().source(), cases.archive().join())
                .thenApply(reason -> decisions.of(
                        found,
                        new Judge.Ruling(Verdict.MISMATCH, reason),
                        new Decision.Offences(List.of(), false, Map.of(), false)));
    }

    private CompletableFuture<List<CompletableFuture<List<Decision>>>> drill(List<Probe> probes) {
        if (probes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        meter.phase("drilling down");
        return new DrillDown(session, troubles, cases.archive().join().scans(), look.bytes())
                .run(probes)
                .thenApply(done -> probes.stream().map(this::judge).toList());
    }

    private CompletableFuture<List<Decision>> judge(Probe probe) {
        Case subject = probe.subject;
        return orRefusal(
                subject.shard(),
                probe.done.thenApply(done ->
                        decisions.of(subject, Judge.decide(subject.facts(), probe.drilled()), probe.offences())));
    }

    private CompletableFuture<List<Decision>> orRefusal(int shard, CompletableFuture<Decision> decision) {
        long generation = look.state().shard(shard).generation();
        return decision.thenApply(List::of)
                .exceptionally(failure -> TroubleException.of(failure) instanceof Result.Refused refused
                        ? List.of(Decision.refused(shard, generation, Troubles.reason(refused.faults())))
                        : List.of());
    }

    /** Lists again, and only then commits: the ledger drops each decision whose generation that listing has ended. */
    private CompletableFuture<Void> commit(List<CompletableFuture<List<Decision>>> pending) {
        if (pending.isEmpty()) {
            return Futures.done();
        }
        return Futures.each(pending, each -> each)
                .thenCompose(byShard -> watch.look(List.of(), caller).thenApply(again -> byShard))
                .thenCompose(byShard -> {
                    List<Decision> all = byShard.stream().flatMap(List::stream).toList();
                    all.forEach(decision -> settled.add(decision.shard()));
                    return Futures.inTurn(
                            Decisions.entries(all),
                            entry -> session.commit(
                                    new Command.Decide(session.job.name(), entry, session.environment.stamp(caller))));
                });
    }
}
