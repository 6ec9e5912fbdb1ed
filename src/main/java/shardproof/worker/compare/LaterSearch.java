package shardproof.worker.compare;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FileKeys;
import shardproof.reconcile.FileRecord;
import shardproof.reconcile.LaterKeys;
import shardproof.reconcile.Tally;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ProofSums;
import shardproof.task.Task;
import shardproof.worker.read.FileParser;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.SecondRead;
import shardproof.worker.scan.Target;

/**
 * Adds up a set of archive rows that includes every row with a later key. If that sum is the later rows' digest, no other row has
 * such a key. To count a row is always sound, so a file that seems to have only later keys counts by its record. To leave one out
 * takes the file's extent, its confirmed index, or a read, and each of those tests is made twice. See journal/late-rows.md.
 */
final class LaterSearch implements RowScanner.RowFilter {
    private final TaskContext context;
    private final TaskStores stores;
    private final InputReader reader;
    private final CompareTask.FindLater task;
    private final LaterKeys keys;
    private final long factorsChecksum;
    private final Map<Integer, Digest> rows = new TreeMap<>();

    private final Map<Integer, Digest> allRows = new TreeMap<>();

    /** Of every row that has been read of the present file. */
    private final LongAdder keySum = new LongAdder();

    /** The shards whose sums show nothing. */
    private final Set<Integer> undecided = new TreeSet<>();

    /** Two copies of the fingerprints that are sought in the present file. */
    private long[] sought = {};

    private long[] soughtAgain = {};

    LaterSearch(TaskContext context, TaskStores stores, InputReader reader, CompareTask.FindLater task) {
        this.context = context;
        this.stores = stores;
        this.reader = reader;
        this.task = task;
        keys = new LaterKeys(stores.scratch(), task.keys(), context.budgetBytes / 4);
        factorsChecksum = context.factorsChecksum();
    }

    CompareResult.Searched run() throws IOException {
        for (Task.Stored scan : task.scans()) {
            List<FileRecord> files = FileRecord.read(stores.scratch().open(scan.summary()));
            keys.openFor(files);
            undecided.addAll(keys.giveUpCostly(files));
            Map<Integer, Optional<FileKeys.Match>> toRead = new HashMap<>();
            for (List<FileRecord> group : candidates(files)) {
                for (FileKeys index : FileKeys.read(stores.scratch(), scan.index(), group)) {
                    examine(index, toRead);
                }
            }
            if (!toRead.isEmpty()) {
                read(scan, toRead);
            }
            files.forEach(file -> file.digests().ifPresent(digests -> add(digests, allRows)));
        }
        keys.close();
        return new CompareResult.Searched(
                new ProofSums(rows, undecided, List.of()), new ProofSums(allRows, Set.of(), List.of()));
    }

    @Override
    public boolean wants(int cell, long keyFingerprint) {
        keySum.add(keyFingerprint + factorsChecksum);
        return Arrays.binarySearch(sought, keyFingerprint) >= 0
                || Arrays.binarySearch(soughtAgain, keyFingerprint) >= 0;
    }

    /** The files whose extents hold a later key, in groups whose indexes fit into memory. */
    private List<List<FileRecord>> candidates(List<FileRecord> files) throws IOException {
        List<List<FileRecord>> groups = new ArrayList<>();
        long roomRows = 0;
        for (FileRecord file : files) {
            if (seekIn(file)) {
                if (roomRows <= 0) {
                    groups.add(new ArrayList<>());
                    roomRows = context.budgetBytes / 4 / FileKeys.ROW_BYTES;
                }
                groups.getLast().add(file);
                roomRows -= file.digests().orElse(Map.of()).values().stream()
                        .mapToLong(Digest::count)
                        .sum();
            }
        }
        return groups;
    }

    /** Returns whether any key is to be sought in the file. */
    private boolean seekIn(FileRecord file) throws IOException {
        Optional<long[]> found = keys.within(file);
        if (found.isEmpty()) {
            undecided.addAll(file.shards());
        }
        sought = found.orElse(new long[0]);
        soughtAgain = keys.within(file).orElse(new long[0]);
        checkState(Arrays.equals(sought, soughtAgain), "two computations found different later keys in an extent");
        return sought.length > 0;
    }

    /** Counts the file, leaves it out, or notes under its serial number that it must be read. */
    private void examine(FileKeys index, Map<Integer, Optional<FileKeys.Match>> toRead) throws IOException {
        FileRecord file = index.file();
        seekIn(file);
        Optional<FileKeys.Match> match = index.match(sought, factorsChecksum);
        checkState(match.equals(index.match(soughtAgain, factorsChecksum)), "two searches of an index differ");
        Optional<Map<Integer, Digest>> whole =
                match.filter(FileKeys.Match::everyRow).flatMap(_ -> file.digests());
        if (whole.isPresent()) {
            add(whole.get(), rows);
        } else if (match.isEmpty() || !match.get().rowGroups().isEmpty()) {
            toRead.put(file.serial(), match);
        }
    }

    private void read(Task.Stored scan, Map<Integer, Optional<FileKeys.Match>> toRead) throws IOException {
        List<Target> targets = new ArrayList<>();
        for (Target file : Target.all(context, stores, List.of(scan), null)) {
            Optional<FileKeys.Match> match = toRead.get(file.scanned().record().serial());
            if (match != null) {
                targets.add(
                        match.map(found -> file.inRowGroups(found.rowGroups())).orElse(file));
            }
        }
        checkState(targets.size() == toRead.size(), "a scan's page and records differ");
        try (FileParser parser = new FileParser(context, this)) {
            new SecondRead(context, stores, reader).read(targets, true, (target, open, role) -> {
                FileRecord file = target.scanned().record();
                seekIn(file);
                parser.parse(
                        open.apply(role), target.mostHelpers(), role, target.rowGroups(), (_, batch) -> add(batch));
                Optional<FileKeys.Match> match = requireNonNull(toRead.get(file.serial()));
                if (keySum.sumThenReset() != match.map(FileKeys.Match::keySum).orElseGet(file::keySum)) {
                    undecided.addAll(file.shards());
                }
            });
        }
    }

    private void add(Map<Integer, Digest> ofFile, Map<Integer, Digest> sums) {
        Maps.filterKeys(ofFile, task.keys()::containsKey)
                .forEach((shard, digest) -> sums.merge(shard, digest, Digest::plus));
    }

    private void add(RowBatch batch) {
        for (int row = 0; row < batch.size(); row++) {
            rows.merge(batch.ruleShard(row), Tally.digestOf(batch, row, row + 1), Digest::plus);
            if (batch.anyMisplaced() && batch.misplaced(row)) {
                undecided.add(batch.ruleShard(row));
            }
        }
    }
}
