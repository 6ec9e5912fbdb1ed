package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.rules.Decision;
import shardproof.rules.custody.Provable;
import shardproof.store.Place;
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
 */
record ListedFiles(Session session, Job layout, List<Place> places, ProofTask.Without without, SecondLook look)
        implements SearchedFiles {
    /** Each part lists the whole archive, so only one with many rows is read in several. */
    private static final long PART_ROWS = 20_000_000;

    private static final int MOST_PARTS = 64;

    /** One listing answers for all records together. */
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
        var task = new CustodyTask.Remains(shardsByNode, folder(), layout.profiles(), layout, places);
        return TaskFailures.ignore(
                look.run(task, first -> first.all(), (_, second) -> second)
                        .thenApply(found -> found.all()
                                ? known.stream().map(Provable::id).collect(Collectors.toSet())
                                : Set.<String>of()),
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
        List<@Nullable String> nodes = records.stream()
                .<@Nullable String>map(record -> record.home().node())
                .distinct()
                .toList();
        String lastProof = nodes.size() == 1 ? nodes.getFirst() : null;
        String lastRead = Stream.concat(
                        Stream.ofNullable(session.ledger.find(layout.name()))
                                .flatMap(job -> job.standing().stream())
                                .map(Decision.Basis::archiveNode),
                        nodes.stream().flatMap(Stream::ofNullable))
                .findFirst()
                .orElse(null);
        // The manifests may be lost, and the digest decides without them.
        return sum(pick, records, lastProof, lastRead)
                .exceptionallyCompose(failure -> TaskFailures.ignore(
                        lastRead == null ? CompletableFuture.failedFuture(failure) : sum(pick, records, null, null),
                        ProofSums.NONE));
    }

    private CompletableFuture<ProofSums> sum(
            ProofTask.Pick pick, List<Provable> records, @Nullable String lastProof, @Nullable String lastRead) {
        long rows = records.stream()
                .mapToLong(record -> Objects.requireNonNull(record.digest()).count())
                .sum();
        int parts = Math.clamp(rows / PART_ROWS, 1, MOST_PARTS);
        List<Integer> shards = SearchedFiles.shardsOf(records);
        return Futures.each(
                        ContiguousSet.closedOpen(0, parts),
                        part -> look.run(
                                new ProofTask.SumListed(
                                        layout, places, pick, shards, without, lastProof, lastRead, part, parts),
                                _ -> true,
                                ListedFiles::agreed))
                .thenApply(ProofSums::of);
    }

    /** Sums on which two workers differ prove nothing. */
    private static ProofSums agreed(ProofSums first, ProofSums second) {
        if (!first.rows().equals(second.rows()) || !first.misplaced().equals(second.misplaced())) {
            throw new TaskFailedException(
                    Result.Refused.of(new Refusal(Code.TRY_AGAIN, "two workers find different rows")));
        }
        return second;
    }

    private String folder() {
        return Locations.topFolder(layout.archivePath());
    }
}
