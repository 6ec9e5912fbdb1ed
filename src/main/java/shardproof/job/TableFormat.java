package shardproof.job;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A table of a format whose log says which files belong to it, as one of its own files gives it away.
 *
 * @param folder the table's folder
 * @param format null for one that is not read
 */
public record TableFormat(String name, String folder, TableSettings.@Nullable Format format) {
    /** The folders in which the formats keep their logs, directly below a table's. */
    static final List<String> LOG_FOLDERS = List.of("_delta_log/", ".hoodie/", "metadata/");

    private static final Pattern ICEBERG_FILE = Pattern.compile(
            "[^/]*\\.metadata\\.json(\\.gz)?|version-hint\\.text|snap--?[0-9]+-[^/]*\\.avro|[^/]*-m[0-9]+\\.avro");

    /** The table that the path betrays, or null for an ordinary path. */
    public static @Nullable TableFormat of(String path) {
        int at = path.indexOf("/_delta_log/");
        if (at >= 0) {
            return new TableFormat("a Delta", path.substring(0, at + 1), TableSettings.Format.DELTA);
        }
        at = Math.max(path.indexOf("/.hoodie/"), path.indexOf("/.hoodie_partition_metadata"));
        if (at >= 0) {
            return new TableFormat("a Hudi", path.substring(0, at + 1), null);
        }
        at = path.lastIndexOf("/metadata/");
        return at >= 0
                        && ICEBERG_FILE
                                .matcher(path.substring(at + "/metadata/".length()))
                                .matches()
                ? new TableFormat("an Iceberg", path.substring(0, at + 1), TableSettings.Format.ICEBERG)
                : null;
    }

    /** What is wrong with the file that betrayed the table. */
    public String cause() {
        return "shows that %s is %s table, whose folder holds files that the table does not. ".formatted(folder, name)
                + (format == null
                        ? "Export it to plain Parquet files"
                        : "As the archive it needs that folder as its path, and `format: " + format
                                + "`; a source must be plain Parquet files");
    }
}
