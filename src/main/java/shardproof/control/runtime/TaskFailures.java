package shardproof.control.runtime;

import com.google.common.base.Ascii;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.task.Result;

/** What went wrong in one round: all faults and all lost objects, not only the first of each. */
public final class TaskFailures {
    private static final int MAX_FAULTS = 10_000;
    private static final int MAX_FAULT_LENGTH = 1200;

    public final Set<String> lost = new TreeSet<>();
    public final SortedSet<Refusal> faults = new TreeSet<>(Comparator.comparing(Refusal::reason));
    private @Nullable Refusal finding;
    private boolean anyLost;

    /** Completes with {@code instead} if the task has trouble. */
    public static <T> CompletableFuture<T> ignore(CompletableFuture<T> task, T instead) {
        return task.exceptionally(failure -> {
            TaskFailedException.of(failure);
            return instead;
        });
    }

    /** Goes on with {@code instead} if the step misses an object of the work store. */
    public static <T> CompletableFuture<T> ifLost(CompletableFuture<T> step, Supplier<CompletableFuture<T>> instead) {
        return step.exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost
                ? instead.get()
                : CompletableFuture.failedFuture(failure));
    }

    public static CompletableFuture<Boolean> succeeds(CompletableFuture<Void> task) {
        return ignore(task.thenApply(done -> true), false);
    }

    /** Takes note of the task's trouble, if it has any. */
    public <T> CompletableFuture<T> watch(CompletableFuture<T> task) {
        return task.exceptionallyCompose(failure -> {
            switch (TaskFailedException.of(failure)) {
                // A scan that a second read contradicts is forgotten at once, and may have been made again since.
                case Result.Lost trouble -> lose(trouble.contradiction() == null ? trouble.names() : List.of());
                case Result.Refused trouble -> {
                    add(trouble.refusals());
                    finding = finding == null ? trouble.found() : finding;
                }
                default -> throw new IllegalStateException("the scheduler retries other trouble", failure);
            }
            return task;
        });
    }

    /** Waits for all tasks. If any is refused, so is the whole, with the faults of all. */
    public <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> tasks) {
        TaskFailures own = new TaskFailures();
        return Futures.each(tasks, task -> own.watch(watch(task))).exceptionallyCompose(failure -> {
            Result.Trouble first = TaskFailedException.of(failure);
            return CompletableFuture.failedFuture(new TaskFailedException(
                    own.faults.isEmpty() ? first : new Result.Refused(List.copyOf(own.faults), own.finding)));
        });
    }

    /** Fails unless {@code names} is empty. */
    public void requireNoneLost(List<String> names) {
        if (!names.isEmpty()) {
            lose(names);
            throw new TaskFailedException(new Result.Lost(names));
        }
    }

    public boolean anyLost() {
        return anyLost;
    }

    public void add(Collection<Refusal> found) {
        for (Refusal fault : found) {
            if (faults.size() < MAX_FAULTS) {
                faults.add(shortened(fault));
            }
        }
    }

    public static Refusal shortened(Refusal fault) {
        return fault.withReason(Ascii.truncate(fault.reason(), MAX_FAULT_LENGTH, "..."));
    }

    private void lose(List<String> names) {
        anyLost = true;
        lost.addAll(names);
    }
}
