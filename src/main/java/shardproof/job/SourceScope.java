package shardproof.job;

import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import shardproof.store.PathRange;

/**
 * The part of the sources on which the verdicts of some shards depend. That is everything but the folders that belong to
 * one other shard alone, so a new folder or marker anywhere else is still seen.
 */
public final class SourceScope {
    /** Nearly every name lies between these two. One that does not is listed needlessly. */
    private static final String LOW = "!";

    private static final String HIGH = "~";

    private final SourceFolders folders;
    private final BitSet shards = new BitSet();

    public SourceScope(Layout layout, Collection<Integer> shards) {
        folders = layout.sourceFolders();
        shards.forEach(this.shards::set);
    }

    /** A range of a source's top folder, less the other shards' folders in which it starts or ends. Null if nothing is left. */
    public @Nullable PathRange trim(String topFolder, PathRange range) {
        if (!folders.overlapping(topFolder).intersects(shards)) {
            return null;
        }
        String after = range.after();
        String upTo = range.upTo();
        String first = after == null ? null : otherShardsFolder(topFolder, after);
        String last = upTo == null ? null : otherShardsFolder(topFolder, upTo);
        if (first != null && first.equals(last)) {
            return null;
        }
        return new PathRange(
                after != null && first != null && PathRange.precedes(after, first + HIGH) ? first + HIGH : after,
                upTo != null && last != null && PathRange.precedes(last + LOW, upTo) ? last + LOW : upTo);
    }

    /** The highest folder around a path in which no file can matter to these shards. */
    private @Nullable String otherShardsFolder(String topFolder, String path) {
        boolean inSharedBatch = false;
        for (int slash = path.indexOf('/', topFolder.length());
                slash >= 0 && !inSharedBatch;
                slash = path.indexOf('/', slash + 1)) {
            String folder = path.substring(0, slash + 1);
            String parent = ListingCheck.parentOf(folder);
            String name = folder.substring(parent.length());
            // The files of such a folder tell something of its parent.
            if (Staging.startsAt(name, 0) || TableFormat.LOG_FOLDERS.contains(name)) {
                return null;
            }
            BitSet owners = folders.overlapping(folder);
            if (owners.cardinality() == 1) {
                return owners.intersects(shards) ? null : folder;
            }
            // Any shard's files can show that a batch of several shards never finished.
            inSharedBatch = folders.holdingBatches(parent).intersects(shards);
        }
        return null;
    }
}
