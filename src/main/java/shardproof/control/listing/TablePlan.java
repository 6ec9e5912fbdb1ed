package shardproof.control.listing;

import com.google.common.collect.ContiguousSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.input.InputException;
import shardproof.input.Snapshot;
import shardproof.rules.Judge;
import shardproof.store.PathRange;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Result;

/**
 * One state of an archive that is a table. Workers plan its parts into scratch, so the leader hears only of a run for each
 * few tens of thousands of files.
 *
 * @param snapshot the snapshot's id or the version; null for a table that has none yet
 */
record TablePlan(@Nullable String snapshot, RunIndex runs) {
    /** Runs each step, if it can on another worker than the last that had it. */
    interface Dealer {
        CompletableFuture<ListingResult.Resolved> resolve();

        CompletableFuture<ListingResult.Planned> plan(int index, ListingTask.PlanTable task);
    }

    static CompletableFuture<TablePlan> make(Session session, String pass, Dealer workers) {
        var kept = new KeptPlan(session);
        return workers.resolve()
                .thenCompose(table -> Futures.each(
                                ContiguousSet.closedOpen(0, table.parts().size()),
                                part -> kept.plan(pass, table, part, workers))
                        .thenApply(parts -> new TablePlan(
                                        table.name(),
                                        new RunIndex(parts.stream()
                                                .flatMap(part -> part.runs().stream())
                                                .toList()))
                                .heldTo(table.totals())))
                .thenCompose(plan -> kept.keep().thenApply(done -> plan));
    }

    /** What a failed listing has found wrong with the table itself. No verdict outlasts that, as none outlasts a changed file. */
    static Optional<Refusal> finding(Result.Trouble trouble) {
        return trouble instanceof Result.Refused refused ? Optional.ofNullable(refused.found()) : Optional.empty();
    }

    List<ListingResult.SortedRun> runsOf(PathRange range) {
        return runs.overlapping(range);
    }

    /** Only a defect could lose a file between the parts and the ranges. */
    void requireListed(long listedFiles) {
        if (listedFiles != files()) {
            throw new TaskFailedException(Result.Refused.of(Judge.NOT_COVERED));
        }
    }

    private long files() {
        return runsOf(PathRange.ALL).stream()
                .mapToLong(ListingResult.SortedRun::files)
                .sum();
    }

    private TablePlan heldTo(Snapshot.@Nullable Totals totals) {
        try {
            if (totals != null) {
                totals.require(
                        files(),
                        runsOf(PathRange.ALL).stream()
                                .mapToLong(ListingResult.SortedRun::bytes)
                                .sum());
            }
            return this;
        } catch (InputException e) {
            throw new TaskFailedException(Result.Refused.finding(e.refusal()));
        }
    }
}
