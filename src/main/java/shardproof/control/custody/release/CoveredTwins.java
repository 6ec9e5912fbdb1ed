package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.AliasRule;
import shardproof.rules.custody.Obligation;
import shardproof.task.Result;

/**
 * Searches an archive for identical copies of the files that some obligations cover. Only their manifests have those files' checksums,
 * so a lost one refuses as an identical copy would, unless something else shows that the archive cannot be those files.
 *
 * @param original what a refusal calls the covered file
 * @param needingManifests leaves out the obligations whose manifests may be lost
 */
record CoveredTwins(
        Session session,
        AliasRule rule,
        String original,
        Function<List<Obligation>, CompletableFuture<List<Obligation>>> needingManifests) {
    /** By the keys of {@code covering}, why the files of that key's archive nodes do not count. */
    CompletableFuture<Map<Integer, Refusal>> find(
            Map<Integer, List<Obligation>> covering, Function<Integer, List<String>> nodesOf) {
        Map<Integer, Refusal> refusals = new HashMap<>();
        return TaskFailures.ifLost(
                search(covering, nodesOf),
                () -> Futures.each(
                                covering.entrySet(),
                                each -> searchAlone(each.getKey(), each.getValue(), nodesOf)
                                        .thenAccept(refusals::putAll))
                        .thenApply(done -> refusals));
    }

    /** Whether the last listing of the source showed none of its files. An archive that has outlasted them is not those files. */
    static boolean isDeleted(@Nullable JobState owner, Obligation owed) {
        Obligation.Cover cover = owed.cover();
        return owner != null
                && cover != null
                && owed.shard() >= 0
                && owed.shard() < owner.job().shardCount()
                && Objects.equals(
                        cover.export().path(),
                        owner.job().sources().get(owed.shard()).path())
                && Long.valueOf(0).equals(owner.shard(owed.shard()).dataFiles());
    }

    /** It still fails if a node of the archive is lost, which its caller can make again. */
    private CompletableFuture<Map<Integer, Refusal>> searchAlone(
            int key, List<Obligation> covering, Function<Integer, List<String>> nodesOf) {
        return needingManifests
                .apply(covering.stream().filter(rule::couldRead).toList())
                .thenCompose(doubted -> searchDoubted(key, doubted, nodesOf));
    }

    private CompletableFuture<Map<Integer, Refusal>> searchDoubted(
            int key, List<Obligation> doubted, Function<Integer, List<String>> nodesOf) {
        return search(Map.of(key, doubted), nodesOf).exceptionallyCompose(failure -> {
            List<String> lost =
                    TaskFailedException.of(failure) instanceof Result.Lost trouble ? trouble.names() : List.of();
            return doubted.stream()
                    .filter(owed ->
                            pagesOf(List.of(owed)).stream().map(Page::sha256).anyMatch(lost::contains))
                    .findFirst()
                    .map(owed -> CompletableFuture.completedFuture(Map.of(key, AliasRule.withoutManifest(owed))))
                    .orElseGet(() -> CompletableFuture.failedFuture(failure));
        });
    }

    private CompletableFuture<Map<Integer, Refusal>> search(
            Map<Integer, List<Obligation>> covering, Function<Integer, List<String>> nodesOf) {
        boolean servedOnly = rule.stores().assumesCopies();
        return StoreEvidence.findTwins(
                        session, Maps.transformValues(covering, CoveredTwins::pagesOf), nodesOf, servedOnly)
                .thenApply(twins -> Maps.transformValues(
                        twins,
                        twin -> servedOnly
                                ? StoreRule.servedTwinOf(original, twin)
                                : rule.stores().twinOf(original, twin)));
    }

    private static List<Page> pagesOf(List<Obligation> covering) {
        return covering.stream()
                .flatMap(owed -> requireNonNull(requireNonNull(owed.cover()).pages()).stream())
                .distinct()
                .toList();
    }
}
