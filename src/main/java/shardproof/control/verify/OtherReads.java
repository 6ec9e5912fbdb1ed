package shardproof.control.verify;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.listing.Findings;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailures;
import shardproof.job.FileRole;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.manifest.Changes;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.Decision;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Holds the checksums that a job has of its archive against those of other jobs over the same files. A file that has
 * rotted into other valid rows is no fault to the job that reads it first, but another may have verified what it held.
 */
record OtherReads(Session session, ScanStage.Scans archive) {
    CompletableFuture<?> compare() {
        String top = Locations.topFolder(session.job.archivePath());
        return Futures.each(
                session.ledger.others(session.job.name()).stream()
                        .filter(other -> Locations.overlap(
                                top, Locations.topFolder(other.job().archivePath())))
                        .toList(),
                this::compare);
    }

    private CompletableFuture<Void> compare(JobState other) {
        // The pages of a live archive's scans lie in that job's own scratch.
        List<Page> pages = other.job().live() ? List.of() : differingPages(other);
        List<String> nodes = other.standing().stream()
                .filter(_ -> other.job().live())
                .map(Decision.Basis::archiveNode)
                .distinct()
                .toList();
        if (pages.isEmpty() && nodes.isEmpty()) {
            return Futures.done();
        }
        Task.Recognize task = new Task.Recognize(pages, nodes, archive.written(), Task.Recognize.By.OTHER_CONTENT);
        return TaskFailures.ignore(session.run(task).thenApply(Result.Recognized::paths), List.<String>of())
                .thenAccept(paths -> {
                    if (!paths.isEmpty()) {
                        new Findings(session).reportToOtherJobs(spans(paths), finding(paths.getFirst()));
                    }
                });
    }

    private List<Page> differingPages(JobState other) {
        Set<Page> own = Set.copyOf(archive.pages());
        return session.ledger.results(other.job().name()).values().stream()
                .filter(kept -> kept.owner() == FileRole.ARCHIVE)
                .<Page>mapMulti((kept, pages) -> {
                    if (kept.result() instanceof Result.ScanOutcome outcome) {
                        pages.accept(new Page(
                                outcome.scan().page(), outcome.scan().chunk().span()));
                    }
                })
                .filter(page -> !own.contains(page))
                .toList();
    }

    /** A full list of names may leave files out, so it stands for the whole archive. */
    private List<Span> spans(List<String> paths) {
        return paths.size() < Changes.MAX_NAMES
                ? paths.stream().map(path -> new Span("", 1, path, path)).toList()
                : archive.pages().stream().map(Page::span).toList();
    }

    private Refusal finding(String path) {
        return new Refusal(
                Code.FILE_UNSTABLE,
                path + ": the job " + session.job.name() + " has read other content under the same version");
    }
}
