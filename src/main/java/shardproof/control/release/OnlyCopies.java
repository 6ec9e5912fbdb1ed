package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailedException;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.rules.ChainRule;
import shardproof.rules.Clearance;
import shardproof.rules.ClearedFileRule;
import shardproof.rules.Decision;
import shardproof.store.Stores;
import shardproof.task.Chunk;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.task.Task.Recognize.By;

/**
 * Holds the files of the verdicts at the gate against each other, and against every {@link Clearance} in the ledger.
 * Files are known by their content and identity, since any path can be renamed or mounted twice. A step that fails
 * fails the whole, unless it met a lost manifest, which the rules judge.
 *
 * @param bases of the shards whose sources are to go
 */
record OnlyCopies(Session session, Map<Integer, Decision.Basis> bases) {
    /** By shard, why its source may be the last copy of some rows or of a column. */
    CompletableFuture<ListMultimap<Integer, Refusal>> objections(List<JobState> jobs) {
        ListMultimap<Integer, Refusal> found = ArrayListMultimap.create();
        List<CompletableFuture<?>> steps = new ArrayList<>();
        Map<SideSettings, List<Integer>> bySettings = bases.keySet().stream()
                .collect(Collectors.groupingBy(
                        shard -> source(shard).export().settings(), LinkedHashMap::new, Collectors.toList()));
        for (JobState job : jobs) {
            for (Clearance earlier : ArchiveFolder.clearances(job)) {
                steps.add(clearedFiles(new ClearedFileRule(session.job, earlier), job)
                        .thenAccept(refusal ->
                                bases.keySet().forEach(shard -> refusal.ifPresent(each -> found.put(shard, each)))));
                bySettings.forEach((settings, shards) -> {
                    ChainRule rule = new ChainRule(session.job, settings, earlier);
                    if (rule.needsFinding()) {
                        steps.add(find(earlier, shards)
                                .thenApply(finding -> Optional.ofNullable(rule.refusal(finding)))
                                .thenAccept(refusal ->
                                        shards.forEach(shard -> refusal.ifPresent(each -> found.put(shard, each)))));
                    }
                });
            }
        }
        return Futures.each(steps, step -> step.thenRun(() -> {})).thenApply(done -> found);
    }

    /** Why the archive is taken for the source itself, behind a network mount or an S3 gateway. */
    CompletableFuture<Optional<Refusal>> secondName() {
        boolean remoteArchive = Stores.isRemote(session.job.archivePath());
        Map<Boolean, List<Page>> byRemote = bases.keySet().stream()
                .flatMap(shard -> source(shard).pages().stream())
                .collect(Collectors.partitioningBy(
                        page -> Stores.isRemote(page.span().first())));
        CompletableFuture<List<String>> mounted = inArchive(
                        remoteArchive ? List.of() : requireNonNull(byRemote.get(false)), List.of(), By.LOCAL_VERSION)
                .thenApply(Result.Recognized::paths);
        // One file may be uploaded in the instant in which it was written.
        CompletableFuture<List<String>> served = inArchive(
                        requireNonNull(byRemote.get(!remoteArchive)), List.of(), By.SERVED_FILE)
                .thenApply(found -> found.all() ? found.paths() : List.of());
        return mounted.thenCombine(
                served,
                (first, second) -> Stream.concat(first.stream(), second.stream())
                        .findFirst()
                        .map(
                                path -> new Refusal(
                                        Code.SIDES_OVERLAP,
                                        path
                                                + ": has the content and the times of a source file, so it seems to be that file under"
                                                + " another name. If it is a copy, as in a snapshot, write the archive's files anew")));
    }

    private CompletableFuture<Optional<Refusal>> clearedFiles(ClearedFileRule rule, JobState owner) {
        if (!rule.needsSearch()) {
            return completedFuture(Optional.empty());
        }
        CompletableFuture<Optional<Refusal>> search = inArchive(
                        rule.pages(), rule.earlier().manifests(), By.SAME_FILE)
                .thenApply(found -> found.paths().stream().findFirst().map(rule::found));
        return ifLost(search, () -> {
            if (!rule.couldReadSource()) {
                return completedFuture(Optional.empty());
            }
            Instant lastListing = owner.comparedAt() == null
                    ? session.environment.clock().instant()
                    : Instant.parse(owner.comparedAt());
            return session.run(new Task.Recognize(
                            List.of(),
                            List.of(),
                            List.of(),
                            archiveNodes(),
                            By.SAME_FILE,
                            rule.earlier().madeBefore(lastListing)))
                    .thenApply(older -> Optional.ofNullable(rule.withoutManifest(older.paths())));
        });
    }

    private CompletableFuture<Result.Recognized> inArchive(List<Page> pages, List<String> manifests, By by) {
        return pages.isEmpty() && manifests.isEmpty()
                ? completedFuture(new Result.Recognized(List.of(), true))
                : session.run(new Task.Recognize(pages, manifests, List.of(), archiveNodes(), by, null));
    }

    private CompletableFuture<ChainRule.Finding> find(Clearance earlier, List<Integer> shards) {
        List<String> archives =
                earlier.archivePaths().stream().map(Locations::topFolder).toList();
        List<String> folders = shards.stream()
                .flatMap(shard -> Stream.ofNullable(source(shard).export().path()))
                .map(Locations::topFolder)
                .distinct()
                .toList();
        if (folders.stream()
                .anyMatch(folder -> archives.stream().anyMatch(archive -> Locations.overlap(folder, archive)))) {
            return completedFuture(ChainRule.Finding.SAME);
        }
        return Futures.each(folders, folder -> session.run(new Task.Identify(archives, false, folder)))
                .thenCompose(identities ->
                        identities.stream().anyMatch(each -> !each.overlapping().isEmpty())
                                ? completedFuture(ChainRule.Finding.SAME)
                                : ifLost(
                                        findByContent(earlier, shards),
                                        () -> completedFuture(ChainRule.Finding.MANIFEST_LOST)));
    }

    private CompletableFuture<ChainRule.Finding> findByContent(Clearance earlier, List<Integer> shards) {
        // The earlier source itself is no archive, even if it was copied there byte for byte.
        Set<String> earlierSource =
                earlier.pages().stream().map(page -> page.span().id()).collect(Collectors.toSet());
        List<Task.Files> files = shards.stream()
                .flatMap(shard -> source(shard).pages().stream()
                        .filter(page -> !earlierSource.contains(page.span().id()))
                        .map(page -> new Task.Files(new Chunk(shard, page.span(), 0), page.sha256(), null)))
                .toList();
        if (files.isEmpty()) {
            return completedFuture(ChainRule.Finding.ELSEWHERE);
        }
        Job other = earlier.job();
        return session.run(new Task.Recognize(List.of(), earlier.archiveNodes(), files, By.CONTENT))
                .thenCompose(found -> found.paths().isEmpty()
                        ? ArchiveFolder.holdsNoFile(session, other, true)
                                .thenApply(empty -> empty ? ChainRule.Finding.VANISHED : ChainRule.Finding.ELSEWHERE)
                        : completedFuture(ChainRule.Finding.SAME));
    }

    static <T> CompletableFuture<T> ifLost(CompletableFuture<T> step, Supplier<CompletableFuture<T>> instead) {
        return step.exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost
                ? instead.get()
                : CompletableFuture.failedFuture(failure));
    }

    private List<String> archiveNodes() {
        return bases.values().stream()
                .map(Decision.Basis::archiveNode)
                .distinct()
                .toList();
    }

    private Decision.Source source(int shard) {
        return requireNonNull(bases.get(shard)).source();
    }
}
