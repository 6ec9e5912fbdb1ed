package shardproof.generate;

import static shardproof.generate.TrainingColumn.flat;
import static shardproof.generate.TrainingType.BOOL;
import static shardproof.generate.TrainingType.BYTES;
import static shardproof.generate.TrainingType.DATE;
import static shardproof.generate.TrainingType.DECIMAL;
import static shardproof.generate.TrainingType.FLOAT;
import static shardproof.generate.TrainingType.INT;
import static shardproof.generate.TrainingType.NAME;
import static shardproof.generate.TrainingType.PHRASE;
import static shardproof.generate.TrainingType.TEXT;
import static shardproof.generate.TrainingType.TIMESTAMP;
import static shardproof.generate.TrainingType.UUID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageTypeParser;
import shardproof.common.Parallel;

/**
 * A job for the JVM's training. Each of its files is written with other encodings, codecs and physical types, so that the
 * profiles favour no writer. The first column is the tenant, and the second tells a tenant's rows apart.
 *
 * @param shards a power of two
 * @param damagedRows how many consecutive rows the archive lacks, and how many more it has altered
 * @param byTenant whether the archive has a folder for each tenant, and not files that mix them
 */
public record TrainingTable(
        String name, List<TrainingColumn> columns, int rows, int shards, int damagedRows, boolean byTenant) {
    private static final int FEW = 100;
    private static final int MANY = 1_000_000_000;
    private static final int TENANTS_A_SHARD = 2;

    public static final List<TrainingTable> ALL = List.of(
            new TrainingTable("flat", flatColumns(), 80_000, 4, 400, true),
            new TrainingTable(
                    "narrow", columns(NAME, TIMESTAMP, flat(INT, 4000, 0), flat(NAME, 5, 0)), 400_000, 8, 3000, false),
            new TrainingTable(
                    "long", columns(UUID, UUID, flat(TEXT, MANY, 0), flat(BYTES, MANY, 10)), 24_000, 4, 8, true),
            new TrainingTable(
                    "nested",
                    columns(
                            INT,
                            NAME,
                            flat(TIMESTAMP, MANY, 0),
                            new TrainingColumn(List.of(NAME), true, FEW, 0),
                            new TrainingColumn(List.of(INT), true, MANY, 10),
                            new TrainingColumn(List.of(PHRASE, INT), false, 3000, 10),
                            new TrainingColumn(List.of(INT, PHRASE, FLOAT), true, MANY, 0)),
                    100_000,
                    4,
                    600,
                    false));

    private record File(String path, IntPredicate holds, boolean archive) {}

    public void write(Path folder) throws IOException {
        int tenants = shards * TENANTS_A_SHARD;
        List<File> files = new ArrayList<>();
        StringBuilder map = new StringBuilder("value,shard\n");
        for (int index = 0; index < tenants; index++) {
            int part = index;
            int shard = part % shards;
            IntPredicate half = row -> row % shards == shard && row / (rows / TENANTS_A_SHARD) == part / shards;
            files.add(new File("source/shard=" + shard + "/part-" + part, half, false));
            files.add(
                    byTenant
                            ? new File("archive/c0=" + tenant(part) + "/part", row -> row % tenants == part, true)
                            : new File("archive/part-" + part, row -> row / (rows / tenants) == part, true));
            map.append(tenant(part)).append(',').append(shard).append('\n');
        }
        List<Integer> variants = IntStream.range(0, files.size()).boxed().toList();
        Parallel.map(variants, Runtime.getRuntime().availableProcessors(), variant -> {
            Path path = folder.resolve(files.get(variant).path());
            Files.createDirectories(path.getParent());
            return Files.write(path, encode(files.get(variant), variant + variant / 2));
        });
        Files.writeString(folder.resolve("shards.csv"), map);
        Files.writeString(folder.resolve(JobYaml.FILE_NAME), job());
    }

    private byte[] encode(File file, int variant) throws IOException {
        StringBuilder schema = new StringBuilder();
        for (int index = 0; index < columns.size(); index++) {
            schema.append(columns.get(index).declaration("c" + index, variant + index));
        }
        var properties = ParquetProperties.builder()
                .withWriterVersion(variant % 4 == 3 ? WriterVersion.PARQUET_2_0 : WriterVersion.PARQUET_1_0)
                .withDictionaryEncoding(variant % 7 != 4)
                .withPageRowCountLimit(variant % 2 == 0 ? 20_000 : 3000)
                .withBloomFilterNDV("c3", 10_000)
                .build();
        FileLayout.Codec[] codecs = FileLayout.Codec.values();
        try (ParquetEncoder encoder = new ParquetEncoder(codecs[variant % 3 == 0 ? 1 : variant % codecs.length])) {
            var type = MessageTypeParser.parseMessageType("message training {" + schema + "}");
            return encoder.encode(type, properties, (writers, endRow) -> {
                        for (int row = 0; row < rows; row++) {
                            int damage = file.archive() ? Math.floorDiv(row - rows / 3, damagedRows) : -1;
                            if (file.holds().test(row) && damage != 0) {
                                writeRow(row, damage == 1, variant, writers);
                                endRow.run();
                            }
                        }
                    })
                    .content();
        }
    }

    private void writeRow(int row, boolean altered, int variant, ColumnWriter[] writers) {
        columns.get(0).writeKey(row % (shards * TENANTS_A_SHARD), variant, writers[0]);
        columns.get(1).writeKey(row, variant + 1, writers[1]);
        int first = 2;
        for (int index = 2; index < columns.size(); index++) {
            columns.get(index).write(Mix.of(altered ? ~row : row, index), variant + index, writers, first);
            first += columns.get(index).fields().size();
        }
    }

    private String tenant(int number) {
        Object value = tenantType().forms().getLast().value().apply(number);
        return value instanceof Binary text ? text.toStringUsingUTF8() : value.toString();
    }

    private TrainingType tenantType() {
        return columns.getFirst().fields().getFirst();
    }

    private String job() {
        StringBuilder types = new StringBuilder();
        for (int index = 0; index < columns.size(); index++) {
            types.append("  c%s: \"%s\"\n".formatted(index, columns.get(index).jobType()));
        }
        return """
                name: %s
                columns:
                %skey: [c0, c1]
                shards: {count: %s, column: c0, rule: %s}
                source: {path: "source/shard={shard}/"}
                archive: {path: "archive/%s"}
                """.formatted(
                        name,
                        types,
                        shards,
                        tenantType().equals(NAME) ? "map, map: shards.csv" : "modulo",
                        byTenant ? "c0={c0}/" : "");
    }

    private static List<TrainingColumn> flatColumns() {
        return columns(
                INT,
                INT,
                Stream.of(INT, FLOAT, DECIMAL, TIMESTAMP, UUID, PHRASE, BOOL, DATE)
                        .flatMap(type -> Stream.of(
                                flat(type, MANY, 0), flat(type, FEW, 0), flat(type, 3000, 20), flat(type, MANY, 75)))
                        .toArray(TrainingColumn[]::new));
    }

    private static List<TrainingColumn> columns(TrainingType tenant, TrainingType id, TrainingColumn... others) {
        return Stream.concat(Stream.of(flat(tenant, MANY, 0), flat(id, MANY, 0)), Stream.of(others))
                .toList();
    }
}
