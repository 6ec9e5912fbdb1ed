package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.ShardComparison;
import shardproof.job.FileRole;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.rules.Release;
import shardproof.rules.Rereading;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ProofSums;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/** Runs the tasks about the source files that no release covers. They cost what those files hold, and not what the archive does. */
record LaterFiles(ScanStage sides) {
    /** A search reads few files, but opens each shard's keys. So it has so many times fewer tasks than a second read. */
    private static final int COARSER = 16;

    /** A compared shard, and the digest of its later rows. */
    record Rows(ShardComparison found, Digest later) {
        /** A search goes by the files' records, which nothing has vouched for until they add up to this. */
        Digest archive() {
            return found.facts().comparison().archive();
        }
    }

    CompletableFuture<CompareResult.Later> sum(ShardComparison found) {
        return sumBeside(found, releasedPages(found));
    }

    /** The same for the files that no open obligation covers, be it a certificate or a check. */
    CompletableFuture<CompareResult.Later> sumUncovered(ShardComparison found) {
        return sumBeside(
                found,
                sides.listing().state().custody().open(found.shard()).stream()
                        .flatMap(each -> Stream.ofNullable(each.basis()))
                        .flatMap(basis -> basis.source().pages().stream())
                        .toList());
    }

    private CompletableFuture<CompareResult.Later> sumBeside(ShardComparison found, List<Page> covered) {
        ScanStage.Scans scans = found.source().scans();
        if (pagesBeside(scans, covered).isEmpty()) {
            return completedFuture(
                    new CompareResult.Later(found.facts().comparison().source(), scans.index()));
        }
        Session session = sides.session();
        return sum(tasksOf(found, covered).stream()
                .map(task -> session.scans.watchSecondRead(found.shard(), session.run(task)))
                .toList());
    }

    /** For each shard, whether the archive's rows with its later keys are just its later rows. The shards share one search. */
    Map<Integer, CompletableFuture<Boolean>> haveNewKeys(List<Rows> shards, ScanStage.Archive archive) {
        Map<Integer, List<Ref>> keys = new TreeMap<>();
        Map<Integer, CompletableFuture<Void>> listed = new TreeMap<>();
        for (Rows each : shards) {
            // A shard whose keys are left out finds no row, and so passes only if it has no later one.
            listed.put(
                    each.found().shard(),
                    each.later().count() == 0
                            ? Futures.done()
                            : list(each).thenAccept(read -> {
                                if (read.rows().equals(each.later())) {
                                    keys.put(each.found().shard(), read.index());
                                }
                            }));
        }
        CompletableFuture<CompareResult.Searched> search = Futures.each(
                        listed.values(), each -> each.exceptionally(failure -> null))
                .thenCompose(ended -> find(keys, archive));
        Map<Integer, CompletableFuture<Boolean>> answers = new TreeMap<>();
        for (Rows each : shards) {
            int shard = each.found().shard();
            answers.put(
                    shard,
                    requireNonNull(listed.get(shard))
                            .thenCompose(done -> search)
                            .thenApply(sums -> sums.found().give(shard, each.later())
                                    && (each.later().count() == 0 || sums.all().give(shard, each.archive()))));
        }
        return answers;
    }

    private CompletableFuture<CompareResult.Later> list(Rows rows) {
        List<CompareTask.SumLater> parts = tasksOf(rows.found(), releasedPages(rows.found()));
        long each = Math.ceilDiv(rows.later().count(), parts.size());
        return sum(parts.stream()
                .map(part -> read(rows.found().shard(), new CompareTask.ListLater(part, each), part))
                .toList());
    }

    private CompletableFuture<CompareResult.Searched> find(Map<Integer, List<Ref>> keys, ScanStage.Archive archive) {
        String keysId = Json.sha256(keys);
        List<ScanStage.Scans> batches = keys.isEmpty()
                ? List.of()
                : archive.scans().batches(COARSER * sides.listing().bytes());
        return sides.failures()
                .all(batches.stream()
                        .map(batch -> read(
                                FileRole.ARCHIVE,
                                new CompareTask.FindLater(batch.stored(), keys),
                                List.of(batch.stored(), keysId)))
                        .toList())
                .thenApply(parts -> new CompareResult.Searched(
                        ProofSums.of(Lists.transform(parts, CompareResult.Searched::found)),
                        ProofSums.of(Lists.transform(parts, CompareResult.Searched::all))));
    }

    private <R extends Result> CompletableFuture<R> read(int owner, Task.Kept<R> task, Object identity) {
        return sides.session().scans.watchSecondRead(owner, sides.session().run(owner, task, identity));
    }

    private CompletableFuture<CompareResult.Later> sum(List<CompletableFuture<CompareResult.Later>> parts) {
        return sides.failures()
                .all(parts)
                .thenApply(all -> all.stream().reduce(CompareResult.Later.NONE, CompareResult.Later::plus));
    }

    private List<CompareTask.SumLater> tasksOf(ShardComparison found, List<Page> covered) {
        List<String> unread = releasesOf(found).stream()
                .flatMap(release -> Rereading.unreadInFolders(release, sides.session().job).stream())
                .distinct()
                .toList();
        return found.source().scans().batches(sides.listing().bytes()).stream()
                .map(batch ->
                        new CompareTask.SumLater(found.shard(), batch.stored(), pagesBeside(batch, covered), unread))
                .toList();
    }

    private List<Release> releasesOf(ShardComparison found) {
        return TopUpRule.covering(sides.listing().state().shard(found.shard()));
    }

    private List<Page> releasedPages(ShardComparison found) {
        return releasesOf(found).stream()
                .flatMap(release -> release.source().pages().stream())
                .toList();
    }

    /** The covered pages that may list a file of the scans, which are in the order of their paths. */
    private static List<Page> pagesBeside(ScanStage.Scans scans, List<Page> covered) {
        List<Page> own = scans.pages();
        if (own.isEmpty()) {
            return List.of();
        }
        Span all = new Span(
                "", 0, own.getFirst().span().first(), own.getLast().span().last());
        return covered.stream()
                .filter(page -> page.span().mayOverlap(all))
                .distinct()
                .toList();
    }
}
