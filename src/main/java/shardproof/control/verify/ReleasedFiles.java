package shardproof.control.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.job.ListingRefusals;
import shardproof.ledger.VerdictCommand;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.Rereading;
import shardproof.rules.ShardState;
import shardproof.task.CustodyTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;
import shardproof.workstore.EvidenceStore;

/**
 * Reads the released source files that are still there, for {@link Rereading} to hold against their release. The scans
 * are kept ones, unless the reader has changed or a worker was revoked. They also restore lost manifest pages.
 */
record ReleasedFiles(ScanStage sides, int shard, Decision.Source released) {
    /**
     * What the files show.
     *
     * @param whole whether every released page has been made again
     * @param contradiction why the released digest cannot be taken for these files
     * @param doubt why they may yet contradict it, or may be an export that never finished
     */
    record Reading(
            boolean whole,
            @Nullable Refusal contradiction,
            @Nullable Refusal doubt) {}

    CompletableFuture<Reading> read(CompletableFuture<ScanStage.Archive> archive) {
        Session session = sides.session();
        ListingSnapshot listing = sides.listing();
        ShardState state = listing.state().shard(shard);
        List<Task.Files> left = listing.chunks().get(shard);
        boolean allThere = !left.isEmpty() && listing.digest(shard).equals(released.files());
        return Futures.each(left, files -> scan(session, files)).thenCompose(outcomes -> {
            var scans = new ScanStage.Scans(outcomes.stream()
                    .map(Outcome::scan)
                    .filter(Objects::nonNull)
                    .toList());
            boolean allRead = allThere && scans.all().size() == left.size();
            Optional<Refusal> unfinished = Optional.ofNullable(
                            listing.refusals().get(shard))
                    .filter(listed -> ListingRefusals.mayBeOfOwnExport(listed) && state.hasUnreadRelease())
                    .filter(listed -> allThere || ListingRefusals.namesStaging(listed));
            Refusal known = unfinished.filter(ListingRefusals::namesOwnBatch).orElse(first(outcomes, Outcome::fault));
            Refusal unread = listing.sourcesListed() || Long.valueOf(0).equals(state.dataFiles())
                    ? first(outcomes, Outcome::unread)
                    : new Refusal(Code.FILE_UNREADABLE, "the source could not be listed");
            Release release = Objects.requireNonNull(state.release());
            CompletableFuture<Optional<Refusal>> fault = known != null || allRead
                    ? completedFuture(Optional.ofNullable(known))
                    : faultOfRest(scans, release)
                            .thenCompose(
                                    found -> found.isPresent() ? completedFuture(found) : laterColumn(scans, release));
            CompletableFuture<Optional<Digest>> digest = allRead
                    ? digest(archive)
                            .thenCompose(rows -> remember(release, rows).thenApply(done -> Optional.of(rows)))
                    : completedFuture(Optional.empty());
            return otherContent(scans)
                    .thenCompose(changed -> fault.thenCombine(
                            digest,
                            (found, rows) -> new Rereading(found.orElse(null), unread, changed, rows.orElse(null))))
                    .thenApply(found -> new Reading(
                            scans.pages().equals(released.pages()),
                            found.contradiction(released, session.job.sources().get(shard)),
                            found.doubt() != null
                                    ? found.doubt()
                                    : unfinished.map(Rereading::mayBeOfRelease).orElse(null)));
        });
    }

    /** No digest can be made once a file is gone, so the ledger keeps what the last one showed. */
    private CompletableFuture<Void> remember(Release release, Digest rows) {
        Digest then = release.source().rows();
        boolean borneOut = rows.equals(then);
        return Boolean.valueOf(borneOut).equals(release.borneOut())
                ? Futures.done()
                : sides.session()
                        .commit(new VerdictCommand.Reread(sides.session().job.name(), shard, then, borneOut));
    }

    /** What the digest would show, if all files were there. */
    private CompletableFuture<Optional<Refusal>> faultOfRest(ScanStage.Scans scans, Release release) {
        Session session = sides.session();
        Refusal earlier = Rereading.earlierFinding(release, released);
        List<String> unread = Rereading.unreadInFolders(release, session.job);
        if (earlier != null || unread.isEmpty() || scans.all().isEmpty()) {
            return completedFuture(Optional.ofNullable(earlier));
        }
        EvidenceStore evidence = session.environment.evidence();
        var layout = new Layout(session.job);
        return sides.failures().watch(session.offLoop(() -> {
            for (Page page : scans.pages()) {
                byte[] entries = evidence.find(page.sha256())
                        .orElseThrow(() -> new TaskFailedException(new Result.Lost(List.of(page.sha256()))));
                for (FileEntry entry : FileEntry.parsePage(entries)) {
                    if (entry.isCovered()
                            && layout.classify(entry.file()) instanceof FileRole.Data file
                            && !Collections.disjoint(unread, file.pathValues().keySet())) {
                        return Optional.of(Refusal.at(
                                Code.RELEASED_TERMS_DIFFER,
                                entry.path(),
                                "a folder holds a column that the release did not compare"));
                    }
                }
            }
            return Optional.empty();
        }));
    }

    /** An earlier reader may have passed over a column without a word, so that no edit is refused for adding it. */
    private CompletableFuture<Optional<Refusal>> laterColumn(ScanStage.Scans scans, Release release) {
        Session session = sides.session();
        List<String> added = Rereading.addedSince(release, session.job);
        if (added.isEmpty() || scans.all().isEmpty() || released.export().readsDatabase()) {
            return completedFuture(Optional.empty());
        }
        var search =
                new CustodyTask.FindColumns(session.job.sources().get(shard).settings(), scans.pages(), added);
        return sides.failures()
                .watch(session.run(search))
                .thenApply(found -> found.names().stream()
                        .findFirst()
                        .map(path -> Refusal.at(
                                Code.RELEASED_TERMS_DIFFER, path, "holds a column that the release did not compare")));
    }

    /** A chunk that was not scanned has a fault in its files, or else could not be read. */
    private record Outcome(
            ScanResult.@Nullable Scanned scan,
            @Nullable Refusal fault,
            @Nullable Refusal unread) {
        static Outcome of(Result.Refused refused) {
            return new Outcome(
                    null,
                    refused.found(),
                    refused.found() == null ? refused.refusals().getFirst() : null);
        }
    }

    private static @Nullable Refusal first(List<Outcome> outcomes, Function<Outcome, @Nullable Refusal> part) {
        return outcomes.stream().map(part).filter(Objects::nonNull).findFirst().orElse(null);
    }

    private CompletableFuture<Outcome> scan(Session session, Task.Files files) {
        CompletableFuture<Outcome> outcome = session.scan(files).thenApply(scan -> new Outcome(scan, null, null));
        return outcome.exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Refused refused
                ? completedFuture(Outcome.of(refused))
                : sides.failures().watch(outcome));
    }

    /** Names none if the released pages are lost, which stops every deletion by itself. */
    private CompletableFuture<List<String>> otherContent(ScanStage.Scans scans) {
        if (released.pages().containsAll(scans.pages())) {
            return completedFuture(List.of());
        }
        var diff = new ManifestTask.Diff(
                null, released.pages(), scans.written(), shard, ManifestTask.Diff.Scope.EACH_KIND);
        return TaskFailures.ignore(
                sides.session().run(diff).thenApply(ManifestResult.Differences::overwrites), List.of());
    }

    private CompletableFuture<Digest> digest(CompletableFuture<ScanStage.Archive> archive) {
        return sides.source(shard)
                .thenCompose(source -> archive.thenCompose(read -> sides.compare(shard, source, read)))
                .thenApply(Comparison::source);
    }
}
