package shardproof.common;

import java.io.IOException;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;

/** A Parquet file of one row group, built in memory with parquet-java's column writers. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record ParquetBytes(byte[] content, long rows) {
    /** {@code content} writes to the columns that it is given, and runs its second argument after each row. */
    public static ParquetBytes encode(
            MessageType type,
            ParquetProperties properties,
            BytesInputCompressor compressor,
            BiConsumer<ColumnWriter[], Runnable> content)
            throws IOException {

        long[] count = {0};
        try (ColumnChunkPageWriteStore pages = new ColumnChunkPageWriteStore(
                        compressor, type, properties.getAllocator(), properties.getColumnIndexTruncateLength(), true);
                ColumnWriteStore store = properties.newColumnWriteStore(type, pages, pages)) {
            ColumnWriter[] columns =
                    type.getColumns().stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
            content.accept(columns, () -> {
                store.endRecord();
                count[0]++;
            });
            byte[] bytes = write(type, properties, count[0], file -> {
                store.flush();
                pages.flushToFileWriter(file);
            });
            return new ParquetBytes(bytes, count[0]);
        }
    }

    /** Writes the columns of a row group. */
    public interface RowGroupWriter {
        void writeTo(ParquetFileWriter file) throws IOException;
    }

    /** The same for a caller that makes its own pages. It is not asked for any if there are no rows. */
    public static byte[] write(MessageType type, ParquetProperties properties, long rows, RowGroupWriter columns)
            throws IOException {
        MemoryOutputFile output = new MemoryOutputFile();
        try (var file = new ParquetFileWriter(output, type, ParquetFileWriter.Mode.CREATE, 0, 0, null, properties)) {
            file.start();
            if (rows > 0) {
                file.startBlock(rows);
                columns.writeTo(file);
                file.endBlock();
            }
            file.end(Map.of());
        }
        return output.content();
    }
}
