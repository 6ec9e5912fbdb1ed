package shardproof.input.iceberg;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.apache.iceberg.types.Types;
import shardproof.input.Inputs;
import shardproof.input.table.TableProjection;
import shardproof.input.table.Vectors;
import shardproof.job.Job;

/** A table without a catalog, to which Iceberg's library commits whatever a test says, true or not. */
final class IcebergFolder implements TableOperations {
    static final Schema SCHEMA =
            new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.StringType.get()));

    static final String IDS = "FIELD_IDS {id: 1, body: 2}";

    final Path folder;
    final Table table;
    private TableMetadata current;
    private int version;

    IcebergFolder(Path folder, int formatVersion) {
        this(folder, formatVersion, SCHEMA, PartitionSpec.unpartitioned());
    }

    IcebergFolder(Path folder, int formatVersion, Schema schema, PartitionSpec spec) {
        this.folder = folder;
        commit(
                null,
                TableMetadata.newTableMetadata(
                        schema, spec, folder.toString(), Map.of("format-version", "" + formatVersion)));
        table = new BaseTable(this, "table");
    }

    /** Each manifest is a part of its own. */
    static IcebergInput input(Job job) {
        return new IcebergInput(TableProjection.of(job), Inputs.LOCAL, null, 1);
    }

    /** Writes a data file, which is not yet part of the table. */
    DataFiles.Builder write(String query, String options, long records) throws IOException {
        Path file = newPath(".parquet");
        return DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withFileSizeInBytes(Inputs.writeParquet(file, query, options))
                .withRecordCount(records);
    }

    DataFile append(DataFiles.Builder builder) {
        DataFile file = builder.build();
        table.newFastAppend().appendFile(file).commit();
        return file;
    }

    FileMetadata.Builder positions(DataFile data, Collection<Long> positions) throws IOException {
        Path file = newPath(".parquet");
        String query = "SELECT '%s' AS file_path, unnest(%s::BIGINT[]) AS pos".formatted(data.location(), positions);
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withPath(file.toString())
                .withFileSizeInBytes(
                        Inputs.writeParquet(file, query, "FIELD_IDS {file_path: 2147483546, pos: 2147483545}"))
                .withRecordCount(positions.size());
    }

    FileMetadata.Builder vector(DataFile data, Collection<Long> positions) throws IOException {
        Path file = newPath(".puffin");
        var properties = Map.of("referenced-data-file", data.location(), "cardinality", "" + positions.size());
        ByteBuffer framed = ByteBuffer.wrap(Vectors.framed(positions));
        BlobMetadata blob;
        try (PuffinWriter puffin =
                Puffin.write(io().newOutputFile(file.toString())).build()) {
            blob = puffin.write(new Blob(StandardBlobTypes.DV_V1, List.of(), -1, -1, framed, null, properties));
        }
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withReferencedDataFile(data.location())
                .withContentOffset(blob.offset())
                .withContentSizeInBytes(blob.length())
                .withRecordCount(positions.size());
    }

    DeleteFile delete(FileMetadata.Builder builder) {
        DeleteFile file = builder.build();
        table.newRowDelta().addDeletes(file).commit();
        return file;
    }

    Path metadataFile() {
        return folder.resolve("metadata/v" + version + ".metadata.json");
    }

    void editMetadata(String pattern, String replacement) throws IOException {
        String text = Files.readString(metadataFile());
        assertThat(text).containsPattern(pattern);
        Files.writeString(metadataFile(), text.replaceAll(pattern, replacement));
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        return current;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata metadata) {
        version++;
        TableMetadataParser.write(metadata, io().newOutputFile(metadataFile().toString()));
        current = TableMetadataParser.read(io(), metadataFile().toString());
        try {
            Files.writeString(folder.resolve("metadata/version-hint.text"), Integer.toString(version));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public FileIO io() {
        return new FileIO() {
            @Override
            public InputFile newInputFile(String path) {
                return org.apache.iceberg.Files.localInput(path);
            }

            @Override
            public OutputFile newOutputFile(String path) {
                return org.apache.iceberg.Files.localOutput(path);
            }

            @Override
            public void deleteFile(String path) {
                assertThat(Path.of(path).toFile().delete()).isTrue();
            }

            @Override
            public Map<String, String> properties() {
                return Map.of();
            }
        };
    }

    @Override
    public String metadataFileLocation(String name) {
        return folder.resolve("metadata").resolve(name).toString();
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(folder.toString(), Map.of());
    }

    private Path newPath(String ending) {
        return folder.resolve("data/" + UUID.randomUUID() + ending);
    }
}
