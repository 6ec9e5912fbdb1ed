package shardproof.worker.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.PagesByPath;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Task;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.ScanPages;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;

/**
 * Holds what one job has read against what another has recorded. A file is known by its name, size and version, which
 * are the same through every mount, link to a folder, or alias of a bucket.
 */
record CrossCheck(TaskContext context, Manifests manifests) {
    private interface Entries {
        List<FileEntry> of(Task.Files files) throws IOException;
    }

    ManifestResult.Contradicted run(ManifestTask.CrossCheck task) throws IOException {
        Set<Page> pages = new LinkedHashSet<>(task.pages());
        for (String node : task.nodes()) {
            // A verdict whose manifest is lost passes no check.
            context.evidence
                    .find(node)
                    .ifPresent(bytes -> pages.addAll(Node.parse(bytes).pages()));
        }
        Scratch scratch = context.scratchOf(task.otherJob());
        List<Task.Files> reads = task.read();
        if (task.samePaths()) {
            pages.removeAll(Set.copyOf(Lists.transform(reads, CrossCheck::pageOf)));
            pages.retainAll(Set.copyOf(new PagesByPath(List.copyOf(pages))
                    .overlapping(Lists.transform(reads, files -> files.chunk().span()))));
            var others = new PagesByPath(List.copyOf(pages));
            reads = reads.stream()
                    .filter(files ->
                            !others.overlapping(List.of(files.chunk().span())).isEmpty())
                    .toList();
        }
        // A scan whose page is lost says nothing any more.
        long[] read = task.samePaths()
                ? marks(reads, files -> entries(pageOf(files), scratch).orElse(List.of()))
                : marks(reads, files -> manifests.part(files).source().read());
        List<Page> contradicted = new ArrayList<>();
        List<Page> lost = new ArrayList<>();
        List<String> paths = new ArrayList<>();
        manifests.readAhead(
                List.copyOf(pages),
                Page::span,
                page -> entries(page, scratch),
                (page, entries) -> entries.ifPresentOrElse(
                        all -> all.stream()
                                .filter(entry -> contradicts(read, entry))
                                .findFirst()
                                .ifPresent(entry -> {
                                    contradicted.add(page);
                                    paths.add(entry.path());
                                }),
                        () -> lost.add(page)));
        return new ManifestResult.Contradicted(contradicted, paths.isEmpty() ? null : paths.getFirst(), lost);
    }

    /** A mark for each file that was read or has failed, and one for the content of each that was read. Sorted. */
    private long[] marks(List<Task.Files> read, Entries source) throws IOException {
        LongStream.Builder marks = LongStream.builder();
        manifests.readAhead(
                read,
                files -> files.chunk().span(),
                source::of,
                (files, entries) -> entries.stream()
                        .filter(entry -> files.page() == null || entry.sha256() != null)
                        .forEach(entry -> marks.add(fileMark(entry)).add(contentMark(entry))));
        return marks.build().sorted().toArray();
    }

    private Optional<List<FileEntry>> entries(Page page, Scratch scratch) throws IOException {
        try {
            return Optional.of(ScanPages.ofAnyJob(context.evidence, scratch, page.sha256()));
        } catch (LostObjectException e) {
            return Optional.empty();
        }
    }

    private static Page pageOf(Task.Files scanned) {
        return new Page(Objects.requireNonNull(scanned.page()), scanned.chunk().span());
    }

    private static boolean contradicts(long[] read, FileEntry recorded) {
        return recorded.sha256() != null
                && Arrays.binarySearch(read, fileMark(recorded)) >= 0
                && Arrays.binarySearch(read, contentMark(recorded)) < 0;
    }

    private static long fileMark(FileEntry entry) {
        return hash(identity(entry));
    }

    private static long contentMark(FileEntry entry) {
        return hash(entry.sha256() + " " + identity(entry));
    }

    private static String identity(FileEntry entry) {
        String name = entry.path().substring(entry.path().lastIndexOf('/'));
        return entry.file().size() + " " + entry.file().physical().version() + " " + name;
    }

    private static long hash(String text) {
        return Hashing.murmur3_128().hashString(text, UTF_8).asLong();
    }
}
