package shardproof.worker.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.input.Split;
import shardproof.reconcile.ArchiveIndex;
import shardproof.reconcile.BlockChecksums;
import shardproof.reconcile.FileRecord;
import shardproof.reconcile.KeyIndex;
import shardproof.reconcile.RunGroups;
import shardproof.reconcile.Side;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Summary;
import shardproof.reconcile.Wanted;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.CompareTask;
import shardproof.task.Task;
import shardproof.worker.listing.FileLists;
import shardproof.worker.read.FileParser;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.ReadAhead;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * A file that is to be read again.
 *
 * @param page of the scan that has read it
 * @param wantedRows the row groups to parse, each as often as it may hold a wanted row; or null to parse all rows
 */
public record Target(
        String page,
        ScannedFile scanned,
        Split split,
        @Nullable Multiset<Integer> wantedRows) {
    private static final long SMALL_SEARCH_BYTES = 1 << 20;

    /** A remote file up to this size is fetched with one request, while earlier ones are parsed. */
    private static final long MOST_WHOLE_REMOTE_BYTES = 8 << 20;

    /** Looks for the wanted keys in one run of an index. */
    private interface Search {
        void in(Ref run, Consumer<KeyIndex.Place> found) throws IOException;
    }

    /** Every file of the scans. */
    public static List<Target> all(
            TaskContext context, TaskStores stores, List<Task.Stored> scans, @Nullable Multiset<Integer> wantedRows)
            throws IOException {
        List<Target> all = new ArrayList<>();
        for (Task.Stored scan : scans) {
            Function<StoredFile, Split> splits = splitsOf(stores, scan);
            ScannedFile.read(context.job, stores, scan.page(), stores.scratch().open(scan.summary()))
                    .forEach(file -> all.add(new Target(
                            scan.page(), file, splits.apply(file.entry().file()), wantedRows)));
        }
        return all;
    }

    /** The files of the scans that may hold a wanted row. */
    public static List<Target> find(TaskContext context, TaskStores stores, List<Task.Stored> scans, Wanted wanted)
            throws IOException {
        return find(context, stores, scans, wanted, null);
    }

    /** The same, and it reads only what has been {@code located} of a source's index. */
    static List<Target> find(
            TaskContext context,
            TaskStores stores,
            List<Task.Stored> scans,
            Wanted wanted,
            CompareTask.@Nullable Located located)
            throws IOException {
        Scratch scratch = stores.scratch();
        RunGroups groups = located != null
                ? RunGroups.read(scratch, located.groups())
                : wanted.side() == Side.SOURCE ? RunGroups.of(wanted) : new RunGroups();
        Map<Ref, BitSet> groupsByRun = new HashMap<>();
        int number = located == null ? 0 : located.firstRun();
        for (Task.Stored scan : scans) {
            for (Ref run : scan.index()) {
                groupsByRun.computeIfAbsent(run, _ -> new BitSet()).or(groups.in(number++));
            }
        }
        long heldBytes = context.budgetBytes / 2;
        Search search = (run, found) -> {
            switch (wanted.side()) {
                case ARCHIVE -> ArchiveIndex.find(scratch, run, wanted, heldBytes, found);
                case SOURCE ->
                    SourceIndex.find(scratch, run, requireNonNull(groupsByRun.get(run)), wanted, heldBytes, found);
            }
        };
        // A search holds a part of one run at a time, which is small for a few keys.
        long searchBytes = wanted.side() == Side.SOURCE && wanted.hasFewKeys() ? SMALL_SEARCH_BYTES : heldBytes;
        List<Target> targets = new ArrayList<>();
        new ReadAhead(scratch.readAhead().requests(), context.budgetBytes)
                .forEach(
                        scans,
                        _ -> searchBytes,
                        scan -> findIn(context, stores, scan, wanted, search),
                        (_, found) -> targets.addAll(found));
        return targets;
    }

    /** The same file, of which only these row groups are to be parsed. */
    public Target inRowGroups(BitSet groups) {
        return new Target(
                page,
                scanned,
                split,
                HashMultiset.create(groups.stream().boxed().toList()));
    }

    /** As the store knows it. */
    public StoredFile file() {
        return split.file();
    }

    BlockChecksums checksums() {
        return scanned.record().checksums();
    }

    /** Null for all. */
    public @Nullable BitSet rowGroups() {
        if (wantedRows == null) {
            return null;
        }
        BitSet groups = new BitSet();
        wantedRows.elementSet().forEach(groups::set);
        return groups;
    }

    boolean isFetchedWhole(boolean fewRows) {
        return Stores.isRemote(file().path())
                && ((wantedRows == null && !fewRows) || file().size() <= MOST_WHOLE_REMOTE_BYTES);
    }

    public long mostHelpers() {
        long bySize = file().size() / FileParser.BYTES_PER_THREAD;
        return wantedRows == null
                ? bySize
                : Math.min(bySize, wantedRows.elementSet().size() - 1);
    }

    private static List<Target> findIn(
            TaskContext context, TaskStores stores, Task.Stored scan, Wanted wanted, Search search) throws IOException {
        Scratch scratch = stores.scratch();
        Map<Integer, Multiset<Integer>> rowsBySerial = new HashMap<>();
        Consumer<KeyIndex.Place> found = place -> rowsBySerial
                .computeIfAbsent(place.serial(), _ -> HashMultiset.create())
                .add(place.rowGroup());
        for (Ref ref : wanted.hasKeys() ? scan.index() : List.<Ref>of()) {
            search.in(ref, found);
        }
        List<Target> targets = new ArrayList<>();
        if (rowsBySerial.isEmpty() && !wanted.hasBuckets()) {
            return targets;
        }
        List<FileRecord> records = FileRecord.read(scratch.open(scan.summary(), Summary.LIKELY_HEAD_BYTES));
        if (!rowsBySerial.isEmpty() || records.stream().anyMatch(wanted::wantsBucketsOf)) {
            Function<StoredFile, Split> splits = splitsOf(stores, scan);
            for (ScannedFile file : ScannedFile.of(context.job, stores, scan.page(), records)) {
                if (wanted.wantsBucketsOf(file.record())) {
                    targets.add(new Target(
                            scan.page(), file, splits.apply(file.entry().file()), null));
                } else if (rowsBySerial.containsKey(file.record().serial())) {
                    targets.add(new Target(
                            scan.page(),
                            file,
                            splits.apply(file.entry().file()),
                            rowsBySerial.get(file.record().serial())));
                }
            }
        }
        return targets;
    }

    /** Gives the split of each identity on the scan's page. */
    private static Function<StoredFile, Split> splitsOf(TaskStores stores, Task.Stored scan) throws IOException {
        if (scan.splits() == null) {
            return Split::of;
        }
        Map<StoredFile, Split> splits =
                Maps.uniqueIndex(FileLists.splits(stores.scratch(), scan.splits()), Split::identity);
        return identity -> requireNonNull(splits.get(identity));
    }
}
