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
import shardproof.log.BatchingLog;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Position;
import shardproof.log.raft.admission.HighWaterMarkStore;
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

    private static final String NO_MARK = "a control node lacks an entry, and the work store takes no mark of it";
    private static final Duration RECHECK = Duration.ofMillis(100);
    private static final Duration POLL = Duration.ofNanos(250_000);

    /** A batch that is not settled yet. A snapshot has made the machine apply it early if its count differs. */
    private record Unsettled(long batchCountBefore, CompletableFuture<Void> settled) {}

    private final Replica replica;
    private final long term;
    private final HostedMachine machine;
    private final HighWaterMarkStore marks;
    private final BatchingLog writes;

    /** Reads that arrive during one confirmation share the next, as appends share a commit. */
    private final BatchingLog reads;

    private volatile @Nullable Unsettled unsettled;
    private volatile boolean stalled;

    TermLog(Replica replica, long term, HostedMachine machine, HighWaterMarkStore marks, LeadershipCheck check) {
        this.replica = replica;
        this.term = term;
        this.machine = machine;
        this.marks = marks;
        writes = BatchingLog.start(this::commit);
        reads = BatchingLog.start(none -> {
            confirmLeading(check);
            return none;
        });
    }

    /** Settles what earlier leaders committed. */
    void open(BooleanSupplier running) {
        RatisServer ratis = replica.ratis();
        List<byte[]> opening = machine.openingEntries(replica.epoch());
        // Ratis has committed an entry of its own in this term.
        settle(opening.isEmpty() ? ratis.applied() : ratis.commit(term, opening).position(), running);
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
    public Optional<String> stall() {
        return stalled ? Optional.of(NO_MARK) : Optional.empty();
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
            settle(replica.ratis().commit(term, entries).position(), () -> true);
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

    private void settle(Position position, BooleanSupplier running) {
        RatisServer ratis = replica.ratis();
        marks.raise(replica.epoch(), term, position);
        boolean lagging = !ratis.isOnEveryNode(term, position.index() - 1);
        var waited = Stopwatch.createStarted();
        Duration patience = STALL;
        for (boolean hurried = false; !ratis.isOnEveryNode(term, position.index()); ) {
            if (marks.isShared() && marks.holds(replica.epoch(), position)) {
                // A follower may have forgotten the entry, and read the marks, just before this one was written.
                ratis.commit(term, List.of());
                break;
            }
            if (!replica.isOpen() || !ratis.leads(term) || !running.getAsBoolean()) {
                throw new NotLeaderException("this node no longer leads");
            }
            if (waited.elapsed().compareTo(patience) > 0) {
                patience = waited.elapsed().plus(STALL);
                stalled = true;
                // A leader that stays can still answer reads, and a new one cannot before it has written a mark.
                if (ratis.isOnMajorityOfFollowers(position.index()) && !marks.reachesStore()) {
                    throw new NotLeaderException(NO_MARK);
                }
            }
            if (!hurried && (lagging || waited.elapsed().compareTo(FOLLOWER_WAIT) > 0)) {
                hurried = true;
                marks.hurry();
            }
            // The pauses grow with the wait, so that a long one costs little.
            LockSupport.parkNanos(Math.clamp(waited.elapsed().toNanos() / 10, POLL.toNanos(), FOLLOWER_WAIT.toNanos()));
        }
        stalled = false;
    }

    /** The barrier may be queued behind an append that waits for its mark, so the check is repeated meanwhile. */
    private void confirmLeading(LeadershipCheck check) {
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
