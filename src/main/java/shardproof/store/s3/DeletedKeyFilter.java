package shardproof.store.s3;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.Parallel;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.store.s3.S3Page.Entry;

/**
 * Keeps deleted keys out of one visit of a listing. SeaweedFS files an object from before versioning apart from its later
 * versions, and goes on listing it when the latest of those is a delete marker. To drop a file that exists could lose its
 * rows, so a key goes only if a HEAD misses it and the listing of versions shows that marker. A proxy can hide which
 * server it is, so every store but Amazon's is asked, unless its bucket has never kept versions.
 */
final class DeletedKeyFilter {
    private static final int REQUESTS = 16;
    private static final int MAX_BATCH = 900;

    private final S3Client client;
    private final S3Path folder;
    private final Predicate<Entry> visitor;
    private final List<Entry> batch = new ArrayList<>();

    /** Grows from one, since many visits want only the first file. */
    private int batchSize = 1;

    /** Null until the first file. */
    private @Nullable Boolean needed;

    DeletedKeyFilter(S3Client client, S3Path folder, Predicate<Entry> visitor) {
        this.client = client;
        this.folder = folder;
        this.visitor = visitor;
    }

    boolean offer(Entry file) throws IOException {
        if (needed == null) {
            needed = !client.isAmazons() && new S3Versions(client).mayBeKept(folder);
        }
        if (!needed) {
            return visitor.test(file);
        }
        batch.add(file);
        return batch.size() < batchSize || flush();
    }

    /** Hands on the files that are held back. Returns false if the visitor wants no more. */
    boolean flush() throws IOException {
        List<Entry> files = List.copyOf(batch);
        batch.clear();
        batchSize = Math.min(MAX_BATCH, batchSize * 4);
        Set<String> deleted = deleted(files.stream().map(Entry::path).toList());
        for (Entry file : files) {
            if (!deleted.contains(file.path()) && !visitor.test(file)) {
                return false;
            }
        }
        return true;
    }

    private Set<String> deleted(List<String> paths) throws IOException {
        List<String> missed = Parallel.map(suspects(paths), REQUESTS, this::ifMissed).stream()
                .flatMap(Optional::stream)
                .toList();
        try {
            return Set.copyOf(marked(missed));
        } catch (S3Error.Rejected e) {
            // A file that was deleted just after its page needs no right to list versions.
            for (String path : missed) {
                StoredFile first = S3Cursor.first(client, S3Path.parse(path));
                if (first != null && first.path().equals(path)) {
                    throw e;
                }
            }
            return Set.copyOf(missed);
        }
    }

    /** A page of versions spares a HEAD for each file, but SeaweedFS walks all of its prefix for it. */
    private List<String> suspects(List<String> paths) throws IOException {
        try {
            return paths.size() <= 1 || client.vendor(folder) == Vendor.SEAWEEDFS ? paths : marked(paths);
        } catch (NoSuchFileException | S3Error.Rejected e) {
            return paths;
        }
    }

    /** Those of the paths whose latest version is a delete marker. */
    private List<String> marked(List<String> paths) throws IOException {
        Set<String> deleted = new HashSet<>();
        if (!paths.isEmpty()) {
            S3Path prefix =
                    S3Path.parse(paths.stream().reduce(Strings::commonPrefix).orElseThrow());
            var range = new PathRange(S3Cursor.justBefore(paths.getFirst()), paths.getLast());
            new S3Versions(client).visit(prefix, range, key -> {
                if (key.deleted()) {
                    deleted.add(key.path());
                }
            });
        }
        return paths.stream().filter(deleted::contains).toList();
    }

    /** A file that may not be read stays listed, and its read says so. */
    private Optional<String> ifMissed(String path) throws IOException {
        try {
            return client.exists(S3Path.parse(path)) ? Optional.empty() : Optional.of(path);
        } catch (S3Error.Rejected e) {
            return Optional.empty();
        }
    }
}
