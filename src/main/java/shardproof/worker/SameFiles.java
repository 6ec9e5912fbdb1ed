package shardproof.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.task.Result;
import shardproof.task.Task;

/** Recognizes the files of other manifests, and holds only a word or two for each of them. */
record SameFiles(TaskContext context, Manifests manifests) {
    Result.Recognized recognize(Task.Recognize task) throws IOException {
        long[] earlier = earlierFiles(task);
        BitSet found = new BitSet();
        List<String> names = new ArrayList<>();
        context.evidence
                .readAhead()
                .forEach(
                        task.now(),
                        files -> files.chunk().span().files() * Manifests.ENTRY_BYTES,
                        files -> manifests.part(files).source().read(),
                        (_, entries) -> {
                            for (FileEntry entry : entries) {
                                int index = Arrays.binarySearch(earlier, identity(entry, task.by()));
                                if (index >= 0) {
                                    found.set(index);
                                    if (names.size() < Changes.MAX_NAMES && counts(entry, task.by(), earlier)) {
                                        names.add(entry.path());
                                    }
                                }
                            }
                        });
        return new Result.Recognized(names, found.cardinality() == earlier.length);
    }

    private long[] earlierFiles(Task.Recognize task) throws IOException {
        Set<Page> pages = new LinkedHashSet<>(task.pages());
        for (String node : task.nodes()) {
            pages.addAll(Node.parse(context.evidence.get(node)).pages());
        }
        LongStream.Builder identities = LongStream.builder();
        context.evidence
                .readAhead()
                .forEach(
                        List.copyOf(pages),
                        page -> page.span().files() * Manifests.ENTRY_BYTES,
                        page -> manifests.page(page.sha256()),
                        (_, entries) -> entries.stream()
                                .filter(entry -> entry.rows() > 0)
                                .forEach(entry -> {
                                    identities.add(identity(entry, task.by()));
                                    if (task.by() == Task.Recognize.By.OTHER_CONTENT) {
                                        identities.add(reading(entry));
                                    }
                                }));
        return identities.build().sorted().distinct().toArray();
    }

    private static long identity(FileEntry entry, Task.Recognize.By by) {
        return hash(
                switch (by) {
                    case CONTENT -> String.valueOf(entry.sha256());
                    case LOCAL_VERSION -> entry.file().version();
                    case OTHER_CONTENT -> entry.file().toString();
                });
    }

    private static long reading(FileEntry entry) {
        return hash(entry.file() + " " + entry.sha256());
    }

    private static long hash(String text) {
        return Hashing.murmur3_128().hashString(text, UTF_8).asLong();
    }

    private static boolean counts(FileEntry entry, Task.Recognize.By by, long[] earlier) throws IOException {
        return switch (by) {
            case CONTENT -> true;
            case LOCAL_VERSION -> hasOneName(entry);
            case OTHER_CONTENT -> entry.sha256() != null && Arrays.binarySearch(earlier, reading(entry)) < 0;
        };
    }

    /** A hard link has its file's version, but is a copy that outlasts the other name's deletion. */
    private static boolean hasOneName(FileEntry entry) throws IOException {
        try {
            return Files.getAttribute(Path.of(entry.path()), "unix:nlink").equals(1);
        } catch (NoSuchFileException e) {
            return false;
        }
    }
}
