package shardproof.worker.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import shardproof.common.Json;
import shardproof.input.InputException;
import shardproof.input.Split;
import shardproof.input.database.Database;
import shardproof.input.database.DatabaseInput;
import shardproof.input.database.GuardScript;
import shardproof.input.database.RowSelection;
import shardproof.input.database.ScriptOptions;
import shardproof.input.database.ServerPosition;
import shardproof.input.database.SliceSum;
import shardproof.job.Job;
import shardproof.job.ListingFindings;
import shardproof.job.ShardScheme;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.scan.RowScanner;
import shardproof.task.Chunk;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.ListingResult;
import shardproof.task.Result;
import shardproof.task.ServerLoad;
import shardproof.task.Task;
import shardproof.worker.listing.FileLists;
import shardproof.worker.runtime.DatabaseConnections;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Scratch;

/** Runs each kind of {@link DatabaseTask}. A task's connection is closed before it reports. */
public final class DatabaseRunner {

    private DatabaseRunner() {}

    public static Result run(DatabaseTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        try {
            return switch (any) {
                case DatabaseTask.OnServer<?> task -> onServer(task, context);
                case DatabaseTask.ListSlices task -> list(task, context, stores.scratch());
                case DatabaseTask.SaveSlices task -> save(task, stores.evidence());
            };
        } catch (InputException e) {
            return Result.Refused.of(e.refusal());
        }
    }

    private static Result list(DatabaseTask.ListSlices task, TaskContext context, Scratch scratch) throws IOException {
        int shard = task.shard();
        List<Split> splits = DatabaseInput.splits(
                requireNonNull(context.job.sources().get(shard).path()), task.content());
        Set<String> scanned = task.scanned() == null ? null : Set.copyOf(task.scanned());
        List<Task.Files> chunks = new ArrayList<>();
        scratch.readAhead()
                .forEach(
                        splits,
                        _ -> 0,
                        split -> {
                            var chunk = new Chunk(
                                    shard,
                                    Span.of(List.of(split.identity())),
                                    split.file().size() * ServerLoad.BYTES_PER_ROW);
                            boolean wanted = scanned != null
                                    && !scanned.contains(chunk.span().id());
                            return new Task.Files(chunk, null, wanted ? FileLists.put(scratch, List.of(split)) : null);
                        },
                        (_, chunk) -> chunks.add(chunk));
        return new ListingResult.Listed(
                chunks,
                Map.of(shard, context.listingDigest.of(Lists.transform(splits, Split::identity))),
                List.of(),
                0,
                List.of(),
                Map.of(shard, splits.size()),
                Map.of(),
                ListingFindings.NONE,
                List.of());
    }

    /** A verdict rests on a table that is the source, so that may lack no write. Beside an export, the script finds any. */
    private static Result onServer(DatabaseTask.OnServer<?> any, TaskContext context) throws IOException {
        try (var database = DatabaseConnections.to(any.database()).get()) {
            IntFunction<Database> of =
                    shard -> context.job.sources().get(shard).readsDatabase() ? database.caughtUp() : database;
            return switch (any) {
                case DatabaseTask.CountTable task -> count(of.apply(task.shard()), task, context.job);
                case DatabaseTask.FindTable task -> find(database, task, context.job);
                case DatabaseTask.CutTable task ->
                    new DatabaseResult.TableCut(database.slices(task.selection(), task.sliceRows()));
                case DatabaseTask.ReadSlice task -> read(of.apply(task.shard()).at(task.origin()), task, context);
            };
        }
    }

    private static Result count(Database database, DatabaseTask.CountTable task, Job job) throws InputException {
        RowSelection selection = database.select(task.database().table(), job, task.shard());
        String origin = database.origin(selection.table());
        // A pooler may send each transaction of one connection to another server.
        database.at(origin);
        database.requireNoLargeObjects(selection, job.settingsOf(task.shard()).uncompared());
        if (job.sources().get(task.shard()).readsDatabase()) {
            database.requireNoUnseenLag(selection.table());
        }
        ScriptOptions script = task.script();
        if (script != null) {
            database.requireSafe(selection, script);
        }
        boolean exact = ShardScheme.originOf(job, task.shard()) != null;
        ServerPosition server = database.position(selection.table());
        long rows = database.count(selection);
        return new DatabaseResult.TableCount(
                selection,
                origin,
                rows,
                script == null ? database.isWhole(selection, rows) : null,
                script == null || exact ? database.unguardedRefusal(selection.table(), exact) : null,
                server,
                script == null ? null : database.scriptTarget(selection.table(), exact),
                script == null ? null : database.acrossSlices(selection.table(), script),
                exact ? database.identity(selection.table()) : null);
    }

    private static Result find(Database database, DatabaseTask.FindTable task, Job job) {
        try {
            return new DatabaseResult.TableFound(database.identity(
                    database.select(task.database().table(), job, task.shard()).table()));
        } catch (InputException _) {
            return new DatabaseResult.TableFound(null);
        }
    }

    private static Result read(Database database, DatabaseTask.ReadSlice task, TaskContext context) throws IOException {
        if (!task.hashed()) {
            SliceSum sum = database.checksum(task.selection(), task.slice());
            return new DatabaseResult.SliceRead(sum.rows(), sum.sha256(), Digest.EMPTY);
        }
        RowScanner scanner = context.borrowScanner();
        try {
            return SliceScan.run(database, task.selection(), task.slice(), task.shard(), context.job.key(), scanner);
        } finally {
            context.giveBack(scanner);
        }
    }

    private static Result save(DatabaseTask.SaveSlices task, EvidenceStore evidence) throws IOException {
        return new DatabaseResult.SlicesSaved(
                evidence.put(Json.bytes(task.slices())),
                task.script() == null
                        ? null
                        : evidence.put(GuardScript.write(task.slices().content(), task.script(), task.target())
                                .getBytes(UTF_8)));
    }
}
