package shardproof.worker.listing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.table.TableFolder;
import shardproof.store.FileChangedException;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;
import tools.jackson.databind.JsonNode;

/** The tasks that turn a table's metadata into sorted runs of its logical files. */
record TablePlanner(TaskContext context, Scratch scratch) {
    /** What a split takes in memory beside its details. */
    private static final int SPLIT_BYTES = 600;

    ListingResult.Resolved resolve() throws IOException {
        Snapshot<JsonNode> snapshot = Lister.refusing(context.newTable()::snapshot);
        return new ListingResult.Resolved(snapshot.name(), snapshot.id(), snapshot.parts(), snapshot.totals());
    }

    ListingResult.Planned plan(ListingTask.PlanTable task) throws IOException {
        ListingResult.Planned earlier = task.earlier();
        if (earlier != null && stillHolds(earlier, context.table(task.pass()))) {
            return earlier;
        }
        Runs runs = new Runs(task.state());
        Set<TableFolder.Read> reads = Lister.refusing(() -> {
            try {
                return context.table(task.pass()).planNames(task.part(), runs::add);
            } catch (IOException e) {
                throw unlessSuperseded(task.state(), e);
            }
        });
        return new ListingResult.Planned(runs.finish(), scratch.putWhole(Json.bytes(reads)));
    }

    private boolean stillHolds(ListingResult.Planned earlier, ArchiveTable table) throws IOException {
        try {
            var _ = scratch.open(Lists.transform(earlier.runs(), ListingResult.SortedRun::ref));
            return table.readsAs(List.of(Json.parse(scratch.readWhole(earlier.reads()), TableFolder.Read[].class)));
        } catch (LostObjectException _) {
            return false;
        }
    }

    MergedRuns merge(ListingTask.ListFiles task) {
        List<ListingResult.SortedRun> runs = requireNonNull(task.runs());
        var folder = new TableFolder(context.store, context.listing(task.pass()), task.folder());
        return new MergedRuns(scratch, runs, named -> {
            try {
                return folder.locate(named);
            } catch (IOException e) {
                throw unlessSuperseded(runs.getFirst().state(), e);
            }
        });
    }

    private IOException unlessSuperseded(String state, IOException failure) throws IOException {
        return ArchiveTable.mayBeRace(failure)
                        && !context.newTable().snapshot().id().equals(state)
                ? new FileChangedException(context.layout.archiveRoot())
                : failure;
    }

    private final class Runs {
        private final String state;
        private final List<ListingResult.SortedRun> written = new ArrayList<>();
        private final List<SplitRun.Line> held = new ArrayList<>();
        private long heldBytes;

        /** The work store's, which must not be taken for the table's. */
        private @Nullable IOException failure;

        Runs(String state) {
            this.state = state;
        }

        boolean add(Split split) {
            context.counters.listed(1);
            held.add(SplitRun.Line.of(split, held));
            heldBytes += SPLIT_BYTES + held.getLast().details().unsharedBytes();
            if (heldBytes > context.budgetBytes / 2) {
                flush();
            }
            return failure == null;
        }

        List<ListingResult.SortedRun> finish() throws IOException {
            if (failure == null && !held.isEmpty()) {
                flush();
            }
            if (failure != null) {
                throw failure;
            }
            return written;
        }

        private void flush() {
            try {
                written.add(SplitRun.write(scratch, state, held));
            } catch (IOException e) {
                failure = e;
            }
            held.clear();
            heldBytes = 0;
        }
    }
}
