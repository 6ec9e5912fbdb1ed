package shardproof.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.table.TableFolder;
import shardproof.store.FileChangedException;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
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
        Runs runs = new Runs(task.state());
        Lister.refusing(() -> {
            try {
                context.table(task.pass()).planNames(task.part(), runs::add);
                return runs;
            } catch (IOException e) {
                throw unlessSuperseded(task.state(), e);
            }
        });
        return runs.finish();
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
        private final List<Split> held = new ArrayList<>();
        private long heldBytes;

        /** The work store's, which must not be taken for the table's. */
        private @Nullable IOException failure;

        Runs(String state) {
            this.state = state;
        }

        boolean add(Split split) {
            context.counters.listed(1);
            held.add(split);
            heldBytes += SPLIT_BYTES + split.details().length();
            if (heldBytes > context.budgetBytes / 2) {
                flush();
            }
            return failure == null;
        }

        ListingResult.Planned finish() throws IOException {
            if (failure == null && !held.isEmpty()) {
                flush();
            }
            if (failure != null) {
                throw failure;
            }
            return new ListingResult.Planned(written);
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
