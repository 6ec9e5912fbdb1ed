package shardproof.worker.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.ReadAhead;
import shardproof.workstore.Ref;

/** Finds, in the manifests alone, archive files that have the SHA-256 of a source file. */
final class TwinSearch {
    private final TaskContext context;
    private final Manifests manifests;

    /** The source files that are looked for now. */
    private final SetMultimap<String, Original> originalsBySha256 = HashMultimap.create();

    private final Map<Integer, String> found = new TreeMap<>();

    /** By shard, how many more of its identical copies have the time of their original than have another. */
    private final Map<Integer, Long> servedLead = new HashMap<>();

    private boolean servedOnly;

    private record Original(int shard, @Nullable TwinTime time) {}

    TwinSearch(TaskContext context, Manifests manifests) {
        this.context = context;
        this.manifests = manifests;
    }

    ProbeResult.Twins run(ProbeTask.FindTwins task) throws IOException {
        servedOnly = task.servedOnly();
        ContentScreens archive = archive(task.archiveNodes());
        for (var source : task.pagesByShard().entrySet()) {
            forEach(source.getValue(), (_, files) -> {
                files.forEach(file -> originalsBySha256.put(
                        requireNonNull(file.sha256()),
                        new Original(source.getKey(), servedOnly ? TwinTime.of(file.file()) : null)));
                if (originalsBySha256.size() * Manifests.ENTRY_BYTES >= context.budgetBytes) {
                    search(archive, task.screens());
                }
            });
        }
        search(archive, task.screens());
        // Of many files that are written to both sides at once, a few meet in one millisecond.
        found.keySet().removeIf(shard -> servedLead.getOrDefault(shard, 0L) <= 0);
        return new ProbeResult.Twins(found);
    }

    ProbeResult.Screen screen(ProbeTask.ScreenContents task) throws IOException {
        return new ProbeResult.Screen(archive(task.archiveNodes()).write(task.part(), task.parts()));
    }

    private ContentScreens archive(List<String> nodes) throws IOException {
        Set<Page> distinct = new LinkedHashSet<>();
        for (String node : nodes) {
            distinct.addAll(Node.parse(context.evidence.get(node)).pages());
        }
        return new ContentScreens(manifests, List.copyOf(distinct));
    }

    private void search(ContentScreens archive, List<Ref> screens) throws IOException {
        if (!originalsBySha256.isEmpty()) {
            forEach(archive.mayHold(originalsBySha256.keySet(), screens), (_, files) -> {
                for (FileEntry file : files) {
                    note(file, originalsBySha256.get(requireNonNull(file.sha256())));
                }
            });
            originalsBySha256.clear();
        }
    }

    private void note(FileEntry twin, Set<Original> originals) {
        for (Original original : originals) {
            boolean counts = !servedOnly || TwinTime.showGateway(original.time, TwinTime.of(twin.file()));
            servedLead.merge(original.shard, counts ? 1L : -1L, Long::sum);
            if (counts) {
                found.putIfAbsent(original.shard, twin.path());
            }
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
