package shardproof.control.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.manifest.Page;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.LastCopyRule;
import shardproof.rules.custody.LastCopyRule.Owed;
import shardproof.rules.custody.Obligation;

/**
 * When a home is itself released as a source, its obligations move to the new archive if they are proved there. They move
 * to one that is kept for a shorter time than they are owed only under a waiver.
 */
final class HomeMoves {
    private final Candidates candidates;
    private final Session session;
    private final Set<String> searched = new HashSet<>();
    private final Map<String, Home> found = new TreeMap<>();

    /** The searches so far. They run in turn, so that none repeats another's reads. */
    private CompletableFuture<?> searches = Futures.done();

    HomeMoves(Candidates candidates) {
        this.candidates = candidates;
        session = candidates.session;
    }

    /** The new homes, by id, of those obligations whose homes these shards' sources overlap. */
    CompletableFuture<Map<String, Home>> ofRelease(Owing owing, Collection<Integer> shards) {
        Map<Obligation, List<Home>> open = Maps.transformValues(owing.open(), homes -> List.of(homes.getFirst()));
        Set<String> leaving = new HashSet<>();
        boolean waived = candidates.request.waive() != null
                || shards.stream()
                        .map(candidates::certificate)
                        .anyMatch(session.state().custody()::isWaived);
        return Futures.each(
                        shards.stream().map(candidates::export).distinct().toList(),
                        export -> overlapped(export, shards, open.values()).thenCompose(folders -> {
                            LastCopyRule rule = LastCopyRule.of(session.job, export.settings());
                            List<Owed> owed = open.keySet().stream()
                                    .filter(each -> folders.contains(each.home().folder()))
                                    .map(each -> new Owed(each, List.of(each.home()), true, owing.lifetime(each)))
                                    .filter(each -> waived || rule.keepsLongEnough(each))
                                    .toList();
                            owed.forEach(each -> leaving.addAll(owing.lineage(each.obligation())));
                            return find(owing, rule, owed);
                        }))
                .thenApply(done -> Maps.filterKeys(found, leaving::contains));
    }

    /** The homes' top folders that these shards' files may lie in. One that only lies beside their folders stays a home. */
    private CompletableFuture<Set<String>> overlapped(
            Job.Source export, Collection<Integer> shards, Collection<List<Home>> homes) {
        String top = Locations.topFolder(requireNonNull(export.path()));
        List<Page> pages = shards.stream()
                .flatMap(shard -> candidates.basis(shard).source().pages().stream())
                .toList();
        return Owing.overlapping(session, top, homes)
                .thenApply(folders -> Set.copyOf(Sets.filter(
                        folders,
                        home -> !Locations.overlap(top, home)
                                || pages.stream().anyMatch(page -> page.span().mayHoldFilesOf(home)))));
    }

    /** Looks for obligations in the job's archive, and completes with the homes of all that have been found there. */
    CompletableFuture<Map<String, Home>> find(Owing owing, LastCopyRule rule, List<Owed> owed) {
        Home archive = session.state().home(null);
        Map<Home, List<Obligation>> byHome = owed.stream()
                .filter(each -> searched.add(each.obligation().id()))
                .collect(Collectors.groupingBy(
                        each -> rule.newHome(each, archive),
                        LinkedHashMap::new,
                        Collectors.mapping(Owed::obligation, Collectors.toList())));
        byHome.forEach((home, obligations) -> searches = searches.thenCompose(
                done -> owing.provedAt(session, home, obligations).thenAccept(found::putAll)));
        return searches.thenApply(done -> found);
    }
}
