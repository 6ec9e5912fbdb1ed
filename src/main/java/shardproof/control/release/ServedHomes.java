package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.proof.HomeProofs;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Locations;
import shardproof.manifest.Page;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.task.Chunk;
import shardproof.task.CustodyTask;
import shardproof.task.Task;

/**
 * Proves obligations apart from the sources of some shards, which may be their homes behind a gateway or a mount. Where
 * the places leave that open, a home's file with the bytes of a source file proves nothing.
 */
record ServedHomes(Candidates candidates, List<Integer> shards) {
    /** Finds which are proved at their homes, without covered files, these sources, or files in {@code folders}. */
    CompletableFuture<HomeProofs.AtHomes> provedApart(Owing owing, List<Obligation> owed, List<String> folders) {
        Session session = candidates.session;
        Map<Obligation, List<Home>> open = owing.open();
        List<StoreRule.Side> sources = shards.stream()
                .map(shard -> new StoreRule.Side(
                        Locations.topFolder(
                                requireNonNull(candidates.export(shard).path())),
                        session.places.of(shard)))
                .distinct()
                .toList();
        // The job's own archive is held against its sources by the TwinStep.
        String own = Locations.topFolder(session.job.archivePath());
        Map<String, List<Home>> doubted = owed.stream()
                .flatMap(each -> open.getOrDefault(each, List.of(each.home())).stream())
                .distinct()
                .filter(home -> !home.folder().equals(own) && sources.stream().anyMatch(sideOf(home)::mayAlias))
                .collect(Collectors.groupingBy(Home::folder));
        List<Page> pages = doubted.isEmpty()
                ? List.of()
                : shards.stream()
                        .flatMap(shard -> candidates.basis(shard).source().pages().stream())
                        .toList();
        Set<String> without = new TreeSet<>(folders);
        return Futures.each(
                        doubted.entrySet(),
                        homes -> hadTwin(homes.getValue(), pages)
                                .thenAccept(had -> without.addAll(had ? Set.of(homes.getKey()) : Set.of())))
                .thenCompose(done -> owing.provedApart(session, owed, List.copyOf(without), pages));
    }

    /** Files that are unchanged since their last proof are not read, so their manifests have to tell. */
    private CompletableFuture<Boolean> hadTwin(List<Home> homes, List<Page> pages) {
        List<String> nodes = homes.stream()
                .flatMap(home -> Stream.ofNullable(home.node()))
                .distinct()
                .toList();
        var task = new CustodyTask.Recognize(List.of(), nodes, filesOf(pages), CustodyTask.Recognize.By.CONTENT);
        return TaskFailures.ifLost(
                candidates.session.run(task).thenApply(found -> !found.paths().isEmpty()), () -> completedFuture(true));
    }

    private List<Task.Files> filesOf(List<Page> pages) {
        return pages.stream()
                .map(page -> new Task.Files(new Chunk(shards.getFirst(), page.span(), 0), page.sha256(), null))
                .toList();
    }

    private static StoreRule.Side sideOf(Home home) {
        return StoreRule.Side.recorded(home.folder(), home.settings().at(), home.place());
    }
}
