package shardproof.control.custody.release;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.rules.StoreRule;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.workstore.Ref;

/**
 * The facts for the {@link StoreRule}, for verdicts and for the gate.
 *
 * @param twins by shard, an archive file with the bytes of one of its source files, where that matters
 */
public record StoreEvidence(StoreRule rule, Map<Integer, String> twins) {
    /** About as many as one search holds in memory. Each passes over the archive's manifest, or over its screens. */
    private static final long GROUP_FILES = 80_000;

    /** One task abridges so many in about a second. */
    private static final int FILES_PER_SCREEN = 100_000;

    private static final int LEAST_SCREENS = 8;
    private static final int MOST_SCREENS = 128;

    /** Reads only manifests, and those only if the places leave twins in doubt. */
    public static CompletableFuture<StoreEvidence> gather(Session session, Map<Integer, Decision.Basis> bases) {
        StoreRule rule = new StoreRule(session.job, session.places::of);
        boolean servedOnly = bases.keySet().stream().anyMatch(rule::timesMatter);
        Map<Integer, List<Page>> pages = Maps.transformValues(
                Maps.filterKeys(bases, servedOnly ? rule::timesMatter : rule::twinsMatter),
                basis -> basis.source().pages());
        return findTwins(
                        session,
                        pages,
                        shard ->
                                List.of(Objects.requireNonNull(bases.get(shard)).archiveNode()),
                        servedOnly)
                .thenApply(twins -> new StoreEvidence(rule, twins));
    }

    /** By shard, a file of its archive's nodes that has the bytes of one in its pages. */
    static CompletableFuture<Map<Integer, String>> findTwins(
            Session session,
            Map<Integer, List<Page>> pagesByShard,
            Function<Integer, List<String>> nodesOf,
            boolean servedOnly) {
        SortedMap<Long, SortedMap<Integer, List<Page>>> groups = new TreeMap<>();
        long files = 0;
        for (var entry : new TreeMap<>(pagesByShard).entrySet()) {
            List<Page> pages = entry.getValue();
            if (!pages.isEmpty()) {
                groups.computeIfAbsent(files / GROUP_FILES, _ -> new TreeMap<>())
                        .put(entry.getKey(), pages);
                files += files(pages);
            }
        }
        ListMultimap<List<String>, SortedMap<Integer, List<Page>>> byNodes = Multimaps.index(
                groups.values(),
                group -> group.keySet().stream()
                        .map(nodesOf)
                        .flatMap(List::stream)
                        .distinct()
                        .toList());
        Map<Integer, String> twins = new HashMap<>();
        return Futures.each(
                        byNodes.keySet(),
                        nodes -> screens(session, nodes, byNodes.get(nodes))
                                .thenCompose(screens -> Futures.each(
                                        byNodes.get(nodes),
                                        group -> session.run(new ProbeTask.FindTwins(group, nodes, servedOnly, screens))
                                                .thenAccept(found -> twins.putAll(found.paths())))))
                .thenApply(done -> twins);
    }

    /** None if one pass over the archive will do. The source's files stand in for the archive's, whose number is not known here. */
    private static CompletableFuture<List<Ref>> screens(
            Session session, List<String> nodes, List<SortedMap<Integer, List<Page>>> groups) {
        long files = groups.stream()
                .flatMap(group -> group.values().stream())
                .mapToLong(StoreEvidence::files)
                .sum();
        int parts = files <= GROUP_FILES ? 0 : Math.clamp(files / FILES_PER_SCREEN, LEAST_SCREENS, MOST_SCREENS);
        return Futures.each(
                IntStream.range(0, parts).boxed().toList(),
                part -> session.run(new ProbeTask.ScreenContents(nodes, part, parts))
                        .thenApply(ProbeResult.Screen::object));
    }

    private static long files(List<Page> pages) {
        return pages.stream().mapToLong(page -> page.span().files()).sum();
    }

    /** Why the shard may not be VERIFIED; null if it may. */
    public @Nullable Refusal ofVerdict(int shard) {
        Refusal served = rule.ofServedTwin(shard, twins.get(shard));
        return served != null ? served : rule.ofVerdict(shard, twins.get(shard), !twins.isEmpty());
    }

    /** Why the shard's source may not be deleted; null if it may. One that is released already needs no count. */
    @Nullable
    Refusal ofDeletion(int shard, boolean released) {
        Refusal sides = released ? ofTwin(shard) : ofVerdict(shard);
        return sides != null ? sides : rule.ofExpiry(!twins.isEmpty());
    }

    private @Nullable Refusal ofTwin(int shard) {
        String twin = twins.get(shard);
        return rule.timesMatter(shard) ? rule.ofServedTwin(shard, twin) : rule.ofTwin(shard, twin);
    }
}
