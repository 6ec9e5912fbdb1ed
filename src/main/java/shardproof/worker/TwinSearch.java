package shardproof.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.workstore.ReadAhead;

/** Finds, in the manifests alone, archive files that have the SHA-256 of a source file. */
final class TwinSearch {
    private final TaskContext context;
    private final Manifests manifests;

    /** The source files that are looked for now. */
    private final SetMultimap<String, Integer> shardsBySha256 = HashMultimap.create();

    private final Map<Integer, String> found = new TreeMap<>();

    TwinSearch(TaskContext context, Manifests manifests) {
        this.context = context;
        this.manifests = manifests;
    }

    ProbeResult.Twins run(ProbeTask.FindTwins task) throws IOException {
        Set<Page> distinct = new LinkedHashSet<>();
        for (String node : task.archiveNodes()) {
            distinct.addAll(Node.parse(context.evidence.get(node)).pages());
        }
        List<Page> archive = List.copyOf(distinct);
        for (var source : task.pagesByShard().entrySet()) {
            forEach(source.getValue(), (_, files) -> {
                files.forEach(file -> shardsBySha256.put(requireNonNull(file.sha256()), source.getKey()));
                if (shardsBySha256.size() * Manifests.ENTRY_BYTES >= context.budgetBytes) {
                    search(archive);
                }
            });
        }
        search(archive);
        return new ProbeResult.Twins(found);
    }

    private void search(List<Page> archive) throws IOException {
        if (!shardsBySha256.isEmpty()) {
            forEach(archive, (_, files) -> {
                for (FileEntry file : files) {
                    shardsBySha256
                            .get(requireNonNull(file.sha256()))
                            .forEach(shard -> found.putIfAbsent(shard, file.path()));
                }
            });
            shardsBySha256.clear();
        }
    }

    /** Hands over the files that have rows. Any two writers can make the same empty file. */
    private void forEach(List<Page> pages, ReadAhead.Sink<Page, List<FileEntry>> sink) throws IOException {
        manifests.readAhead(
                pages,
                Page::span,
                page -> manifests.page(page.sha256()).stream()
                        .filter(entry -> entry.rows() > 0)
                        .toList(),
                sink);
    }
}
