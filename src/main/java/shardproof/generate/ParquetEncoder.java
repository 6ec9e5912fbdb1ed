package shardproof.generate;

import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.schema.MessageType;
import shardproof.common.ParquetBytes;

/** Builds Parquet files of one row group in memory with parquet-java's column writers. One thread uses it at a time. */
final class ParquetEncoder implements AutoCloseable {
    // No writer would keep a dictionary of these two columns, so the attempt is saved.
    private static final ParquetProperties PROPERTIES = ParquetProperties.builder()
            .withPageWriteChecksumEnabled(true)
            .withDictionaryEncoding("payload", false)
            .withDictionaryEncoding("created_at", false)
            .withStatisticsEnabled("payload", false)
            .withSizeStatisticsEnabled(false)
            .build();

    private final PageCompressor compressor;

    ParquetEncoder(FileLayout.Codec codec) {
        this.compressor = new PageCompressor(codec);
    }

    /** A finished file. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Encoded(byte[] content, long rows) {}

    /** {@code rows} passes each of the file's rows to the consumer that it is given. */
    Encoded encode(FileSchema schema, Consumer<Consumer<Row>> rows) throws IOException {
        return encode(
                schema.type(),
                PROPERTIES,
                (columns, endRow) -> rows.accept(row -> {
                    schema.write(row, columns);
                    endRow.run();
                }));
    }

    /** {@code content} writes to the columns that it is given, and runs its second argument after each row. */
    Encoded encode(MessageType type, ParquetProperties properties, BiConsumer<ColumnWriter[], Runnable> content)
            throws IOException {
        ParquetBytes file = ParquetBytes.encode(type, properties, compressor, content);
        return new Encoded(file.content(), file.rows());
    }

    @Override
    public void close() {
        compressor.release();
    }
}
