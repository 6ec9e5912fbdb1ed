package shardproof.worker.custody;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.input.RowSource;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Selection;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Tally;
import shardproof.row.Column;
import shardproof.scan.Eraser;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.Target;
import shardproof.worker.scan.TenantDigests;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * Adds up, file by file, what some erasures change in the rows of one {@link ProofTask.Pick}. A first pass reads only the
 * selectors' columns. Only a file with a row that changes is read for its hashes.
 */
final class SelectedRows implements AutoCloseable {
    private final ReadingScanner scanner;
    /** The rules of the pick's erasures, and from {@link #firstAdded} on those of the added ones. */
    private final ErasureRules erasures;

    /** The places of the rules that count only the picked rows. */
    private final Set<Integer> byRange = new HashSet<>();

    /** The places of the open redactions that would take rows out of the pick's range or shard, and so give up all their columns. */
    private final Set<Integer> moving = new HashSet<>();

    private final byte[] hashKey;
    private final Set<String> met = new TreeSet<>();
    private final Set<String> exceeded = new TreeSet<>();
    /** The ids of the pick's erasures, even of those that have listed no row of this job. */
    private final Set<String> applied;

    private final int firstAdded;
    private final Eraser narrow;
    private final Eraser wide;
    private final Map<Integer, SelectedSums.Change> changes = new TreeMap<>();
    private final Map<String, Long> selected = new TreeMap<>();
    private final Map<String, Long> left = new TreeMap<>();
    private final TenantDigests tenants;
    private boolean counting = true;

    /** {@code layout} is the job that gives the files their roles. */
    SelectedRows(TaskContext context, Job layout, ProofTask.Pick pick, List<StoredSelector> added) throws IOException {
        erasures = new ErasureRules(context, layout);
        erasures.add(pick.erased());
        applied = Set.copyOf(Lists.transform(pick.erased(), StoredSelector::erasure));
        firstAdded = erasures.rules.size();
        erasures.add(added);
        IntStream.range(0, erasures.rules.size())
                .filter(rule -> erasures.rules.get(rule).selector().byRange())
                .forEach(byRange::add);
        Job table = pick.reading().table();
        scanner = new ReadingScanner(context, layout, pick.reading());
        narrow = new Eraser(erasures.rules, List.of(), scanner.options(FileRole.ARCHIVE), layout);
        wide = new Eraser(erasures.rules, table.columns(), scanner.options(FileRole.ARCHIVE), layout);
        tenants = new TenantDigests(table);
        hashKey = Base64.getDecoder().decode(pick.reading().hashKey());
        Set<Integer> fixed = Selection.unredactable(table.key(), table.range()).stream()
                .map(Column.names(table.columns())::indexOf)
                .collect(Collectors.toSet());
        IntStream.range(0, erasures.rules.size())
                .filter(rule -> !erasures.rules.get(rule).closed() && wide.redactsAny(rule, fixed))
                .forEach(moving::add);
    }

    /** The plain form of a block of {@link SelectedSums#tenants}. */
    static ByteBuffer opened(Block sealed, byte[] hashKey) {
        byte[] bytes = new byte[sealed.content().remaining()];
        sealed.content().duplicate().get(bytes);
        return ByteBuffer.wrap(Tally.open(bytes, hashKey).bytes());
    }

    /** Whether the file's path allows it a selected row. */
    boolean admits(FileRole.Data role) {
        return narrow.admits(scanner.roleFor(narrow.columns(), role), firstAdded);
    }

    /** The same, if its scan has also found a shard with listed rows in it. */
    boolean admits(Target file, FileRole.Data role) {
        return erasures.mayPick(file, firstAdded) && admits(role);
    }

    /** See {@link ErasureRules#load}. */
    void load(@Nullable List<Target> files) throws IOException {
        erasures.load(files);
    }

    /** {@code picked} chooses the file's rows that are hashed. Without it, the selected rows are only counted. */
    void add(Function<FileRole.Data, RowSource> open, FileRole.Data role, RowScanner.@Nullable RowFilter picked)
            throws FileFault {
        Multiset<Eraser.Fate> fates = narrow.count(
                open.apply(scanner.roleFor(narrow.columns(), role)), scanner.options(FileRole.ARCHIVE), firstAdded);
        for (Eraser.Fate fate : fates.elementSet()) {
            count(fate, counting ? fates.count(fate) : 0, false);
            Set<String> sharing = idsOf(fate.selecting(), index -> !isAdded(index));
            met.addAll(sharing);
            exceeded.addAll(Sets.difference(applied, sharing));
            if (picked != null
                    && (fate.changing().stream().anyMatch(this::isAdded)
                            || !Collections.disjoint(fate.selecting(), byRange))) {
                try {
                    add(open.apply(scanner.roleFor(wide.columns(), role)), role, picked, fate);
                } catch (FileFault fault) {
                    if (!ReadingScanner.isOtherTable(fault)) {
                        throw fault;
                    }
                }
            }
        }
    }

    /** Before the same files are added again, for other picked rows. */
    void stopCounting() {
        counting = false;
    }

    SelectedSums result(Scratch scratch) throws IOException {
        met.addAll(idsOf(narrow.takingResults(), _ -> true));
        return new SelectedSums(
                changes, selected, left, erasures.lost, met, exceeded, tenants.storeSealed(scratch, hashKey));
    }

    @Override
    public void close() {
        scanner.close();
        narrow.close();
        wide.close();
        erasures.close();
    }

    private void count(Eraser.Fate fate, long rows, boolean inRange) {
        Predicate<Integer> counts = index -> rows > 0 && isAdded(index) && byRange.contains(index) == inRange;
        idsOf(fate.selecting(), counts).forEach(id -> selected.merge(id, rows, Long::sum));
        idsOf(fate.unfinished(), counts).forEach(id -> left.merge(id, rows, Long::sum));
    }

    private void add(RowSource source, FileRole.Data role, RowScanner.RowFilter picked, Eraser.Fate fate)
            throws FileFault {
        Set<Integer> selecting = Sets.difference(fate.selecting(), moving);
        Set<Integer> changing = Sets.difference(fate.changing(), moving);
        Set<Integer> before = Sets.filter(selecting, index -> !isAdded(index));
        if (!Collections.disjoint(fate.selecting(), byRange)) {
            scanner.scan(wide.rows(source, fate, Set.of()), role, picked, batch -> count(fate, batch.size(), true));
        }
        if (before.stream().anyMatch(wide::deletes) || changing.stream().noneMatch(this::isAdded)) {
            return;
        }
        boolean deleted = fate.selecting().stream().anyMatch(wide::deletes);
        Map<Integer, Digest> taken = new HashMap<>();
        scanner.scan(wide.rows(source, fate, before), role, picked, batch -> add(batch, false, taken));
        Map<Integer, Digest> stored = Map.copyOf(taken);
        if (!deleted) {
            scanner.scan(wide.rows(source, fate, selecting), role, picked, batch -> add(batch, true, taken));
        }
        Set<String> by = idsOf(changing, index -> isAdded(index) && wide.deletes(index) == deleted);
        Set<String> overlapping = idsOf(before, _ -> true);
        taken.forEach((shard, rows) -> changes.merge(
                shard,
                new SelectedSums.Change(
                        rows,
                        by,
                        overlapping,
                        stored.getOrDefault(shard, Digest.EMPTY).count()),
                SelectedSums.Change::plus));
    }

    private void add(RowBatch batch, boolean subtract, Map<Integer, Digest> taken) {
        tenants.add(batch, subtract);
        for (int row = 0; row < batch.size(); row++) {
            var one = new Digest(1, batch.hashes()[2 * row + 1], batch.hashes()[2 * row]);
            taken.merge(batch.ruleShard(row), subtract ? Digest.EMPTY.minus(one) : one, Digest::plus);
        }
    }

    private boolean isAdded(int index) {
        return index >= firstAdded;
    }

    private Set<String> idsOf(Set<Integer> indexes, Predicate<Integer> wanted) {
        return indexes.stream().filter(wanted).map(erasures.ids::get).collect(Collectors.toSet());
    }
}
