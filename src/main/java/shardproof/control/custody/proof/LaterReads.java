package shardproof.control.custody.proof;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.listing.OtherJobs;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Catalog;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Provable;
import shardproof.task.ManifestTask;
import shardproof.task.Task;

/**
 * Holds the files of earlier proofs against what any job has read there since. A read raises a doubt only if some job still has a
 * scan or a verdict with the file's former checksum, and a proof's manifest outlasts both.
 */
record LaterReads(Session session, KnownDamage damage) {
    /** The nodes of these records' homes with a file that has had other bytes since, or that could not be compared. */
    CompletableFuture<Set<String>> contradicted(Home home, Collection<? extends Provable> records) {
        List<String> nodes = records.stream()
                .map(record -> record.home().node())
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return Futures.each(
                        nodes.isEmpty() ? List.<JobState>of() : damage.readersOf(home),
                        reader -> contradicts(reader, nodes))
                .thenApply(found -> found.contains(true) ? Set.copyOf(nodes) : Set.of());
    }

    private CompletableFuture<Boolean> contradicts(JobState reader, List<String> nodes) {
        return session.offLoop(() -> Catalog.of(session.ledger, reader).filter(Catalog.Entry::whole).entries().stream()
                        .map(each ->
                                new Task.Files(each.scan().chunk(), each.scan().page(), null))
                        .sorted(Comparator.comparing(
                                files -> files.chunk().span().first()))
                        .toList())
                .thenCompose(reads -> Futures.each(
                        OtherJobs.batches(reads),
                        batch -> TaskFailures.ignore(
                                session.run(new ManifestTask.CrossCheck(
                                                batch, reader.context().id(), List.of(), nodes, true))
                                        .thenApply(found -> found.path() != null),
                                true)))
                .thenApply(found -> found.contains(true));
    }
}
