package shardproof.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Brings tasks that nobody holds together with workers that wait for one. */
final class Dispatcher {
    private final Executor loop;
    private final LongSupplier ticks;
    private final NavigableSet<OpenTask> queue = new TreeSet<>(OpenTask.ORDER);
    private final SequencedSet<OpenTask> toRunAlone = new LinkedHashSet<>();
    private final Set<KnownWorker> waiting = new LinkedHashSet<>();
    private final Pace pace = new Pace();
    private boolean dispatchDue;

    Dispatcher(Executor loop, LongSupplier ticks) {
        this.loop = loop;
        this.ticks = ticks;
    }

    void enqueue(OpenTask task) {
        (task.runsAlone() ? toRunAlone : queue).add(task);
        dispatchSoon();
    }

    /** Takes back a task that waits in the ordinary queue, and returns whether it did wait there. */
    boolean withdraw(OpenTask task) {
        return queue.remove(task);
    }

    void forget(OpenTask task) {
        queue.remove(task);
        toRunAlone.remove(task);
    }

    /** Learns how long a finished task's kind takes. */
    void time(OpenTask task) {
        pace.finished(task, ticks.getAsLong());
    }

    void hold(KnownWorker worker) {
        waiting.add(worker);
        dispatchSoon();
    }

    /**
     * Gives a worker that has no room one listing task all the same. It mostly waits for the store, and a new leader or
     * a check can do nothing until it ends, whereas the scans that fill the worker may take minutes.
     */
    void squeezeInListing(KnownWorker worker) {
        if (!queue.isEmpty()
                && queue.first().lists()
                && !worker.reserved
                && worker.leases.stream().noneMatch(OpenTask::lists)) {
            worker.grant(queue.removeFirst(), ticks.getAsLong());
        }
    }

    void answer(KnownWorker worker) {
        waiting.remove(worker);
        worker.answer();
    }

    /** Gives idle workers a copy of each of the {@code open} tasks that takes far longer than its kind does. */
    void runStragglersTwice(Collection<OpenTask> open) {
        if (!queue.isEmpty() || waiting.isEmpty()) {
            return;
        }
        List<KnownWorker> idle = new ArrayList<>(waiting);
        Predicate<OpenTask> slow = pace.slow(open, ticks.getAsLong());
        for (OpenTask task : open) {
            if (task.holders.size() == 1 && !task.runsAlone() && slow.test(task)) {
                idle.removeIf(worker -> !worker.hasRoom() || worker.leases.size() >= worker.poll.slots());
                idle.stream()
                        .filter(worker -> !task.holders.contains(worker))
                        .findFirst()
                        .ifPresent(worker -> worker.grant(task, ticks.getAsLong()));
            }
        }
        answerGranted();
    }

    private void dispatchSoon() {
        if (!dispatchDue) {
            dispatchDue = true;
            loop.execute(this::dispatch);
        }
    }

    /** Deals tasks to the waiting workers in turn. */
    private void dispatch() {
        dispatchDue = false;
        if (queue.isEmpty() && toRunAlone.isEmpty()) {
            return;
        }
        for (Iterator<KnownWorker> idle = waiting.iterator(); idle.hasNext() && !toRunAlone.isEmpty(); ) {
            KnownWorker worker = idle.next();
            if (worker.leases.isEmpty()) {
                worker.reserved = true;
                worker.grant(toRunAlone.removeFirst(), ticks.getAsLong());
            }
        }
        for (boolean dealt = true; dealt && !queue.isEmpty(); ) {
            dealt = false;
            for (Iterator<KnownWorker> next = waiting.iterator(); next.hasNext() && !queue.isEmpty(); ) {
                KnownWorker worker = next.next();
                if (worker.hasRoom()) {
                    worker.grant(queue.removeFirst(), ticks.getAsLong());
                    dealt = true;
                }
            }
        }
        answerGranted();
    }

    private void answerGranted() {
        waiting.stream().filter(KnownWorker::hasGrants).toList().forEach(this::answer);
    }
}
