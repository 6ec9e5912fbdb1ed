package shardproof.control.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.rules.Decision;
import shardproof.task.ManifestTask;
import shardproof.task.Result;

/** Has workers read a manifest node and its pages. Callers that ask while that is under way share it. */
public final class NodeInspections {
    private final Function<ManifestTask.Inspect, CompletableFuture<Result.Named>> workers;
    private final Map<String, CompletableFuture<NodeState>> underWay = new HashMap<>();

    /**
     * What an inspection found.
     *
     * @param lost the names of what is absent or damaged
     * @param mayHoldExport false if it is known that no file lies as one of a database's export would
     */
    public record NodeState(List<String> lost, boolean mayHoldExport) {}

    NodeInspections(Function<ManifestTask.Inspect, CompletableFuture<Result.Named>> workers) {
        this.workers = workers;
    }

    /** It fails if the store cannot say. */
    public CompletableFuture<NodeState> ofArchive(Decision.Basis basis) {
        String node = basis.archiveNode();
        CompletableFuture<NodeState> shared =
                underWay.computeIfAbsent(node, _ -> inspect(node, basis.archivePages(), true));
        return shared.whenComplete((_, _) -> underWay.remove(node, shared));
    }

    /** The same for the manifest's root, with the pages of its source. */
    CompletableFuture<NodeState> ofSource(Decision.Basis basis) {
        return inspect(basis.manifest(), basis.source().pages().size(), false);
    }

    private CompletableFuture<NodeState> inspect(String node, int pages, boolean findsExport) {
        int parts = ManifestInspector.parts(pages);
        return Futures.each(
                        ContiguousSet.closedOpen(0, parts),
                        part -> inspect(new ManifestTask.Inspect(node, part, parts, findsExport)))
                .thenApply(found -> new NodeState(
                        found.stream().flatMap(part -> part.lost().stream()).toList(),
                        found.stream().anyMatch(NodeState::mayHoldExport)));
    }

    private CompletableFuture<NodeState> inspect(ManifestTask.Inspect task) {
        return workers.apply(task)
                .thenApply(exported -> new NodeState(
                        List.of(), !task.findsExport() || !exported.names().isEmpty()))
                .exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost lost
                        ? completedFuture(new NodeState(lost.names(), true))
                        : CompletableFuture.failedFuture(failure));
    }
}
