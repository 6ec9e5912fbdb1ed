package shardproof.worker.compare;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Leads;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Summary;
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
            List<Target> all = Target.all(context, stores, List.of(scan), null).stream()
                    .filter(target -> target.scanned().entry().rows() > 0)
                    .toList();
            Set<FileEntry> released = releasedAmong(all, task.released());
            List<Target> later = all.stream()
                    .filter(target ->
                            !released.contains(target.scanned().entry()) || hasInFolders(target, task.unread()))
                    .toList();
            if (!later.isEmpty()) {
                sum = sum.plus(later.size() == all.size() ? asScanned(scan, task.shard()) : read(later));
            }
        }
        return sum;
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

    private CompareResult.Later read(List<Target> files) throws IOException {
        var index = new SourceIndex(stores.scratch(), context.budgetBytes / 2);
        Digest[] rows = {Digest.EMPTY};
        try (FileParser parser = new FileParser(context, (_, _) -> true)) {
            new SecondRead(context, stores, reader)
                    .read(
                            files,
                            (target, open, role) -> parser.parse(
                                    open.apply(role), target.mostHelpers(), role, null, (thread, batch) -> {
                                        index.add(
                                                thread,
                                                target.scanned().record().serial(),
                                                batch);
                                        for (int row = 0; row < batch.size(); row++) {
                                            rows[0] = rows[0].plus(new Digest(
                                                    1, batch.hashes()[2 * row + 1], batch.hashes()[2 * row]));
                                        }
                                    }));
        }
        return new CompareResult.Later(rows[0], index.finish());
    }
}
