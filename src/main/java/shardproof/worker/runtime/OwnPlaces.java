package shardproof.worker.runtime;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.TopFolders;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.Stores;
import shardproof.store.WorkerFaultException;
import shardproof.task.Assignment;
import shardproof.task.CompareTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.ScratchTask;

/**
 * Where this worker finds a job's folders. To a worker that has lost a mount, files are simply absent. So it reports no
 * absence once a folder is no longer at the place on which the leader has admitted it.
 */
public final class OwnPlaces {
    private final Store store;
    private final Job job;
    private final List<String> roots;

    /** Those of the last task. They are only a cache, since each task says on which places its leader has admitted this worker. */
    private volatile @Nullable Admitted last;

    /** A folder whose place could not be derived has none. */
    private record Admitted(String id, Map<String, Place> places) {}

    public interface Work {
        Result run() throws IOException;
    }

    OwnPlaces(Store store, Job job, List<String> roots) {
        this.store = store;
        this.job = job;
        this.roots = roots;
    }

    public ListingResult.Located locate(ListingTask.Locate task) {
        Map<String, Place> places = new TreeMap<>();
        Set<String> lacking = new TreeSet<>();
        Map<String, Refusal> failures = new TreeMap<>();
        Set<String> listed = Set.copyOf(roots);
        for (String folder : TopFolders.of(job).paths()) {
            try {
                places.put(folder, store.place(folder));
                if (!store.isSetUpFor(folder)) {
                    lacking.add(folder);
                } else if (task.opening() && listed.contains(folder) && !Stores.isRemote(folder)) {
                    store.listing().visit(folder, PathRange.ALL, _ -> false);
                }
            } catch (IOException e) {
                Code code = e instanceof StoreAccessException access ? access.code() : Code.STORE_UNAVAILABLE;
                failures.put(folder, new Refusal(code, String.valueOf(e.getMessage())));
            }
        }
        return new ListingResult.Located(places, lacking, failures);
    }

    /** Does a task's work, and blames this worker for an answer that a lost mount could explain. */
    public Result whileInPlace(Assignment assignment, Work work) throws IOException {
        if (assignment.places() == null) {
            return work.run();
        }
        Admitted admitted = admitted(assignment.places());
        Result result;
        try {
            result = work.run();
        } catch (RefusalException e) {
            requireUnmoved(admitted, roots);
            throw e;
        }
        requireUnmoved(
                admitted,
                switch (assignment.task()) {
                    case ListingTask.ListFiles listing -> List.of(listing.folder());
                    case ListingTask.Split _, CompareTask<?> _, ManifestTask<?> _, ScratchTask<?> _ ->
                        List.<String>of();
                    // Rows that were read under their listed versions are evidence wherever they lie now.
                    case ScanTask<?> _ -> result instanceof ScanResult.Partial ? roots : List.<String>of();
                    default -> roots;
                });
        return result;
    }

    /** If not, nothing that this worker finds wrong with a file counts. */
    public boolean isUnmoved() {
        Admitted admitted = last;
        return admitted == null || roots.stream().noneMatch(root -> hasMoved(admitted, root));
    }

    private Admitted admitted(String id) throws WorkerFaultException {
        Admitted known = last;
        if (known == null || !known.id().equals(id)) {
            Map<String, Place> now = new TreeMap<>();
            TopFolders.of(job).paths().forEach(folder -> now.compute(folder, (_, _) -> placeOf(folder)));
            if (!ListingResult.Located.idOf(now).equals(id)) {
                throw mountsChanged();
            }
            known = new Admitted(id, now);
            last = known;
        }
        return known;
    }

    private void requireUnmoved(Admitted admitted, List<String> folders) throws WorkerFaultException {
        if (folders.stream().anyMatch(folder -> hasMoved(admitted, folder))) {
            throw mountsChanged();
        }
    }

    private boolean hasMoved(Admitted admitted, String folder) {
        return !Objects.equals(admitted.places().get(folder), placeOf(folder));
    }

    private static WorkerFaultException mountsChanged() {
        return new WorkerFaultException(Code.PLACE_DIFFERS, "this worker's mounts have changed");
    }

    private @Nullable Place placeOf(String folder) {
        try {
            return store.place(folder);
        } catch (IOException e) {
            return null;
        }
    }
}
