package shardproof.control.custody.release;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.rules.ReleaseRule;
import shardproof.task.ProbeTask;

/**
 * Finds whether the archive will last: it makes a local one durable, and asks a store what it means to delete. A date that the
 * store gives stops a certificate too, but only a check or a release needs evidence that there is none.
 */
final class StorageStep {
    private final Candidates candidates;
    private final Session session;
    private final Map<Integer, ReleaseRule.Expiring> expiring = new HashMap<>();
    private @Nullable String fuseMount;

    StorageStep(Candidates candidates) {
        this.candidates = candidates;
        session = candidates.session;
    }

    CompletableFuture<?> inspect() {
        if (candidates.shards().isEmpty()) {
            return Futures.done();
        }
        Map<String, List<Integer>> byNode = candidates.shards().stream()
                .collect(Collectors.groupingBy(
                        shard -> candidates.basis(shard).archiveNode(), TreeMap::new, Collectors.toList()));
        return CompletableFuture.allOf(
                candidates.objectIfFailed(candidates.shards(), makeDurable()),
                Futures.each(byNode.values(), shards -> candidates.objectIfFailed(shards, askExpiry(shards))));
    }

    ReleaseRule.Storage facts(int shard) {
        LocalDate today = LocalDate.ofInstant(session.environment.clock().instant(), ZoneOffset.UTC);
        return new ReleaseRule.Storage(fuseMount, expiring.get(shard), session.job.keptUntil(), today);
    }

    private CompletableFuture<?> makeDurable() {
        return candidates.request.certificateOnly()
                ? Futures.done()
                : session.run(new ProbeTask.Identify(List.of(), true))
                        .thenAccept(found -> fuseMount = found.fuseMount());
    }

    private CompletableFuture<?> askExpiry(List<Integer> shards) {
        return new ArchiveExpiry(session, candidates.caller)
                .ask(candidates.basis(shards.getFirst()), shards, !candidates.request.certificateOnly())
                .thenAccept(expiring::putAll);
    }
}
