package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.custody.proof.HomeProofs;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.manifest.Page;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.LastCopyRule;
import shardproof.rules.custody.LastCopyRule.Owed;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Risk;
import shardproof.rules.custody.Waivers;
import shardproof.rules.custody.Whereabouts;

/**
 * When a home is itself released as a source, its obligations move to the new archive. Rows decide that, and not paths:
 * they must be proved there, and no longer at their home without that source. They move
 * to an archive that is kept for a shorter time than they are owed only under a waiver. A look that fails stops the release, since
 * nothing would make the move later.
 */
final class HomeMoves {
    private final Candidates candidates;
    private final Session session;
    private final Set<String> searched = new HashSet<>();
    private final Map<String, Home> found = new TreeMap<>();

    private final Map<String, Whereabouts> notFound = new HashMap<>();
    private final Table<String, List<String>, Whereabouts> staysAtHome = HashBasedTable.create();

    /** The searches so far. They run in turn, so that none repeats another's reads. */
    private CompletableFuture<?> searches = Futures.done();

    HomeMoves(Candidates candidates) {
        this.candidates = candidates;
        session = candidates.session;
    }

    /** Has the next search look again for what these tests concern. */
    void forget(Premises.Due due) {
        searched.removeAll(due.records());
        found.keySet().removeAll(due.records());
        notFound.keySet().removeAll(due.records());
        staysAtHome.rowKeySet().removeAll(Sets.union(due.records(), due.homes()));
    }

    boolean reliesOnHomeOf(String id) {
        return staysAtHome.row(id).values().stream().anyMatch(Whereabouts.Found.class::isInstance);
    }

    /** The new homes, by id, of the obligations that a release of these shards moves. */
    CompletableFuture<Map<String, Home>> ofRelease(Owing owing, Collection<Integer> shards) {
        Waivers waivers = session.state().custody().waivers();
        List<Predicate<String>> named = shards.stream()
                .map(candidates::certificate)
                .map(waivers::namedFor)
                .toList();
        Set<String> waivedNow = shards.stream()
                .flatMap(shard -> candidates.waiver.answered(shard).stream())
                .flatMap(risk -> risk.obligations().stream())
                .map(Obligation::id)
                .collect(Collectors.toSet());
        Predicate<Obligation> waived =
                owed -> waivedNow.contains(owed.id()) || named.stream().anyMatch(ids -> ids.test(owed.id()));
        List<Page> pages = shards.stream()
                .flatMap(shard -> candidates.basis(shard).source().pages().stream())
                .toList();
        return Futures.each(
                        shards.stream().map(candidates::export).distinct().toList(),
                        export -> leaving(owing, export, pages, waived, shards))
                .thenApply(leaving -> {
                    Set<String> ids = leaving.stream()
                            .flatMap(List::stream)
                            .flatMap(owed -> owing.lineage(owed).stream())
                            .collect(Collectors.toSet());
                    return Maps.filterKeys(found, ids::contains);
                });
    }

    private CompletableFuture<List<Obligation>> leaving(
            Owing owing,
            Job.Source export,
            List<Page> pages,
            Predicate<Obligation> waived,
            Collection<Integer> shards) {
        Map<Obligation, List<Home>> open = Maps.toMap(owing.open().keySet(), owing::ownHomes);
        String source = Locations.topFolder(requireNonNull(export.path()));
        LastCopyRule rule = LastCopyRule.of(session.job, export.settings());
        return Owing.overlapping(session, source, open.values()).thenCompose(overlapping -> {
            // A home below the source's top folder may lie beside all of its files.
            Set<String> folders = Set.copyOf(Sets.filter(
                    overlapping,
                    home -> !Locations.overlap(source, home)
                            || pages.stream().anyMatch(page -> page.span().mayHoldFilesOf(home))));
            List<Owed> owed = open.keySet().stream()
                    .map(each -> new Owed(each, owing.ownHomes(each), owing.lifetime(each)))
                    .filter(each -> each.homes().stream()
                            .anyMatch(home -> folders.contains(home.folder())
                                    && !pages.stream().allMatch(page -> home.skips(folderOf(page)))))
                    .filter(each -> rule.keepsLongEnough(each) || waived.test(each.obligation()))
                    .toList();
            List<String> without = Owing.foldersOf(source, folders);
            return find(owing, rule, owed).thenCompose(here -> {
                owed.forEach(each ->
                        stopIfUnknown(shards, each.obligation(), here.others().of(each.obligation())));
                List<Obligation> copied = owed.stream()
                        .map(Owed::obligation)
                        .filter(each -> here.homes().containsKey(each.id()))
                        .toList();
                return notAtHome(owing, copied, without).thenApply(leaving -> {
                    leaving.forEach(
                            each -> stopIfUnknown(shards, each, requireNonNull(staysAtHome.get(each.id(), without))));
                    return leaving;
                });
            });
        });
    }

    /** Only a waiver gets a release past a look that will never succeed. */
    private void stopIfUnknown(Collection<Integer> shards, Obligation owed, Whereabouts presence) {
        if (presence instanceof Whereabouts.Unknown unknown) {
            var risk = new Risk(Risk.Kind.LAST_COPY, owed.job(), List.of(owed), List.of(), unknown.refusal(owed));
            Waivers waivers = session.state().custody().waivers();
            shards.stream()
                    .filter(shard -> !waivers.cover(candidates.certificate(shard), risk))
                    .forEach(shard -> candidates.waiver.add(shard, risk));
        }
    }

    /** The deepest folder that holds all of a page's files. */
    private static String folderOf(Page page) {
        return Layout.folderOf(
                Strings.commonPrefix(page.span().first(), page.span().last()));
    }

    /** Those that their homes no longer hold without these folders. Each is looked for once. */
    private CompletableFuture<List<Obligation>> notAtHome(Owing owing, List<Obligation> copied, List<String> without) {
        List<Obligation> unknown = copied.stream()
                .filter(each -> !staysAtHome.contains(each.id(), without))
                .toList();
        // An heir may still name a copy that its obligation has left, and no audit reads that one.
        Map<Obligation, List<Home>> homes = owing.open();
        Set<String> own = unknown.stream()
                .flatMap(each -> owing.ownHomes(each).stream())
                .map(Home::folder)
                .collect(Collectors.toSet());
        Stream<String> left = unknown.stream()
                .flatMap(each -> homes.getOrDefault(each, List.of()).stream())
                .map(Home::folder)
                .distinct()
                .filter(folder -> own.stream().noneMatch(home -> Locations.overlap(home, folder)));
        var proofs = owing.provedApart(
                session, unknown, Stream.concat(without.stream(), left).toList(), List.of(), _ -> true);
        return (unknown.isEmpty() ? proofs : candidates.dossier.askingStores(proofs)).thenApply(proved -> {
            unknown.forEach(each -> staysAtHome.put(each.id(), without, proved.of(each)));
            return copied.stream()
                    .filter(each -> !(staysAtHome.get(each.id(), without) instanceof Whereabouts.Found))
                    .toList();
        });
    }

    /** Looks for obligations in the job's archive, and completes with the homes of all that have been found there. */
    CompletableFuture<HomeProofs.NewHomes> find(Owing owing, LastCopyRule rule, List<Owed> owed) {
        Home archive = session.state().home(null);
        Map<Home, List<Obligation>> byHome = owed.stream()
                .filter(each -> searched.add(each.obligation().id()))
                .collect(Collectors.groupingBy(
                        each -> rule.newHome(each, archive),
                        LinkedHashMap::new,
                        Collectors.mapping(Owed::obligation, Collectors.toList())));
        byHome.forEach((home, obligations) -> searches = searches.thenCompose(done -> candidates
                .dossier
                .askingStores(owing.provedAt(session, home, obligations))
                .thenAccept(here -> {
                    found.putAll(here.homes());
                    notFound.putAll(here.others().byId());
                })));
        return searches.thenApply(done -> new HomeProofs.NewHomes(found, new HomeProofs.AtHomes(notFound)));
    }
}
