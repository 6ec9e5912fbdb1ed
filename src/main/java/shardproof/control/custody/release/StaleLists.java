package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.InvalidationRule;
import shardproof.rules.ShardState;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Scopes;
import shardproof.task.CustodyTask;

/** Finds the lists of keys that new obligations make unsafe: those of other jobs that have this archive on either side, or a copy of its files. */
final class StaleLists {
    private final Candidates candidates;
    private final Session session;
    private final TableNames tables;
    private final Map<List<?>, CompletableFuture<Boolean>> shared = new HashMap<>();
    private final Set<String> possibleCopies = new TreeSet<>();

    StaleLists(Candidates candidates, TableNames tables) {
        this.tables = tables;
        this.candidates = candidates;
        session = candidates.session;
    }

    CompletableFuture<List<Command.Listed>> find(List<Obligation> added) {
        return Futures.each(
                        session.ledger.others(session.job.name()),
                        other -> ofSourcesAt(session, added, other, other.job().shards())
                                .thenApply(shards -> listsOf(other, shards)))
                .thenCombine(
                        ofArchives(added),
                        (ofSources, ofArchives) -> Stream.concat(
                                        ofSources.stream().flatMap(List::stream), ofArchives.stream())
                                .distinct()
                                .toList());
    }

    /** Those of a job's shards whose list names source rows without saying to keep them, though the source is a home of these obligations. */
    static CompletableFuture<List<Integer>> ofSourcesAt(
            Session session, Collection<Obligation> owed, JobState job, List<Integer> shards) {
        List<List<Home>> homes = List.of(owed.stream().map(Obligation::home).toList());
        Map<String, List<Integer>> bySource = shards.stream()
                .filter(shard -> listsArchiveRows(job.shard(shard)))
                .filter(shard -> {
                    Decision list = requireNonNull(job.shard(shard).decision());
                    return !list.keepsRows() && AdviceRule.listsSourceRows(requireNonNull(list.offences()));
                })
                .collect(Collectors.groupingBy(
                        shard -> Locations.topFolder(
                                requireNonNull(job.job().sources().get(shard).path())),
                        TreeMap::new,
                        Collectors.toList()));
        return Futures.each(
                        bySource.entrySet(),
                        each -> Owing.overlapping(session, each.getKey(), homes)
                                .thenApply(folders -> folders.isEmpty() ? List.<Integer>of() : each.getValue()))
                .thenApply(found -> found.stream().flatMap(List::stream).toList());
    }

    private static List<Command.Listed> listsOf(JobState job, List<Integer> shards) {
        return shards.stream()
                .map(shard -> new Command.Listed(
                        job.context().id(), shard, job.shard(shard).generation()))
                .toList();
    }

    private CompletableFuture<List<Command.Listed>> ofArchives(List<Obligation> added) {
        return Futures.each(session.ledger.others(session.job.name()), other -> {
                    List<Integer> shards = other.job().shards().stream()
                            .filter(shard -> listsArchiveRows(other.shard(shard)))
                            .filter(shard ->
                                    added.stream().anyMatch(owed -> !Scopes.areDisjoint(other.job(), shard, owed)))
                            .toList();
                    return shards.isEmpty()
                            ? completedFuture(List.<Command.Listed>of())
                            : sharesArchive(other, shards)
                                    .thenApply(shares -> listsOf(other, shares ? shards : List.of()));
                })
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** The ids of the jobs whose {@code extra} keys may be those of the new obligations, in a rewritten copy of this archive. */
    CompletableFuture<List<String>> inCopies(List<Obligation> added) {
        return Futures.each(
                        session.ledger.others(session.job.name()),
                        other -> Futures.each(
                                other.job().shards().stream()
                                        .filter(shard -> InvalidationRule.listsExtraKeys(other.shard(shard)))
                                        .toList(),
                                shard -> ifInCopy(other, shard, added)))
                .thenApply(jobs -> jobs.stream()
                        .flatMap(List::stream)
                        .flatMap(Optional::stream)
                        .distinct()
                        .toList());
    }

    private CompletableFuture<Optional<String>> ifInCopy(JobState other, int shard, List<Obligation> added) {
        Decision list = requireNonNull(other.shard(shard).decision());
        return tables.ifKnown(requireNonNull(list.basis()).source())
                .thenApply(names -> added.stream()
                        .filter(owed -> !Scopes.areDisjoint(other.job(), shard, owed)
                                && !AdviceRule.isAnotherTable(names, owed))
                        .findFirst()
                        .map(_ -> other.context().id()));
    }

    static boolean listsArchiveRows(ShardState state) {
        Decision.Offences offences = state.verdict() == Verdict.MISMATCH
                ? requireNonNull(state.decision()).offences()
                : null;
        return offences != null && AdviceRule.listsArchiveRows(offences);
    }

    /**
     * The ids of the jobs for which {@link #find} could not tell, as after the loss of a manifest. A fault must not end a
     * verdict, so their lists stand, with the advice to keep every row.
     */
    List<String> possibleCopies() {
        return List.copyOf(possibleCopies);
    }

    private CompletableFuture<Boolean> sharesArchive(JobState other, List<Integer> shards) {
        List<String> nodes = shards.stream()
                .map(shard -> requireNonNull(other.shard(shard).standing()).archiveNode())
                .distinct()
                .toList();
        String archive = Locations.topFolder(session.job.archivePath());
        return shared.computeIfAbsent(
                List.of(other.context().id(), nodes),
                _ -> Owing.overlapping(session, archive, List.of(List.of(other.home(null))))
                        .thenCompose(folders -> folders.isEmpty() ? sharesFile(nodes) : completedFuture(true))
                        .exceptionally(failure -> {
                            TaskFailedException.of(failure);
                            possibleCopies.add(other.context().id());
                            return false;
                        }));
    }

    private CompletableFuture<Boolean> sharesFile(List<String> nodes) {
        var task = new CustodyTask.Recognize(
                List.of(),
                candidates.archiveNodes(),
                List.of(),
                nodes,
                CustodyTask.Recognize.By.CONTENT,
                null,
                List.of());
        return session.run(task).thenApply(found -> !found.paths().isEmpty());
    }
}
