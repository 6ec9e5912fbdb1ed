package shardproof.generate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;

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
        MemoryFile output = new MemoryFile();
        long[] count = {0};
        try (ParquetFileWriter file =
                        new ParquetFileWriter(output, type, ParquetFileWriter.Mode.CREATE, 0, 0, null, properties);
                ColumnChunkPageWriteStore pages = new ColumnChunkPageWriteStore(
                        compressor, type, properties.getAllocator(), properties.getColumnIndexTruncateLength(), true);
                ColumnWriteStore store = properties.newColumnWriteStore(type, pages, pages)) {
            ColumnWriter[] columns =
                    type.getColumns().stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
            content.accept(columns, () -> {
                store.endRecord();
                count[0]++;
            });
            file.start();
            if (count[0] > 0) {
                file.startBlock(count[0]);
                store.flush();
                pages.flushToFileWriter(file);
                file.endBlock();
            }
            file.end(Map.of());
        }
        return new Encoded(output.bytes.toByteArray(), count[0]);
    }

    @Override
    public void close() {
        compressor.release();
    }

    private static final class MemoryFile implements OutputFile {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(4096);

        @Override
        public PositionOutputStream create(long blockSizeHint) {
            return new DelegatingPositionOutputStream(bytes) {
                @Override
                public long getPos() {
                    return bytes.size();
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return create(blockSizeHint);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
