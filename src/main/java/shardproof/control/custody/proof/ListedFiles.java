package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Catalog;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.manifest.PageCuts;
import shardproof.rules.Decision;
import shardproof.rules.PlaceRule;
import shardproof.rules.custody.Provable;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.Result;

/**
 * The files that a fresh listing shows in any job's archive. What cannot be listed or read proves nothing.
 *
 * @param layout says where the archive lies, and how its files are read
 * @param places the names of its store; empty if it was never pinned
 * @param look says whether a second worker must find the same
 * @param mayUseCatalog false if every file has to be read
 * @param unseen hears why files could not be listed or read, so that rows which are not found may be there after all
 */
record ListedFiles(
        Session session,
        Job layout,
        List<Place> places,
        ProofTask.Without without,
        SecondLook look,
        boolean mayUseCatalog,
        Consumer<Refusal> unseen)
        implements SearchedFiles {
    /** One task reads about so many rows. */
    private static final long PART_ROWS = 20_000_000;

    /** One task goes through the segments of about so many files. */
    private static final int CATALOG_FILES = 50_000;

    private static final int MOST_PARTS = 64;

    /** Fewer pages are too few files to be worth a task that cuts them. */
    private static final int LEAST_CUT_PAGES = 64;

    /** One listing answers for all records together. A changed file leaves the other shards' records proved. */
    @Override
    public CompletableFuture<Set<String>> unchanged(List<Provable> records) {
        SortedMap<String, List<Integer>> shardsByNode = new TreeMap<>();
        List<Provable> known = records.stream()
                .filter(record -> record.home().node() != null && SearchedFiles.versionsCover(layout, record))
                .toList();
        known.forEach(record -> shardsByNode
                .computeIfAbsent(Objects.requireNonNull(record.home().node()), _ -> new ArrayList<>())
                .add(record.shard()));
        if (known.isEmpty()) {
            return completedFuture(Set.of());
        }
        return unlessRefused(
                cut(known, 1)
                        .thenCompose(cuts -> Futures.each(
                                cuts,
                                cut -> look.run(
                                                new CustodyTask.Remains(
                                                        shardsByNode,
                                                        folder(),
                                                        layout.profiles(),
                                                        layout,
                                                        places,
                                                        cut.range()),
                                                first -> !first.wholeShards().isEmpty(),
                                                (first, second) -> new CustodyResult.Recognized(
                                                        List.of(),
                                                        first.all() && second.all(),
                                                        Set.copyOf(Sets.intersection(
                                                                first.wholeShards(), second.wholeShards())),
                                                        second.unseen()))
                                        .thenApply(found -> {
                                            Stream.ofNullable(found.unseen()).forEach(unseen);
                                            return found;
                                        })))
                        .thenApply(found -> known.stream()
                                .filter(record -> found.stream()
                                        .allMatch(range -> range.wholeShards().contains(record.shard())))
                                .map(Provable::id)
                                .collect(Collectors.toSet())),
                Set.of());
    }

    @Override
    public ProofTask.@Nullable EarlierPaths earlierPaths(Provable record) {
        String node = record.home().node();
        return node == null
                ? null
                : new ProofTask.EarlierPaths(node, false, record.home().folder(), folder());
    }

    @Override
    public List<ProofTask.Keys> keysFor(Provable record) {
        return session.ledger.states().stream()
                .filter(job -> !job.temporary())
                .flatMap(job -> SearchedFiles.keysIn(
                        job.custody(), record, job.context().id())
                        .stream())
                .toList();
    }

    @Override
    public CompletableFuture<ProofSums> sum(ProofTask.Pick pick, List<Provable> records) {
        List<String> proofs = nodesOf(records);
        JobState owner = session.ledger.find(layout.name());
        String lastRead = Stream.ofNullable(owner)
                .flatMap(job -> job.standing().stream())
                .map(Decision.Basis::archiveNode)
                .findFirst()
                .orElse(null);
        boolean allProved = records.stream().allMatch(record -> record.home().node() != null);
        // The manifests may be lost, and the digest decides without them.
        return catalogFor(pick, owner)
                .thenCompose(catalog -> sum(
                        pick,
                        records,
                        range -> new ProofTask.Known(
                                allProved || proofs.size() > 1 ? proofs : List.of(),
                                lastRead != null ? lastRead : Iterables.getFirst(proofs, null),
                                catalog.in(range)),
                        catalog.files()))
                .exceptionallyCompose(failure -> lastRead == null && proofs.isEmpty()
                        ? CompletableFuture.failedFuture(failure)
                        : sum(pick, records, _ -> ProofTask.Known.NOTHING, 0))
                .exceptionally(failure -> ProofSums.NONE.missing(
                        TaskFailedException.of(failure) instanceof Result.Refused refused
                                ? refused.refusals().getFirst()
                                : null))
                .thenApply(sums -> {
                    Stream.ofNullable(sums.unseen()).forEach(unseen);
                    return sums;
                });
    }

    /** A lost manifest leaves the question to a read. */
    private <T> CompletableFuture<T> unlessRefused(CompletableFuture<T> step, T instead) {
        return step.exceptionally(failure -> {
            if (TaskFailedException.of(failure) instanceof Result.Refused refused) {
                unseen.accept(refused.refusals().getFirst());
            }
            return instead;
        });
    }

    /** Each job hashes with a key and terms of its own, so only the digests of the job whose rows these are can serve. */
    private CompletableFuture<Catalog> catalogFor(ProofTask.Pick pick, @Nullable JobState owner) {
        return mayUseCatalog
                        && owner != null
                        && pick.keys() == null
                        && owner.job().equals(layout)
                        && new PlaceRule(layout, owner.pins())
                                .of(FileRole.ARCHIVE)
                                .equals(places)
                        && pick.reading()
                                .equals(new Readings(layout)
                                        .scanned(owner.terms(), owner.context().hashKey()))
                ? session.offLoop(() -> Catalog.withDigests(session.ledger, owner))
                : completedFuture(Catalog.NONE);
    }

    private CompletableFuture<ProofSums> sum(
            ProofTask.Pick pick, List<Provable> records, Function<PathRange, ProofTask.Known> known, long knownFiles) {
        long rows = records.stream()
                .mapToLong(record -> Objects.requireNonNull(record.digest()).count())
                .sum();
        int least = Math.clamp(rows / PART_ROWS, 1, MOST_PARTS);
        List<Integer> shards = SearchedFiles.shardsOf(records);
        // The rows of one shard may be few, and still lie among all files.
        return cut(records, Math.clamp(knownFiles / CATALOG_FILES, least, MOST_PARTS))
                .thenCompose(cuts -> Futures.each(cuts, cut -> {
                    ProofTask.Known inRange = known.apply(cut.range());
                    // Each part lists the whole range, so one has several only if it could not be cut.
                    int parts = Math.clamp(
                            Math.max(least / cuts.size(), cut.files() / PageCuts.RANGE_FILES), 1, MOST_PARTS);
                    return Futures.each(
                                    ContiguousSet.closedOpen(0, parts),
                                    part -> look.run(
                                            new ProofTask.SumListed(
                                                    layout,
                                                    places,
                                                    pick,
                                                    shards,
                                                    without,
                                                    inRange,
                                                    cut.range(),
                                                    part,
                                                    parts),
                                            _ -> true,
                                            ListedFiles::agreed))
                            .thenApply(ProofSums::of);
                }))
                .thenApply(ProofSums::of);
    }

    /** Ranges that tile the archive, whatever the worker has answered. */
    private CompletableFuture<List<CustodyResult.Cut>> cut(List<Provable> records, int least) {
        List<CustodyResult.Cut> whole = List.of(new CustodyResult.Cut(PathRange.ALL, 0));
        Map<String, Integer> pages = new HashMap<>();
        records.forEach(record -> pages.put(
                record.home().node(),
                record.basis() == null ? 1 : record.basis().archivePages()));
        if (layout.archiveSettings().table() != null
                || (least == 1
                        && pages.values().stream().mapToLong(each -> each).sum() < LEAST_CUT_PAGES)) {
            return completedFuture(whole);
        }
        return TaskFailures.ignore(
                session.run(new CustodyTask.CutArchive(nodesOf(records), least))
                        .thenApply(cuts -> PathRange.tile(Lists.transform(cuts.all(), CustodyResult.Cut::range))
                                ? cuts.all()
                                : whole),
                whole);
    }

    private static List<String> nodesOf(List<Provable> records) {
        return records.stream()
                .flatMap(record -> Stream.ofNullable(record.home().node()))
                .distinct()
                .toList();
    }

    /** Sums on which two workers differ prove nothing. */
    private static ProofSums agreed(ProofSums first, ProofSums second) {
        Refusal unseen = first.unseen() != null ? first.unseen() : second.unseen();
        if (!first.rows().equals(second.rows()) || !first.misplaced().equals(second.misplaced())) {
            throw new TaskFailedException(Result.Refused.of(Objects.requireNonNullElse(
                    unseen, new Refusal(Code.TRY_AGAIN, "two workers find different rows"))));
        }
        return second.missing(unseen);
    }

    private String folder() {
        return Locations.topFolder(layout.archivePath());
    }
}
