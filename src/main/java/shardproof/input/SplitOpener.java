package shardproof.input;

import java.util.function.Supplier;
import shardproof.format.FileContent;
import shardproof.job.FileRole;

/** The half of an {@link Input} that reads splits which have been planned. It is thread-safe. */
public interface SplitOpener {

    /** What a split is to the job. Only {@link FileRole.Data} has rows. */
    FileRole roleOf(Split split);

    /**
     * Opens a split for one pass over its rows, which threads may share by row groups.
     *
     * @param content gives each read the bytes of {@link Split#file}, which the caller has fetched and checksummed. An
     *     input that is not made of files never asks for them.
     */
    RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content);
}
