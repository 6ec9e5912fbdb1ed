package shardproof.job;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;

/**
 * What {@link ListingCheck} found in one range of a listing. Its size does not grow with the number of files.
 *
 * @param objections at most one for each owner
 * @param openFolders by path and then by shard or {@link #SHARED}, the source folders that a neighbouring range may share
 */
public record ListingFindings(List<Objection> objections, Map<String, Map<Integer, Folder>> openFolders) {
    public static final ListingFindings NONE = new ListingFindings(List.of(), Map.of());

    /** Stands for all the shards of a folder that lies above the folders of several, such as a batch of the whole table. */
    static final int SHARED = FileRole.NO_SHARD;

    /** A refusal of some shards, or with {@link FileRole#ARCHIVE} of all. */
    public record Objection(List<Integer> owners, Refusal refusal) {}

    /**
     * What has been seen of some shards' part of a folder. It is a shard's, lies in one, or is passed on the way from a
     * {@code {*}} to one. Its subfolders are called batches.
     *
     * @param marked whether it holds a {@code _SUCCESS}, at any depth
     * @param filled whether it holds, at any depth, a file that an export would have written
     * @param markedBatch whether one of its batches is marked
     * @param unmarkedBatch the first of its batches that is filled, but not marked
     * @param emptyBatch the first of its batches that is neither
     */
    public record Folder(
            List<Integer> shards,
            boolean marked,
            boolean filled,
            boolean markedBatch,
            @Nullable String unmarkedBatch,
            @Nullable String emptyBatch) {
        Folder(List<Integer> shards, boolean marked, boolean filled) {
            this(shards, marked, filled, false, null, null);
        }

        Folder and(Folder other) {

            return new Folder(
                    shards,
                    marked || other.marked,
                    filled || other.filled,
                    markedBatch || other.markedBatch,
                    first(unmarkedBatch, other.unmarkedBatch),
                    first(emptyBatch, other.emptyBatch));
        }

        private static @Nullable String first(@Nullable String one, @Nullable String other) {
            return other == null || (one != null && one.compareTo(other) < 0) ? one : other;
        }
    }
}
