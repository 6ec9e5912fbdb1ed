package shardproof.worker.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.input.Input;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.job.Locations;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.task.ErasureTask;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.worker.manifest.ArchiveListing;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.read.FileBlocks;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.ChunkScan;
import shardproof.worker.scan.SecondRead;
import shardproof.worker.scan.Target;

/** Runs each kind of {@link ProofTask}. Leaving a file out is always sound, since the digest decides. */
public record ProofRunner(TaskContext context, TaskStores stores, InputReader reader) {
    public Result run(ProofTask<?> any) throws IOException {
        return switch (any) {
            case ProofTask.SumScanned task -> sum(task);
            case ProofTask.SumListed task -> sum(task);
            case ErasureTask<?> task -> new ErasureRunner(context, stores, reader).run(task);
        };
    }

    private ProofSums sum(ProofTask.SumScanned task) throws IOException {
        List<Target> candidates = Target.all(context, stores, task.scans(), null).stream()
                .filter(target -> task.amongCompared()
                        ? !Collections.disjoint(target.scanned().record().shards(), task.shards())
                        : target.scanned().entry().sha256() != null
                                && context.layout.classify(target.file()) instanceof FileRole.Data)
                .toList();
        Predicate<StoredFile> picked = picked(task.pick(), task.shards(), Lists.transform(candidates, Target::file));
        List<Target> targets =
                candidates.stream().filter(target -> picked.test(target.file())).toList();
        try (var rows = new PickedRows(context, context.job, task.pick().reading(), task.shards())) {
            KeyShares.forEach(
                    task.pick().keys(),
                    context,
                    stores,
                    keys -> new SecondRead(context, stores, reader)
                            .read(
                                    targets,
                                    task.pick().keys() != null
                                            && !task.pick().keys().others(),
                                    (target, open, role) -> rows.add(
                                            target.scanned().entry().file(),
                                            requireNonNull(
                                                    target.scanned().entry().sha256()),
                                            target.scanned().entry().encryptionKey(),
                                            open,
                                            role,
                                            keys)));
            return rows.result(
                    Lists.transform(targets, target -> target.scanned().entry().file()));
        }
    }

    private ProofSums sum(ProofTask.SumListed task) throws IOException {
        ProofTask.Reading reading = task.pick().reading();
        var archive =
                new ArchiveListing(context, task.layout(), reading.ownSettings() ? reading.table() : task.layout());
        Input<?> input = archive.input();
        List<Split> inRange;
        try {
            inRange = list(archive, task);
        } catch (IOException e) {
            // What stops this listing, such as a table's log, speaks against the files of the other ranges too.
            return (task.range().equals(PathRange.ALL) ? ProofSums.NONE : ProofSums.against(task.shards()))
                    .missing(FailedLooks.of(e));
        }
        Map<StoredFile, Split> splits = Maps.uniqueIndex(inRange, Split::identity);
        List<StoredFile> listed = List.copyOf(splits.keySet());
        Set<String> excluded = new HashSet<>();
        forEachEntry(task.without().pages(), listed, entry -> {
            if (entry.isCovered()) {
                excluded.add(entry.path());
            }
        });
        List<StoredFile> files = listed.stream()
                .filter(picked(task.pick(), task.shards(), listed))
                .filter(file -> !excluded.contains(file.path()))
                .toList();
        var known = new KnownFiles(context, manifests(), task, files);
        InputReader.Witness witness = witness(known);
        long[] twins = marksOf(task.without().twins());
        var unseen = new AtomicReference<@Nullable Refusal>();
        try (var rows = new PickedRows(context, task.layout(), task.pick().reading(), task.shards());
                var erased = new SelectedRows(
                        context,
                        task.layout(),
                        task.pick().erasing(List.of()),
                        task.pick().erased())) {
            erased.load(null);
            List<StoredFile> unread = known.offerTo((entry, found) -> {
                String sha256 = requireNonNull(entry.sha256());
                if (found.isEmpty() || Arrays.binarySearch(twins, markOf(sha256)) >= 0) {
                    return true;
                }
                // Only a read shows what an erasure takes.
                return (task.pick().erased().isEmpty()
                                || !erased.admits(
                                        (FileRole.Data) input.roleOf(requireNonNull(splits.get(entry.file())))))
                        && rows.add(entry.file(), sha256, entry.encryptionKey(), found);
            });
            KeyShares.forEach(task.pick().keys(), context, stores, keys -> {
                reader.forEachConfirmed(unread, StoredFile::physical, witness, (file, fetched) -> {
                    Split split = requireNonNull(splits.get(file));
                    if (fetched.failure() != null) {
                        unseen.compareAndSet(null, FailedLooks.of(fetched.failure()));
                    }
                    try {
                        if (fetched.failure() == null && Arrays.binarySearch(twins, markOf(fetched.sha256())) < 0) {
                            Function<FileRole.Data, RowSource> open = role -> input.open(split, role, fetched::content);
                            var role = (FileRole.Data) input.roleOf(split);
                            if (rows.add(file, fetched.sha256(), fetched.encryptionKey(), open, role, keys)
                                    && erased.admits(role)) {
                                erased.add(open, role, keys);
                            }
                        }
                    } catch (FileBlocks.Failure failure) {
                        unseen.compareAndSet(null, FailedLooks.of(failure.refusal));
                        witness.tell(failure.refusal);
                    } catch (FileFault fault) {
                        // Any other fault may come from this reading, which need not be that of the file's job.
                        if (fault.code() == Code.FILE_DAMAGED) {
                            witness.tell(ChunkScan.refusal(file, fault));
                        }
                    }
                });
                erased.stopCounting();
            });
            return rows.result(files).less(erased.result(stores.scratch())).missing(unseen.get());
        }
    }

    /** A bad file merely proves nothing here, but the jobs that have verified it must hear of it. */
    private InputReader.Witness witness(KnownFiles known) {
        return new InputReader.Witness() {
            @Override
            public void tell(Refusal finding) {
                new SecondRead(context, stores, reader).tell(finding);
            }

            @Override
            public @Nullable String earlierSha256(StoredFile file) {
                return known.earlierSha256(file);
            }
        };
    }

    /** Sorted. */
    private long[] marksOf(List<Page> pages) throws IOException {
        LongStream.Builder marks = LongStream.builder();
        for (Page page : pages) {
            FileEntry.parsePage(context.evidence.get(page.sha256())).stream()
                    .flatMap(entry -> Stream.ofNullable(entry.sha256()))
                    .forEach(sha256 -> marks.add(markOf(sha256)));
        }
        return marks.build().sorted().toArray();
    }

    private static long markOf(String sha256) {
        return HexFormat.fromHexDigitsToLong(sha256, 0, 2 * Long.BYTES);
    }

    /** Any place will do if none is known. */
    static boolean isAt(Store store, String folder, List<Place> places) throws IOException {
        Place own = places.isEmpty() ? null : store.place(folder);
        return own == null || places.stream().anyMatch(place -> place.admits(own));
    }

    private List<Split> list(ArchiveListing archive, ProofTask.SumListed task) throws IOException {
        Input<?> input = archive.input();
        String folder = Locations.topFolder(task.layout().archivePath());
        if (!isAt(context.store, folder, task.places())) {
            throw FailedLooks.elsewhere(folder);
        }
        return archive.select(
                task.range(),
                Lists.transform(
                        task.known().catalog(), segment -> segment.span().last()),
                split -> Optional.of(split)
                        .filter(_ -> Math.floorMod(split.file().path().hashCode(), task.parts()) == task.part()
                                && task.without().folders().stream()
                                        .noneMatch(split.file().path()::startsWith)
                                && input.roleOf(split) instanceof FileRole.Data));
    }

    Predicate<StoredFile> picked(ProofTask.Pick pick, List<Integer> shards, List<StoredFile> candidates)
            throws IOException {
        ProofTask.EarlierPaths only = pick.only();
        if (only == null) {
            return _ -> true;
        }
        List<Page> pages = manifests().pagesOf(only.node(), !only.ofSource()).stream()
                .map(page -> new Page(
                        page.sha256(),
                        new Span(
                                page.span().id(),
                                page.span().files(),
                                moved(page.span().first(), only),
                                moved(page.span().last(), only))))
                .toList();
        Set<String> paths = new HashSet<>();
        forEachEntry(pages, candidates, entry -> {
            if (holdsRows(entry, shards)) {
                paths.add(moved(entry.path(), only));
            }
        });
        return file -> paths.contains(file.path());
    }

    private static String moved(String path, ProofTask.EarlierPaths paths) {
        return path.startsWith(paths.folderThen())
                ? paths.folderNow() + path.substring(paths.folderThen().length())
                : path;
    }

    static boolean holdsRows(FileEntry entry, List<Integer> shards) {
        return entry.rows() > 0 && (entry.shard() == FileEntry.ANY_SHARD || shards.contains(entry.shard()));
    }

    /** Reads only the pages that may list one of {@code files}, which are in the order of their listing. */
    private void forEachEntry(List<Page> pages, List<StoredFile> files, Consumer<FileEntry> action) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        Span all = Span.of(files);
        for (Page page : pages) {
            if (page.span().mayOverlap(all)) {
                FileEntry.parsePage(context.evidence.get(page.sha256())).forEach(action);
            }
        }
    }

    private Manifests manifests() {
        return new Manifests(context, stores.scratch());
    }
}
