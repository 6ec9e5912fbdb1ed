package shardproof.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.input.InputException;
import shardproof.input.database.Database;
import shardproof.input.database.GuardScript;
import shardproof.input.database.ReadLimits;
import shardproof.input.database.RowSelection;
import shardproof.input.database.ScriptOptions;
import shardproof.input.database.ServerPosition;
import shardproof.job.Job;
import shardproof.scan.RowScanner;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.Result;
import shardproof.workstore.EvidenceStore;

/** Runs each kind of {@link DatabaseTask}. A task's connection is closed before it reports. */
final class DatabaseRunner {

    /** A replica may cancel a read, and a pooler may drop a connection. Neither should end hours of work. */
    private static final int READ_ATTEMPTS = 3;

    private DatabaseRunner() {}

    static Result run(DatabaseTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        try {
            return switch (any) {
                case DatabaseTask.OnServer<?> task -> onServer(task, context);
                case DatabaseTask.SaveSlices task -> save(task, stores.evidence());
            };
        } catch (InputException e) {
            return Result.Refused.of(e.refusal());
        }
    }

    private static Result onServer(DatabaseTask.OnServer<?> any, TaskContext context) throws IOException {
        try (var database = new Database(any.database().address(), System.getenv(), ReadLimits.DEFAULT)) {
            return switch (any) {
                case DatabaseTask.CountTable task -> count(database, task, context.job);
                case DatabaseTask.CutTable task ->
                    new DatabaseResult.TableCut(database.slices(task.selection(), task.sliceRows()));
                case DatabaseTask.ReadSlice task -> read(database, task, context);
            };
        }
    }

    private static Result count(Database database, DatabaseTask.CountTable task, Job job) throws InputException {
        RowSelection selection =
                RowSelection.of(database.inspect(task.database().table()), job, task.shard());
        ScriptOptions script = task.script();
        if (script != null) {
            database.requireSafe(selection, script);
        }
        ServerPosition server = database.position();
        return new DatabaseResult.TableCount(
                selection, database.count(selection), script == null ? database.isWhole(selection) : null, server);
    }

    private static Result read(Database database, DatabaseTask.ReadSlice task, TaskContext context) throws IOException {
        for (int attempt = 1; ; attempt++) {
            RowScanner scanner = context.borrowScanner();
            try {
                return SliceScan.run(database, task.selection(), task.slice(), task.shard(), scanner);
            } catch (InputException e) {
                if (e.refusal().code() != Code.STORE_UNAVAILABLE || attempt == READ_ATTEMPTS) {
                    throw e;
                }
            } finally {
                context.giveBack(scanner);
            }
        }
    }

    private static Result save(DatabaseTask.SaveSlices task, EvidenceStore evidence) throws IOException {
        return new DatabaseResult.SlicesSaved(
                evidence.put(Json.bytes(task.slices())),
                task.script() == null
                        ? null
                        : evidence.put(GuardScript.write(task.slices().content(), task.script())
                                .getBytes(UTF_8)));
    }
}
