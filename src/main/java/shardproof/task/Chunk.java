package shardproof.task;

import com.google.common.hash.Hashing;
import shardproof.manifest.Span;

/**
 * The files of one scan task.
 *
 * @param owner the shard whose source they are, or {@code FileRole.ARCHIVE}
 */
public record Chunk(int owner, Span span, long bytes) {
    /** Names a file that has failed outside a scan. No listing gives such a chunk. */
    public static Chunk ofFile(int owner, String path) {
        return new Chunk(owner, new Span("", 1, path, path), 0);
    }

    public boolean cameFromListing() {
        return !span.id().isEmpty();
    }

    /** Its lowest bits choose the group with whose summaries that of its scan is merged. */
    public int groupHash() {
        return Hashing.murmur3_32_fixed().hashUnencodedChars(span.first()).asInt();
    }
}
