package shardproof.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.format.keys.KeyFile;
import shardproof.reconcile.BucketRecords;
import shardproof.reconcile.CellSets;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FullJoin;
import shardproof.reconcile.Join;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Side;
import shardproof.reconcile.Wanted;
import shardproof.row.Column;
import shardproof.row.Values;
import shardproof.rules.KeepRule;
import shardproof.task.CompareResult;
import shardproof.task.OffenderResult;
import shardproof.task.OffenderTask;
import shardproof.task.Result;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Runs each kind of {@link OffenderTask}.
 *
 * @param list the list's own scratch
 */
record OffenderRunner(TaskContext context, TaskStores stores, Scratch list) {
    /** The leader holds one such block for each request of the client that fetches a file. */
    private static final int FILE_BLOCK_BYTES = 1 << 20;

    static Result run(OffenderTask<?> any, TaskContext context, TaskStores stores, InputReader reader)
            throws IOException {
        var runner = new OffenderRunner(context, stores, stores.scratch().named(any.list()));
        return switch (any) {
            case OffenderTask.ChooseBuckets task -> runner.choose(task);
            case OffenderTask.UniteBuckets task -> runner.unite(task);
            case OffenderTask.ReadBuckets task -> runner.read(task, reader);
            case OffenderTask.JoinBuckets task -> runner.join(task);
            case OffenderTask.WriteKeys task -> runner.write(task);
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
        var records = new BucketRecords(new RunWriter(list, context.budgetBytes));
        try (FileParser parser = new FileParser(context, wanted)) {
            new SecondRead(context, stores, reader)
                    .read(
                            Target.find(context, stores, task.scans(), wanted),
                            (target, rows, role) -> parser.parse(
                                    rows.apply(role),
                                    target.mostHelpers(),
                                    role,
                                    null,
                                    (_, batch) -> records.add(batch)));
        }
        List<RunWriter.Run> runs = records.writer().finish();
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
        var parts = new KeyParts(context, list);
        var join = new FullJoin(
                task.shard(), task.cells() == null ? new BitSet() : CellSets.read(list, task.cells()), parts);
        long budget = context.budgetBytes * 3 / 4;
        if (!Join.tooScattered(list, inputs, task.shardBytes(), task.slice(), budget)) {
            return parts.finish(join.run(list, inputs, task.shardBytes(), task.slice(), budget));
        }
        try (SpillDirectory own = context.newOwnDisk()) {
            List<Join.Input> copies =
                    Join.gather(list, inputs, task.shard(), task.shardBytes(), task.slice(), own.scratch);
            return parts.finish(join.run(own.scratch, copies, task.shardBytes(), task.slice(), budget));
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

    private OffenderResult.KeyFiles write(OffenderTask.WriteKeys task) throws IOException {
        List<Column> key = context.job.keyColumns();
        var format = new KeyFile(key, task.shapes());
        var rule = new KeepRule(task.keptKinds(), task.misplacedValues());
        long[] kept = {0};
        List<Ref> files = new ArrayList<>();
        for (Ref ref : Json.parse(list.readWhole(task.parts()), Ref[].class)) {
            byte[] part = list.readWhole(ref);
            files.add(store(format.encode(rows -> KeyParts.visit(part, (shard, kind, reliance, at, length) -> {
                boolean keep = rule.keeps(
                        shard,
                        kind,
                        reliance,
                        () -> requireNonNull(Values.keyText(key, Arrays.copyOfRange(part, at, at + length))
                                .get(context.job.shardColumn())));
                kept[0] += keep ? 1 : 0;
                rows.add(part, at, shard, kind.label(), keep);
            }))));
        }
        return new OffenderResult.KeyFiles(list.putWhole(Json.bytes(files)), kept[0]);
    }

    private Ref store(byte[] file) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (int at = 0; at < file.length; at += FILE_BLOCK_BYTES) {
            blocks.add(
                    new Block(blocks.size(), ByteBuffer.wrap(file, at, Math.min(FILE_BLOCK_BYTES, file.length - at))));
        }
        return list.put(blocks);
    }
}
