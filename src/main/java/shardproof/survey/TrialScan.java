package shardproof.survey;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Parallel;
import shardproof.common.Sha256;
import shardproof.format.FileContent;
import shardproof.format.FileDescription.FileColumn;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.RowReader;
import shardproof.format.any.AnyReader;
import shardproof.input.RowSource;
import shardproof.input.folder.FileRows;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.ShardRule;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.scan.RowScanner;

/** Scans sampled files as {@code verify} would, and times that. */
final class TrialScan {
    /** The first passes time the compiler rather than the scan. */
    private static final int MAX_PASSES = 8;

    private static final Duration WARM_UP = Duration.ofMillis(1500);
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** No hash leaves a trial scan, so its key need not be secret. */
    private static final byte[] HASH_KEY = new byte[RowScanner.HASH_KEY_BYTES];

    private final Job job;
    private final Layout layout;
    private final ShardRule rule;
    private final Function<Sample.Item, RowSource> rows;

    /** {@code rows} lie inside the range. */
    record Outcome(
            Sample.Item item,
            long rows,
            long outside,
            long misplaced,
            List<FileColumn> columns,
            long cpuNanos,
            Set<Flaw> warnings,
            @Nullable FileFault fault) {}

    TrialScan(Job job, Layout layout, ShardRule rule) {
        this(
                job,
                layout,
                rule,
                item -> new FileRows(
                        (FileRole.Data) layout.classify(item.file()),
                        item.format(),
                        () -> FileContent.of(item.content())));
    }

    private TrialScan(Job job, Layout layout, ShardRule rule, Function<Sample.Item, RowSource> rows) {
        this.rows = rows;
        this.job = job;
        this.layout = layout;
        this.rule = rule;
    }

    TrialScan of(TableSample table) {
        return new TrialScan(job, layout, rule, table::rowsOf);
    }

    List<Outcome> run(List<Sample.Item> items) throws IOException {
        long start = System.nanoTime();
        List<Outcome> outcomes = Parallel.map(items, THREADS, this::scan);
        for (int pass = 1; pass < MAX_PASSES && System.nanoTime() - start < WARM_UP.toNanos(); pass++) {
            outcomes = Parallel.map(items, THREADS, this::scan);
        }
        return outcomes;
    }

    /** A scan ends at its first fault. This reads on without each faulty column, and so finds them all. */
    List<FileFault> faults(Sample.Item item, FileFault first) {
        FileRole.Data role = (FileRole.Data) layout.classify(item.file());
        List<FileFault> faults = new ArrayList<>(List.of(first));
        for (Job rest = without(job, role, first); rest != null; rest = without(rest, role, faults.getLast())) {
            try (RowScanner scanner = new RowScanner(rest, rule, HASH_KEY)) {
                scanner.ignoreOtherColumns();
                FileFault deferred = scanner.scan(rows.apply(item), role, RowReader.RowGroups.ALL, null, _ -> {})
                        .deferredFault();
                if (deferred == null) {
                    break;
                }
                faults.add(deferred);
            } catch (FileFault e) {
                faults.add(e);
            }
            if (faults.getLast().columns().isEmpty()
                    || faults.getLast()
                            .columns()
                            .equals(faults.get(faults.size() - 2).columns())) {
                faults.removeLast();
                break;
            }
        }
        return faults;
    }

    /** Null if the fault lies in no column, or in one without which no row can be placed. */
    private static @Nullable Job without(Job whole, FileRole.Data role, FileFault fault) {
        SideSettings side = whole.settingsOf(role.owner());
        List<Column> kept = whole.columns().stream()
                .filter(column -> side.namesInFiles(column.name()).stream()
                        .noneMatch(name -> fault.columns().stream()
                                .anyMatch(faulty -> faulty.equals(name) || faulty.startsWith(name + "."))))
                .toList();
        List<String> names = Column.names(kept);
        if (fault.columns().isEmpty() || !names.containsAll(role.pathValues().keySet())) {
            return null;
        }
        try {
            return whole.withSources(whole.sources().stream()
                            .map(source -> new Job.Source(
                                    source.path(), null, null, source.settings().forColumns(names), source.database()))
                            .toList())
                    .withArchive(
                            whole.archivePath(),
                            whole.live(),
                            null,
                            whole.archiveSettings().forColumns(names))
                    .withColumns(
                            kept,
                            whole.optional().stream().filter(names::contains).toList());
        } catch (BadInputException needed) {
            return null;
        }
    }

    private Outcome scan(Sample.Item item) {
        LongAdder misplaced = new LongAdder();
        try (RowScanner scanner = new RowScanner(job, rule, HASH_KEY)) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            Sha256.hex(item.content());
            FileRole.Data role = (FileRole.Data) layout.classify(item.file());
            RowScanner.Result result = scanner.scan(rows.apply(item), role, RowReader.RowGroups.ALL, null, batch -> {
                for (int row = 0; batch.anyMisplaced() && row < batch.size(); row++) {
                    misplaced.add(batch.misplaced(row) ? 1 : 0);
                }
            });
            long spent = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
            if (result.deferredFault() != null) {
                throw result.deferredFault();
            }
            if (!result.unmapped().isEmpty() && !(role.owner() == FileRole.ARCHIVE && job.ignoresUnmapped())) {
                throw new FileFault(
                        Code.UNMAPPED_VALUE,
                        RowScanner.noEntryFor(
                                job, Collections.min(result.unmapped().keySet())));
            }
            if (role.emptySegment()) {
                throw new FileFault(Code.READ_BACK, "has an empty name in its path, which query engines cannot open");
            }
            List<FileColumn> columns = AnyReader.describe(item.format(), FileContent.of(item.content()))
                    .columns();
            return new Outcome(
                    item,
                    result.rows() - result.outsideRows() - result.unmappedRows(),
                    result.outsideRows(),
                    misplaced.sum(),
                    columns,
                    spent,
                    Flaw.withPath(result.warnings(), item.file().path(), role, job),
                    null);
        } catch (FileFault e) {
            return new Outcome(item, 0, 0, 0, List.of(), 0, Set.of(), e);
        }
    }
}
