package shardproof.control.listing;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.Scheduler;
import shardproof.control.schedule.WorkerChoice;
import shardproof.control.schedule.WorkerChoice.Finisher;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.TaskCache;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.store.PathRange;
import shardproof.task.ListingResult.Listed;
import shardproof.task.ListingResult.Planned;
import shardproof.task.ListingResult.Resolved;
import shardproof.task.ListingTask.ListFiles;
import shardproof.task.ListingTask.PlanTable;
import shardproof.task.ListingTask.ResolveTable;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Deals each range of a listing to another worker than the last listing did. One name can lead to two stores, and a difference
 * between them then voids the verdict like any change. That is only a precaution, except in a gate's second listing, which has
 * the ranges of the first and fails unless another worker lists each.
 */
final class RangeDealer {
    private final String job;
    private final String archive;
    private final Scheduler scheduler;
    private final TaskCache tasks;

    /** By folder, the id of the worker that has last listed each path. */
    private final Map<String, RangeMap<String, String>> lastListers = new HashMap<>();

    /** The same by step of a table's planning. */
    private final Map<String, String> lastPlanners = new HashMap<>();

    private record Stretch(String folder, PathRange range) {}

    RangeDealer(Job job, Scheduler scheduler, TaskCache tasks) {
        this.job = job.name();
        archive = Locations.topFolder(job.archivePath());
        this.scheduler = scheduler;
        this.tasks = tasks;
    }

    Deal deal() {
        return new Deal(Map.of(), Map.of(), new TreeMap<>());
    }

    /** Who has done which part of one listing. */
    final class Deal implements TablePlan.Dealer {
        private final Map<Stretch, Finisher> listers = new HashMap<>();
        private final Map<Object, Finisher> planners = new HashMap<>();

        /** Those of the listing that this one repeats. */
        private final Map<Stretch, Finisher> firstListers;

        private final Map<Object, Finisher> firstPlanners;

        /** By top folder. */
        private final NavigableMap<String, SecondLook> looks;

        private Deal(
                Map<Stretch, Finisher> firstListers,
                Map<Object, Finisher> firstPlanners,
                NavigableMap<String, SecondLook> looks) {
            this.firstListers = new HashMap<>(firstListers);
            this.firstPlanners = firstPlanners;
            this.looks = looks;
        }

        /** For a listing of the same ranges, in which other workers must see these folders. */
        Deal again(Collection<SecondLook> needed) {
            NavigableMap<String, SecondLook> byFolder = new TreeMap<>();
            needed.forEach(look -> byFolder.put(look.folder(), look));
            return new Deal(listers, planners, byFolder);
        }

        CompletableFuture<Listed> list(ListFiles task) {
            Optional<SecondLook> look = lookAt(task.folder());
            if (look.isEmpty()) {
                return listElsewhere(task);
            }
            Finisher first = Objects.requireNonNull(firstListers.get(new Stretch(task.folder(), task.range())));
            return run(task, look.get().after(first)).thenApply(listed -> {
                // What is left of the range is listed in its pieces, or as one.
                listed.rest().forEach(rest -> firstListers.put(new Stretch(task.folder(), rest), first));
                if (!listed.rest().isEmpty()) {
                    firstListers.put(new Stretch(task.folder(), ListingPass.whole(listed.rest())), first);
                }
                return listed;
            });
        }

        @Override
        public CompletableFuture<Resolved> resolve() {
            var task = new ResolveTable();
            return step("resolve", task, task);
        }

        /** A part that the first listing lacks is of a later commit, and gets both its looks now. */
        @Override
        public CompletableFuture<Planned> plan(int index, PlanTable task) {
            List<?> part = List.of(task.state(), task.part());
            CompletableFuture<Planned> planned = step("part " + index, part, task);
            SecondLook look = looks.get(archive);
            if (look == null || firstPlanners.containsKey(part)) {
                return planned;
            }
            // A worker takes a plan over only if it reads the same metadata.
            return planned.thenCompose(first -> tasks.run(
                            new PlanTable(task.pass(), task.state(), task.part(), first),
                            look.after(Objects.requireNonNull(planners.get(part))))
                    .thenApply(second -> {
                        if (!second.equals(first)) {
                            throw new TaskFailedException(Result.Refused.of(
                                    new Refusal(Code.TRY_AGAIN, archive + ": two workers find different metadata")));
                        }
                        return second;
                    }));
        }

        /** Steps of one name read the same metadata only if their {@code content} is equal, since a commit renumbers the parts. */
        private <R extends Result> CompletableFuture<R> step(String name, Object content, Task<R> task) {
            Finisher first = firstPlanners.get(content);
            SecondLook look = looks.get(archive);
            String last = lastPlanners.get(name);
            WorkerChoice choice = first != null && look != null
                    ? look.after(first)
                    : WorkerChoice.avoiding(
                            last != null && scheduler.hasWorkerBesides(job, Set.of(last)) ? Set.of(last) : Set.of());
            return tasks.run(task, choice).thenApply(result -> {
                planners.put(content, choice.finisher());
                lastPlanners.put(name, choice.finisher().id());
                return result;
            });
        }

        /** For a listing that is whole. */
        void remember() {
            Map<String, RangeMap<String, String>> byFolder = new HashMap<>();
            listers.forEach((stretch, worker) -> byFolder.computeIfAbsent(stretch.folder(), _ -> TreeRangeMap.create())
                    .putCoalescing(paths(stretch.range()), worker.id()));
            lastListers.putAll(byFolder);
        }

        /** One listed folder may hold the top folders of many shards. */
        private Optional<SecondLook> lookAt(String folder) {
            return Stream.of(looks.ceilingEntry(folder), looks.floorEntry(folder))
                    .filter(each -> each != null && Locations.overlap(folder, each.getKey()))
                    .map(Map.Entry::getValue)
                    .findFirst();
        }

        private CompletableFuture<Listed> listElsewhere(ListFiles task) {
            RangeMap<String, String> last = lastListers.getOrDefault(task.folder(), TreeRangeMap.create());
            Set<String> avoided = listersOf(task.range(), last);
            if (scheduler.hasWorkerBesides(job, avoided)) {
                return run(task, WorkerChoice.avoiding(avoided));
            }
            // Every worker has listed a part of this range, so it is cut where they changed.
            List<PathRange> pieces = cut(task.range(), last);
            return pieces.size() > 1
                    ? listElsewhere(task.over(pieces.getFirst()))
                            .thenApply(listed -> listed.followedBy(pieces.subList(1, pieces.size())))
                    : run(task, WorkerChoice.avoiding(Set.of()));
        }

        private CompletableFuture<Listed> run(ListFiles task, WorkerChoice choice) {
            return tasks.run(task, choice).thenApply(listed -> {
                listers.put(new Stretch(task.folder(), ListingPass.covered(task.range(), listed)), choice.finisher());
                return listed;
            });
        }
    }

    private static Set<String> listersOf(PathRange range, RangeMap<String, String> listing) {
        return Set.copyOf(listing.subRangeMap(paths(range)).asMapOfRanges().values());
    }

    /** Cuts a range into few pieces, each of which some worker has not listed, as far as its bounds allow. */
    private List<PathRange> cut(PathRange range, RangeMap<String, String> listing) {
        List<String> bounds = changes(range, listing);
        List<PathRange> pieces = new ArrayList<>();
        String after = range.after();
        for (int index = 0; index < bounds.size(); index++) {
            String bound = bounds.get(index);
            PathRange longer = new PathRange(after, index + 1 < bounds.size() ? bounds.get(index + 1) : range.upTo());
            if (!scheduler.hasWorkerBesides(job, listersOf(longer, listing))
                    && (after == null || PathRange.precedes(after, bound))) {
                pieces.add(new PathRange(after, bound));
                after = bound;
            }
        }
        pieces.add(new PathRange(after, range.upTo()));
        return pieces;
    }

    /** The bounds between two workers' ranges that lie inside this range, in whichever order its store lists. */
    private static List<String> changes(PathRange range, RangeMap<String, String> listing) {
        return listing.subRangeMap(paths(range)).asMapOfRanges().keySet().stream()
                .filter(Range::hasUpperBound)
                .map(Range::upperEndpoint)
                .filter(bound -> (range.after() == null || PathRange.precedes(range.after(), bound))
                        && (range.upTo() == null || PathRange.precedes(bound, range.upTo())))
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
