package shardproof.worker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import shardproof.common.Code;
import shardproof.store.ExpiredCredentialsException;
import shardproof.store.StoreAccessException;
import shardproof.store.StoreDownException;
import shardproof.task.Assignment;
import shardproof.task.CompareTask;
import shardproof.task.CustodyTask;
import shardproof.task.DatabaseTask;
import shardproof.task.ListingTask;
import shardproof.task.ManifestTask;
import shardproof.task.OffenderTask;
import shardproof.task.ProbeTask;
import shardproof.task.ProofTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.task.ScratchTask;
import shardproof.task.Task;
import shardproof.worker.compare.CompareRunner;
import shardproof.worker.compare.OffenderRunner;
import shardproof.worker.custody.CustodyRunner;
import shardproof.worker.custody.ProbeRunner;
import shardproof.worker.custody.ProofRunner;
import shardproof.worker.database.DatabaseRunner;
import shardproof.worker.listing.ListingRunner;
import shardproof.worker.manifest.ManifestRunner;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.runtime.WorkerDiskException;
import shardproof.worker.scan.ScanRunner;
import shardproof.workstore.LostObjectException;

/** Runs one task to its report, on the calling thread. */
public final class TaskRunner {
    private TaskRunner() {}

    /**
     * Returns a report however the task ends.
     *
     * @param beforeFile told each input file before it is parsed; it may end the task with a {@link
     *     CancellationException}
     */
    public static Report run(Assignment assignment, TaskContext own, Consumer<String> beforeFile) {
        TaskContext context = assignment.task() instanceof ProofTask.SumListed task
                ? own.reaching(task.layout().profiles())
                : own;
        TaskStores stores = context.newStores();
        InputReader reader = new InputReader(context, beforeFile, assignment.careful());
        Assignment.Parts parts = requireNonNullElse(assignment.parts(), Assignment.Parts.WHOLE);
        Result result;
        try {
            result = context.places.whileInPlace(
                    assignment, () -> run(assignment.task(), parts, context, stores, reader));
        } catch (RefusalException e) {
            result = e.trouble();
        } catch (LostObjectException e) {
            result = new Result.Lost(e.names());
        } catch (UncheckedIOException e) {
            result = stalled(requireNonNull(e.getCause()));
        } catch (IOException | CancellationException e) {
            result = stalled(e);
        } catch (RuntimeException | VirtualMachineError e) {
            LoggerFactory.getLogger(TaskRunner.class).debug("A task broke off", e);
            result = new Result.Crashed(e.toString(), reader.currentFile());
        }
        return new Report(
                assignment.id(),
                assignment.job(),
                assignment.revision(),
                result,
                reader.filesRead(),
                reader.bytesRead(),
                reader.bytesFetched(),
                stores.scratch().writtenBytes());
    }

    private static Result.Stalled stalled(Exception cause) {
        if (cause instanceof WorkerDiskException) {
            return new Result.Stalled(String.valueOf(cause.getMessage()), false, Code.WORK_STORE);
        }
        boolean down = cause instanceof StoreDownException;
        Code workerFault = cause instanceof StoreAccessException access && !down ? access.code() : null;
        return new Result.Stalled(
                String.valueOf(cause.getMessage()), down || cause instanceof ExpiredCredentialsException, workerFault);
    }

    private static Result run(
            Task<?> any, Assignment.Parts parts, TaskContext context, TaskStores stores, InputReader reader)
            throws IOException {
        return switch (any) {
            case ListingTask<?> task -> ListingRunner.run(task, context, stores);
            case ScanTask<?> task -> ScanRunner.run(task, parts, context, stores, reader);
            case CompareTask<?> task -> CompareRunner.run(task, context, stores, reader);
            case OffenderTask<?> task -> OffenderRunner.run(task, context, stores, reader);
            case ManifestTask<?> task -> ManifestRunner.run(task, context, stores);
            case CustodyTask<?> task -> CustodyRunner.run(task, context, stores);
            case DatabaseTask<?> task -> DatabaseRunner.run(task, context, stores);
            case ProbeTask<?> task -> ProbeRunner.run(task, context, stores);
            case ProofTask<?> task -> new ProofRunner(context, stores, reader).run(task);

            case ScratchTask<?> task -> ScratchRunner.run(task, context, stores);
            case Task.Batch batch -> {
                List<Result> results = new ArrayList<>();
                for (Task<?> task : batch.tasks()) {
                    results.add(run(task, parts, context, stores, reader));
                }
                yield new Result.Each(results);
            }
        };
    }
}
