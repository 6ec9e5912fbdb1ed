package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.UnavailableException;
import shardproof.log.BatchingLog;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Position;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.admission.Settled;
import shardproof.log.raft.admission.StoreAccess;
import shardproof.log.raft.ratis.RatisServer;

/**
 * The log of one term that this node leads. An append is answered once it is <i>settled</i>: committed, and either on
 * every node or covered by this node's high-water mark. The machine applies it only then, so that reads of what is
 * settled wait for no mark. A barrier is an empty batch, which only a leader that still has a
 * majority can commit, whatever the clocks say. A read tries the {@link LeadershipCheck} first.
 */
final class TermLog implements Log, AutoCloseable {
    /** How long a follower that was up to date gets for a new entry, before the mark is written in its place. */
    private static final Duration FOLLOWER_WAIT = Duration.ofMillis(20);

    /** How long an entry waits for its mark before the log counts as stalled. */
    private static final Duration STALL = Duration.ofSeconds(10);

    /** How long it waits before the leader makes way for a node that can write marks, and then between attempts. */
    private static final Duration MAKE_WAY = Duration.ofSeconds(5);

    private static final Duration MAKE_WAY_AGAIN = Duration.ofSeconds(2);

    private static final String NO_MARK = "a control node lacks an entry, and the work store takes no mark of it";
    private static final Duration RECHECK = Duration.ofMillis(100);
    private static final Duration POLL = Duration.ofNanos(250_000);

    /** A batch that is not settled yet. A snapshot has made the machine apply it early if its count differs. */
    private record Unsettled(long batchCountBefore, CompletableFuture<Void> settled) {}

    private final Replica replica;
    private final long term;
    private final HostedMachine machine;
    private final HighWaterMarkStore marks;
    private final Peers peers;
    private final LeadershipCheck check;
    private final RecoveryCheck recoveries;
    private final BatchingLog writes;

    /** Reads that arrive during one confirmation share the next, as appends share a commit. */
    private final BatchingLog reads;

    private volatile @Nullable Unsettled unsettled;
    private volatile boolean stalled;
    private @Nullable Settled told;

    TermLog(
            Replica replica,
            long term,
            HostedMachine machine,
            HighWaterMarkStore marks,
            Peers peers,
            LeadershipCheck check) {
        this.replica = replica;
        this.term = term;
        this.machine = machine;
        this.marks = marks;
        this.peers = peers;
        this.check = check;
        recoveries = new RecoveryCheck(
                replica, term, marks, () -> makeWay(replica.ratis().last(), "this node cannot use the work store"));
        writes = BatchingLog.start(this::commit);
        reads = BatchingLog.start(none -> {
            confirmLeading();
            return none;
        });
    }

    /** Settles what earlier leaders committed. */
    void open(BooleanSupplier running) {
        RatisServer ratis = replica.ratis();
        if (!machine.hasRecorded(replica.epoch())) {
            recoveries.waitOutEarlierEpochs(running);
        } else if (ratis.lastChange().equals(Position.EMPTY)) {
            FirstTerm.awaitMarksOf(
                    replica.membership().quorum().names(),
                    marks,
                    () -> replica.isOpen() && ratis.leads(term) && running.getAsBoolean());
        }
        List<byte[]> opening = machine.openingEntries(replica.epoch());
        // Ratis has committed an entry of its own in this term.
        Position begun = opening.isEmpty()
                ? ratis.applied()
                : ratis.commit(term, opening).position();
        // What an earlier leader has settled can be shown at once, even if the work store takes no mark.
        settle(
                begun,
                running,
                () -> peers.settled()
                        .filter(word -> word.position().term() < term)
                        .filter(word -> word.covers(replica.epoch(), ratis.lastChange()))
                        .isPresent());
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] entry) {
        return writes.append(entry);
    }

    @Override
    public CompletableFuture<Void> barrier() {
        return writes.barrier();
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return reads.barrier();
    }

    @Override
    public CompletableFuture<Void> settled() {
        Unsettled batch = unsettled;
        if (failure().isPresent() || !replica.ratis().leads(term)) {
            // By now the machine may hold another leader's entries.
            return CompletableFuture.failedFuture(new NotLeaderException("this node no longer leads"));
        }
        return batch == null || batch.batchCountBefore() == machine.batchCount()
                ? CompletableFuture.completedFuture(null)
                : batch.settled();
    }

    @Override
    public CompletableFuture<Optional<String>> ruleOutRecovery(Stake stake) {
        return recoveries.ruleOut(
                stake,
                peers.settled()
                        .filter(word -> word.epoch().equals(replica.epoch()))
                        .map(Settled::position)
                        .orElse(Position.EMPTY));
    }

    @Override
    public Optional<String> stall() {
        return stalled ? Optional.of(NO_MARK) : Optional.empty();
    }

    /** Tells the followers how far the log is settled, once it is at rest, so that a successor can answer reads. */
    void tellFollowers() {
        Settled word = peers.settled().orElse(null);
        if (unsettled == null && word != null && !word.equals(told)) {
            told = word;
            var _ = check.stillLeads(replica, term);
        }
    }

    /** Commits an empty batch, and returns its position once no restart can lose it. Any thread may call. */
    Position settleBarrier(Duration patience) {
        var waited = Stopwatch.createStarted();
        Position barrier = replica.ratis().commit(term, List.of()).position();
        try {
            settle(barrier, () -> waited.elapsed().compareTo(patience) < 0, () -> false);
        } catch (NotLeaderException e) {
            // Only an append that waits would ever end the stall, and such a one reports it again at once.
            stalled = false;
            throw waited.elapsed().compareTo(patience) >= 0 && replica.ratis().leads(term)
                    ? new UnavailableException("the members cannot change while " + NO_MARK)
                    : e;
        }
        return barrier;
    }

    Optional<String> failure() {
        return writes.failure();
    }

    @Override
    public void close() {
        writes.fail("this node no longer leads");
        reads.fail("this node no longer leads");
    }

    private List<byte[]> commit(List<byte[]> entries) {
        if (entries.isEmpty()) {
            return replica.ratis().commit(term, entries).replies();
        }
        var batch = new Unsettled(machine.batchCount(), new CompletableFuture<>());
        unsettled = batch;
        HostedMachine.Deferral deferral = machine.deferNext(term);
        try {
            settle(replica.ratis().commit(term, entries).position(), () -> true, () -> false);
            unsettled = null;
            batch.settled().complete(null);
            return apply(deferral).orElseThrow(() -> new NotLeaderException("this node no longer leads"));
        } finally {
            if (batch.settled().completeExceptionally(new NotLeaderException("this node no longer leads"))) {
                // Ratis takes a committed batch for applied, whether or not it was settled.
                var _ = apply(deferral);
            }
        }
    }

    private Optional<List<byte[]>> apply(HostedMachine.Deferral deferral) {
        try {
            return deferral.end();
        } catch (HostedMachine.RefusedException e) {
            replica.ratis().fail(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    /** @param needless whether all that can be shown is known to be settled without this entry */
    private void settle(Position position, BooleanSupplier running, BooleanSupplier needless) {
        RatisServer ratis = replica.ratis();
        marks.raise(replica.epoch(), term, position);
        boolean lagging = !ratis.isOnEveryNode(term, position.index() - 1);
        var waited = Stopwatch.createStarted();
        Duration patience = MAKE_WAY;
        for (boolean hurried = false; !ratis.isOnEveryNode(term, position.index()); ) {
            if (needless.getAsBoolean()) {
                return;
            }
            if (marks.isShared() && marks.holds(replica.epoch(), position)) {
                // A follower may have forgotten the entry, and read the marks, just before this one was written.
                ratis.commit(term, List.of());
                break;
            }
            if (!replica.isOpen() || !ratis.leads(term) || !running.getAsBoolean()) {
                throw new NotLeaderException("this node no longer leads");
            }
            stalled = waited.elapsed().compareTo(STALL) > 0;
            if (waited.elapsed().compareTo(patience) > 0) {
                patience = waited.elapsed().plus(MAKE_WAY_AGAIN);
                makeWay(position, NO_MARK + " from this node");
            }
            if (!hurried && (lagging || waited.elapsed().compareTo(FOLLOWER_WAIT) > 0)) {
                hurried = true;
                marks.hurry();
            }
            // The pauses grow with the wait, so that a long one costs little.
            LockSupport.parkNanos(Math.clamp(waited.elapsed().toNanos() / 10, POLL.toNanos(), FOLLOWER_WAIT.toNanos()));
        }
        stalled = false;
        peers.passOn(new Settled(replica.epoch(), position));
    }

    private void makeWay(Position position, String cause) {
        successor(position).ifPresent(peer -> replica.handOver(peer, cause));
    }

    /** A peer that could settle the entry. A leader that stays can still answer reads, so no other will do. */
    private Optional<String> successor(Position position) {
        if (!marks.coversVote(replica.epoch(), term + 1)
                && !replica.ratis().isOnMajorityOfFollowers(position.index())) {
            return Optional.empty();
        }
        return replica.peerStates().stream()
                .filter(peer -> peer.storeAccess() == StoreAccess.WORKS)
                .filter(peer -> LeadershipCheck.wouldFollow(peer, replica.epoch(), term))
                .filter(peer -> peer.last().reaches(position))
                .map(PeerState::name)
                .findFirst();
    }

    /** The barrier may be queued behind an append that waits for its mark, so the check is repeated meanwhile. */
    private void confirmLeading() {
        CompletableFuture<Void> barrier = null;
        while (failure().isPresent() || !check.stillLeads(replica, term)) {
            barrier = barrier == null ? barrier() : barrier;
            if (isDoneWithin(barrier, RECHECK)) {
                return;
            }
        }
    }

    private static boolean isDoneWithin(CompletableFuture<Void> barrier, Duration time) {
        try {
            Uninterruptibles.getUninterruptibly(barrier, time);
            return true;
        } catch (TimeoutException e) {
            return false;
        } catch (ExecutionException e) {
            throw new NotLeaderException(
                    String.valueOf(Throwables.getRootCause(e).getMessage()));
        }
    }
}
