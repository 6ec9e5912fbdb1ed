package shardproof.control.custody.release;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.rules.StoreRule;
import shardproof.task.ProbeTask;

/**
 * The facts for the {@link StoreRule}, for verdicts and for the gate.
 *
 * @param twins by shard, an archive file with the bytes of one of its source files, where that matters
 */
public record StoreEvidence(StoreRule rule, Map<Integer, String> twins) {
    /** Each search passes over the archive's manifest once. */
    private static final long GROUP_FILES = 250_000;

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
                files += pages.stream().mapToLong(page -> page.span().files()).sum();
            }
        }
        Map<Integer, String> twins = new HashMap<>();
        return Futures.each(groups.values(), group -> {
                    List<String> nodes = group.keySet().stream()
                            .map(nodesOf)
                            .flatMap(List::stream)
                            .distinct()
                            .toList();
                    return session.run(new ProbeTask.FindTwins(group, nodes, servedOnly))
                            .thenAccept(found -> twins.putAll(found.paths()));
                })
                .thenApply(done -> twins);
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
