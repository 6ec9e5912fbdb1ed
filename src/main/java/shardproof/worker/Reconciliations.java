package shardproof.worker;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.DigestTable;
import shardproof.reconcile.Join;
import shardproof.reconcile.Offender;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Touches;
import shardproof.reconcile.Uniqueness;
import shardproof.row.Column;
import shardproof.row.Values;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.work.Block;
import shardproof.work.EvidenceStore;
import shardproof.work.Ref;
import shardproof.work.Scratch;

/** The tasks that work on what scans have left in scratch. */
record Reconciliations(Workshop workshop, Scratch scratch) {
    Result.Checked checkUnique(Task.CheckUnique task) throws IOException {
        List<Ref> runs = RunLists.get(scratch, task.runList());
        if (!Uniqueness.tooScattered(scratch, runs, task.shardRows(), task.slice(), workshop.budgetBytes)) {
            return checkUnique(task, scratch, runs);
        }
        try (OwnDisk own = workshop.newOwnDisk()) {
            RunWriter gathered = new RunWriter(own.scratch, workshop.budgetBytes, task.slice());
            Uniqueness.gather(scratch, runs, task.shard(), task.slice(), gathered);
            gathered.finish();
            return checkUnique(task, own.scratch, gathered.stored());
        }
    }

    private Result.Checked checkUnique(Task.CheckUnique task, Scratch where, List<Ref> runs) throws IOException {
        return new Result.Checked(
                Uniqueness.check(where, runs, task.shard(), task.shardRows(), task.slice(), workshop.budgetBytes));
    }

    Result.Merged merge(Task.Merge task) throws IOException {
        DigestTable sum = sum(task.digests(), 0, workshop.job.shardCount() - 1);
        return new Result.Merged(scratch.put(sum.blocks()), sum.rows());
    }

    Result.Compared compare(Task.Compare task) throws IOException {
        int shard = task.shard();
        return new Result.Compared(Comparison.of(
                shard,
                sum(task.source(), shard, shard),
                sum(task.archive(), shard, shard),
                Set.copyOf(task.suspects()),
                task.cap()));
    }

    Result.Located locate(Task.Locate task) throws IOException {
        BitSet wanted = new BitSet();
        task.cells().forEach(wanted::set);
        int first = task.cells().getFirst() / BUCKETS;
        int last = task.cells().getLast() / BUCKETS;
        List<Result.Found> found = new ArrayList<>();
        scratch.readAhead()
                .forEach(
                        scratch.open(task.digests()),
                        scan -> scan.bytes(first, last),
                        scan -> find(scan, scan.read(first, last), wanted),
                        (scan, each) -> found.add(each));
        return new Result.Located(found);
    }

    private static Result.Found find(Scratch.Index scan, List<Block> digests, BitSet wanted) throws IOException {
        List<Integer> cells = digests.stream()
                .flatMapToInt(DigestTable::cells)
                .filter(wanted::get)
                .boxed()
                .toList();
        return new Result.Found(
                cells,
                cells.isEmpty()
                        ? 0
                        : Touches.files(scan.read(Touches.BLOCK), wanted).cardinality());
    }

    Result.Joined join(Task.Join task) throws IOException {
        List<Join.Input> inputs = task.inputs().stream()
                .map(records -> new Join.Input(records.run(), records.source()))
                .toList();
        Join join = join(task, inputs);
        Map<Join.Place, String> paths = paths(task, join.offences());
        Job job = workshop.job;
        List<Column> keyColumns = job.key().stream()
                .map(name -> new Column(name, job.typeOf(name)))
                .toList();
        List<Offender> offenders = join.offences().stream()
                .map(offence -> new Offender(
                        offence.kind(),
                        Values.keyText(keyColumns, offence.key()),
                        files(offence, inputs, true, paths),
                        files(offence, inputs, false, paths)))
                .toList();
        return new Result.Joined(offenders, join.totals(), join.joined());
    }

    private Join join(Task.Join task, List<Join.Input> inputs) throws IOException {
        if (!Join.tooScattered(scratch, inputs, task.shardBytes(), task.slice(), workshop.budgetBytes)) {
            return join(task, scratch, inputs);
        }
        try (OwnDisk own = workshop.newOwnDisk()) {
            return join(
                    task,
                    own.scratch,
                    Join.gather(scratch, inputs, task.shard(), task.shardBytes(), task.slice(), own.scratch));
        }
    }

    private Join join(Task.Join task, Scratch where, List<Join.Input> inputs) throws IOException {
        return Join.run(where, inputs, task.shard(), task.shardBytes(), task.slice(), task.cap(), workshop.budgetBytes);
    }

    private DigestTable sum(List<Ref> digests, int firstShard, int lastShard) throws IOException {
        DigestTable sum = new DigestTable(lastShard + 1);
        scratch.forEach(scratch.open(digests), firstShard, lastShard, (index, blocks) -> blocks.forEach(sum::add));
        return sum;
    }

    /** Looks up the offences' files, holding few pages at a time. */
    private Map<Join.Place, String> paths(Task.Join task, List<Join.Offence> offences) throws IOException {
        Map<String, List<Join.Place>> byPage = offences.stream()
                .flatMap(offence -> offence.places().stream())
                .collect(Collectors.groupingBy(
                        place -> task.inputs().get(place.input()).page()));
        Map<Join.Place, String> paths = new HashMap<>();
        EvidenceStore evidence = workshop.evidence;
        evidence.readAhead().forEach(List.copyOf(byPage.keySet()), page -> 0, evidence::get, (page, bytes) -> {
            List<FileEntry> entries = FileEntry.parsePage(bytes);
            byPage.getOrDefault(page, List.of())
                    .forEach(place -> paths.put(place, entries.get(place.file()).path()));
        });
        return paths;
    }

    private static List<String> files(
            Join.Offence offence, List<Join.Input> inputs, boolean source, Map<Join.Place, String> paths) {
        return offence.places().stream()
                .filter(place -> inputs.get(place.input()).source() == source)
                .map(paths::get)
                .distinct()
                .sorted()
                .limit(Offender.MAX_FILES)
                .toList();
    }
}
