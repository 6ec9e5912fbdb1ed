package shardproof.generate;

import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;

/**
 * How the rows are laid into files.
 *
 * @param shuffledSource random order across each shard's files, not rising keys
 * @param shuffledArchive random order across each workspace's files, not falling keys
 * @param timeOrder the source is as a database appends it: workspaces are mixed, and {@code created_at} rises
 * @param fileRows the most rows in an undamaged file; null gives files of about 5 MB
 */
public record FileLayout(
        boolean shuffledSource,
        boolean shuffledArchive,
        boolean timeOrder,
        Codec sourceCodec,
        Codec archiveCodec,
        @Nullable Integer fileRows) {
    public static final FileLayout DEFAULT = new FileLayout(false, false, false, Codec.GZIP, Codec.ZSTD, null);

    // A file is built in memory.
    private static final int MAX_FILE_ROWS = 2_000_000;

    public FileLayout {
        if (shuffledSource && timeOrder) {
            throw new BadInputException("a source is either unsorted or in the order of time");
        }
        if (fileRows != null && (fileRows < 1 || fileRows > MAX_FILE_ROWS)) {
            throw new BadInputException(
                    "a file must have from 1 to %d rows, not %d".formatted(MAX_FILE_ROWS, fileRows));
        }
    }

    /** Parquet's page compression. */
    public enum Codec {
        NONE,
        SNAPPY,
        GZIP,
        ZSTD,
        LZ4
    }
}
