package shardproof.control.listing;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.control.tasks.UncheckedReads;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.rules.Decision;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;

/**
 * Holds manifests against what any job has read under the same paths, at the time when something is to rest on them. A reader
 * tells the others only at the end of its round, and only those that still have a scan or a verdict with the former checksum.
 */
public record LaterReads(Session session) {
    /** Puts the session's job in doubt if a read that no run has compared yet contradicts one of its verdicts. */
    public CompletableFuture<?> reviewVerdicts() {
        JobState own = session.state();
        String folder = Locations.topFolder(own.job().archivePath());
        List<String> nodes = own.standing().stream()
                .map(Decision.Basis::archiveNode)
                .distinct()
                .toList();
        return Futures.each(
                nodes.isEmpty() || own.doubt() != null ? List.<JobState>of() : unchecked(folder),
                reader -> compare(reader, folder, nodes)
                        .thenCompose(all -> Futures.each(
                                all.stream()
                                        .filter(found -> found.path() != null)
                                        .toList(),
                                found -> Findings.reportContradiction(
                                        session, reader.job().name(), own, found))));
    }

    /** The jobs that may have read files of the folder, and have not held all their reads against the others'. */
    public List<JobState> unchecked(String folder) {
        return session.ledger.states().stream()
                .filter(UncheckedReads::anyIn)
                .filter(job -> new Layout(job.job()).roots().stream().anyMatch(root -> Locations.overlap(root, folder)))
                .toList();
    }

    /** Whether the job has read other bytes in a file that one of these nodes has in the folder. */
    public CompletableFuture<Boolean> contradict(JobState reader, String folder, List<String> nodes) {
        return compare(reader, folder, nodes).thenApply(all -> all.stream().anyMatch(found -> found.path() != null));
    }

    private CompletableFuture<List<ManifestResult.Contradicted>> compare(
            JobState reader, String folder, List<String> nodes) {
        return session.offLoop(
                        () -> UncheckedReads.keptBy(session.ledger, reader.job().name()).stream()
                                .filter(files -> files.chunk().span().mayHoldFilesOf(folder))
                                .sorted(Comparator.comparing(
                                        files -> files.chunk().span().first()))
                                .toList())
                .thenCompose(reads -> Futures.each(
                        OtherJobs.batches(reads),
                        batch -> session.run(new ManifestTask.CrossCheck(
                                batch, reader.context().id(), List.of(), nodes, true))));
    }
}
