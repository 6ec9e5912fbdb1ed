package shardproof.control.runtime;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Prevents starvation. While a command retries after a conflict, new requests that could conflict with it in the same way
 * wait. They do so before they hold anything, so nobody waits for them in turn, and safety rests on the ledger's fence alone.
 * Used only on the leader's loop.
 */
public final class Precedence {
    /** One job's outage must not keep every other job's gate waiting for as long. */
    static final int LONGEST_TICKS = 300 * Environment.TICKS_PER_SECOND;

    /** Each request that was under way already can overtake the command once. */
    static final int MAX_LOSSES = 64;

    private final Alarms alarms;
    private final Set<Ticket> ahead = new LinkedHashSet<>();

    private final Multiset<Rival> waiting = LinkedHashMultiset.create();

    /**
     * A kind of request that can overtake a command.
     *
     * @param longestTicks how long one command may keep such requests waiting
     * @param notice tells their senders why
     */
    public record Rival(long longestTicks, String notice) {
        /** Those that may add an obligation, for which the ledger drops the work of any job's commands. */
        public static final Rival OBLIGING = new Rival(
                LONGEST_TICKS,
                "New gates and erasures wait for a command that earlier ones have overtaken, for at most five minutes.");

        /** Runs and the timer's listings, whose findings make a gate test its obligations again. */
        static final Rival RUNS = new Rival(
                LONGEST_TICKS, "New runs wait for a gate that earlier ones keep outdating, for at most five minutes.");

        /** Those that read a job's archive afresh, which cancels its commands. A database's gate can take hours. */
        public static Rival auditsOf(String job) {
            return new Rival(
                    Long.MAX_VALUE,
                    "New audits of " + job + " wait for a command of that job which has had to begin again.");
        }
    }

    public Precedence(Alarms alarms) {
        this.alarms = alarms;
    }

    /** Completes once the commands that have precedence now have ended. Later ones do not prolong the wait. */
    public CompletableFuture<Void> giveWay(Rival request) {
        waiting.add(request);
        return CompletableFuture.allOf(ahead.stream()
                        .filter(ticket -> ticket.rivals.contains(request))
                        .map(ticket -> ticket.ended)
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> waiting.remove(request));
    }

    /** Whether no run and no timer's listing is to begin. */
    public boolean isLull() {
        return ahead.stream().anyMatch(ticket -> ticket.rivals.contains(Rival.RUNS));
    }

    /** Why requests are waiting now. */
    public List<String> notices() {
        return Stream.concat(
                        waiting.elementSet().stream(), Stream.of(Rival.RUNS).filter(_ -> isLull()))
                .map(Rival::notice)
                .toList();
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
        private final Set<Rival> rivals = new HashSet<>();
        private final BooleanSupplier abandoned;
        private int losses;

        private Ticket(BooleanSupplier abandoned) {
            this.abandoned = abandoned;
        }

        /** Notes that an obligation has overtaken the command, and returns whether its next attempt has precedence. */
        public boolean overtaken() {
            overtakenBy(List.of(Rival.OBLIGING));
            return losses <= MAX_LOSSES && !ended.isDone();
        }

        /** For a command that has been overtaken. See {@link #isLull}. */
        public void askForLull() {
            rivals.add(Rival.RUNS);
        }

        public void overtakenBy(Collection<Rival> requests) {
            rivals.addAll(requests);
            if (losses++ == 0) {
                ahead.add(this);
                watch(alarms.ticks());
            }
        }

        private void watch(long firstTick) {
            if (ended.isDone()
                    || abandoned.getAsBoolean()
                    || rivals.stream().anyMatch(rival -> alarms.ticks() - firstTick >= rival.longestTicks())) {
                end();
            } else {
                var _ = alarms.after(1).thenRun(() -> watch(firstTick));
            }
        }

        public void end() {
            ahead.remove(this);
            ended.complete(null);
        }
    }
}
