package shardproof.format;

import java.util.List;
import java.util.Set;
import shardproof.job.CsvDialect;
import shardproof.job.SideSettings;

/** How one file stores its rows. The job that lists the file says so, and nothing is guessed from its content. */
public sealed interface FileFormat {
    FileFormat PARQUET = new Parquet();

    record Parquet() implements FileFormat {}

    /**
     * A file of CSV.
     *
     * @param dialect with this file's own fields, if it has no header
     * @param sample whether the content is only the start of the file, so that a cut at its end is no fault
     */
    record Csv(CsvDialect dialect, Compression compression, boolean sample) implements FileFormat {}

    enum Compression {
        NONE,
        GZIP,
        ZSTD;

        public static Compression of(String path) {
            return path.endsWith(".gz") ? GZIP : path.endsWith(".zst") ? ZSTD : NONE;
        }
    }

    /**
     * Of the file at this path, on a side with these settings.
     *
     * @param supplied the job's columns that the path gives, and that a file without a header therefore lacks
     */
    static FileFormat of(SideSettings side, String path, Set<String> supplied) {
        CsvDialect csv = side.csv();
        if (csv == null) {
            return PARQUET;
        }
        List<String> stored = csv.fields().stream()
                .filter(field -> supplied.stream()
                        .noneMatch(column -> side.namesInFiles(column).contains(field)))
                .toList();
        return new Csv(
                stored.isEmpty() ? csv : new CsvDialect(csv.delimiter(), false, csv.nullText(), stored),
                Compression.of(path),
                false);
    }
}
