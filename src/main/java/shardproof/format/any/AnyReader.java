package shardproof.format.any;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileContent;
import shardproof.format.FileDescription;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.csv.CsvReader;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;

/** Reads each file in its {@link ReadOptions#format}. One thread uses it, for many files. */
public final class AnyReader implements RowReader {
    private final RowReader parquet;
    private @Nullable RowReader csv;

    public AnyReader(List<Column> columns) {
        this(columns, -1);
    }

    /** Takes the index of the column by which the rows will be placed. */
    public AnyReader(List<Column> columns, int shardColumn) {
        parquet = new ParquetReader(columns, shardColumn);
    }

    /** What a file says of its columns. Only that part of it is fetched. */
    public static FileDescription describe(FileFormat format, FileContent file) throws FileFault {
        return switch (format) {
            case FileFormat.Parquet _ -> ParquetReader.describe(file);
            case FileFormat.Csv csv -> CsvReader.describe(csv, file);
        };
    }

    @Override
    public List<Column> columns() {
        return parquet.columns();
    }

    @Override
    public Result read(
            FileContent file,
            ReadOptions options,
            PathValues path,
            RowGroups groups,
            @Nullable RowChoice choice,
            BatchSink sink)
            throws FileFault {
        return readerOf(options.format()).read(file, options, path, groups, choice, sink);
    }

    @Override
    public void close() {
        parquet.close();
        if (csv != null) {
            csv.close();
        }
    }

    private RowReader readerOf(FileFormat format) {
        return switch (format) {
            case FileFormat.Parquet _ -> parquet;
            case FileFormat.Csv _ -> {
                csv = csv != null ? csv : new CsvReader(columns());
                yield csv;
            }
        };
    }
}
