package shardproof.control.listing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.JobLog;
import shardproof.control.tasks.Session;
import shardproof.ledger.FinishedWork;
import shardproof.task.Chunk;

/**
 * Shares the leader's heap among the jobs that it works on. A job's chunks and results, its <i>working set</i>, are loaded
 * when a run, a gate or a listing needs them, and stay until another job needs their room. Large jobs that do not fit together take
 * turns. Used only on the leader's loop.
 */
public final class WorkingSets {
    /** A chunk, its scan's result, its page and its task, without the two paths that bound it. */
    private static final long CHUNK_BYTES = 2300;

    /** A listing that grows may split one range of each side without a turn, which can show a quarter of a million files. */
    private static final int FREE_SPLITS = 2;

    /** Each listing of new files has thousands of ranges under way, whose chunks cannot be turned away any more. */
    private static final int MOST_GROWING = 4;

    private final LongSupplier freeHeapBytes;

    /** The least recently used comes first. */
    private final SequencedSet<WorkingSet> loaded = new LinkedHashSet<>();

    /** In the order of their arrival. */
    private final List<Object> waiting = new ArrayList<>();

    private final SequencedSet<WorkingSet> growing = new LinkedHashSet<>();

    /** {@code freeHeapBytes} gives what all working sets together may take at most. */
    public WorkingSets(LongSupplier freeHeapBytes) {
        this.freeHeapBytes = freeHeapBytes;
    }

    /** The heap that these chunks take during a run. */
    public static long bytes(Collection<Chunk> chunks) {
        return chunks.stream()
                .mapToLong(chunk -> CHUNK_BYTES
                        + 2L
                                * (chunk.span().first().length()
                                        + chunk.span().last().length()))
                .sum();
    }

    /** The rest is for the one gate, and the one listing, that may always go on. */
    private long budgetBytes() {
        return freeHeapBytes.getAsLong() / 2;
    }

    private long bytesOf(Predicate<WorkingSet> which) {
        return loaded.stream().filter(which).mapToLong(set -> set.bytes).sum();
    }

    private void evictIdle() {
        long excess = bytesOf(_ -> true) - budgetBytes();
        for (WorkingSet set : List.copyOf(loaded)) {
            if (excess > 0 && set.users == 0) {
                excess -= set.bytes;
                set.unload();
            }
        }
    }

    /** One job's share. */
    public final class WorkingSet {
        private final Session session;

        /** The ledger keeps it loaded for as long as it is held here. */
        private @Nullable CompletableFuture<FinishedWork> work;

        private CompletableFuture<Void> turnToGrow = Futures.done();

        /** The most since the job was last idle, because a run holds on to its first listing. */
        private long bytes;

        private long listedBytes;
        private boolean isGrowing;
        private int users;
        private int gates;
        private int splits;

        public WorkingSet(Session session) {
            this.session = session;
        }

        /** Runs a step once the job has room. A step within another begins at once. */
        public <T> CompletableFuture<T> during(Supplier<CompletableFuture<T>> step) {
            return during(false, step);
        }

        /** The same for a gate, which waits only for other jobs' gates, since their runs may take hours. */
        public <T> CompletableFuture<T> duringGate(Supplier<CompletableFuture<T>> step) {
            return during(true, step);
        }

        /** For a job that is idle or has ended. */
        public void unload() {
            loaded.remove(this);
            growing.remove(this);
            work = null;
            session.unload();
        }

        /** Notes what the chunks of a listing take so far, or those that the job had if that is more. */
        void resize(long now) {
            isGrowing = now > bytes || (isGrowing && now == bytes);
            listedBytes = now;
            bytes = Math.max(bytes, now);
            evictIdle();
        }

        /** What the job could take at most, alone or {@code besideOthers} that are at work. */
        long mostBytes(boolean besideOthers) {
            return freeHeapBytes.getAsLong() - bytesOf(set -> besideOthers && set.users > 0 && !set.equals(this));
        }

        /** Completes once a listing may go on with the rest of a range that had many new files. */
        CompletableFuture<Void> roomToGrow() {
            if (isGrowing && ++splits > FREE_SPLITS && turnToGrow.isDone()) {
                turnToGrow = once(this::tryToGrow);
            }
            return turnToGrow;
        }

        void endListing() {
            splits = 0;
            isGrowing = false;
            growing.remove(this);
        }

        private <T> CompletableFuture<T> during(boolean gate, Supplier<CompletableFuture<T>> step) {
            Object ticket = new Object();
            waiting.add(ticket);
            CompletableFuture<Void> entered = once(() -> tryToEnter(ticket, gate));
            if (!entered.isDone()) {
                JobLog.phase(session.job, "waiting for other jobs to leave it memory");
            }
            return entered.whenComplete((_, _) -> waiting.remove(ticket))
                    .thenCompose(_ -> Futures.done()
                            .thenCompose(_ -> load())
                            .thenCompose(_ -> step.get())
                            .whenComplete((_, _) -> {
                                bytes = --users == 0 ? listedBytes : bytes;
                                gates -= gate ? 1 : 0;
                            }));
        }

        private boolean tryToEnter(Object ticket, boolean gate) {
            // A chunk and its result take about twice their size as JSON.
            long packedBytes = 2 * session.ledger.packedWorkBytes(session.job.name());
            bytes = Math.max(bytes, packedBytes);
            long others = bytesOf(set -> set.users > 0);
            boolean fits = others == 0 || others + bytes <= budgetBytes();
            boolean mayEnter = gate
                    ? fits || bytesOf(set -> set.gates > 0) <= budgetBytes() / MOST_GROWING
                    : (fits || others <= budgetBytes() / MOST_GROWING)
                            && waiting.getFirst().equals(ticket);
            if (users == 0 && packedBytes > 0 && !mayEnter) {
                return false;
            }
            users++;
            gates += gate ? 1 : 0;
            loaded.addLast(this);
            evictIdle();
            return true;
        }

        /** Listings that wait leave no room by waiting longer, so the eldest goes on once little else runs. */
        private boolean tryToGrow() {
            boolean isDue = gates > 0
                    || bytesOf(set -> set.users > 0 && set.turnToGrow.isDone() && !set.equals(this))
                            <= budgetBytes() / 2;
            boolean fits = bytesOf(set -> set.users > 0) <= budgetBytes();
            if ((isDue || fits) && growing.size() < MOST_GROWING + gates) {
                growing.add(this);
            }
            return growing.contains(this)
                    && (fits || gates > 0 || (isDue && growing.getFirst().equals(this)));
        }

        private CompletableFuture<FinishedWork> load() {
            String job = session.job.name();
            if (work == null || work.isCompletedExceptionally()) {
                work = session.ledger.packedWorkBytes(job) == 0
                        ? CompletableFuture.completedFuture(session.ledger.loadWork(job))
                        : session.offLoop(() -> session.ledger.loadWork(job));
            }
            return work;
        }

        /** Asks at every tick. It is cancelled with the session. */
        private CompletableFuture<Void> once(Supplier<Boolean> attempt) {
            CompletableFuture<Void> done = new CompletableFuture<>();
            poll(attempt, Futures.done(), done);
            return done;
        }

        private void poll(Supplier<Boolean> attempt, CompletableFuture<?> due, CompletableFuture<Void> done) {
            var _ = due.thenApply(_ -> attempt.get()).whenComplete((succeeded, failure) -> {
                if (failure != null) {
                    done.completeExceptionally(failure);
                } else if (succeeded) {
                    done.complete(null);
                } else {
                    poll(attempt, session.alarms.after(1), done);
                }
            });
        }
    }
}
