package shardproof.job;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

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

    /** Other writers mark a table's data file in its footer, and pyiceberg only by this name. */
    private static final Pattern PYICEBERG_FILE =
            Pattern.compile("([01]{8}-)?00000-[0-9]+-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}\\.parquet");

    /** Why a file of plain folders may belong to a table whose metadata lies elsewhere; null for an ordinary name. */
    static @Nullable Refusal ofDataFile(String path) {
        return PYICEBERG_FILE
                        .matcher(path)
                        .region(path.lastIndexOf('/') + 1, path.length())
                        .matches()
                ? new Refusal(
                        Code.TABLE_FORMAT,
                        "it has the name that pyiceberg gives to a table's data file, which the table may still need, or have dropped."
                                + " Export the table to plain Parquet files, or rename the file if no table names it")
                : null;
    }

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
