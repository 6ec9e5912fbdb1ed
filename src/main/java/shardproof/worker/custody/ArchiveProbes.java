package shardproof.worker.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.input.InputException;
import shardproof.input.archive.ArchiveTable;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.job.Surroundings;
import shardproof.store.FileChangedException;
import shardproof.store.FolderIdentity;
import shardproof.store.ListedButAbsentException;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.UndecryptableException;
import shardproof.store.UnknownExpiryException;
import shardproof.store.WorkerFaultException;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.task.Result;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;

/** The tasks that ask the store about the archive what no listing shows. */
record ArchiveProbes(TaskContext context) {
    ProbeResult.Identified identify(ProbeTask.Identify task) throws IOException {

        Store store = context.store;
        String archive = task.source() != null ? task.source() : context.layout.archiveRoot();
        return ask(() -> {
            if (task.sync()) {
                requireDisk(context.layout.archiveRoot());
                store.sync(archive);
            }
            FolderIdentity identity = store.identify(archive);
            List<String> overlapping = new ArrayList<>();
            for (String folder : task.otherFolders()) {
                if (overlaps(folder, archive, identity)) {
                    overlapping.add(folder);
                }
            }
            return new ProbeResult.Identified(
                    overlapping, store.fuseMount(archive).orElse(null));
        });
    }

    /** Only its name is known of a folder that is closed to this worker, such as a source that was given up years ago. */
    private boolean overlaps(String folder, String own, FolderIdentity archive) throws IOException {
        try {
            return context.store.identify(folder).overlaps(archive);
        } catch (IOException e) {
            if (context.layout.sourceRoots().contains(folder)) {
                throw e;
            }
            return Locations.overlap(folder, own);
        }
    }

    /** A sync of a file system in memory succeeds, and saves nothing. */
    private void requireDisk(String archive) throws IOException {
        Optional<String> mount = context.store.memoryMount(archive);
        if (mount.isPresent()) {
            throw refuse(
                    Code.ARCHIVE_NOT_DURABLE,
                    "the archive lies on " + mount.get() + ", which is kept in memory and lost at a restart; copy it"
                            + " to a disk, and verify it there");
        }
    }

    ProbeResult.Expiries expiry(ProbeTask.Expiry task) throws IOException {
        if (task.part() == 0 && task.archive() == null) {
            context.relayFindings();
        }
        if (task.looksAround()) {
            requireOpenSurroundings(task.shards());
            requireOwnFiles();
        }
        return ExpirySearch.run(task, context);
    }

    ProbeResult.Replicas findReplicas(ProbeTask.FindReplicas task) throws IOException {
        var search = new ReplicaSearch(context.reaching(task.profiles()).store);
        return ask(() -> search.find(task.folders(), task.cleared()));
    }

    Result.Named findSourceFile(ProbeTask.FindSourceFile task) throws IOException {
        Store store = context.reaching(task.job().profiles()).store;
        String top = Locations.topFolder(
                requireNonNull(task.job().sources().get(task.shard()).path()));
        var layout = new Layout(task.job());
        List<String> found = new ArrayList<>();
        try {
            if (!ProofRunner.isAt(store, top, task.places())) {
                throw refuse(Code.PLACE_DIFFERS, top + ": a worker finds it in another store");
            }
            if (!store.lacks(task.folder())) {
                store.listing().visit(task.folder(), PathRange.ALL, file -> {
                    if (layout.classify(file) instanceof FileRole.Data data && data.owner() == task.shard()) {
                        found.add(file.path());
                    }
                    return found.isEmpty();
                });
            }
        } catch (IOException e) {
            // The store may have been shut down, so neither another worker nor another try would help.
            throw refuse(Code.STORE_UNAVAILABLE, e);
        }
        return new Result.Named(found);
    }

    private void requireOwnFiles() throws IOException {
        if (context.job.archiveSettings().table() != null
                && !context.layout.sourceRoots().isEmpty()) {
            ArchiveTable table = context.newTable();
            var _ = ask(() -> table.read(snapshot -> {
                table.requireOwnFiles(snapshot);
                return snapshot;
            }));
        }
    }

    /** A listing passes over a folder above that is closed to it, but a deletion may not rest on that silence. */
    private void requireOpenSurroundings(List<Integer> shards) throws IOException {
        String archive = context.layout.archiveRoot();
        List<String> sources = shards.stream()
                .map(shard -> context.job.sources().get(shard).path())
                .filter(Objects::nonNull)
                .distinct()
                .map(Locations::topFolder)
                .toList();
        for (String top : Iterables.concat(List.of(archive), context.layout.sourceRoots())) {
            if (top.equals(archive) || sources.stream().anyMatch(source -> source.startsWith(top))) {
                Surroundings around = new Surroundings(context.store, context.job.profiles(), top);
                Optional<String> closed = ask(() -> around.closedFolder(!top.equals(archive)));
                if (closed.isPresent()) {
                    throw refuse(
                            Code.FILE_UNREADABLE,
                            closed.get() + ": may not be listed, so " + top + " may lie in a Delta, Iceberg or Hudi"
                                    + " table, or in an export that never finished. Grant "
                                    + (Stores.isRemote(top)
                                            ? "s3:ListBucket on the whole bucket"
                                            : "the right to read that folder"));
                }
            }
        }
    }

    static RefusalException refuse(Code code, String reason) {
        return new RefusalException(Result.Refused.of(new Refusal(code, reason)));
    }

    private static RefusalException refuse(Code code, IOException cause) {
        RefusalException refusal = refuse(code, String.valueOf(cause.getMessage()));
        refusal.initCause(cause);
        return refusal;
    }

    interface Question<T> {
        T answer() throws IOException;
    }

    /** A caller is waiting, so a store that does not answer is a refusal, and not a reason to run the task again. */
    static <T> T ask(Question<T> question) throws IOException {
        try {
            return question.answer();
        } catch (WorkerFaultException | ListedButAbsentException e) {
            throw e;
        } catch (InputException e) {
            throw refuse(e.refusal().code(), e);
        } catch (FileChangedException e) {
            throw refuse(Code.FILE_CHANGED, e);
        } catch (UndecryptableException e) {
            throw refuse(Code.FILE_UNREADABLE, e);
        } catch (UnknownExpiryException e) {
            throw refuse(Code.ARCHIVE_EXPIRES, e);
        } catch (IOException e) {
            throw refuse(Code.STORE_UNAVAILABLE, e);
        }
    }
}
