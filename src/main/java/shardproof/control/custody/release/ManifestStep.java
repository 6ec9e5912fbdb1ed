package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ReleasedFingerprints;
import shardproof.control.scans.ReleasedShard;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.rules.Decision;

/** Finds whether the work store has the candidates' manifests, and fingerprints the files that are about to be released. */
final class ManifestStep {
    private final Candidates candidates;
    private final Session session;
    private final ManifestInspector evidence;
    private final Set<Integer> intact = new HashSet<>();

    ManifestStep(Candidates candidates) {
        this.candidates = candidates;
        session = candidates.session;
        evidence = new ManifestInspector(session);
    }

    /** A release may be repeated, with its certificate and check, after the work store has lost the pages of its source. */
    CompletableFuture<?> replaceLostPages() {
        List<Integer> repeated = candidates.shards().stream()
                .filter(shard -> candidates
                        .before
                        .shard(shard)
                        .hasReleased(candidates.standing(shard).source()))
                .toList();
        return Futures.each(repeated, shard -> {
            Decision.Basis basis = candidates.standing(shard);
            return evidence.lostOfSource(basis)
                    .thenCombine(
                            evidence.lostOfArchive(basis),
                            (source, archive) ->
                                    !source.isEmpty() && !source.contains(basis.manifest()) && archive.isEmpty())
                    .thenCompose(onlyPages -> onlyPages
                            ? new ReleasedFingerprints(session, shard, basis.source())
                                    .remainingPages()
                                    .thenAccept(left -> left.ifPresent(pages -> candidates.replacePages(shard, pages)))
                            : Futures.done());
        });
    }

    CompletableFuture<?> inspect() {
        return Futures.each(
                candidates.shards(),
                shard -> isWhole(shard)
                        .thenCompose(whole ->
                                whole && candidates.request.release() ? prepare(shard) : completedFuture(whole))
                        .thenAccept(ready -> {
                            if (ready) {
                                intact.add(shard);
                            }
                        }));
    }

    boolean isIntact(int shard) {
        return intact.contains(shard);
    }

    private CompletableFuture<Boolean> isWhole(int shard) {
        return candidates.hasReplacedPages(shard) ? completedFuture(true) : evidence.intact(candidates.basis(shard));
    }

    private CompletableFuture<Boolean> prepare(int shard) {
        return TaskFailures.ifLost(
                ReleasedShard.prepare(
                                session,
                                shard,
                                candidates.standing(shard).source(),
                                candidates.request.claims().size())
                        .thenApply(done -> true),
                () -> completedFuture(false));
    }
}
