package shardproof.control.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for a worker. Jobs share the workers: the next task is the first of the job that has the fewest
 * tasks running. Listings and the other steps of a gate go before all that reads rows.
 */
final class FairQueue {
    private final Map<String, NavigableSet<OpenTask>> waitingByJob = new LinkedHashMap<>();

    /** Each job once for each of its open tasks, waiting or not. */
    private final Multiset<String> open = HashMultiset.create();

    private final Comparator<OpenTask> byClaim = Comparator.<OpenTask, Boolean>comparing(task -> !task.traits.ofGate())
            .thenComparingInt(task -> running(task.job()));

    void opened(OpenTask task) {
        open.add(task.job());
    }

    void closed(OpenTask task) {
        open.remove(task.job());
        remove(task);
    }

    void add(OpenTask task) {
        waitingByJob
                .computeIfAbsent(task.job(), _ -> new TreeSet<>(OpenTask.ORDER))
                .add(task);
    }

    /** Returns whether the task was waiting. */
    boolean remove(OpenTask task) {
        NavigableSet<OpenTask> tasks = waitingByJob.get(task.job());
        boolean waited = tasks != null && tasks.remove(task);
        waitingByJob.values().removeIf(NavigableSet::isEmpty);
        return waited;
    }

    int countOpen(String job) {
        return open.count(job);
    }

    int size() {
        return size(_ -> true);
    }

    int size(Predicate<String> jobs) {
        return Maps.filterKeys(waitingByJob, jobs::test).values().stream()
                .mapToInt(NavigableSet::size)
                .sum();
    }

    private int running(String job) {
        return open.count(job) - Objects.requireNonNull(waitingByJob.get(job)).size();
    }

    boolean isEmpty() {
        return waitingByJob.isEmpty();
    }

    boolean hasOnlySecondLooks() {
        return waitingByJob.values().stream()
                .allMatch(tasks -> tasks.stream().allMatch(task -> task.choice.bar != null));
    }

    /**
     * The next task among those jobs whose first task is {@code eligible}. It stays in the queue. Only tasks that are
     * {@code forOthers} are passed over, since every poll asks, and the queue may hold a whole side's tasks.
     */
    @Nullable
    OpenTask next(Predicate<OpenTask> forOthers, Predicate<OpenTask> eligible) {
        return waitingByJob.values().stream()
                .flatMap(tasks -> tasks.stream().dropWhile(forOthers).findFirst().filter(eligible).stream())
                .min(byClaim)
                .orElse(null);
    }
}
