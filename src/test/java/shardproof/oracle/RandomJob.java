package shardproof.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random table, shard rule and pair of path patterns. */
final class RandomJob {
    private static final List<Type> NAMEABLE = List.of(Type.INT, Type.UUID, Type.STRING, Type.DATE, Type.BOOL);

    final List<Field> fields = new ArrayList<>();
    final List<Field> key;
    final Field shardField;
    final int shardCount;
    /** Empty under the rule {@code modulo}. */
    final Map<Object, Integer> map = new LinkedHashMap<>();

    /** Null under the rule {@code modulo}. */
    final RandomRule rule;

    final boolean keysRepeat;
    final boolean ignoresUnmapped;
    final boolean namesShards;

    /** Whether the archive's pattern names one year. */
    final boolean spellsOutYear;

    final List<Field> pathFields;
    final int offenderCap;
    final RandomSettings settings;

    private final String sourcePattern;
    private final int shardDigits;
    private final boolean hiveNames;
    private final boolean paddedInts;

    RandomJob(Dice dice, boolean keysRepeat) {
        this.keysRepeat = keysRepeat;
        boolean mapped = !dice.oneIn(3);
        int keySize = 1 + dice.nextInt(3);
        List<Integer> order = dice.shuffled(
                IntStream.range(0, keySize + dice.nextInt(9)).boxed().toList());
        int shardIndex = order.get(dice.nextInt(keySize));
        // Any column may name folders, but it is most often the shard column or another of the key.
        List<Integer> pathIndexes = Stream.generate(() -> dice.oneOf(shardIndex, order.getFirst(), dice.pick(order)))
                .limit(dice.oneOf(0, 1, 1, 2, 3))
                .distinct()
                .toList();
        for (int index = 0; index < order.size(); index++) {
            boolean named = pathIndexes.contains(index) || (mapped && index == shardIndex);
            boolean inKey = order.indexOf(index) < keySize;
            Type type = index == shardIndex && !mapped
                    ? dice.oneOf(Type.INT, Type.UUID)
                    : named
                            ? dice.pick(NAMEABLE)
                            : dice.pick(Stream.of(Type.values())
                                    .filter(each -> !inKey || each.mayBeInKey())
                                    .toList());
            Supplier<Object> values = type.values(dice, named);
            if (named) {
                int size = pathIndexes.contains(index) ? 2 + dice.nextInt(12 / pathIndexes.size()) : 200;
                List<Object> pool = Stream.generate(() -> !inKey && dice.oneIn(6) ? null : values.get())
                        .limit(size)
                        .distinct()
                        .toList();
                fields.add(new Field(index, type, pool, () -> dice.pick(pool)));
            } else {
                int nullPercent = inKey ? 0 : dice.oneOf(0, 0, 10, 50, 100);
                fields.add(
                        new Field(index, type, List.of(), () -> dice.nextInt(100) < nullPercent ? null : values.get()));
            }
        }
        key = order.subList(0, keySize).stream().map(fields::get).toList();
        shardField = fields.get(shardIndex);
        shardCount = dice.oneOf(1, 2, 3, 4, 7, 12);
        rule = mapped ? RandomRule.of(dice, shardField, shardCount) : null;
        if (mapped) {
            shardField.pool().forEach(value -> map.put(value, rule.shardOf().applyAsInt(value)));
        }
        pathFields = pathIndexes.stream().map(fields::get).toList();
        offenderCap = dice.oneOf(0, 1, 2, 3, 10, 1000, 1000, 1000);
        settings = new RandomSettings(dice, fields, key, pathFields);
        sourcePattern = settings.wildcard
                ? "export/db-{shard}-{*}/app_{shard}/public.t/"
                : dice.oneOf("source/shard={shard}/", "source/{shard}/", "export/db-{shard}/public.t/");
        shardDigits = dice.oneOf(1, 3);
        hiveNames = dice.nextBoolean();
        paddedInts = dice.oneIn(4);
        ignoresUnmapped = hasMapFile() && settings.live;
        // Under Vitess's rule, the names are key ranges.
        namesShards = dice.oneIn(4) && !(mapped && rule.name().equals("vitess"));
        spellsOutYear = settings.wildcard && settings.rangeField != null && dice.oneIn(3);
    }

    boolean hasMapFile() {
        return rule != null && rule.name().equals("map");
    }

    boolean sees(Place file) {
        return !spellsOutYear || !file.path().contains("/year=2025/");
    }

    private static String nameOf(int shard) {
        return "db" + (char) ('z' - shard);
    }

    List<Object> newRow() {
        return fields.stream().map(settings.columns::draw).toList();
    }

    /** Only lays out the undamaged rows. The answer comes from {@link SqlAnswer}'s own placing. */
    int shardOf(List<Object> row) {
        Object value = shardField.of(row);
        if (!map.isEmpty()) {
            return map.get(value);
        }
        BigInteger number = value instanceof BigInteger whole
                ? whole
                : new BigInteger(value.toString().replace("-", ""), 16);
        return number.mod(BigInteger.valueOf(shardCount)).intValue();
    }

    List<Object> pathValues(List<Object> row) {
        return pathFields.stream().map(field -> field.of(row)).toList();
    }

    String sourceFolder(int shard) {
        return sourcePattern
                .replace("{*}", "2027-01-0" + shard % 3)
                .replace(
                        "{shard}",
                        namesShards ? nameOf(shard) : String.format(Locale.ROOT, "%0" + shardDigits + "d", shard));
    }

    String archiveFolder(List<Object> pathValues, String year) {
        return archivePath(pathValues.stream()
                        .map(value -> value == null
                                ? "__HIVE_DEFAULT_PARTITION__"
                                : value instanceof BigInteger number && paddedInts
                                        ? String.format(Locale.ROOT, "%05d", number)
                                        : URLEncoder.encode(Type.text(value), UTF_8)
                                                .replace("+", "%20")
                                                .replace("%2B", "+"))
                        .toList())
                .replace("{*}", year)
                .replace("/year=2026/", "/year=" + year + "/");
    }

    private String archivePath(List<String> segments) {
        return IntStream.range(0, segments.size())
                .mapToObj(level -> (hiveNames ? pathFields.get(level).name() + "=" : "") + segments.get(level) + "/")
                .collect(Collectors.joining(
                        "",
                        spellsOutYear
                                ? "archive/load-{*}/year=2026/"
                                : settings.wildcard ? "archive/year={*}/" : "archive/",
                        ""));
    }

    /** {@code counts} has each shard's source rows, which only a job without a unique key is given. */
    Path write(Path folder, List<Long> counts) throws IOException {
        Files.writeString(
                folder.resolve("counts.csv"),
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> shard + "," + counts.get(shard) + "\n")
                        .collect(Collectors.joining("", "shard,rows\n", "")));
        if (hasMapFile()) {
            Files.writeString(
                    folder.resolve("shards.csv"),
                    map.entrySet().stream()
                            .map(entry -> "\"" + Type.text(entry.getKey()).replace("\"", "\"\"") + "\","
                                    + entry.getValue() + "\n")
                            .collect(Collectors.joining("", "value,shard\n", "")));
        }
        return Files.writeString(folder.resolve("job.yaml"), toString());
    }

    /** The job file. */
    @Override
    public String toString() {
        return """
                name: oracle
                columns: {%s}
                key: %s
                shards: {count: %s, column: %s, rule: %s}
                source: {path: "%s"%s}
                archive: {path: "%s"%s}
                offenderCap: %s
                %s
                """.formatted(
                fields.stream()
                        .map(field -> field.name() + ": " + field.type().inJobFile())
                        .collect(Collectors.joining(", ")),
                key.stream().map(Field::name).toList(),
                shardCount,
                shardField.name(),
                (rule == null ? "modulo" : rule.name() + rule.settings())
                        + (namesShards
                                ? ", names: "
                                        + IntStream.range(0, shardCount)
                                                .mapToObj(RandomJob::nameOf)
                                                .toList()
                                : ""),
                sourcePattern,
                settings.ofSide(true) + (keysRepeat ? ", rows: counts.csv" : ""),
                archivePath(pathFields.stream()
                        .map(field -> "{" + field.name() + (field.type() == Type.INT && paddedInts ? ":05}" : "}"))
                        .toList()),
                settings.ofSide(false) + (ignoresUnmapped ? ", unmapped: ignore" : ""),
                offenderCap,
                (keysRepeat ? "unique: false\n" : "") + settings.ofJob());
    }
}
