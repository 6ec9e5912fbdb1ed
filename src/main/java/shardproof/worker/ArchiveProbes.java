package shardproof.worker;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Locations;
import shardproof.job.Surroundings;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.store.FileChangedException;
import shardproof.store.FolderIdentity;
import shardproof.store.ListedButAbsentException;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.UnknownExpiryException;
import shardproof.store.WorkerFaultException;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.workstore.ReadAhead;

/** The tasks that ask the store about the archive what no listing shows. */
record ArchiveProbes(TaskContext context) {
    Result.Identified identify(Task.Identify task) throws IOException {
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
            return new Result.Identified(overlapping, store.fuseMount(archive).orElse(null));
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

    /** Asks about every file with the shards' rows on this task's pages. The first part also looks above both sides. */
    Result.Expiries expiry(Task.Expiry task) throws IOException {
        if (task.part() == 0) {
            requireOpenSurroundings(task.shards());
        }
        try {
            return new Result.Expiries(firstExpiries(task), null);
        } catch (ListedButAbsentException e) {
            return new Result.Expiries(Map.of(), e.path());
        }
    }

    private Map<Integer, Result.Expiring> firstExpiries(Task.Expiry task) throws IOException {
        String archive = context.layout.archiveRoot();
        Retention retention = ask(() -> context.store.retention(archive));
        List<Page> pages = Node.parse(context.evidence.get(task.node())).pages();
        List<Page> own = IntStream.iterate(task.part(), index -> index < pages.size(), index -> index + task.parts())
                .mapToObj(pages::get)
                .toList();
        Set<Integer> shards = Set.copyOf(task.shards());
        Map<Integer, Result.Expiring> first = new TreeMap<>();
        context.evidence.readAhead().forEach(own, page -> 0, page -> context.evidence.get(page.sha256()), (_, page) -> {
            List<FileEntry> files = FileEntry.parsePage(page).stream()
                    .filter(entry -> entry.rows() > 0)
                    .filter(entry -> entry.shard() == FileEntry.ANY_SHARD || shards.contains(entry.shard()))
                    .toList();
            ReadAhead.forPath(archive)
                    .forEach(files, _ -> 0, entry -> ask(() -> expiry(retention, entry.file())), (entry, expiry) -> {
                        context.counters.listed(1);
                        expiry.ifPresent(at -> first.merge(
                                entry.shard(),
                                new Result.Expiring(entry.path(), at),
                                BinaryOperator.minBy(Comparator.comparing(Result.Expiring::at))));
                    });
        });
        return first;
    }

    private static Optional<Instant> expiry(Retention retention, StoredFile file) throws IOException {
        try {
            return Optional.ofNullable(retention.expires(file));
        } catch (FileChangedException e) {
            throw refuse(Code.FILE_CHANGED, String.valueOf(e.getMessage()));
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

    private static RefusalException refuse(Code code, String reason) {
        return new RefusalException(Result.Refused.of(new Refusal(code, reason)));
    }

    private interface Question<T> {
        T answer() throws IOException;
    }

    /** A caller is waiting, so a store that does not answer is a refusal, and not a reason to run the task again. */
    private static <T> T ask(Question<T> question) throws IOException {
        try {
            return question.answer();
        } catch (WorkerFaultException | ListedButAbsentException e) {
            throw e;
        } catch (UnknownExpiryException e) {
            throw refuse(Code.ARCHIVE_EXPIRES, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw refuse(Code.STORE_UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }
}
