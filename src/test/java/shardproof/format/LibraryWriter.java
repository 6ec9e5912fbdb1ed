package shardproof.format;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageType;
import shardproof.common.MemoryOutputFile;

/** Writes records with parquet-java's whole writer: its levels, statistics, page indexes and Bloom filters. */
public final class LibraryWriter {
    private LibraryWriter() {}

    public static byte[] write(
            MessageType schema, List<Group> records, Consumer<ExampleParquetWriter.Builder> settings) {
        var file = new MemoryOutputFile();
        ExampleParquetWriter.Builder builder = ExampleParquetWriter.builder(file)
                .withConf(new PlainParquetConfiguration())
                .withType(schema)
                .withMinRowCountForPageSizeCheck(1)
                .withPageWriteChecksumEnabled(false);
        settings.accept(builder);
        try (ParquetWriter<Group> writer = builder.build()) {
            for (Group record : records) {
                writer.write(record);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file.content();
    }
}
