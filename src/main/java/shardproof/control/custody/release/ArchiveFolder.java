package shardproof.control.custody.release;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ReleasedShard;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.manifest.Page;
import shardproof.manifest.PageList;
import shardproof.rules.Decision;
import shardproof.rules.custody.Obligation;
import shardproof.task.CustodyTask;
import shardproof.task.ListingTask;
import shardproof.task.ProbeTask;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Finds where a job's archive really lies, beside its sources and those that any obligation covers. An archive that is a
 * source under another name would pass every comparison, and be deleted with it.
 */
public final class ArchiveFolder {
    private static final String WAY_OUT =
            ". If that is only a certificate or check on which nothing will be deleted, `withdraw` it under the job that has this source";

    private ArchiveFolder() {}

    /** Fails unless the archive is fit to be compared. One that is not there is more likely mistyped or not mounted than short of every row. */
    public static CompletableFuture<Void> require(Session session, ListingSnapshot listing) {
        String root = Locations.topFolder(session.job.archivePath());
        CompletableFuture<Boolean> absent =
                listing.chunks().get(FileRole.ARCHIVE).isEmpty()
                        ? session.run(new ListingTask.FindAbsent(root))
                                .thenApply(found -> !found.names().isEmpty())
                        : CompletableFuture.completedFuture(false);
        return absent.thenAcceptBoth(objections(session, listing), (isAbsent, found) -> {
            if (isAbsent) {
                throw TaskFailedException.finding(Refusal.at(
                        Code.ARCHIVE_ABSENT,
                        root,
                        "the archive's folder is absent; check archive.path, and that it is mounted"));
            }
            if (!found.isEmpty()) {
                throw new TaskFailedException(new Result.Refused(found, found.getFirst()));
            }
        });
    }

    /** Why the archive is not fit to be compared. */
    public static CompletableFuture<List<Refusal>> objections(Session session, ListingSnapshot listing) {
        Layout layout = new Layout(session.job);
        // The copy of a job that audits a bundle has obligations that no lasting job has.
        List<Obligation> covering = Stream.concat(
                        session.state().custody().obligations().stream(), new Owing(session.ledger).all().stream())
                .distinct()
                .filter(Obligation::covers)
                .toList();
        SetMultimap<String, Decision.Source> released =
                MultimapBuilder.treeKeys().linkedHashSetValues().build();
        covering.stream()
                .flatMap(owed -> Stream.ofNullable(owed.basis()))
                .map(Decision.Basis::source)
                .filter(source -> !source.pages().isEmpty())
                .forEach(source -> released.put(PageList.folderOf(source.pages()), source));
        List<String> sources = listing.sourcesListed() ? layout.sourceRoots() : List.of();
        List<String> folders = Stream.concat(sources.stream(), released.keySet().stream())
                .filter(folder ->
                        listing.sourcesListed() || !layout.sourceRoots().contains(folder))
                .distinct()
                .toList();

        return session.run(new ProbeTask.Identify(folders, false)).thenCompose(identified -> {
            Set<String> overlapping = Set.copyOf(identified.overlapping());
            List<CompletableFuture<List<Refusal>>> objections = new ArrayList<>();
            sources.stream()
                    .filter(overlapping::contains)
                    .forEach(source -> objections.add(objection(
                            Code.SIDES_OVERLAP,
                            source + " and " + layout.archiveRoot()
                                    + " are the same files under two names, so the archive is no copy of the source")));
            released.entries().stream()
                    .filter(entry -> overlapping.contains(entry.getKey()))
                    .forEach(entry -> objections.add(
                            releasedFiles(session, listing, layout.archiveRoot(), entry.getKey(), entry.getValue())));
            objections.add(new RenamedSources(session, listing).objections(covering));
            return Futures.each(objections, each -> each)
                    .thenApply(found ->
                            found.stream().flatMap(List::stream).distinct().toList());
        });
    }

    /** A file that an obligation covers may be deleted at any time, so it never counts as an archive file. */
    private static CompletableFuture<List<Refusal>> releasedFiles(
            Session session, ListingSnapshot listing, String archive, String folder, Decision.Source source) {
        if (!Locations.overlap(archive, folder)) {
            return objection(
                    Code.RELEASED_FILE_IN_ARCHIVE,
                    archive + " is also " + folder
                            + ", whose files may be deleted on a certificate, a check or a release" + WAY_OUT);
        }
        List<Page> pages = source.pages();
        List<Task.Files> listed = listing.chunks().get(FileRole.ARCHIVE).stream()
                .filter(files -> pages.stream()
                        .anyMatch(page -> page.span().mayOverlap(files.chunk().span())))
                .toList();
        return session.run(new CustodyTask.Covered(pages, listed, false))
                .thenApply(found -> releasedRefusals(found.names()))
                .exceptionallyCompose(failure -> ReleasedShard.lostPageOf(source, failure)
                        ? objection(
                                Code.RELEASED_FILE_IN_ARCHIVE,
                                folder
                                        + ": files in it may be deleted on a certificate, a check or a release, and their manifest is lost")
                        : CompletableFuture.failedFuture(failure));
    }

    static List<Refusal> releasedRefusals(List<String> paths) {
        return paths.stream()
                .map(path -> Refusal.at(
                        Code.RELEASED_FILE_IN_ARCHIVE,
                        path,
                        "may be deleted on a certificate, a check or a release, so it cannot count as an archive file"
                                + WAY_OUT))
                .toList();
    }

    private static CompletableFuture<List<Refusal>> objection(Code code, String reason) {
        return CompletableFuture.completedFuture(List.of(new Refusal(code, reason)));
    }
}
