package shardproof.worker.custody;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.store.local.LocalVersion;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.CustodyTask.Recognize.By;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.ReadAhead;

/** Recognizes the files of other manifests. It holds a few words for each, of as many at a time as its budget allows. */
record SameFiles(TaskContext context, Manifests manifests) {
    /** What an earlier file takes in memory while its batch is sorted. */
    private static final int FILE_BYTES = 96;

    /**
     * The marks of some earlier files.
     *
     * @param marks sorted
     * @param changedNanos for each mark, the latest time of change of a local file that had it
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Batch(long[] marks, long[] changedNanos) {
        int indexOf(long mark) {
            return Arrays.binarySearch(marks, mark);
        }
    }

    /** Takes the files that are searched, each with its number among them. */
    interface Visitor {
        void accept(FileEntry entry, int number) throws IOException;
    }

    CustodyResult.Recognized recognize(CustodyTask.Recognize task) throws IOException {
        List<Changes.Part> now = Stream.concat(
                        task.now().stream().map(manifests::part),
                        manifests.parts(pages(List.of(), task.nowNodes(), false)).stream())
                .toList();
        CustodyResult.Recognized found = search(task, now, new BitSet());
        try {
            return found.paths().isEmpty() || task.ownArchives().isEmpty()
                    ? found
                    : search(task, now, filesOf(task.ownArchives(), now));
        } catch (LostObjectException e) {
            // Nothing excuses the files that were found.
            return found;
        }
    }

    /** The files whose numbers are {@code archived} count only with both the path and the identity of an earlier one. */
    private CustodyResult.Recognized search(CustodyTask.Recognize task, List<Changes.Part> now, BitSet archived)
            throws IOException {
        By by = task.by();
        Set<String> names = new LinkedHashSet<>();
        boolean all = true;
        for (List<Page> pages : batches(pages(task.pages(), task.nodes(), by == By.CONTENT))) {
            Batch earlier = read(
                    pages,
                    entry -> (task.onlyCovered() && !entry.isCovered()) ? LongStream.empty() : marksOf(entry, by));
            BitSet found = new BitSet();
            forEach(now, (entry, number) -> {
                int index = earlier.indexOf(FileIdentities.mark(entry, by));
                if (index >= 0) {
                    found.set(index);
                }
                // A hard link in the archive is the cleared file too, if it has that file's path.
                boolean byPath = by == By.SAME_FILE
                        && earlier.indexOf(FileIdentities.path(entry)) >= 0
                        && (index >= 0 || !archived.get(number));
                if (names.size() < Changes.MAX_NAMES
                        && (byPath || (!archived.get(number) && counts(entry, task, earlier, index)))) {
                    names.add(entry.path());
                }
            });
            all &= found.cardinality() == earlier.marks().length;
        }
        return new CustodyResult.Recognized(List.copyOf(names), all);
    }

    /** The numbers of those of {@code now} that are the very files of some archives. */
    private BitSet filesOf(List<String> archives, List<Changes.Part> now) throws IOException {
        BitSet numbers = new BitSet();
        for (List<Page> pages : batches(pages(List.of(), archives, true))) {
            Batch archive = read(pages, entry -> LongStream.of(FileIdentities.mark(entry, By.SAME_FILE)));
            forEach(now, (entry, number) -> {
                int index = archive.indexOf(FileIdentities.mark(entry, By.SAME_FILE));
                if (index >= 0 && isAsOld(entry, archive, index)) {
                    numbers.set(number);
                }
            });
        }
        return numbers;
    }

    /** The numbers of those of {@code now} that have the local version of a file of some archives. What is lost shows none. */
    BitSet unchangedFilesOf(List<String> archives, List<Changes.Part> now) throws IOException {
        Set<Page> kept = new LinkedHashSet<>();
        for (String archive : archives) {
            kept.addAll(unlessLost(name -> manifests.pagesOf(name, true), archive));
        }
        BitSet numbers = new BitSet();
        for (List<Page> pages : batches(List.copyOf(kept))) {
            LongStream.Builder marks = LongStream.builder();
            manifests.readAhead(
                    pages,
                    Page::span,
                    page -> unlessLost(manifests::page, page.sha256()),
                    (_, entries) -> entries.forEach(entry -> marks.add(FileIdentities.mark(entry, By.LOCAL_VERSION))));
            long[] sorted = sortedOnce(marks.build().toArray());
            forEach(now, (entry, number) -> {
                if (Arrays.binarySearch(sorted, FileIdentities.mark(entry, By.LOCAL_VERSION)) >= 0) {
                    numbers.set(number);
                }
            });
        }
        return numbers;
    }

    private static <T> List<T> unlessLost(ReadAhead.Fetch<String, List<T>> reader, String name) throws IOException {
        try {
            return reader.apply(name);
        } catch (LostObjectException e) {
            return List.of();
        }
    }

    void forEach(List<Changes.Part> now, Visitor visitor) throws IOException {
        AtomicInteger numbers = new AtomicInteger();
        manifests.readAhead(now, part -> part.span(), part -> part.source().read(), (_, entries) -> {
            for (FileEntry entry : entries) {
                visitor.accept(entry, numbers.getAndIncrement());
            }
        });
    }

    private static boolean counts(FileEntry entry, CustodyTask.Recognize task, Batch earlier, int index)
            throws IOException {
        if (task.madeBefore() != null && entry.rows() > 0 && FileIdentities.madeBy(entry, task.madeBefore())) {
            return true;
        }
        return index >= 0
                && switch (task.by()) {
                    case CONTENT -> true;
                    case LOCAL_VERSION -> FileIdentities.hasOneName(entry) && !FileIdentities.changedSince(entry);
                    case SAME_FILE -> isAsOld(entry, earlier, index) && FileIdentities.hasOneName(entry);
                };
    }

    /** A copy may have been given the inode's number after the deletion. */
    private static boolean isAsOld(FileEntry entry, Batch earlier, int index) throws IOException {
        return FileIdentities.madeBy(entry, Instant.EPOCH.plusNanos(earlier.changedNanos()[index]));
    }

    /** A manifest's root stands for its archive if {@code ofArchive} is set, and otherwise for its source. */
    private List<Page> pages(List<Page> given, List<String> nodes, boolean ofArchive) throws IOException {
        Set<Page> pages = new LinkedHashSet<>(given);
        for (String name : nodes) {
            Node node = Node.parse(context.evidence.get(name));
            String archive = ofArchive ? node.facts().get(Node.ARCHIVE) : null;
            pages.addAll((archive == null ? node : Node.parse(context.evidence.get(archive))).pages());
        }
        return List.copyOf(pages);
    }

    private List<List<Page>> batches(List<Page> pages) {
        return batches(pages, context.budgetBytes / FILE_BYTES);
    }

    /** At least one. */
    static List<List<Page>> batches(List<Page> pages, long mostFiles) {
        List<List<Page>> batches = new ArrayList<>(List.of(new ArrayList<>()));
        long files = 0;
        for (Page page : pages) {
            if (files >= mostFiles) {
                batches.add(new ArrayList<>());
                files = 0;
            }
            batches.getLast().add(page);
            files += page.span().files();
        }
        return batches;
    }

    private Batch read(List<Page> pages, Function<FileEntry, LongStream> marksOf) throws IOException {
        LongStream.Builder marks = LongStream.builder();
        LongStream.Builder times = LongStream.builder();
        manifests.readAhead(
                pages,
                Page::span,
                page -> manifests.page(page.sha256()),
                (_, entries) -> entries.stream()
                        .filter(entry -> entry.rows() > 0)
                        .forEach(entry -> marksOf.apply(entry).forEach(mark -> {
                            marks.add(mark);
                            times.add(changedNanos(entry));
                        })));
        long[] asRead = marks.build().toArray();
        long[] changed = times.build().toArray();
        long[] sorted = sortedOnce(asRead);
        Batch batch = new Batch(sorted, new long[sorted.length]);
        for (int each = 0; each < asRead.length; each++) {
            int index = batch.indexOf(asRead[each]);
            batch.changedNanos()[index] = Math.max(batch.changedNanos()[index], changed[each]);
        }
        return batch;
    }

    private static long[] sortedOnce(long[] marks) {
        return Arrays.stream(marks).sorted().distinct().toArray();
    }

    private static long changedNanos(FileEntry entry) {
        return LocalVersion.of(entry.file()).map(LocalVersion::changedNanos).orElse(0L);
    }

    private static LongStream marksOf(FileEntry entry, By by) {
        long mark = FileIdentities.mark(entry, by);
        return by == By.SAME_FILE ? LongStream.of(mark, FileIdentities.path(entry)) : LongStream.of(mark);
    }
}
