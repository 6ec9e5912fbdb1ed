package shardproof.control.custody.release;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.rules.ClearedFileRule;
import shardproof.rules.custody.Obligation;
import shardproof.task.CustodyTask;

/**
 * Searches the candidates' archive for the source files that obligations cover. A file is known by its path or its
 * identity, since any folder can be renamed or mounted twice.
 */
record ClearedFileStep(Candidates candidates) {
    CompletableFuture<?> inspect(Collection<Obligation> obligations) {
        return Futures.each(ClearedFileRule.of(candidates.session.job, obligations), this::search)
                .thenCompose(done -> new ClearedTwins(candidates.session).find(obligations, candidates.archiveNodes()))
                .thenAccept(twin -> twin.ifPresent(candidates::objectToAll));
    }

    private CompletableFuture<Void> search(ClearedFileRule rule) {
        if (rule.pages().isEmpty() && rule.manifestsOfOtherFiles().isEmpty()) {
            return Futures.done();
        }
        var task = new CustodyTask.Recognize(
                        rule.pages(),
                        rule.manifestsOfOtherFiles(),
                        List.of(),
                        candidates.archiveNodes(),
                        CustodyTask.Recognize.By.SAME_FILE,
                        null,
                        rule.manifests())
                .ofCovered();
        return TaskFailures.ifLost(
                candidates
                        .session
                        .run(task)
                        .thenAccept(found -> found.paths().stream()
                                .findFirst()
                                .ifPresent(path -> candidates.objectToAll(rule.found(path)))),
                () -> withoutManifest(rule));
    }

    private CompletableFuture<Void> withoutManifest(ClearedFileRule rule) {
        List<Integer> doubted =
                candidates.shards().stream().filter(rule::doubts).toList();
        if (doubted.isEmpty()) {
            return Futures.done();
        }
        Session session = candidates.session;
        var older = new CustodyTask.Recognize(
                List.of(),
                List.of(),
                List.of(),
                candidates.archiveNodes(),
                CustodyTask.Recognize.By.SAME_FILE,
                rule.madeBefore(session.environment.clock().instant()),
                List.of());
        return session.run(older)
                .thenAccept(found ->
                        doubted.forEach(shard -> candidates.object(shard, rule.withoutManifest(found.paths()))));
    }
}
