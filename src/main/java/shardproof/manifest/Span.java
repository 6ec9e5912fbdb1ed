package shardproof.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.security.MessageDigest;
import java.util.List;
import shardproof.common.Sha256;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;

/**
 * Files that follow each other in a listing: one scan task, and one page of a manifest.
 *
 * @param id the hash of the files' paths, sizes and versions
 */
public record Span(String id, int files, String first, String last) {
    private static final Interner<Span> PARSED = Interners.newWeakInterner();

    /** A leader hears of each span in the plan, the scan's result, every listing and the verdict, and keeps one copy. */
    @JsonCreator
    static Span parsed(
            @JsonProperty("id") String id,
            @JsonProperty("files") int files,
            @JsonProperty("first") String first,
            @JsonProperty("last") String last) {
        return PARSED.intern(new Span(id, files, first, last));
    }

    public static Span of(List<StoredFile> files) {
        MessageDigest digest = Sha256.digest();
        files.forEach(file -> digest.update(identity(file)));
        return new Span(
                Sha256.hex(digest),
                files.size(),
                files.getFirst().path(),
                files.getLast().path());
    }

    /** Bytes that differ for any two files or versions, and never run into the next file's. */
    public static byte[] identity(StoredFile file) {
        return (file.path().length() + " " + file.path() + (file.regular() ? file.size() : -1) + " " + file.version()
                        + "\n")
                .getBytes(UTF_8);
    }

    /** Whether the path lies between the first and the last, whatever the store's order. */
    public boolean holds(String path) {
        return (path.equals(last) || PathRange.precedes(path, last))
                && (path.equals(first) || PathRange.precedes(first, path));
    }

    /** False only if no path can lie in both, whatever the store's order. */
    public boolean mayOverlap(Span other) {
        return !PathRange.precedes(last, other.first) && !PathRange.precedes(other.last, first);
    }

    /** The same for a range. */
    public boolean mayOverlap(PathRange range) {
        return (range.after() == null || !(last.equals(range.after()) || PathRange.precedes(last, range.after())))
                && (range.upTo() == null || !PathRange.precedes(range.upTo(), first));
    }

    /** False only if none of the files can lie in the folder. */
    public boolean mayHoldFilesOf(String folder) {
        // Otherwise the folder's own name lies within the span.
        return first.startsWith(folder) || mayOverlap(new Span("", 0, folder, folder));
    }
}
