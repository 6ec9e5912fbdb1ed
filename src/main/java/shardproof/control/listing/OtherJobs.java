package shardproof.control.listing;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Catalog;
import shardproof.control.tasks.Session;
import shardproof.control.tasks.UncheckedReads;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.store.FolderIdentity;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.ManifestTask;
import shardproof.task.Task;

/**
 * Holds all that a job has read, on either side and whether it parsed or not, against the other jobs' archives. A file that
 * has rotted may be no fault to the job that reads it now, while another has verified what it held before.
 */
public final class OtherJobs {
    /** A task holds two words for each of so many files. */
    private static final int FILES_PER_TASK = 500_000;

    /**
     * Another job whose archive may have one of this job's files.
     *
     * @param byPathAlone whether that can only be an archive file under the same path. An object in S3 has no second name in its bucket.
     */
    private record Sharer(JobState job, boolean byPathAlone) {}

    private OtherJobs() {}

    /** Completes once each job that the latest reads contradict is in doubt. Reads that cannot be compared are tried again. */
    public static CompletableFuture<Void> crossCheck(Session session) {
        UncheckedReads.Batch batch = session.scans.unchecked.take();
        List<Task.Files> reads = batch.reads();
        List<JobState> others = session.ledger.others(session.job.name());
        if (reads.isEmpty() || others.isEmpty()) {
            session.scans.unchecked.ended(batch, true);
            return Futures.done();
        }
        // Of two jobs that read a file at once, at least one then finds the other's scan in the ledger.
        return session.settle()
                .thenCompose(settled -> session.offLoop(() -> sharingFiles(session, others)))
                .thenCompose(sharing -> Futures.each(sharing, other -> crossCheck(session, reads, other)))
                .whenComplete((compared, failure) ->
                        session.scans.unchecked.ended(batch, failure == null && !compared.contains(false)))
                .thenRun(() -> {});
    }

    /** The jobs whose archives may overlap one of this job's folders, under any name. */
    private static List<Sharer> sharingFiles(Session session, List<JobState> others) {
        Store store = session.environment.store();
        try {
            List<FolderIdentity> own = new ArrayList<>();
            var layout = new Layout(session.job);
            for (String root : layout.roots()) {
                own.add(store.withProfiles(session.job.profiles()).identify(root));
            }
            List<Sharer> sharing = new ArrayList<>();
            for (JobState other : others) {
                String top = Locations.topFolder(other.job().archivePath());
                FolderIdentity archive =
                        store.withProfiles(other.job().profiles()).identify(top);
                if (own.stream().anyMatch(archive::overlaps)) {
                    List<FolderIdentity> sources =
                            own.subList(0, layout.sourceRoots().size());
                    sharing.add(new Sharer(
                            other,
                            Stores.isRemote(top)
                                    && top.equals(layout.archiveRoot())
                                    && sources.stream().noneMatch(archive::overlaps)));
                }
            }
            return sharing;
        } catch (IOException e) {
            return others.stream().map(other -> new Sharer(other, false)).toList();
        }
    }

    /** Completes with whether all could be compared. */
    private static CompletableFuture<Boolean> crossCheck(Session session, List<Task.Files> all, Sharer sharer) {
        JobState other = sharer.job();
        List<Task.Files> reads = all.stream()
                .filter(files -> !sharer.byPathAlone() || files.chunk().owner() == FileRole.ARCHIVE)
                .sorted(Comparator.comparing(files -> files.chunk().span().first()))
                .toList();
        Catalog catalog = Catalog.of(session.ledger, other);
        int pages = pagesOf(catalog.entries()).size();
        // A verdict can outlast its scans, as after a restore.
        List<String> nodes = other.standing().stream()
                .filter(basis -> basis.archivePages() > pages)
                .map(Decision.Basis::archiveNode)
                .distinct()
                .toList();
        Set<String> own =
                reads.stream().map(Task.Files::page).filter(Objects::nonNull).collect(Collectors.toSet());
        Catalog differing = catalog.filter(each -> !own.contains(each.scan().page()));
        if (differing.entries().isEmpty() && nodes.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }

        return Futures.each(
                        batches(reads),
                        batch -> TaskFailures.succeeds(session.run(new ManifestTask.CrossCheck(
                                        batch,
                                        other.context().id(),
                                        pagesOf(
                                                sharer.byPathAlone()
                                                        ? differing.near(Lists.transform(
                                                                batch,
                                                                files -> files.chunk()
                                                                        .span()))
                                                        : differing.entries()),
                                        nodes,
                                        false))
                                .thenCompose(found ->
                                        Findings.reportContradiction(session, session.job.name(), other, found))))
                .thenApply(compared -> !compared.contains(false));
    }

    private static List<Page> pagesOf(List<Catalog.Entry> entries) {
        return entries.stream().map(Catalog.Entry::page).distinct().toList();
    }

    /** As many as one {@link ManifestTask.CrossCheck} holds. */
    static List<List<Task.Files>> batches(List<Task.Files> reads) {
        List<List<Task.Files>> batches = new ArrayList<>();
        int room = 0;
        for (Task.Files files : reads) {
            if (room <= 0) {
                batches.add(new ArrayList<>());
                room = FILES_PER_TASK;
            }
            batches.getLast().add(files);
            room -= files.chunk().span().files();
        }
        return batches;
    }
}
