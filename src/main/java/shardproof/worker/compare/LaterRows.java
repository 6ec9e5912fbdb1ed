package shardproof.worker.compare;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.reconcile.LaterKeys;
import shardproof.reconcile.Leads;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Summary;
import shardproof.reconcile.Tally;
import shardproof.scan.RowBatch;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.Task;
import shardproof.worker.read.FileParser;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.SecondRead;
import shardproof.worker.scan.Target;

/** The tasks of a top-up, which are about the source rows that no release covers. */
record LaterRows(TaskContext context, TaskStores stores, InputReader reader) {

    /** Reads only the later files that share a scan with released ones. */
    CompareResult.Later sum(CompareTask.SumLater task) throws IOException {
        CompareResult.Later sum = CompareResult.Later.NONE;
        for (Task.Stored scan : task.scans()) {
            List<Target> all = filesWithRows(scan);
            List<Target> later = laterAmong(all, task);
            if (!later.isEmpty()) {
                sum = sum.plus(later.size() == all.size() ? asScanned(scan, task.shard()) : index(later));
            }
        }
        return sum;
    }

    /** Lists no row unless the fingerprints add up as they did in the scans, and a join then decides. */
    CompareResult.Later list(CompareTask.SumLater task) throws IOException {
        var keys = new LaterKeys.Writer(
                stores.scratch(), context.job.key().indexOf(context.job.shardColumn()), context.budgetBytes / 2);
        Digest rows = Digest.EMPTY;
        long keySum = 0;
        for (Task.Stored scan : task.scans()) {
            List<Target> later = laterAmong(filesWithRows(scan), task);
            rows = rows.plus(read(later, _ -> (_, batch) -> keys.add(batch)));
            keySum += later.stream()
                    .mapToLong(file -> file.scanned().record().keySum())
                    .sum();
        }
        return keys.keySum() == keySum ? new CompareResult.Later(rows, keys.finish()) : CompareResult.Later.NONE;
    }

    CompareResult.NewLeads name(CompareTask.NameKeys task) throws IOException {
        Leads leads = task.keys() == null
                ? new Leads(
                        task.shard(),
                        List.of(),
                        ContiguousSet.closedOpen(0, RowBatch.BUCKETS).asList(),
                        List.of())
                : task.keys().leads(stores.scratch(), task.shard());
        return new CompareResult.NewLeads(leads.store(stores.scratch()));
    }

    private List<Target> filesWithRows(Task.Stored scan) throws IOException {
        return Target.all(context, stores, List.of(scan), null).stream()
                .filter(target -> target.scanned().entry().rows() > 0)
                .toList();
    }

    private List<Target> laterAmong(List<Target> files, CompareTask.SumLater task) throws IOException {
        Set<FileEntry> released = releasedAmong(files, task.released());
        return files.stream()
                .filter(target -> !released.contains(target.scanned().entry()) || hasInFolders(target, task.unread()))
                .toList();
    }

    /** A lost page covers nothing, which can only make a top-up fail. */
    private Set<FileEntry> releasedAmong(List<Target> files, List<Page> pages) throws IOException {
        Set<FileEntry> released = new HashSet<>();
        if (!files.isEmpty()) {
            Span span = Span.of(Lists.transform(files, Target::file));
            for (Page page : pages) {
                if (page.span().mayOverlap(span)) {
                    stores.evidence()
                            .find(page.sha256())
                            .map(FileEntry::parsePage)
                            .ifPresent(released::addAll);
                }
            }
        }
        return released;
    }

    private boolean hasInFolders(Target target, List<String> columns) {
        return context.layout.classify(target.file()) instanceof FileRole.Data file
                && !Collections.disjoint(columns, file.pathValues().keySet());
    }

    private CompareResult.Later asScanned(Task.Stored scan, int shard) throws IOException {
        Summary summary = context.newSummary();
        stores.scratch().open(scan.summary()).read(shard, shard).forEach(summary::add);
        return new CompareResult.Later(summary.digestOf(shard), scan.index());
    }

    private CompareResult.Later index(List<Target> files) throws IOException {
        var index = new SourceIndex(stores.scratch(), context.budgetBytes / 2);
        Digest rows = read(
                files,
                file -> (thread, batch) ->
                        index.add(thread, file.scanned().record().serial(), batch));
        return new CompareResult.Later(rows, index.finish());
    }

    /** Hands each file's rows to its sink, and returns the digest of all. */
    private Digest read(List<Target> files, Function<Target, FileParser.Sink> sinks) throws IOException {
        Digest[] rows = {Digest.EMPTY};
        try (FileParser parser = new FileParser(context, (_, _) -> true)) {
            new SecondRead(context, stores, reader).read(files, (target, open, role) -> {
                FileParser.Sink sink = sinks.apply(target);
                parser.parse(open.apply(role), target.mostHelpers(), role, null, (thread, batch) -> {
                    sink.accept(thread, batch);
                    rows[0] = rows[0].plus(Tally.digestOf(batch, 0, batch.size()));
                });
            });
        }
        return rows[0];
    }
}
