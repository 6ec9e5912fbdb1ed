package shardproof.worker.custody;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import shardproof.format.FileDescription;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.any.AnyReader;
import shardproof.input.RangedContent;
import shardproof.job.ExportedTables;
import shardproof.job.SideSettings;
import shardproof.job.SourceTraits;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.row.Column;
import shardproof.store.FileChangedException;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.Result;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.ReadAhead;

/** Finds which columns the files of a manifest lack, and of which tables they are exports. It reads no row. */
record SourceInspection(TaskContext context, Manifests manifests) {
    /** A footer in memory is taken to be no larger. */
    private static final long FOOTER_BYTES = 1 << 20;

    CustodyResult.Traits traits(CustodyTask.FindTraits task) throws IOException {
        Function<String, SourceTraits> byPath = SourceTraits.byPath(context.job, task.export());
        Set<SourceTraits> distinct = new HashSet<>();
        AtomicBoolean whole = new AtomicBoolean(true);
        for (Page page : task.pages()) {
            ReadAhead.forPath(page.span().first())
                    .within(context.budgetBytes / 2)
                    .forEach(
                            filesWithRows(page),
                            file -> Math.min(file.size(), FOOTER_BYTES),
                            file -> withFooter(
                                    byPath.apply(file.path()),
                                    file,
                                    task.export().settings(),
                                    () -> whole.set(false)),
                            (_, traits) -> {
                                context.counters.listed(1);
                                distinct.add(traits);
                            });
        }
        return new CustodyResult.Traits(distinct.stream().reduce(SourceTraits.NONE, SourceTraits::and), whole.get());
    }

    Result.Named withColumns(CustodyTask.FindColumns task) throws IOException {
        List<String> found = new ArrayList<>();
        for (Page page : task.pages()) {
            ReadAhead.forPath(page.span().first())
                    .within(context.budgetBytes / 2)
                    .forEach(
                            found.isEmpty() ? filesWithRows(page) : List.<StoredFile>of(),
                            file -> Math.min(file.size(), FOOTER_BYTES),
                            file -> mayHaveAny(task, file),
                            (file, has) -> found.addAll(has && found.isEmpty() ? List.of(file.path()) : List.of()));
        }
        return new Result.Named(found);
    }

    /** A file that is gone or changed is never printed for deletion. */
    private boolean mayHaveAny(CustodyTask.FindColumns task, StoredFile file) throws IOException {
        try {
            return !Collections.disjoint(columnsOf(file, task.side()), task.columns());
        } catch (FileFault e) {
            return true;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof FileChangedException) {
                return false;
            }
            throw e.getCause();
        }
    }

    CustodyResult.Tables tables(CustodyTask.FindTables task) throws IOException {
        List<Page> pages = new ArrayList<>(task.pages());
        if (task.node() != null) {
            List<Page> all = Node.parse(context.evidence.get(task.node())).pages();
            for (int index = task.part(); index < all.size(); index += task.parts()) {
                pages.add(all.get(index));
            }
        }
        var exported = new ExportedTables(context.store, context.job.profiles(), task.topFolder());
        Set<Optional<String>> tables = new HashSet<>();
        manifests.readAhead(pages, Page::span, this::filesWithRows, (_, files) -> {
            for (StoredFile file : files) {
                tables.add(Optional.ofNullable(exported.tableOf(file.path())));
            }
        });
        return new CustodyResult.Tables(
                tables.stream().flatMap(Optional::stream).collect(Collectors.toCollection(TreeSet::new)),
                !tables.contains(Optional.<String>empty()));
    }

    private List<StoredFile> filesWithRows(Page page) throws IOException {
        return manifests.page(page.sha256()).stream()
                .filter(entry -> entry.rows() > 0 || entry.outside() > 0)
                .map(FileEntry::file)
                .toList();
    }

    /** A file that is gone or changed is never printed for deletion. Of any other that cannot be read, the worst holds. */
    private SourceTraits withFooter(SourceTraits byPath, StoredFile file, SideSettings side, Runnable onUnread)
            throws StoreAccessException {
        try {
            return byPath.having(columnsOf(file, side));
        } catch (FileFault e) {
            onUnread.run();
            return byPath;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof StoreAccessException access) {
                throw access;
            }
            onUnread.run();
            return e.getCause() instanceof FileChangedException ? SourceTraits.NONE : byPath;
        }
    }

    /** Those of the job's columns that a file's footer has. */
    private Set<String> columnsOf(StoredFile file, SideSettings side) throws FileFault {
        List<String> stored = Lists.transform(
                AnyReader.describe(FileFormat.of(side, file.path(), Set.of()), new RangedContent(context.store, file))
                        .columns(),
                FileDescription.FileColumn::name);
        return Column.names(context.job.columns()).stream()
                .filter(column -> !Collections.disjoint(side.namesInFiles(column), stored))
                .collect(Collectors.toSet());
    }
}
