package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import shardproof.reconcile.Leads;
import shardproof.task.CompareTask;
import shardproof.task.Task;

/** Learns how long each kind of task takes, to tell which ones are slow. */
final class StragglerDetector {
    private static final int SLOW_TICKS = 2 * TICKS_PER_SECOND;

    /** For a kind that several workers run and none has finished, which says more of the tasks than of the workers. */
    private static final int UNKNOWN_SLOW_TICKS = 60 * TICKS_PER_SECOND;

    /** One round of a task's requests to a remote store. */
    private static final int READS_PER_TICK = 64;

    private final Map<TaskTraits.Kind, Usual> byKind = new HashMap<>();

    /** Moving averages. */
    private record Usual(double ticks, double effort) {
        Usual then(Usual next) {
            return new Usual((7 * ticks + next.ticks) / 8, (7 * effort + next.effort) / 8);
        }

        /**
         * The small tasks of a kind end first, and are no measure for the large ones. A step of the gate may hang on a store
         * whatever its size, so that size earns it only about the patience of an unknown kind.
         */
        double ticksFor(OpenTask task) {
            double scaled = ticks * Math.max(1, (double) task.traits.effort() / effort);
            return task.traits.ofGate() ? Math.min(scaled, Math.max(ticks, UNKNOWN_SLOW_TICKS / 2.0)) : scaled;
        }
    }

    void finished(OpenTask task, long ticksTaken) {
        byKind.merge(
                task.traits.kind(),
                new Usual((double) Math.max(1, ticksTaken), (double) task.traits.effort()),
                Usual::then);
    }

    /** How long a task is likely to take, or 0 if none of its kind has ended yet. */
    double usualTicks(OpenTask task) {
        Usual usual = byKind.get(task.traits.kind());
        return usual == null ? 0 : usual.ticksFor(task);
    }

    /** Tells those of the {@code open} tasks that have been on lease far longer than others of their kind. */
    Predicate<OpenTask> slow(Collection<OpenTask> open, long now) {
        Map<TaskTraits.Kind, Set<KnownWorker>> runningUnknown = new HashMap<>();
        for (OpenTask task : open) {
            if (!byKind.containsKey(task.traits.kind())) {
                runningUnknown
                        .computeIfAbsent(task.traits.kind(), _ -> new HashSet<>())
                        .addAll(task.holders);
            }
        }
        return task -> {
            Usual usual = byKind.get(task.traits.kind());
            double limit = usual != null
                    ? SLOW_TICKS + 2 * usual.ticksFor(task)
                    : runningUnknown.getOrDefault(task.traits.kind(), Set.of()).size() > 1
                            ? UNKNOWN_SLOW_TICKS
                            : SLOW_TICKS;
            return (double) (now - task.since) > Math.max(limit, (double) leastTicks(task.assignment.task()));
        };
    }

    /** A task of a thousand small reads is not slow after two seconds, and a copy would only repeat them. */
    private static long leastTicks(Task<?> task) {
        long reads = switch (task) {
            case CompareTask.LocateKeys locate -> Leads.likelyKeys(locate.leads());
            case CompareTask.Join join -> join.inputs().size();
            default -> 0;
        };
        return Math.min(SLOW_TICKS + 2 * reads / READS_PER_TICK, UNKNOWN_SLOW_TICKS);
    }
}
