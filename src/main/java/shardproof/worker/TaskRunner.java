package shardproof.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import shardproof.common.Code;
import shardproof.store.StoreAccessException;
import shardproof.store.StoreDownException;
import shardproof.task.Assignment;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;

/** Runs one task to its report, on the calling thread. */
public final class TaskRunner {
    private TaskRunner() {}

    /**
     * Returns a report however the task ends.
     *
     * @param beforeFile told each input file before it is parsed; it may end the task with a {@link
     *     CancellationException}
     */
    public static Report run(Assignment assignment, TaskContext context, Consumer<String> beforeFile) {
        TaskStores stores = context.newStores();
        InputReader reader = new InputReader(context, beforeFile);
        Result result;
        try {
            result = context.sight.whileMounted(() -> run(assignment.task(), context, stores, reader));
        } catch (RefusalException e) {
            result = e.trouble();
        } catch (LostObjectException e) {
            result = new Result.Lost(e.names());
        } catch (UncheckedIOException e) {
            result = stalled(requireNonNull(e.getCause()));
        } catch (IOException | CancellationException e) {
            result = stalled(e);
        } catch (RuntimeException | VirtualMachineError | LinkageError e) {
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
                stores.scratch().writtenBytes());
    }

    private static Result.Stalled stalled(Exception cause) {
        if (cause instanceof WorkerDiskException) {
            return new Result.Stalled(String.valueOf(cause.getMessage()), false, Code.WORK_STORE);
        }
        boolean down = cause instanceof StoreDownException;
        Code workerFault = cause instanceof StoreAccessException access && !down ? access.code() : null;
        return new Result.Stalled(String.valueOf(cause.getMessage()), down, workerFault);
    }

    private static Result run(Task<?> any, TaskContext context, TaskStores stores, InputReader reader)
            throws IOException {
        Scratch scratch = stores.scratch();
        SecondRead secondRead = new SecondRead(context, stores, reader);
        Reconciliations reconciliations = new Reconciliations(context, scratch, stores.evidence());
        Manifests manifests = new Manifests(context, scratch);
        return switch (any) {
            case Task.ListFiles task -> new Lister(context, scratch, task).run();
            case Task.Look task -> context.sight.look(task);
            case Task.Survey task -> context.sight.confirm(context.listing(task.pass()), task);
            case Task.Split task -> FileLists.split(scratch, task);
            case Task.Scan task -> ChunkScan.run(context, stores, reader, task);
            case Task.Extract task -> secondRead.extract(task);
            case Task.CountCollisions task -> secondRead.countCollisions(task);
            case Task.Reread task -> secondRead.reread(task);
            case Task.Redigest task -> secondRead.redigest(task);
            case Task.CheckUnique task -> reconciliations.checkUnique(task);
            case Task.Merge task -> reconciliations.merge(task);
            case Task.Compare task -> reconciliations.compare(task);
            case Task.Decode task -> reconciliations.decode(task);
            case Task.Collect task -> reconciliations.collect(task);
            case Task.WritePages task -> reconciliations.writePages(task);
            case Task.Join task -> reconciliations.join(task);
            case Task.Seal task -> manifests.seal(task);
            case Task.Inspect task -> manifests.inspect(task);
            case Task.Diff task -> manifests.diff(task);
            case Task.FingerprintFiles task -> manifests.fingerprintFiles(task);
            case Task.Match task -> manifests.match(task);
            case Task.CountDeletable task -> manifests.countDeletable(task);
            case Task.Covered task -> manifests.covered(task);
            case Task.Recognize task -> new SameFiles(context, manifests).recognize(task);
            case Task.FindServed task -> new ServedTwins(context, manifests).run(task);
            case Task.FindShapes task -> new FileShapes(context, manifests).run(task);
            case Task.Remains task -> new SameFiles(context, manifests).remains(task);
            case Task.Unlinked task -> new Unlinks(context, manifests).run(task);
            case Task.CrossCheck task -> new CrossCheck(context, manifests).run(task);
            case Task.Expiry task -> new ArchiveProbes(context).expiry(task);
            case Task.Identify task -> new ArchiveProbes(context).identify(task);
            case Task.Sweep task -> {
                Set<String> live = Set.copyOf(task.live());
                yield new Result.Named(scratch.dead(task.prefix(), name -> {
                    context.counters.listed(1);
                    return live.contains(name);
                }));
            }
            case Task.Delete task -> {
                scratch.delete(task.names());
                yield new Result.Done();
            }
        };
    }
}
