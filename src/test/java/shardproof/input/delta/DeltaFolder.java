package shardproof.input.delta;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import shardproof.common.Json;
import shardproof.input.Inputs;
import shardproof.input.table.TableProjection;
import shardproof.input.table.Vectors;
import shardproof.job.Job;
import tools.jackson.databind.node.ObjectNode;

/** A Delta table whose log a test writes by hand. JSON is given with single quotes. */
final class DeltaFolder {
    static final String COLUMNS = "{'name': 'id', 'type': 'long'}, {'name': 'body', 'type': 'string'}";

    private static final String CHECKPOINT_COLUMNS = """
            {protocol: 'STRUCT(minReaderVersion INT, readerFeatures VARCHAR[], writerFeatures VARCHAR[])',
             metaData: 'STRUCT(id VARCHAR, schemaString VARCHAR, partitionColumns VARCHAR[],
                               configuration MAP(VARCHAR, VARCHAR))',
             remove: 'STRUCT(path VARCHAR)',
             "add": 'STRUCT(path VARCHAR, size BIGINT, partitionValues MAP(VARCHAR, VARCHAR), stats VARCHAR,
                          stats_parsed STRUCT(numRecords BIGINT, minValues STRUCT(id BIGINT)),
                          deletionVector STRUCT(storageType VARCHAR, pathOrInlineDv VARCHAR, "offset" INT,
                                                sizeInBytes INT, cardinality BIGINT))'}""";

    final Path folder;
    private long version = -1;

    DeltaFolder(Path folder) {
        this.folder = folder;
    }

    /** Each row group of a checkpoint is a part of its own. */
    static DeltaInput input(Job job) {
        return new DeltaInput(TableProjection.of(job), Inputs.LOCAL, 1000);
    }

    static ObjectNode json(String text) {
        return (ObjectNode) Json.MAPPER.readTree(text.replace('\'', '"'));
    }

    static ObjectNode protocol(String... features) {
        String names = Arrays.stream(features).map(name -> "'" + name + "'").collect(joining(", "));
        return json("{'protocol': {'minReaderVersion': 3, 'readerFeatures': [" + names + "]}}");
    }

    static ObjectNode metadata(String columns, String partitionColumns, String configuration) {
        ObjectNode action = json("{'metaData': {'id': 'table', 'partitionColumns': [%s], 'configuration': {%s}}}"
                .formatted(partitionColumns, configuration));
        action.withObject("metaData")
                .put(
                        "schemaString",
                        json("{'type': 'struct', 'fields': [" + columns + "]}").toString());
        return action;
    }

    static ObjectNode remove(ObjectNode add) {
        return json("{}").set("remove", add.get("add"));
    }

    /** The same file with other or further fields. */
    static ObjectNode with(ObjectNode add, String fields) {
        ObjectNode other = add.deepCopy();
        other.withObject("add").setAll(json("{" + fields + "}"));
        return other;
    }

    static ObjectNode withStatistics(ObjectNode add, String statistics) {
        ObjectNode other = add.deepCopy();
        other.withObject("add").put("stats", statistics.replace('\'', '"'));
        return other;
    }

    /** Writes a data file, and returns the action that would add it. */
    ObjectNode write(String query) throws IOException {
        return write(query, "");
    }

    ObjectNode write(String query, String options) throws IOException {
        String name = UUID.randomUUID() + ".parquet";
        long size = Inputs.writeParquet(folder.resolve("a b").resolve(name), query, options);
        return json("{'add': {'path': 'a%%20b/%s', 'size': %d}}".formatted(name, size));
    }

    ObjectNode withVector(ObjectNode add, Collection<Long> positions) throws IOException {
        byte[] framed = Vectors.framed(positions);
        Path file = Files.write(folder.resolve(UUID.randomUUID() + ".bin"), Bytes.concat(new byte[] {1}, framed));
        return with(
                add,
                "'deletionVector': {'storageType': 'p', 'pathOrInlineDv': '%s', 'offset': 1, 'sizeInBytes': %d, 'cardinality': %d}"
                        .formatted(file.toUri(), framed.length - 8, positions.size()));
    }

    Path commit(ObjectNode... actions) throws IOException {
        version++;
        return writeLines(inLog(".json"), List.of(actions));
    }

    /** Writes one file of the latest version's checkpoint, such as {@code .checkpoint.parquet}. */
    Path checkpoint(String ending, List<ObjectNode> actions) throws IOException {
        Path lines = writeLines(folder.resolve("actions"), actions);
        String query =
                "FROM read_json('%s', format = 'newline_delimited', columns = %s)".formatted(lines, CHECKPOINT_COLUMNS);
        Inputs.writeParquet(inLog(ending), query, "");
        return inLog(ending);
    }

    Path checksum(ObjectNode... adds) throws IOException {
        long bytes = Arrays.stream(adds)
                .mapToLong(add -> add.at("/add/size").asLong())
                .sum();
        return writeLines(
                inLog(".crc"), List.of(json("{'numFiles': %d, 'tableSizeBytes': %d}".formatted(adds.length, bytes))));
    }

    Path inLog(String ending) {
        return folder.resolve("_delta_log/%020d%s".formatted(version, ending));
    }

    static Path writeLines(Path file, List<ObjectNode> actions) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.write(file, actions.stream().map(ObjectNode::toString).toList());
    }
}
