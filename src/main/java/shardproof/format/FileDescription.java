package shardproof.format;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;

/**
 * What a file's footer or header says of it.
 *
 * @param rows -1 if the file does not say
 */
public record FileDescription(List<FileColumn> columns, long rows) {
    /**
     * One of the file's columns.
     *
     * @param column with the job's type that fits the declaration, or null if none does
     * @param storedAs Parquet's physical type and annotation, such as {@code INT64 DECIMAL(18,2)}
     */
    public record FileColumn(String name, @Nullable Column column, String storedAs) {}
}
