package shardproof.control.schedule;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings tasks that nobody holds together with workers that wait for one. */
final class Dispatcher {
    /** A job with no more open tasks is most likely a gate, for which a caller waits. */
    private static final int FEW_TASKS = 8;

    private final Executor loop;
    private final LongSupplier ticks;
    private final FairQueue queue = new FairQueue();
    private final SequencedSet<OpenTask> toRunAlone = new LinkedHashSet<>();
    private final Set<OpenTask> unsent = new LinkedHashSet<>();
    private final Set<KnownWorker> waiting = new LinkedHashSet<>();
    private final StragglerDetector stragglers = new StragglerDetector();
    private final WorkerFaults faults;
    private final ServerLimits servers;
    private final Attrition attrition;
    private final Map<String, RunPause> runs;
    private final Supplier<Stream<KnownWorker>> workers;
    private boolean dispatchDue;

    /** The worker that is left to run empty for a task that must run alone. Other jobs would otherwise keep all busy. */
    private @Nullable KnownWorker draining;

    Dispatcher(
            Executor loop,
            LongSupplier ticks,
            WorkerFaults faults,
            ServerLimits servers,
            Attrition attrition,
            Map<String, RunPause> runs,
            Supplier<Stream<KnownWorker>> workers) {
        this.workers = workers;
        this.faults = faults;
        this.loop = loop;
        this.ticks = ticks;
        this.servers = servers;
        this.attrition = attrition;
        this.runs = runs;
    }

    void open(OpenTask task) {
        queue.opened(task);
    }

    void enqueue(OpenTask task) {
        if (servers.holdBack(task)) {
            admitToServers();
            return;
        }
        if (task.addressee != null) {
            unsent.add(task);
        } else if (task.runsAlone()) {
            toRunAlone.add(task);
        } else {
            queue.add(task);
        }
        dispatchSoon();
    }

    /** Takes back a task that waits, unless it is to run alone, and returns whether it did. */
    boolean withdraw(OpenTask task) {
        return queue.remove(task) || unsent.remove(task) || servers.adopt(task);
    }

    int countOpen(String job) {
        return queue.countOpen(job);
    }

    /** Those of a paused run are left out, since more workers would not help it. */
    int waitingTasks() {
        return toRunAlone.size()
                + queue.size(job -> !runs.containsKey(job) || !runs.get(job).isPaused());
    }

    void close(OpenTask task) {
        queue.closed(task);
        toRunAlone.remove(task);
        unsent.remove(task);
        servers.close(task);
        admitToServers();
    }

    /** Queues the tasks that their database servers' limits no longer hold back. */
    void admitToServers() {
        servers.admit().forEach(this::enqueue);
    }

    /** Learns how long a finished task's kind takes, and that its first holder lags if a copy was much faster. */
    void time(OpenTask task, String finisher) {
        long now = ticks.getAsLong();
        KnownWorker first = Iterables.getFirst(task.holders, null);
        boolean byFirst = first == null || first.poll.worker().equals(finisher);
        if (first != null
                && !byFirst
                && task.holders.size() > 1
                && !task.losses.wasResumed()
                && 2 * (now - task.since) < task.ticksBeforeCopy) {
            first.fallBehind(now);
        }
        if (!task.losses.wasResumed()) {
            stragglers.finished(
                    task, now - task.since + (byFirst && task.holders.size() > 1 ? task.ticksBeforeCopy : 0));
        }
    }

    void hold(KnownWorker worker) {
        waiting.add(worker);
        dispatchSoon();
    }

    /**
     * Gives a worker that has no room one listing task all the same, and one step of a gate. Both mostly wait for the store,
     * and a new leader or a check can do nothing until they end, whereas the scans that fill the worker may take minutes.
     */
    void squeezeIn(KnownWorker worker) {
        for (Predicate<OpenTask> lane : List.<Predicate<OpenTask>>of(this::isAwaited, OpenTask::lists)) {
            if (!worker.reserved && worker.leases.stream().noneMatch(lane)) {
                grantNext(worker, lane);
            }
        }
    }

    private boolean isAwaited(OpenTask task) {
        return task.traits.ofGate() && queue.countOpen(task.job()) <= FEW_TASKS;
    }

    /** Gives a worker its questions, whether it has room or not. */
    void ask(KnownWorker worker) {
        for (OpenTask question : worker.questions.values()) {
            if (unsent.remove(question)) {
                grant(worker, question);
            }
        }
    }

    /** For a worker that has left or is lost. */
    void forget(KnownWorker worker) {
        faults.forget(worker);
        draining = worker.equals(draining) ? null : draining;
    }

    void answer(KnownWorker worker) {
        waiting.remove(worker);
        worker.answer();
    }

    /** Gives idle workers a copy of each of the {@code open} tasks that takes far longer than its kind does, or whose worker lags. */
    void runStragglersTwice(Collection<OpenTask> open) {
        // A second look may be waiting for the very worker that straggles.
        if (waiting.isEmpty() || !queue.hasOnlySecondLooks()) {
            return;
        }
        long now = ticks.getAsLong();
        List<KnownWorker> idle = new ArrayList<>(waiting);
        idle.sort(Comparator.comparing(worker -> worker.lags(now)));
        Predicate<OpenTask> slow = stragglers.slow(open, now);
        for (OpenTask task : open) {
            // A copy would be one more connection than its server allows.
            if (task.holders.size() == 1
                    && task.addressee == null
                    && !ServerLimits.applyTo(task)
                    && !task.runsAlone()
                    && !isPaused(task)
                    && (slow.test(task) || task.holders.iterator().next().lags(now))) {
                idle.removeIf(worker -> !worker.hasRoom() || worker.leases.size() >= worker.poll.slots());
                idle.stream()
                        .filter(worker -> !task.holders.contains(worker)
                                && !task.unserved.containsKey(worker.poll.worker())
                                && faults.mayRun(worker, task)
                                && (slow.test(task) ? !isHeldUpAlike(worker, task) : suits(worker, task)))
                        .findFirst()
                        .ifPresent(worker -> {
                            task.ticksBeforeCopy = now - task.since;
                            grant(worker, task);
                        });
            }
        }
        answerGranted();
    }

    void dispatchSoon() {
        if (!dispatchDue) {
            dispatchDue = true;
            loop.execute(this::dispatch);
        }
    }

    /** Assigns tasks to the waiting workers in turn. */
    private void dispatch() {
        dispatchDue = false;
        if (queue.isEmpty() && toRunAlone.isEmpty() && unsent.isEmpty()) {
            return;
        }
        waiting.forEach(this::ask);
        for (Iterator<KnownWorker> idle = waiting.iterator(); idle.hasNext() && !toRunAlone.isEmpty(); ) {
            KnownWorker worker = idle.next();
            if (worker.leases.isEmpty() && faults.mayRun(worker, toRunAlone.getFirst())) {
                worker.reserved = true;
                grant(worker, toRunAlone.removeFirst());
            }
        }
        chooseDraining();
        for (boolean granted = true; granted && !queue.isEmpty(); ) {
            granted = false;
            for (Iterator<KnownWorker> next = waiting.iterator(); next.hasNext() && !queue.isEmpty(); ) {
                KnownWorker worker = next.next();
                granted |= worker.hasRoom() && grantNext(worker, task -> !worker.equals(draining) || task.lists());
            }
        }
        answerGranted();
    }

    private void chooseDraining() {
        Predicate<KnownWorker> fit = worker -> !toRunAlone.isEmpty()
                && !worker.reserved
                && !worker.isLeaving()
                && faults.mayRun(worker, toRunAlone.getFirst());
        if (draining == null || !fit.test(draining)) {
            draining = waiting.stream()
                    .filter(fit)
                    .min(Comparator.comparingInt(worker -> worker.leases.size()))
                    .orElse(null);
        }
    }

    private boolean grantNext(KnownWorker worker, Predicate<OpenTask> wanted) {
        OpenTask task = queue.next(
                each -> each.avoids(worker) || !each.choice.permits(worker),
                wanted.and(
                        first -> faults.mayRun(worker, first) && !isPaused(first) && !isLeftToOthers(worker, first)));
        if (task != null) {
            queue.remove(task);
            grant(worker, task);
        }
        return task != null;
    }

    private void grant(KnownWorker worker, OpenTask task) {
        RunPause run = runs.get(task.job());
        if (run != null) {
            run.granted(task, ticks.getAsLong());
        }
        worker.grant(task, attrition.partsOf(stragglers.usualTicks(task)), ticks.getAsLong());
    }

    private boolean isPaused(OpenTask task) {
        RunPause run = runs.get(task.job());
        return run != null && run.holdsBack(task, ticks.getAsLong());
    }

    /** A worker that lags helps only with a backlog, whose end it cannot delay, or with what no other may do. */
    private boolean isLeftToOthers(KnownWorker worker, OpenTask task) {
        return worker.lags(ticks.getAsLong())
                && (task.traits.ofGate() || queue.size() <= worker.fleet * worker.poll.slots())
                && workers.get().anyMatch(other -> !other.reserved && suits(other, task));
    }

    /** While a store makes both workers wait, a copy would only take requests from other tasks. */
    private boolean isHeldUpAlike(KnownWorker worker, OpenTask task) {
        KnownWorker holder = task.holders.iterator().next();
        return worker.poll.throttled() != null && holder.poll.throttled() != null && !holder.lags(ticks.getAsLong());
    }

    private boolean suits(KnownWorker worker, OpenTask task) {
        return !worker.lags(ticks.getAsLong()) && faults.mayRun(worker, task) && !task.avoids(worker);
    }

    private void answerGranted() {
        waiting.stream().filter(KnownWorker::hasGrants).toList().forEach(this::answer);
    }
}
