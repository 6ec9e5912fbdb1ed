package shardproof.control.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.JobLog;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.WorkerChoice;
import shardproof.job.FileRole;
import shardproof.ledger.KeptResult;
import shardproof.ledger.TaskCommand;
import shardproof.task.Chunk;
import shardproof.task.CompareResult;
import shardproof.task.ManifestResult;
import shardproof.task.ProofSums;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.SelectedSums;
import shardproof.task.Task;
import shardproof.task.TenantSums;
import shardproof.workstore.Ref;

/**
 * Has a shard's work done again when its results contradict each other, which only a worker's error can cause. A scan
 * that is done again goes to another worker. If the two disagree, a third decides, and the outvoted worker is set aside.
 *
 * <p>No verdict rests on a vote: the new results face the same checks as the old. So all this is soft state of one run.
 */
public final class Disputes {
    /** A shard's first dispute redoes its source and the archive's scans that a second read has met. Its second redoes all. */
    private static final int MOST_DISPUTES = 2;

    private final Session session;

    /** By its summary, who is known to have work in each scan. */
    private final Map<Ref, Authors> scannedBy = new HashMap<>();

    /** The shards of which a second read has found rows in each of the archive's chunks. */
    private final Map<Chunk, BitSet> drilled = new HashMap<>();

    /** What the forgotten scans had found. */
    private final Map<Chunk, Vote> disputed = new HashMap<>();

    private final Map<Integer, Integer> countByShard = new HashMap<>();
    private final BitSet raised = new BitSet();

    /** It has no workers if this leader does not know them, and several if they have taken turns. */
    private record Vote(Set<String> workers, long checksum) {}

    /** A scan that has inherited files may also hold the work of others, so only an {@code own} one can be held against them. */
    private record Authors(Set<String> workers, boolean own) {
        static final Authors UNKNOWN = new Authors(Set.of(), false);

        Vote voteFor(ScanResult.Scanned scan) {
            return new Vote(own ? workers : Set.of(), scan.checksum());
        }
    }

    Disputes(Session session) {
        this.session = session;
    }

    void clear() {
        scannedBy.clear();
        drilled.clear();
        disputed.clear();
        countByShard.clear();
        raised.clear();
    }

    public void noteDrilled(Chunk archive, Collection<Integer> shards) {
        shards.forEach(
                shard -> drilled.computeIfAbsent(archive, _ -> new BitSet()).set(shard));
    }

    /** Returns false if the shard's work has been redone often enough in this run, so that its refusal should stand. */
    public boolean raise(int shard) {
        boolean redo = mayRaise(shard);
        countByShard.merge(shard, 1, Integer::sum);
        raised.set(shard, redo);
        return redo;
    }

    /** Whether the shard's work would be done once more. */
    public boolean mayRaise(int shard) {
        return countByShard.getOrDefault(shard, 0) < MOST_DISPUTES;
    }

    /**
     * For sums of these shards' archived rows that a second read has contradicted. It drops the results in doubt, and fails
     * as if they were lost, so that the round or the act starts again.
     */
    public <T> CompletableFuture<T> startAgain(Collection<Integer> shards) {
        if (shards.stream().map(this::raise).toList().contains(false)) {
            return CompletableFuture.failedFuture(new TaskFailedException(Result.Refused.of(
                    new Refusal(Code.RESULTS_INCONSISTENT, "a second read gave other rows than the first"))));
        }
        return forgetResults().thenApply(forgotten -> {
            throw new TaskFailedException(new Result.Lost(List.of()));
        });
    }

    /** Drops the results that the raised disputes put in doubt, once the round that used them has ended. */
    public CompletableFuture<Void> forgetResults() {
        if (raised.isEmpty()) {
            return Futures.done();
        }
        JobLog.phase(session.job, "results contradict each other, and are computed again for the shards " + raised);
        return session.settle().thenCompose(settled -> {
            boolean wholeArchive = raised.stream().anyMatch(shard -> countByShard.getOrDefault(shard, 0) > 1);
            List<String> ids = new ArrayList<>();
            session.ledger.results(session.job.name()).forEach((id, kept) -> {
                if (isInDoubt(kept, wholeArchive)) {
                    ids.add(id);
                    if (kept.result() instanceof ScanResult.Scanned scan && session.scans.isCurrent(id, scan)) {
                        disputed.put(scan.chunk(), authorsOf(scan.summary()).voteFor(scan));
                    }
                }
            });
            raised.clear();
            return session.commit(ids, part -> new TaskCommand.Forget(session.job.name(), part, List.of()));
        });
    }

    private boolean isInDoubt(KeptResult kept, boolean wholeArchive) {
        boolean archive = kept.owner() == FileRole.ARCHIVE;
        if (!archive && (kept.owner() < 0 || !raised.get(kept.owner()))) {
            return false;
        }
        if (kept.result() instanceof ScanResult.ScanOutcome outcome) {
            BitSet shards = drilled.get(outcome.scan().chunk());
            return !archive || wholeArchive || (shards != null && shards.intersects(raised));
        }
        return switch (kept.result()) {
            case CompareResult _, ManifestResult.Paged _, ProofSums _, SelectedSums _, TenantSums _ -> true;
            default -> false;
        };
    }

    /** A worker with a lasting fault would bear out its own scan, and have sound rows listed as altered or lost. */
    WorkerChoice secondReader(List<Task.Stored> scans) {
        Set<String> first = scans.stream()
                .flatMap(scan -> authorsOf(scan.summary()).workers().stream())
                .collect(Collectors.toSet());
        return !first.isEmpty() && session.scheduler.hasWorkerBesides(session.job.name(), first)
                ? WorkerChoice.avoiding(first)
                : WorkerChoice.any();
    }

    /** Runs a scan through {@code first}, and through {@code again} too if it contradicts a disputed one. */
    CompletableFuture<Result> scan(
            ScanTask.Scan task,
            Function<WorkerChoice, CompletableFuture<Result>> first,
            Function<WorkerChoice, CompletableFuture<Result>> again) {
        List<Vote> votes = new ArrayList<>();
        Vote earlier = disputed.remove(task.chunk());
        if (earlier != null) {
            votes.add(earlier);
        }
        return vote(task, votes, first).thenCompose(result -> {
            if (votes.stream().map(Vote::checksum).distinct().count() < 2) {
                return completedFuture(result);
            }
            return vote(task, votes, again).thenApply(last -> {
                setAsideOutvoted(task.chunk(), votes);
                // The first vote has led to the dispute, so the second is the better guess if the third sides with the
                // first.
                return votes.getLast().equals(votes.getFirst()) ? result : last;
            });
        });
    }

    private CompletableFuture<Result> vote(
            ScanTask.Scan task, List<Vote> votes, Function<WorkerChoice, CompletableFuture<Result>> run) {
        WorkerChoice choice = votes.isEmpty() ? WorkerChoice.any() : WorkerChoice.avoiding(voters(votes));
        return run.apply(choice).thenApply(result -> {
            if (result instanceof ScanResult.Scanned scan) {
                Task.Stored base = task.base();
                Set<String> earlier =
                        base == null ? Set.of() : authorsOf(base.summary()).workers();
                var authors = new Authors(Set.copyOf(Sets.union(choice.authors(), earlier)), base == null);
                votes.add(authors.voteFor(scan));
                scannedBy.put(scan.summary(), authors);
            }
            return result;
        });
    }

    /** It takes two workers to outvote one, since a faulty worker may repeat its error. */
    private void setAsideOutvoted(Chunk chunk, List<Vote> votes) {
        for (Vote vote : votes) {
            List<Vote> others = votes.stream()
                    .filter(other -> other.checksum() != vote.checksum())
                    .toList();
            if (vote.workers().size() == 1
                    && others.size() > 1
                    && voters(others).size() > 1
                    && others.getFirst().checksum() == others.getLast().checksum()) {
                session.scheduler.outvote(
                        session.job.name(),
                        vote.workers().iterator().next(),
                        "two other scans contradict its scan of the files from "
                                + chunk.span().first());
            }
        }
    }

    private Authors authorsOf(Ref summary) {
        return scannedBy.getOrDefault(summary, Authors.UNKNOWN);
    }

    private static Set<String> voters(List<Vote> votes) {
        return votes.stream().flatMap(vote -> vote.workers().stream()).collect(Collectors.toSet());
    }
}
