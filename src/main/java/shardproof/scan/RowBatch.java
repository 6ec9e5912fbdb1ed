package shardproof.scan;

import java.util.List;
import shardproof.row.ColumnVector;
import shardproof.row.PackedKey;

/** Consecutive rows of one file, hashed and placed. It is valid only during the call that hands it over. */
public interface RowBatch {
    /** Buckets in each shard. */
    int BUCKETS = 4096;

    int size();

    /** Whether the rows have {@link #hashes} and {@link #columnFingerprints}. A second read may ask for keys alone. */
    default boolean hasContent() {
        return true;
    }

    /**
     * Each row's cell, {@code shard * BUCKETS + bucket}. The shard is the folder's for a source row and the rule's for
     * an archive row; the bucket depends on the key alone.
     */
    int[] cells();

    /** Each row's 128-bit keyed pseudorandom value of key and content: the low half at 2i, the high half at 2i + 1. */
    long[] hashes();

    /** Each row's 64 evenly spread bits that depend on the key alone. */
    long[] keyFingerprints();

    /**
     * A checksum of the factors that gave the fingerprints. A scanner with wrong factors that reads the same rows on both
     * sides leaves the sums of the fingerprints equal, so this is added to those sums for each row.
     */
    default long factorsChecksum() {
        return 0;
    }

    /** Whether any row of the batch is {@link #misplaced}. */
    boolean anyMisplaced();

    /** Whether the row's own values contradict its file's path. */
    boolean misplaced(int row);

    /** The number of the rows' row group in their file. */
    int rowGroup();

    /** The shard that the rule gives the row, wherever it lies. */
    int ruleShard(int row);

    /** For each row, 32 bits for each of the job's columns that depend on that column's value alone. Only a second read has them. */
    int[][] columnFingerprints();

    /** The canonical encoding of the row's key. */
    byte[] key(int row);

    /** The key's columns, for these rows and for any that were left out beside them. A value that all rows share may be there once. */
    default List<ColumnVector> keyColumns() {
        return List.of();
    }

    /** The first two words of the row's value in each of the {@link #keyColumns}. */
    default long[] keyWords(int row) {
        return new long[0];
    }

    /**
     * Fails unless the {@link #keyColumns} still give the {@link #keyFingerprints}. Those were computed before the hashes, so
     * whatever vouches for the hashes then vouches for each word and fingerprint that has been used so far.
     */
    default void confirmKeys() {}

    /** Replaces {@code out} by the row's key. */
    void packKey(int row, PackedKey out);

    /** The end of some rows from {@code first} on that all have one value in this column of the key. */
    default int endOfRun(int keyColumn, int first) {
        return first + 1;
    }
}
