package shardproof.control.tasks;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.task.ManifestTask;
import shardproof.task.Result;

/** Has workers check that manifests are whole, each node once. */
public final class ManifestInspector {
    private static final int PAGES_PER_TASK = 16;
    private static final int MAX_TASKS = 64;

    /** Pages are read ahead once so many wait. */
    private static final int PAGES_AHEAD = 256;

    private final Session session;

    /** By node, what is lost of it and its pages. */
    private final Map<String, CompletableFuture<List<String>>> lostByNode = new HashMap<>();

    /** By node or page, what is lost of the objects that were read with it. */
    private final Map<String, CompletableFuture<List<String>>> lostBeside = new HashMap<>();

    private final Set<String> waiting = new LinkedHashSet<>();

    public ManifestInspector(Session session) {
        this.session = session;
    }

    /** How many tasks share the pages of a node. */
    public static int parts(int pages) {
        return Math.clamp(pages / PAGES_PER_TASK, 1, MAX_TASKS);
    }

    public CompletableFuture<Boolean> intact(Decision.Basis basis) {
        return lostOfSource(basis)
                .thenCombine(lostOfArchive(basis), (source, archive) -> source.isEmpty() && archive.isEmpty());
    }

    /** The names of what is absent or damaged among the root and its pages. It fails if the store cannot say. */
    public CompletableFuture<List<String>> lostOfSource(Decision.Basis basis) {
        return lostByNode.computeIfAbsent(
                basis.manifest(), _ -> session.inspections.ofSource(basis).thenApply(NodeInspections.NodeState::lost));
    }

    /** The same for the archive's node. */
    public CompletableFuture<List<String>> lostOfArchive(Decision.Basis basis) {
        return lostByNode.computeIfAbsent(
                basis.archiveNode(),
                _ -> session.inspections.ofArchive(basis).thenApply(NodeInspections.NodeState::lost));
    }

    /** The same for a node whose pages the caller knows. It reads neither those that were read ahead, nor a node that has just been stored. */
    public CompletableFuture<List<String>> lost(String node, boolean storedEarlier, List<Page> pages) {
        return lostByNode.computeIfAbsent(node, _ -> {
            Set<String> names = new LinkedHashSet<>(storedEarlier ? List.of(node) : List.of());
            pages.stream()
                    .map(Page::sha256)
                    .filter(page -> !session.manifests.spares(page))
                    .forEach(names::add);
            List<String> unread =
                    names.stream().filter(name -> !lostBeside.containsKey(name)).toList();
            Lists.partition(unread, Math.max(1, Math.ceilDiv(unread.size(), parts(unread.size()))))
                    .forEach(this::read);
            return Futures.each(names.stream().map(lostBeside::get).distinct().toList(), read -> read)
                    .thenApply(lost -> lost.stream()
                            .flatMap(List::stream)
                            .filter(names::contains)
                            .toList());
        });
    }

    /** Has a page of a node that is yet to be sealed read while scans still run, so that no verdict waits for it. */
    public void readAhead(String page) {
        if (!session.manifests.spares(page)
                && !lostBeside.containsKey(page)
                && waiting.add(page)
                && waiting.size() == PAGES_AHEAD) {
            read(List.copyOf(waiting));
        }
    }

    private void read(List<String> names) {
        CompletableFuture<List<String>> lost = session.run(new ManifestTask.InspectObjects(List.copyOf(names)))
                .thenApply(done -> List.<String>of())
                .exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost found
                        ? CompletableFuture.completedFuture(found.names())
                        : CompletableFuture.failedFuture(failure));
        for (String name : names) {
            waiting.remove(name);
            lostBeside.put(name, lost);
        }
    }
}
