package shardproof.worker.custody;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.input.RowSource;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Selector;
import shardproof.reconcile.Digest;
import shardproof.scan.Eraser;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.TenantDigests;
import shardproof.workstore.Scratch;

/**
 * Adds up, file by file, what some erasures change in the rows of one {@link ProofTask.Pick}. A first pass reads only the
 * selectors' columns. Only a file with a row that changes is read for its hashes.
 */
final class SelectedRows implements AutoCloseable {
    private final ReadingScanner scanner;
    /** The ids of the pick's erasures, and from {@link #firstAdded} on those of the added ones. */
    private final List<String> ids = new ArrayList<>();

    /** The places in {@link #ids} of those that count only the picked rows. */
    private final Set<Integer> byRange = new HashSet<>();

    private final Set<String> lost = new TreeSet<>();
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
        List<Selector> selectors = load(context, layout, pick.erased());
        firstAdded = selectors.size();
        selectors.addAll(load(context, layout, added));
        Job table = pick.reading().table();
        scanner = new ReadingScanner(context, layout, pick.reading());
        narrow = new Eraser(selectors, List.of(), scanner.options(FileRole.ARCHIVE), layout);
        wide = new Eraser(selectors, table.columns(), scanner.options(FileRole.ARCHIVE), layout);
        tenants = new TenantDigests(table);
    }

    /** Whether the file's path allows it a selected row. */
    boolean admits(FileRole.Data role) {
        return narrow.admits(scanner.roleFor(narrow.columns(), role), firstAdded);
    }

    /** {@code picked} chooses the file's rows that are hashed. Without it, the selected rows are only counted. */
    void add(Function<FileRole.Data, RowSource> open, FileRole.Data role, RowScanner.@Nullable RowFilter picked)
            throws FileFault {
        Multiset<Eraser.Fate> fates = narrow.count(
                open.apply(scanner.roleFor(narrow.columns(), role)), scanner.options(FileRole.ARCHIVE), firstAdded);
        for (Eraser.Fate fate : fates.elementSet()) {
            count(fate, counting ? fates.count(fate) : 0, false);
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
        return new SelectedSums(changes, selected, left, lost, tenants.store(scratch));
    }

    @Override
    public void close() {
        scanner.close();
        narrow.close();
        wide.close();
    }

    private void count(Eraser.Fate fate, long rows, boolean inRange) {
        Predicate<Integer> counts = index -> rows > 0 && isAdded(index) && byRange.contains(index) == inRange;
        idsOf(fate.selecting(), counts).forEach(id -> selected.merge(id, rows, Long::sum));
        idsOf(fate.changing(), counts).forEach(id -> left.merge(id, rows, Long::sum));
    }

    private void add(RowSource source, FileRole.Data role, RowScanner.RowFilter picked, Eraser.Fate fate)
            throws FileFault {
        Set<Integer> before = Sets.filter(fate.selecting(), index -> !isAdded(index));
        if (!Collections.disjoint(fate.selecting(), byRange)) {
            scanner.scan(wide.rows(source, fate, Set.of()), role, picked, batch -> count(fate, batch.size(), true));
        }
        if (before.stream().anyMatch(wide::deletes) || fate.changing().stream().noneMatch(this::isAdded)) {
            return;
        }
        boolean deleted = fate.selecting().stream().anyMatch(wide::deletes);
        Map<Integer, Digest> taken = new HashMap<>();
        scanner.scan(wide.rows(source, fate, before), role, picked, batch -> add(batch, false, taken));
        Map<Integer, Digest> stored = Map.copyOf(taken);
        if (!deleted) {
            scanner.scan(wide.rows(source, fate, fate.selecting()), role, picked, batch -> add(batch, true, taken));
        }
        Set<String> by = idsOf(fate.changing(), index -> isAdded(index) && wide.deletes(index) == deleted);
        Set<String> overlapping = idsOf(
                ContiguousSet.closedOpen(0, firstAdded),
                index -> before.contains(index) || wide.redactsItsOwnColumns(index));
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

    private List<Selector> load(TaskContext context, Job layout, List<StoredSelector> stored) throws IOException {
        List<Selector> selectors = new ArrayList<>();
        for (StoredSelector each : stored) {
            Optional<Selector> selector = each.read(context::scratchOf);
            if (selector.isEmpty()) {
                lost.add(each.erasure());
            } else if (selector.get().appliesTo(layout)) {
                if (selector.get().byRange()) {
                    byRange.add(ids.size());
                }
                selectors.add(selector.get());
                ids.add(each.erasure());
            }
        }
        return selectors;
    }

    private boolean isAdded(int index) {
        return index >= firstAdded;
    }

    private Set<String> idsOf(Set<Integer> indexes, Predicate<Integer> wanted) {
        return indexes.stream().filter(wanted).map(ids::get).collect(Collectors.toSet());
    }
}
