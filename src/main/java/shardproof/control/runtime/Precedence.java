package shardproof.control.runtime;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Lets a command finish whose work the ledger has dropped because an obligation arrived, in any job. While it tries again,
 * new requests that may add obligations wait. They do so before they hold anything, so nobody waits for them in turn, and
 * safety rests on the ledger's fence alone. Used only on the leader's loop.
 */
public final class Precedence {
    /** One job's outage must not keep every other job's gate waiting for as long. */
    static final int LONGEST_TICKS = 300 * Environment.TICKS_PER_SECOND;

    /** Each request that was under way already can overtake the command once. */
    static final int MAX_LOSSES = 64;

    private final Alarms alarms;
    private final Set<Ticket> ahead = new LinkedHashSet<>();

    private final Map<String, CompletableFuture<Void>> repeatsByJob = new HashMap<>();

    public Precedence(Alarms alarms) {
        this.alarms = alarms;
    }

    /** Completes once the commands that have precedence now have ended. Later ones do not prolong the wait. */
    public CompletableFuture<Void> giveWay() {
        return CompletableFuture.allOf(
                ahead.stream().map(ticket -> ticket.ended).toArray(CompletableFuture<?>[]::new));
    }

    /** Whether no run and no timer's listing is to begin, since what they find keeps outdating a gate that has precedence. */
    public boolean isLull() {
        return ahead.stream().anyMatch(ticket -> ticket.needsLull);
    }

    /** Notes a command that has begun again because a new revision of one of its jobs has cancelled it. */
    public <T> CompletableFuture<T> repeating(Set<String> jobs, CompletableFuture<T> command) {
        repeatsByJob.values().removeIf(CompletableFuture::isDone);
        for (String job : jobs) {
            repeatsByJob.put(
                    job, CompletableFuture.allOf(giveWayIn(job), command).exceptionally(_ -> null));
        }
        return command;
    }

    /** Completes once those of this job have ended, however long they take, since a database's gate can take hours. */
    public CompletableFuture<Void> giveWayIn(String job) {
        return repeatsByJob.getOrDefault(job, Futures.done());
    }

    /** For a run, which nobody has to wait for. */
    public Ticket ticket() {
        return ticket(() -> false);
    }

    /** For a command that can record nothing once it is {@code abandoned}. */
    public Ticket ticket(BooleanSupplier abandoned) {
        return new Ticket(abandoned);
    }

    /** One command's right to precedence, which begins with its first loss. */
    public final class Ticket {
        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        private final BooleanSupplier abandoned;
        private int losses;
        private boolean needsLull;

        private Ticket(BooleanSupplier abandoned) {
            this.abandoned = abandoned;
        }

        /** Notes that the command has been overtaken, and returns whether its next attempt has precedence. */
        public boolean overtaken() {
            if (losses++ == 0) {
                ahead.add(this);
                watch(alarms.ticks() + LONGEST_TICKS);
            }
            return losses <= MAX_LOSSES && !ended.isDone();
        }

        /** See {@link #isLull}. */
        public void askForLull() {
            needsLull = true;
        }

        private void watch(long lastTick) {
            if (ended.isDone() || alarms.ticks() >= lastTick || abandoned.getAsBoolean()) {
                end();
            } else {
                var _ = alarms.after(1).thenRun(() -> watch(lastTick));
            }
        }

        public void end() {
            ahead.remove(this);
            ended.complete(null);
        }
    }
}
