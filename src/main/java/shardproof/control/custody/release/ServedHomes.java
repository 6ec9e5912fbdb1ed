package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.custody.proof.HomeProofs;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Overlap;
import shardproof.task.Chunk;
import shardproof.task.CustodyTask;
import shardproof.task.Task;

/**
 * Proves obligations apart from the sources of some shards, which may be their homes behind a gateway or a mount. Where
 * the places leave that open, a home's file with the bytes of a source file proves nothing.
 */
record ServedHomes(Candidates candidates, List<Integer> shards) {
    /** Finds which are proved at their homes, without covered files, these sources, or files in {@code folders}. */
    CompletableFuture<HomeProofs.AtHomes> provedApart(
            Owing owing, List<Obligation> owed, List<String> folders, Predicate<Obligation> relied) {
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
        Map<String, List<Home>> doubted = owed.stream()
                .flatMap(each -> open.getOrDefault(each, List.of(each.home())).stream())
                .distinct()
                .filter(home -> !hasFolderOf(candidates.before, home)
                        && sources.stream().anyMatch(home.side()::mayAlias))
                .collect(Collectors.groupingBy(Home::folder));
        List<Page> pages = doubted.isEmpty() ? List.of() : sourcePages();
        Set<String> without = new TreeSet<>(folders);
        return Futures.each(
                        doubted.entrySet(),
                        homes -> hadTwin(homes.getValue(), pages)
                                .thenAccept(had -> without.addAll(had ? Set.of(homes.getKey()) : Set.of())))
                .thenCompose(done -> owing.provedApart(session, owed, List.copyOf(without), pages, relied))
                .thenCombine(
                        lostInto(owing, owed),
                        (found, lost) ->
                                new HomeProofs.AtHomes(Maps.filterKeys(found.byId(), id -> !lost.contains(id))));
    }

    /** The ids of the obligations with an accepted loss whose own files are among these sources. Their homes lack what those hold. */
    private CompletableFuture<Set<String>> lostInto(Owing owing, List<Obligation> owed) {
        Set<String> ids = new TreeSet<>();
        return Futures.each(owed.stream().filter(owing.withLosses()::contains).toList(), release -> {
                    Decision.Source released = requireNonNull(release.basis()).source();
                    var task = new CustodyTask.Recognize(
                            released.pages(), List.of(), filesOf(sourcePages()), CustodyTask.Recognize.By.CONTENT);
                    // Another job may read other columns of a table, or files that were rewritten.
                    boolean samePath = !release.job().equals(candidates.session.job.name())
                            && shards.stream()
                                    .anyMatch(shard -> Objects.equals(
                                            released.export().path(),
                                            candidates.export(shard).path()));
                    return (samePath ? completedFuture(true) : findsAny(task))
                            .thenAccept(shared -> ids.addAll(shared ? Set.of(release.id()) : Set.of()));
                })
                .thenApply(done -> ids);
    }

    private List<Page> sourcePages() {
        return shards.stream()
                .flatMap(shard -> candidates.basis(shard).source().pages().stream())
                .toList();
    }

    /** Files that are unchanged since their last proof are not read, so their manifests have to tell. */
    private CompletableFuture<Boolean> hadTwin(List<Home> homes, List<Page> pages) {
        List<String> nodes = homes.stream()
                .flatMap(home -> Stream.ofNullable(home.node()))
                .distinct()
                .toList();
        return findsAny(new CustodyTask.Recognize(List.of(), nodes, filesOf(pages), CustodyTask.Recognize.By.CONTENT));
    }

    /** True also if a manifest is lost. */
    private CompletableFuture<Boolean> findsAny(CustodyTask.Recognize task) {
        return TaskFailures.ifLost(
                candidates.session.run(task).thenApply(found -> !found.paths().isEmpty()), () -> completedFuture(true));
    }

    private List<Task.Files> filesOf(List<Page> pages) {
        return pages.stream()
                .map(page -> new Task.Files(new Chunk(shards.getFirst(), page.span(), 0), page.sha256(), null))
                .toList();
    }

    /** Whether the tests of the job's own archive cover the home's top folder. Without a place, only the same profile leads there. */
    static boolean hasFolderOf(JobState job, Home home) {
        Home own = job.home(null);
        Overlap overlap = Overlap.of(home.side(), own.side());
        return overlap == Overlap.SAME
                || (overlap == Overlap.UNKNOWN
                        && home.folder().equals(own.folder())
                        && Objects.equals(
                                home.settings().profile(), own.settings().profile()));
    }
}
