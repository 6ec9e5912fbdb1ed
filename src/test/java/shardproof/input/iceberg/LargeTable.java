package shardproof.input.iceberg;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import shardproof.common.Json;
import shardproof.common.Parallel;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.input.Inputs;

/**
 * Writes many files as plain folders, an Iceberg table and a Delta table, with a source and a job file for each. Every commit
 * touches every folder, as commits in the order of time do. Usage: {@code LargeTable FOLDER FILES ROWS_A_FILE}
 */
public final class LargeTable {
    private static final int FILES_A_COMMIT = 8000;
    private static final int ROWS_A_COMMIT = 1_000_000;
    private static final int FOLDERS = 1000;
    private static final List<String> NAMES = List.of("id", "a", "b", "c", "d", "s", "t", "u", "v");
    private static final int NUMBERS = 5;
    private static final Schema SCHEMA = new Schema(IntStream.range(0, NAMES.size())
            .mapToObj(column -> Types.NestedField.optional(
                    column + 1, NAMES.get(column), column < NUMBERS ? Types.LongType.get() : Types.StringType.get()))
            .toList());

    private final int rows;

    private LargeTable(int rows) {
        this.rows = rows;
    }

    public static void main(String[] arguments) throws IOException {
        new LargeTable(Integer.parseInt(arguments[2]))
                .write(Path.of(arguments[0]).toAbsolutePath(), Integer.parseInt(arguments[1]));
    }

    private void write(Path root, int count) throws IOException {
        Path table = root.resolve("table");
        IcebergFolder iceberg = new IcebergFolder(table, 2, SCHEMA, PartitionSpec.unpartitioned());
        iceberg.table
                .updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(SCHEMA)))
                .commit();
        Path actions = root.resolve("actions.json");
        Files.writeString(actions, deltaHeader());
        for (List<Integer> ids : Iterables.partition(
                ContiguousSet.closedOpen(0, count), Math.clamp(ROWS_A_COMMIT / rows, 1, FILES_A_COMMIT))) {
            write(root.resolve("source/" + ids.getFirst() + ".parquet"), ids);
            List<DataFile> files = Parallel.map(ids, 8, id -> dataFile(table, id));
            AppendFiles commit = iceberg.table.newFastAppend();
            files.forEach(commit::appendFile);
            commit.commit();
            Files.write(
                    actions,
                    Streams.zip(ids.stream(), files.stream(), (id, file) -> deltaAction(table, id, file))
                            .toList(),
                    StandardOpenOption.APPEND);
        }
        Inputs.writeParquet(
                table.resolve("_delta_log/%020d.checkpoint.parquet".formatted(0)),
                "FROM read_json('" + actions + "')",
                "");
        Files.writeString(table.resolve("_delta_log/%020d.json".formatted(0)), deltaHeader());
        Files.delete(actions);
        for (String format : List.of("folders", "iceberg", "delta")) {
            Files.writeString(root.resolve(format + ".yaml"), """
                    name: large
                    columns: {id: int, a: int, b: int, c: int, d: int, s: string, t: string, u: string, v: string}
                    key: [id]
                    shards: {count: 1, column: id, rule: modulo}
                    source: {path: source/}
                    archive: {path: %s}
                    """.formatted(
                            format.equals("folders") ? "folders/" : "table/, format: " + format));
        }
    }

    private Stream<Object> values(int file, int column) {
        return IntStream.range(file * rows, (file + 1) * rows).mapToObj(id -> value(id, column));
    }

    private Object bound(int file, int column, boolean upper) {
        Comparator<Object> order =
                Comparators.forType(SCHEMA.findType(column + 1).asPrimitiveType());
        return values(file, column).max(upper ? order : order.reversed()).orElseThrow();
    }

    private static Object value(int id, int column) {
        long mixed = Hashing.murmur3_128(column).hashInt(id).asLong();
        return column == 0 ? (Object) (long) id : column < NUMBERS ? (Object) (mixed >>> 24) : Long.toHexString(mixed);
    }

    private long write(Path file, List<Integer> ids) throws IOException {
        TestColumn[] columns = new TestColumn[NAMES.size()];
        Arrays.setAll(columns, column -> {
            Object[] values = ids.stream().flatMap(id -> values(id, column)).toArray();
            return column < NUMBERS
                    ? TestColumn.longs(NAMES.get(column), values)
                    : TestColumn.text(NAMES.get(column), values);
        });
        MoreFiles.createParentDirectories(file);
        return Files.size(Files.write(file, new TestFile(columns).bytes()));
    }

    private DataFile dataFile(Path table, int id) throws IOException {
        Path file = table.resolve("data/%d/%s.parquet".formatted(id % FOLDERS, UUID.randomUUID()));
        Set<Integer> fields = ContiguousSet.closed(1, NAMES.size());
        Function<Boolean, Map<Integer, ByteBuffer>> bounds = upper -> Maps.toMap(
                fields, field -> Conversions.toByteBuffer(SCHEMA.findType(field), bound(id, field - 1, upper)));
        long size = write(file, List.of(id));
        Path plain = table.resolveSibling("folders").resolve(table.relativize(file));
        MoreFiles.createParentDirectories(plain);
        Files.createLink(plain, file);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(file.toString())
                .withFileSizeInBytes(size)
                .withMetrics(new Metrics(
                        (long) rows,
                        Maps.toMap(fields, _ -> 40L),
                        Maps.toMap(fields, _ -> (long) rows),
                        Maps.toMap(fields, _ -> 0L),
                        null,
                        bounds.apply(false),
                        bounds.apply(true)))
                .build();
    }

    private static String deltaHeader() {
        List<Map<String, String>> fields = SCHEMA.columns().stream()
                .map(field -> Map.of("name", field.name(), "type", field.type().toString()))
                .toList();
        return json(Map.of("protocol", Map.of("minReaderVersion", 1))) + "\n"
                + json(Map.of(
                        "metaData",
                        Map.of("id", "large", "schemaString", json(Map.of("type", "struct", "fields", fields)))))
                + "\n";
    }

    private String deltaAction(Path table, int id, DataFile file) {
        Function<Boolean, Map<String, Object>> bounds =
                upper -> Maps.toMap(NAMES, name -> bound(id, NAMES.indexOf(name), upper));
        String statistics = json(Map.of(
                "numRecords",
                rows,
                "minValues",
                bounds.apply(false),
                "maxValues",
                bounds.apply(true),
                "nullCount",
                Maps.toMap(NAMES, _ -> 0)));
        return json(Map.of(
                "add",
                Map.of(
                        "path",
                        table.relativize(Path.of(file.location())).toString(),
                        "size",
                        file.fileSizeInBytes(),
                        "stats",
                        statistics)));
    }

    private static String json(Object value) {
        return Json.MAPPER.writeValueAsString(value);
    }
}
