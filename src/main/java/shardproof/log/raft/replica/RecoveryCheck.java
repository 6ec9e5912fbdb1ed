package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Position;
import shardproof.log.raft.admission.Admission;
import shardproof.log.raft.admission.EpochLease;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Marks;

/** A leader's two waits for the {@link EpochLease}: until those of earlier epochs have run out, and until its own is renewed. */
final class RecoveryCheck {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration RETRY = Duration.ofMillis(500);
    private static final Duration MAKE_WAY = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(2);

    /**
     * A deletion needs a whole reading and perhaps a mark, which are several requests in turn. A peer counts as sound after
     * one request within a second, so on a store that is slow for all, an earlier hand-over would only begin the wait anew.
     */
    private static final Duration MAKE_WAY_FOR_DELETION = Duration.ofSeconds(8);

    private final Replica replica;
    private final long term;
    private final HighWaterMarkStore marks;
    private final Runnable makeWay;

    /** @param makeWay hands the leadership to a node that reaches the work store, if there is one */
    RecoveryCheck(Replica replica, long term, HighWaterMarkStore marks, Runnable makeWay) {
        this.replica = replica;
        this.term = term;
        this.marks = marks;
        this.makeWay = makeWay;
    }

    /** Returns once the work store has shown this epoch for longer than a lease lasts. */
    void waitOutEarlierEpochs(BooleanSupplier running) {
        marks.seeTerm(replica.epoch(), term);
        while (!marks.isShared() || !marks.holds(replica.epoch(), Position.EMPTY)) {
            pause(running);
        }
        for (var waited = Stopwatch.createStarted(); waited.elapsed().compareTo(EpochLease.WAIT_OUT) < 0; ) {
            pause(running);
        }
    }

    /**
     * See {@link Log#ruleOutRecovery}. A deletion also waits for the mark of all that is {@code settled}, since nothing else
     * would show that every disk has gone back.
     */
    CompletableFuture<Optional<String>> ruleOut(Log.Stake stake, Position settled) {
        long arrivedNanos = marks.lease().nowNanos();
        BooleanSupplier marked = () -> stake == Log.Stake.ANSWER || marks.holds(replica.epoch(), settled);
        BooleanSupplier covered =
                () -> marks.lease().covers(replica.epoch(), stake, arrivedNanos) && marked.getAsBoolean();
        if (!marked.getAsBoolean()) {
            marks.hurry();
        }
        return covered.getAsBoolean()
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.supplyAsync(() -> readUntil(covered, stake), Thread::startVirtualThread);
    }

    private Optional<String> readUntil(BooleanSupplier covered, Log.Stake stake) {
        var waited = Stopwatch.createStarted();
        Duration nextReading = RETRY;
        Duration nextHandOver = stake == Log.Stake.DELETION ? MAKE_WAY_FOR_DELETION : MAKE_WAY;
        Future<Marks> reading = marks.beginReading();
        Marks last = Marks.NOT_YET;
        while (!covered.getAsBoolean()) {
            Duration elapsed = waited.elapsed();
            if (elapsed.compareTo(PATIENCE) > 0) {
                return Optional.of(advice(stake, last));
            }
            if (reading.isDone() && elapsed.compareTo(nextReading) > 0) {
                last = reading.resultNow();
                reading = marks.beginReading();
                nextReading = elapsed.plus(RETRY);
            }
            if (elapsed.compareTo(nextHandOver) > 0) {
                makeWay.run();
                nextHandOver = elapsed.plus(MAKE_WAY);
            }
            pause(() -> true);
        }
        return Optional.empty();
    }

    private String advice(Log.Stake stake, Marks last) {
        if (last.unread() == null
                && stake == Log.Stake.DELETION
                && marks.isShared()
                && marks.failure().isPresent()) {
            return "the leader must write its high-water mark before it permits a deletion, so mend the work store: "
                    + marks.failure().orElse("");
        }
        List<String> absent = stake == Log.Stake.ANSWER ? replica.absentPeers() : List.of();
        return "the leader must read the work store, to see that the cluster has not been recovered without it"
                + (absent.isEmpty() ? ", so" : ". Bring back " + String.join(", ", absent) + ", or")
                + " mend the store: "
                + Objects.requireNonNullElse(last.unread(), Admission.unshared().reason());
    }

    private void pause(BooleanSupplier running) {
        if (!replica.isOpen() || !replica.ratis().leads(term) || !running.getAsBoolean()) {
            throw new NotLeaderException("this node no longer leads");
        }
        Uninterruptibles.sleepUninterruptibly(POLL);
    }
}
