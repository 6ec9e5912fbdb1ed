package shardproof.control.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.TaskFailures;
import shardproof.job.FileRole;
import shardproof.task.ManifestTask;
import shardproof.task.ScanResult;

/**
 * Lets a run read only a sample of the manifests that this leader has found whole, which is enough to notice a wipe. No deletion rests
 * on that: a gate reads every page that it relies on, and after any loss that anybody meets, so does the next run.
 */
public final class ManifestSample {
    /** One worker reads so many objects at once. */
    private static final int OBJECTS = 64;

    private final Session session;

    /** The shards whose manifests have been read whole, with no loss found since. */
    private final Set<Integer> inspected = new HashSet<>();

    /** The pages that the run under way need not read. */
    private Set<String> spared = Set.of();

    private boolean lossInRun;

    ManifestSample(Session session) {
        this.session = session;
    }

    /** Begins a run on these shards, and completes with whether it may take their manifests to be whole. */
    public CompletableFuture<Boolean> vouchesFor(Collection<Integer> shards) {
        lossInRun = false;
        spared = Set.of();
        if (shards.isEmpty() || !inspected.containsAll(shards)) {
            return completedFuture(false);
        }
        List<String> pages = scanPages();
        List<String> objects = new ArrayList<>(pages);
        session.state().standing().forEach(basis -> objects.addAll(List.of(basis.manifest(), basis.archiveNode())));
        if (objects.size() <= 2 * OBJECTS) {
            return completedFuture(false);
        }
        List<String> sample = session.environment
                .random()
                .ints(OBJECTS, 0, objects.size())
                .mapToObj(objects::get)
                .distinct()
                .toList();
        return TaskFailures.succeeds(
                        session.run(new ManifestTask.InspectObjects(sample)).thenRun(() -> {}))
                .thenApply(whole -> {
                    if (!whole) {
                        inspected.clear();
                    }
                    spared = inspected.isEmpty() ? Set.of() : Set.copyOf(pages);
                    return !inspected.isEmpty();
                });
    }

    /** Ends a run that has read, or been spared, the manifests of these shards' verdicts. */
    public void endRun(Collection<Integer> shards) {
        spared = Set.of();
        if (!lossInRun) {
            inspected.addAll(shards);
        }
    }

    boolean spares(String page) {
        return spared.contains(page);
    }

    /** Has the next run read every manifest of its shards. */
    public void noteLoss() {
        lossInRun = true;
        spared = Set.of();
        inspected.clear();
    }

    /** Those of a live archive are no part of any manifest. */
    private List<String> scanPages() {
        return session.ledger.results(session.job.name()).values().stream()
                .filter(kept ->
                        kept.owner() == FileRole.ARCHIVE ? !session.job.live() : inspected.contains(kept.owner()))
                .<String>mapMulti((kept, pages) -> {
                    if (kept.result() instanceof ScanResult.Scanned scan) {
                        pages.accept(scan.page());
                    }
                })
                .toList();
    }
}
