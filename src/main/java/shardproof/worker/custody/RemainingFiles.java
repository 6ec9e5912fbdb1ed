package shardproof.worker.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import shardproof.input.InputException;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.PageCuts;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.Result;
import shardproof.worker.manifest.ArchiveListing;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;

/** Finds whether a fresh listing still has the files of some manifests. It holds a word for each of them. */
record RemainingFiles(TaskContext context, Manifests manifests) {
    /** A mark, and its copy while it is sorted. */
    private static final int FILE_BYTES = 2 * Long.BYTES;

    private static final int MOST_KNOWN_PATHS = 8192;

    /** The files that one listing has to show. */
    private static final class Wanted {
        /** By the shards whose rows the files may hold. */
        final Map<Set<Integer>, LongStream.Builder> marks = new HashMap<>();

        final List<String> somePaths = new ArrayList<>();

        /** Whether some store would show one of them in a neighbouring range. */
        boolean mayLieOutside;
    }

    CustodyResult.Cuts cut(CustodyTask.CutArchive task) throws IOException {
        return new CustodyResult.Cuts(
                PageCuts.of(Set.copyOf(pagesOf(task.nodes(), true).values()), task.least()).entrySet().stream()
                        .map(cut -> new CustodyResult.Cut(cut.getKey(), cut.getValue()))
                        .toList());
    }

    /** An archive that cannot be listed shows no file, and the result says why. For a source the task fails, since nobody may be told that its files are gone. */
    CustodyResult.Recognized run(CustodyTask.Remains task) throws IOException {
        Map<Page, Set<Integer>> shardsByPage = new LinkedHashMap<>();
        pagesOf(List.copyOf(task.shardsByNode().keySet()), task.archive() != null)
                .forEach((node, page) -> {
                    if (page.span().mayOverlap(task.range())) {
                        shardsByPage
                                .computeIfAbsent(page, _ -> new HashSet<>(Set.of(FileEntry.ANY_SHARD)))
                                .addAll(requireNonNull(task.shardsByNode().get(node)));
                    }
                });
        Set<Integer> asked =
                task.shardsByNode().values().stream().flatMap(List::stream).collect(Collectors.toSet());
        Set<Integer> lacking = new HashSet<>();
        for (List<Page> pages :
                SameFiles.batches(List.copyOf(shardsByPage.keySet()), context.budgetBytes / FILE_BYTES)) {
            Wanted wanted = read(pages, shardsByPage, task.range());
            try {
                lacking.addAll(lacking(task, wanted));
            } catch (IOException e) {
                if (task.archive() == null) {
                    throw e;
                }
                return new CustodyResult.Recognized(List.of(), false, Set.of(), FailedLooks.of(e));
            }
            if (!lacking.isEmpty() && lacking.containsAll(asked)) {
                return new CustodyResult.Recognized(List.of(), false);
            }
        }
        return new CustodyResult.Recognized(List.of(), lacking.isEmpty(), Set.copyOf(Sets.difference(asked, lacking)));
    }

    /** By node. A manifest's root stands for its archive if {@code ofArchive} is set, and otherwise for its source. */
    ListMultimap<String, Page> pagesOf(List<String> nodes, boolean ofArchive) throws IOException {
        ListMultimap<String, Page> pages = LinkedListMultimap.create();
        context.evidence.readAhead().forEach(nodes, _ -> 0, node -> manifests.pagesOf(node, ofArchive), pages::putAll);
        return pages;
    }

    /** A page's span bounds its files only in the order of its own listing, so a file belongs to its range of either order. */
    private Wanted read(List<Page> pages, Map<Page, Set<Integer>> shardsByPage, PathRange range) throws IOException {
        long step = 1 + pages.stream().mapToLong(page -> page.span().files()).sum() / MOST_KNOWN_PATHS;
        var wanted = new Wanted();
        manifests.readAhead(pages, Page::span, page -> manifests.page(page.sha256()), (page, entries) -> {
            Set<Integer> shards = requireNonNull(shardsByPage.get(page));
            Map<Integer, LongStream.Builder> byShard = new HashMap<>();
            for (FileEntry entry : entries) {
                if (entry.rows() > 0 && shards.contains(entry.shard()) && range.mayHold(entry.path())) {
                    long mark = FileIdentities.listed(entry.file());
                    byShard.computeIfAbsent(
                                    entry.shard(),
                                    shard -> wanted.marks.computeIfAbsent(
                                            shard == FileEntry.ANY_SHARD ? shards : Set.of(shard),
                                            _ -> LongStream.builder()))
                            .add(mark);
                    wanted.mayLieOutside |= !range.surelyHolds(entry.path());
                    // Every so many files would be the same few places in each shard's pages.
                    if (mark % step == 0) {
                        wanted.somePaths.add(entry.path());
                    }
                }
            }
        });
        return wanted;
    }

    /** The shards of which a file is not listed. */
    private Set<Integer> lacking(CustodyTask.Remains task, Wanted wanted) throws IOException {
        Map<Set<Integer>, long[]> byShards = new HashMap<>();
        wanted.marks.forEach((shards, each) -> byShards.put(shards, each.build().toArray()));
        wanted.marks.clear();
        long[] marks = Longs.concat(byShards.values().toArray(long[][]::new));
        Arrays.sort(marks);
        BitSet found = new BitSet();
        Consumer<StoredFile> visitor = file -> {
            int index = Arrays.binarySearch(marks, FileIdentities.listed(file));
            if (index >= 0) {
                synchronized (found) {
                    found.set(index);
                }
            }
        };
        list(task, wanted, visitor);
        // Two manifests may list one file.
        return byShards.entrySet().stream()
                .filter(each ->
                        !Arrays.stream(each.getValue()).allMatch(mark -> found.get(Arrays.binarySearch(marks, mark))))
                .flatMap(each -> each.getKey().stream())
                .collect(Collectors.toSet());
    }

    private void list(CustodyTask.Remains task, Wanted wanted, Consumer<StoredFile> visitor) throws IOException {
        PathRange range = wanted.mayLieOutside ? PathRange.ALL : task.range();
        Store store = context.store.withProfiles(task.profiles());
        if (!ProofRunner.isAt(store, task.folder(), task.places())) {
            InputException elsewhere = FailedLooks.elsewhere(task.folder());
            if (task.archive() == null) {
                throw new RefusalException(Result.Refused.of(elsewhere.refusal()));
            }
            throw elsewhere;
        } else if (task.archive() != null) {
            new ArchiveListing(context, task.archive()).select(range, wanted.somePaths, split -> {
                visitor.accept(split.identity());
                return Optional.empty();
            });
        } else {
            store.listing().visit(task.folder(), range, file -> {
                context.counters.listed(1);
                visitor.accept(file);
                return true;
            });
        }
    }
}
