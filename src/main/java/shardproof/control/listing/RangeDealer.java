package shardproof.control.listing;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.Scheduler;
import shardproof.control.schedule.WorkerChoice;
import shardproof.control.tasks.TaskCache;
import shardproof.job.Job;
import shardproof.store.PathRange;
import shardproof.store.Stores;
import shardproof.task.ListingResult.Listed;
import shardproof.task.ListingTask.ListFiles;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Deals each range of a listing to another worker than the last listings did, if there is one. One name can lead to two
 * stores, and no answer shows which has given it. A difference between the two then voids the verdict like any change.
 */
final class RangeDealer {
    /** The gate lists up to three times. */
    private static final int REMEMBERED_LISTINGS = 2;

    private final String job;
    private final String archive;
    private final Scheduler scheduler;
    private final TaskCache tasks;

    /** By folder, and newest first, which worker has listed which paths. */
    private final Map<String, List<RangeMap<String, String>>> earlier = new HashMap<>();

    /** By step of a table's planning, and newest first, the workers that have had it. */
    private final Map<String, List<String>> planners = new HashMap<>();

    private long loneListings;

    private final List<Gate> gates = new ArrayList<>();

    /** The listing that a gate insists on, and whether it fails rather than rest on one worker. */
    private record Gate(CompletableFuture<?> listing, boolean strict) {}

    RangeDealer(Job job, Scheduler scheduler, TaskCache tasks) {
        this.job = job.name();
        archive = job.archivePath();
        this.scheduler = scheduler;
        this.tasks = tasks;
    }

    /**
     * How often a range may have been seen by one worker alone, although there is another. A new leader does not know who has
     * listed before, and a worker that has gone may be back under another id.
     */
    long loneListings() {
        return loneListings;
    }

    /**
     * Meanwhile, a range is barred to a worker that alone has seen it. A stale copy may well be the faster one.
     *
     * @param strict whether to fail if that worker gets a bucket's range all the same, since the others do not answer
     */
    <T> CompletableFuture<T> insistDuring(Supplier<CompletableFuture<T>> listing, boolean strict) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        Gate gate = new Gate(outcome, strict);
        gates.add(gate);
        var _ = Futures.done().thenCompose(_ -> listing.get()).whenComplete((listed, failure) -> {
            var _ = failure == null ? outcome.complete(listed) : outcome.completeExceptionally(failure);
        });
        return outcome.whenComplete((_, _) -> gates.remove(gate));
    }

    /** The listing itself goes on, since others may wait for it who permit no deletion. */
    private void failGatesIfUnconfirmed(WorkerChoice choice, String folder) {
        if (!choice.fellToBarred() || !Stores.isRemote(folder) || !scheduler.hasPeer(job, choice.finisher())) {
            return;
        }
        String worker = scheduler.workerNames().getOrDefault(choice.finisher(), choice.finisher());
        var failure = new TaskFailedException(Result.Refused.of(Refusal.at(
                Code.STORE_UNAVAILABLE,
                folder,
                "only the worker " + worker + " can list it, and that one may be reaching an older copy."
                        + " Mend the other workers' way to the store, or start another worker")));
        for (Gate gate : gates.stream().filter(Gate::strict).toList()) {
            gate.listing().completeExceptionally(failure);
        }
    }

    private WorkerChoice choose(Set<String> avoided, Collection<String> before) {
        WorkerChoice choice = WorkerChoice.avoiding(avoided);
        Set<String> witnesses = gates.isEmpty()
                ? Set.of()
                : Sets.intersection(Set.copyOf(before), scheduler.workerNames().keySet());
        return witnesses.size() == 1 ? choice.barring(witnesses) : choice;
    }

    private void noteIfLone(String worker, Collection<String> before, Set<String> present) {
        if (before.stream().noneMatch(other -> !other.equals(worker) && present.contains(other))
                && scheduler.hasPeer(job, worker)) {
            loneListings++;
        }
    }

    /** Deals a step of a table's planning in the same way. */
    <R extends Result> CompletableFuture<R> plan(String step, Task<R> task) {
        List<String> before = planners.getOrDefault(step, List.of());
        int count = before.size();
        while (count > 0 && !scheduler.hasWorkerBesides(job, Set.copyOf(before.subList(0, count)))) {
            count--;
        }
        WorkerChoice choice = choose(Set.copyOf(before.subList(0, count)), before);
        return tasks.run(task, choice).thenApply(result -> {
            failGatesIfUnconfirmed(choice, archive);
            noteIfLone(choice.finisher(), before, scheduler.workerNames().keySet());
            planners.put(
                    step,
                    Stream.concat(Stream.of(choice.finisher()), before.stream())
                            .limit(REMEMBERED_LISTINGS)
                            .toList());
            return result;
        });
    }

    /** The ranges of one listing. */
    final class Deal implements Function<ListFiles, CompletableFuture<Listed>> {
        private final Map<String, RangeMap<String, String>> listers = new HashMap<>();
        private final Set<String> present = scheduler.workerNames().keySet();

        @Override
        public CompletableFuture<Listed> apply(ListFiles task) {
            List<RangeMap<String, String>> before = earlier.getOrDefault(task.folder(), List.of());
            for (int count = before.size(); count > 0; count--) {
                List<RangeMap<String, String>> avoided = before.subList(0, count);
                if (scheduler.hasWorkerBesides(job, listersOf(task.range(), avoided))) {
                    return list(task, listersOf(task.range(), avoided));
                }
                // Every worker has listed a part of this range, so it is cut where they changed.
                List<PathRange> pieces = cut(task.range(), avoided);
                if (pieces.size() > 1) {
                    return apply(task.over(pieces.getFirst()))
                            .thenApply(listed -> listed.followedBy(pieces.subList(1, pieces.size())));
                }
            }
            return list(task, Set.of());
        }

        /** For a listing that is whole. */
        void remember() {
            listers.forEach((folder, ranges) -> {
                List<RangeMap<String, String>> all = new ArrayList<>(earlier.getOrDefault(folder, List.of()));
                all.addFirst(ranges);
                earlier.put(folder, List.copyOf(all.subList(0, Math.min(all.size(), REMEMBERED_LISTINGS))));
            });
        }

        private CompletableFuture<Listed> list(ListFiles task, Set<String> avoided) {
            WorkerChoice choice =
                    choose(avoided, listersOf(task.range(), earlier.getOrDefault(task.folder(), List.of())));
            return tasks.run(task, choice).thenApply(listed -> {
                failGatesIfUnconfirmed(choice, task.folder());
                note(task, listed, choice.finisher());
                return listed;
            });
        }

        private void note(ListFiles task, Listed listed, String worker) {
            PathRange covered = listed.rest().isEmpty()
                    ? task.range()
                    : new PathRange(
                            task.range().after(), listed.rest().getFirst().after());
            noteIfLone(worker, listersOf(covered, earlier.getOrDefault(task.folder(), List.of())), present);
            listers.computeIfAbsent(task.folder(), _ -> TreeRangeMap.create()).putCoalescing(paths(covered), worker);
        }
    }

    private static Set<String> listersOf(PathRange range, List<RangeMap<String, String>> listings) {
        Set<String> workers = new HashSet<>();
        listings.forEach(listing ->
                workers.addAll(listing.subRangeMap(paths(range)).asMapOfRanges().values()));
        return workers;
    }

    /** Cuts a range into few pieces, each of which some worker has not listed, as far as its bounds allow. */
    private List<PathRange> cut(PathRange range, List<RangeMap<String, String>> listings) {
        List<String> bounds = changes(range, listings);
        List<PathRange> pieces = new ArrayList<>();
        String after = range.after();
        for (int index = 0; index < bounds.size(); index++) {
            String bound = bounds.get(index);
            PathRange longer = new PathRange(after, index + 1 < bounds.size() ? bounds.get(index + 1) : range.upTo());
            if (!scheduler.hasWorkerBesides(job, listersOf(longer, listings))
                    && (after == null || PathRange.precedes(after, bound))) {
                pieces.add(new PathRange(after, bound));
                after = bound;
            }
        }
        pieces.add(new PathRange(after, range.upTo()));
        return pieces;
    }

    /** The bounds between two workers' ranges that lie inside this range, in whichever order its store lists. */
    private static List<String> changes(PathRange range, List<RangeMap<String, String>> listings) {
        return listings.stream()
                .flatMap(listing -> listing.subRangeMap(paths(range)).asMapOfRanges().keySet().stream())
                .filter(Range::hasUpperBound)
                .map(Range::upperEndpoint)
                .filter(bound -> (range.after() == null || PathRange.precedes(range.after(), bound))
                        && (range.upTo() == null || PathRange.precedes(bound, range.upTo())))
                .distinct()
                .sorted()
                .toList();
    }

    /** A store may order a few paths otherwise than Java does. That can cost a precaution, but never a file. */
    private static Range<String> paths(PathRange range) {
        String after = Objects.requireNonNullElse(range.after(), "");
        String upTo = range.upTo();
        if (upTo == null) {
            return Range.greaterThan(after);
        }
        return after.compareTo(upTo) <= 0 ? Range.openClosed(after, upTo) : Range.openClosed(upTo, after);
    }
}
