package shardproof.worker.scan;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FileRecord;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;

/** Those files of one scan of a live archive that hold a shard's rows, and the digest by which they count for its verdict. */
public record ShardFiles(int shard, List<FileEntry> entries, Digest digest) {
    /** About what the files of a full chunk take in memory. */
    private static final long SCAN_BYTES = 4 << 20;

    static List<ShardFiles> of(List<ScannedFile> files, TaskContext context) {
        ListMultimap<Integer, FileEntry> byShard =
                MultimapBuilder.treeKeys().arrayListValues().build();
        files.forEach(file -> file.record().shards().forEach(shard -> byShard.put(shard, file.entry())));
        return byShard.keySet().stream()
                .map(shard -> new ShardFiles(
                        shard,
                        byShard.get(shard),
                        context.listingDigest.ofContents(byShard.get(shard), context.job.ignoresUnmapped())))
                .toList();
    }

    /** Reads only each scan's page and its files' records, which are a small part of its summary. */
    public static ManifestResult.FileSums sum(ManifestTask.SumFiles task, TaskContext context, TaskStores stores)
            throws IOException {
        Map<Integer, Digest> byShard = new TreeMap<>();
        List<Digest> listed = new ArrayList<>();
        stores.scratch()
                .readAhead()
                .forEach(
                        task.scans(),
                        _ -> SCAN_BYTES,
                        scan -> ScannedFile.of(
                                FileEntry.parsePage(stores.scratch().readWhole(scan.page())),
                                FileRecord.read(stores.scratch().open(scan.summary()))),
                        (_, files) -> {
                            of(files, context).forEach(own -> byShard.merge(own.shard(), own.digest(), Digest::plus));
                            listed.add(context.listingDigest.of(
                                    Lists.transform(files, file -> file.entry().file())));
                        });
        return new ManifestResult.FileSums(listed.stream().reduce(Digest.EMPTY, Digest::plus), byShard);
    }
}
