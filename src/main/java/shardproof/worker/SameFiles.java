package shardproof.worker;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.store.local.LocalVersion;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.task.Task.Recognize.By;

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

    Result.Recognized recognize(Task.Recognize task) throws IOException {
        List<Changes.Part> now = Stream.concat(
                        task.now().stream().map(manifests::part),
                        manifests.parts(pages(List.of(), task.nowNodes(), task.by())).stream())
                .toList();
        Set<String> names = new LinkedHashSet<>();
        boolean all = true;
        for (List<Page> pages : batches(pages(task.pages(), task.nodes(), task.by()))) {
            Batch earlier = read(pages, task.by());
            BitSet found = new BitSet();
            context.evidence
                    .readAhead()
                    .forEach(
                            now,
                            part -> part.span().files() * Manifests.ENTRY_BYTES,
                            part -> part.source().read(),
                            (_, entries) -> {
                                for (FileEntry entry : entries) {
                                    int index = earlier.indexOf(FileIdentities.mark(entry, task.by()));
                                    if (index >= 0) {
                                        found.set(index);
                                    }
                                    if (names.size() < Changes.MAX_NAMES && counts(entry, task, earlier, index)) {
                                        names.add(entry.path());
                                    }
                                }
                            });
            all &= found.cardinality() == earlier.marks().length;
        }
        return new Result.Recognized(List.copyOf(names), all);
    }

    private static boolean counts(FileEntry entry, Task.Recognize task, Batch earlier, int index) throws IOException {
        if (task.madeBefore() != null && entry.rows() > 0 && FileIdentities.madeBy(entry, task.madeBefore())) {
            return true;
        }
        if (task.by() == By.SAME_FILE && earlier.indexOf(FileIdentities.path(entry)) >= 0) {
            return true;
        }
        return index >= 0
                && switch (task.by()) {
                    case CONTENT, SERVED_FILE -> true;
                    case LOCAL_VERSION -> FileIdentities.hasOneName(entry);
                    // A copy may have been given the inode's number after the deletion.
                    case SAME_FILE ->
                        FileIdentities.madeBy(entry, Instant.EPOCH.plusNanos(earlier.changedNanos()[index]))
                                && FileIdentities.hasOneName(entry);
                };
    }

    /** In a search for copies, a manifest's root stands for its archive, and otherwise for its source. */
    private List<Page> pages(List<Page> given, List<String> nodes, By by) throws IOException {
        Set<Page> pages = new LinkedHashSet<>(given);
        for (String name : nodes) {
            Node node = Node.parse(context.evidence.get(name));
            String archive = by == By.CONTENT ? node.facts().get(Node.ARCHIVE) : null;
            pages.addAll((archive == null ? node : Node.parse(context.evidence.get(archive))).pages());
        }
        return List.copyOf(pages);
    }

    /** At least one. */
    private List<List<Page>> batches(List<Page> pages) {
        List<List<Page>> batches = new ArrayList<>(List.of(new ArrayList<>()));
        long bytes = 0;
        for (Page page : pages) {
            if (bytes >= context.budgetBytes) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(page);
            bytes += (long) page.span().files() * FILE_BYTES;
        }
        return batches;
    }

    private Batch read(List<Page> pages, By by) throws IOException {
        LongStream.Builder marks = LongStream.builder();
        LongStream.Builder times = LongStream.builder();
        context.evidence
                .readAhead()
                .forEach(
                        pages,
                        page -> page.span().files() * Manifests.ENTRY_BYTES,
                        page -> manifests.page(page.sha256()),
                        (_, entries) -> entries.stream()
                                .filter(entry -> entry.rows() > 0)
                                .forEach(entry -> marksOf(entry, by).forEach(mark -> {
                                    marks.add(mark);
                                    times.add(changedNanos(entry, by));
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

    private static long changedNanos(FileEntry entry, By by) {
        return by == By.SAME_FILE
                ? LocalVersion.of(entry.file()).map(LocalVersion::changedNanos).orElse(0L)
                : 0;
    }

    private static LongStream marksOf(FileEntry entry, By by) {
        long mark = FileIdentities.mark(entry, by);
        return switch (by) {
            case SAME_FILE -> LongStream.of(mark, FileIdentities.path(entry));
            case CONTENT, LOCAL_VERSION, SERVED_FILE -> LongStream.of(mark);
        };
    }
}
