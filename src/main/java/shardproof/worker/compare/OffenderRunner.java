package shardproof.worker.compare;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.reconcile.BucketRecords;
import shardproof.reconcile.CellSets;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FullJoin;
import shardproof.reconcile.Join;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Side;
import shardproof.reconcile.Wanted;
import shardproof.task.CompareResult;
import shardproof.task.OffenderResult;
import shardproof.task.OffenderTask;
import shardproof.task.Result;
import shardproof.worker.read.FileParser;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.SpillDirectory;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.SecondRead;
import shardproof.worker.scan.Target;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Runs each kind of {@link OffenderTask}.
 *
 * @param list the list's own scratch
 */
public record OffenderRunner(TaskContext context, TaskStores stores, Scratch list) {
    public static Result run(OffenderTask<?> any, TaskContext context, TaskStores stores, InputReader reader)
            throws IOException {
        var runner = new OffenderRunner(context, stores, stores.scratch().named(any.list()));
        return switch (any) {
            case OffenderTask.ChooseBuckets task -> runner.choose(task);
            case OffenderTask.UniteBuckets task -> runner.unite(task);
            case OffenderTask.ReadBuckets task -> runner.read(task, reader);
            case OffenderTask.JoinBuckets task -> runner.join(task);
        };
    }

    private OffenderResult.Buckets choose(OffenderTask.ChooseBuckets task) throws IOException {
        var summaries = new Reconciliations(context, stores.scratch(), stores.evidence());
        BitSet cells = new BitSet();
        Digest rows = summaries
                .comparer(task.shard(), task.source(), task.archive(), context.job.offenderCap())
                .chooseAll(task.repeats(), cells);
        return new OffenderResult.Buckets(CellSets.store(cells, list), rows);
    }

    private CompareResult.Collected unite(OffenderTask.UniteBuckets task) throws IOException {
        BitSet cells = new BitSet();
        list.readAhead()
                .forEach(
                        task.cells(),
                        _ -> context.budgetBytes / 8,
                        ref -> CellSets.read(list, ref),
                        (_, more) -> cells.or(more));
        return new CompareResult.Collected(CellSets.store(cells, list));
    }

    private OffenderResult.Records read(OffenderTask.ReadBuckets task, InputReader reader) throws IOException {
        Wanted wanted = Wanted.ofCells(CellSets.read(list, task.cells()), task.side());
        var writer = new RunWriter(list, context.budgetBytes);
        var records = new BucketRecords(writer, KeyFiles.columnsBesideKey(context.job));
        try (FileParser parser = new FileParser(context, wanted)) {
            new SecondRead(context, stores, reader)
                    .read(Target.find(context, stores, task.scans(), wanted), (target, rows, role) -> {
                        records.beginFile(target.file().path());
                        parser.parse(
                                rows.apply(role), target.mostHelpers(), role, null, (_, batch) -> records.add(batch));
                    });
        }
        List<RunWriter.Run> runs = writer.finish();
        Map<Integer, Long> bytes = new TreeMap<>();
        runs.forEach(run -> run.bytes().forEach((shard, own) -> bytes.merge(shard, (long) own, Long::sum)));
        return new OffenderResult.Records(
                list.putWhole(Json.bytes(runs)),
                bytes,
                records.strayCells().isEmpty() ? null : CellSets.store(records.strayCells(), list));
    }

    private OffenderResult.Keys join(OffenderTask.JoinBuckets task) throws IOException {
        List<Join.Input> inputs = inputs(task.source(), Side.SOURCE, task.shard());
        inputs.addAll(inputs(task.archive(), Side.ARCHIVE, task.shard()));
        var files = new KeyFiles(context, list, task.labels(), inputs);
        var tables = new Reconciliations(context, list, stores.evidence());
        int columns = KeyFiles.columnsBesideKey(context.job).size();
        long budget = context.budgetBytes * (context.job.keysRepeat() ? 2 : 3) / 4;
        boolean scattered = Join.tooScattered(list, inputs, task.shardBytes(), task.slice(), budget);
        try (SpillDirectory own = context.newOwnDisk()) {
            var join = new FullJoin(
                    task.shard(),
                    task.cells() == null ? new BitSet() : CellSets.read(list, task.cells()),
                    () -> tables.newKeyTable(columns, own),
                    files);
            return files.finish(join.run(
                    scattered ? own.scratch : list,
                    scattered ? Join.gather(list, inputs, task.shard(), task.slice(), budget, own.scratch) : inputs,
                    task.shardBytes(),
                    task.slice(),
                    budget));
        }
    }

    private List<Join.Input> inputs(List<Ref> reads, Side side, int shard) throws IOException {
        List<Join.Input> inputs = new ArrayList<>();
        list.readAhead()
                .forEach(
                        reads,
                        _ -> 0,
                        list::readWhole,
                        (_, json) -> Stream.of(Json.parse(json, RunWriter.Run[].class))
                                .filter(run -> run.bytes().containsKey(shard))
                                .forEach(run -> inputs.add(Join.Input.of(run, side))));
        return inputs;
    }
}
