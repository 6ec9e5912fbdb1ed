package shardproof.format;

import shardproof.job.SideSettings;

/** How one file stores its rows. The job that lists the file says so, and nothing is guessed from its content. */
public sealed interface FileFormat {
    FileFormat PARQUET = new Parquet();

    record Parquet() implements FileFormat {}

    /** Of the file at this path, on a side with these settings. */
    static FileFormat of(SideSettings side, String path) {
        return PARQUET;
    }
}
