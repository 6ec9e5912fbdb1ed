package shardproof.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileRole;
import shardproof.ledger.Command;
import shardproof.ledger.Decision;
import shardproof.ledger.JobState;
import shardproof.ledger.Run;
import shardproof.ledger.ShardState;
import shardproof.reconcile.Verdict;
import shardproof.task.Result;

/** Serves the runs that were waiting when it began, with as many {@link Round}s as their shards need. */
final class Verification {
    private static final int MAX_CHANGED_ROUNDS = 8;

    /** Each round finds the losses of one more stage. */
    private static final int MAX_LOSS_ROUNDS = 24;

    /** A read that fails under a standing verdict is tried in one more round, and after that by the next run. */
    private static final int MAX_DOUBT_ROUNDS = 1;

    private final Session session;
    private final Watch watch;
    private final Housekeeping housekeeping;
    private final long lastRun;
    private final List<Integer> scope;
    private final Set<Integer> toRelease;
    private final Collection<Run> runs;
    private final String caller;
    private final boolean afresh;

    /** Shards whose verdict stands, but has to be borne out by reading again. */
    private final Set<Integer> toReview = new TreeSet<>();

    private final Set<Integer> settled = new TreeSet<>();
    private List<String> faults = List.of();
    private Meter meter = new Meter();
    private @Nullable Look lastLook;
    private int doubtRounds;
    private int changedRounds;
    private int lossRounds;
    private @Nullable String note;

    Verification(Session session, Watch watch, SortedMap<Long, Run> waiting) {
        this.session = session;
        this.watch = watch;
        housekeeping = new Housekeeping(session);
        lastRun = waiting.lastKey();
        runs = waiting.values();
        scope = shardsOf(run -> true);
        toRelease = new TreeSet<>(shardsOf(Run::release));
        caller = runs.stream().map(run -> run.stamp().by()).distinct().collect(Collectors.joining(", "));
        afresh = runs.stream().anyMatch(Run::afresh);
    }

    Meter meter() {
        return meter;
    }

    CompletableFuture<Void> run() {
        // Nothing slow may come between the last listing and the release, so manifests are inspected first.
        CompletableFuture<Void> rounds = runs.stream().anyMatch(Run::release)
                ? findReviews().thenCompose(found -> round(Futures::done))
                : round(this::findReviews);
        return rounds.thenCompose(done -> release())
                .thenCompose(done -> catchUp())
                .thenRun(() -> meter.phase("tidying"))
                .thenCompose(done -> housekeeping.clear())
                .exceptionallyCompose(this::giveUp)
                .thenCompose(done -> session.commit(new Command.Finish(session.job.name(), lastRun, note, faults)));
    }

    private CompletableFuture<?> findReviews() {
        JobState state = session.state();
        Evidence evidence = new Evidence(session);
        toReview.addAll(state.doubt() != null ? scope : shardsOf(Run::afresh));
        return Futures.each(scope, shard -> {
            Decision.Basis basis = state.shard(shard).standing();
            return basis == null
                    ? Futures.done()
                    : evidence.ready(shard, state.shard(shard), toRelease.contains(shard))
                            .thenAccept(intact -> {
                                if (!intact) {
                                    toReview.add(shard);
                                }
                            });
        });
    }

    private CompletableFuture<Void> round(Supplier<CompletableFuture<?>> besideListing) {
        meter = new Meter();
        List<Integer> owners = new ArrayList<>(scope);
        owners.add(FileRole.ARCHIVE);
        long began = session.alarms.ticks();
        CompletableFuture<Look> listed = watch.look(owners, caller);
        scanSourcesMeanwhile();
        return listed.thenCombine(besideListing.get(), (look, done) -> look).thenCompose(look -> {
            long listingTicks = session.alarms.ticks() - began;
            lastLook = look;
            List<Integer> shards = open(look.state());
            Round round = new Round(session, watch, look, meter, caller, afresh, toRelease);
            return housekeeping
                    .plan(look, shards)
                    .thenCompose(planned -> round.run(shards, listingTicks))
                    .thenCompose(done -> after(round));
        });
    }

    /** Whatever a new job's listing finds, its sources will be read, so they need not wait for the archive's files. */
    private void scanSourcesMeanwhile() {
        ListingPass pass = watch.pass();
        boolean isNew = session.state().shards().stream().allMatch(ShardState.NEW::equals);
        if (pass != null && isNew && session.ledger.chunks(session.job.name()).isEmpty()) {
            Set<Integer> shards = Set.copyOf(scope);
            pass.tell(files -> {
                if (files.list() != null && shards.contains(files.chunk().owner())) {
                    session.scanAhead(files);
                }
            });
        }
    }

    private CompletableFuture<Void> after(Round round) {
        settled.addAll(round.settled);
        JobState state = session.state();
        // A later round may cover fewer shards, so earlier faults stay for as long as any shard is refused.
        round.troubles.add(faults);
        boolean refused = scope.stream().anyMatch(shard -> state.shard(shard).verdict() == Verdict.REFUSED);
        faults = refused ? List.copyOf(round.troubles.faults) : List.of();
        if (open(state).isEmpty()) {
            return Futures.done();
        }
        String map = session.job.mapSha256();
        if (round.doubt() != null && ++doubtRounds > MAX_DOUBT_ROUNDS) {
            note = round.doubt();
        } else if (map != null && round.troubles.lost.contains(map)) {
            note = "the work store has lost the shard map; verify again to restore it";
        } else if (round.troubles.anyLost() && ++lossRounds > MAX_LOSS_ROUNDS) {
            note = "the work store keeps losing objects; check that all nodes share it, and verify again";
        } else if (!round.troubles.anyLost() && ++changedRounds > MAX_CHANGED_ROUNDS) {
            note = "files keep changing; pause the writers, and verify again";
        } else {
            return session.forgetObjects(round.troubles.lost).thenCompose(forgotten -> round(Futures::done));
        }
        return Futures.done();
    }

    /** The shards that still need a round. */
    private List<Integer> open(JobState state) {
        return scope.stream()
                .filter(shard -> switch (state.shard(shard).verdict()) {
                    case VERIFIED, MISMATCH -> toReview.contains(shard) && !settled.contains(shard);
                    case REFUSED -> !settled.contains(shard);
                    case PENDING, VOID -> true;
                })
                .toList();
    }

    /** Releases on the listing that was just recorded. */
    private CompletableFuture<Void> release() {
        JobState state = session.state();
        if (note == null && state.doubt() != null && !state.standing().isEmpty()) {
            note = "a verdict's files cannot be read again: " + state.doubt();
        }
        if (note != null) {
            return Futures.done();
        }
        Command.Stamp stamp = session.environment.stamp(caller);
        List<Command.Receipted> shards = toRelease.stream()
                .filter(shard -> state.shard(shard).verdict() == Verdict.VERIFIED)
                .filter(shard -> ReleasedShard.isPrepared(
                        session,
                        shard,
                        Objects.requireNonNull(state.shard(shard).standing()).source()))
                .map(shard -> Statements.receipt(session, shard, state.shard(shard), null, stamp))
                .toList();
        return session.commit(shards, part -> new Command.Release(session.job.name(), part, stamp));
    }

    private CompletableFuture<?> catchUp() {
        Look look = Objects.requireNonNull(lastLook);
        return Futures.each(scope, shard -> {
            ReleasedShard released = ReleasedShard.of(session, look, shard);
            return released == null ? Futures.done() : released.catchUp();
        });
    }

    /** Ends a run whose stores cannot be listed. Verdicts that stand are left alone: no change was seen. */
    private CompletableFuture<Void> giveUp(Throwable failure) {
        if (!(TroubleException.of(failure) instanceof Result.Refused refused)) {
            throw new IllegalStateException("a round handles its own losses", failure);
        }
        String reason = refused.faults().getFirst();
        JobState state = session.state();
        note = "the stores could not be compared: " + reason;
        faults = List.of(reason);
        List<Decision> refusals = scope.stream()
                .map(shard -> Decision.refused(shard, state.shard(shard).generation(), reason))
                .toList();
        return session.commit(
                refusals, part -> new Command.Decide(session.job.name(), part, session.environment.stamp(caller)));
    }

    private List<Integer> shardsOf(Predicate<Run> which) {
        return runs.stream()
                .filter(which)
                .flatMap(run -> run.shards().stream())
                .filter(shard -> shard < session.job.shardCount())
                .distinct()
                .sorted()
                .toList();
    }
}
