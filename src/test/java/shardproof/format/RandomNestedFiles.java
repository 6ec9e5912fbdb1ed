package shardproof.format;

import static org.apache.parquet.schema.Type.Repetition.OPTIONAL;
import static org.apache.parquet.schema.Type.Repetition.REPEATED;
import static org.apache.parquet.schema.Type.Repetition.REQUIRED;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Values;

/**
 * Random lists, maps and structs in random layouts, written by parquet-java. Each value's canonical encoding is made
 * together with its record, so the expected rows owe nothing to any reader.
 */
public final class RandomNestedFiles {
    @SuppressWarnings("ArrayRecordComponent")
    public record Written(byte[] file, List<Column> columns, List<List<String>> rows) {}

    /** A field, with a function that adds one random occurrence to a group, or none for NULL, and returns its encoding. */
    private record Part(Type field, Column column, Function<Group, byte[]> add) {}

    private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz0123456789";

    private final Random random;
    private final boolean legacy;
    private int longLists = 1;

    /** Without {@code legacy}, lists and maps have only the standard layout. */
    public RandomNestedFiles(long seed, boolean legacy) {
        random = new Random(seed);
        this.legacy = legacy;
    }

    public Written next(int mostRows, int depth) {
        List<Part> parts = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(index -> member("c" + index, depth))
                .toList();
        MessageType schema =
                new MessageType("table", parts.stream().map(Part::field).toList());
        List<Group> records = new ArrayList<>();
        List<List<String>> rows = new ArrayList<>();
        int count = random.nextInt(1, mostRows + 1);
        for (int row = 0; row < count; row++) {
            Group record = new SimpleGroup(schema);
            rows.add(Tables.hex(
                    parts.stream().map(part -> part.add.apply(record)).toList()));
            records.add(record);
        }
        byte[] file = LibraryWriter.write(
                schema,
                records,
                settings -> settings.withWriterVersion(
                                random.nextBoolean() ? WriterVersion.PARQUET_1_0 : WriterVersion.PARQUET_2_0)
                        .withDictionaryEncoding(random.nextBoolean())
                        .withPageRowCountLimit(random.nextInt(count / 10 + 1, count + 2))
                        .withRowGroupRowCountLimit(random.nextInt(count / 2 + 1, count + 2)));
        return new Written(file, parts.stream().map(Part::column).toList(), rows);
    }

    /** A column, or a field of a struct. */
    private Part member(String name, int depth) {
        if (legacy && depth > 0 && random.nextInt(8) == 0) {
            Part element = random.nextBoolean() ? scalar(name, REPEATED) : struct(name, REPEATED, depth, 1);
            return new Part(
                    element.field, Column.listOf(name, element.column), parent -> elements(parent, element.add));
        }
        return part(name, depth);
    }

    private Part part(String name, int depth) {
        Repetition repetition = random.nextInt(3) == 0 ? REQUIRED : OPTIONAL;
        Part part = switch (depth <= 0 ? 0 : random.nextInt(5)) {
            case 0 -> scalar(name, repetition);
            case 1 -> struct(name, repetition, depth, 1);
            case 2 -> map(name, repetition, depth);
            default -> list(name, repetition, depth);
        };
        double nulls = repetition == OPTIONAL ? random.nextInt(3) * 0.2 : 0;
        return new Part(
                part.field, part.column, parent -> random.nextDouble() < nulls ? new byte[5] : part.add.apply(parent));
    }

    private Part scalar(String name, Repetition repetition) {
        int kind = random.nextInt(6);
        if (kind == 0) {
            return new Part(
                    Types.primitive(PrimitiveTypeName.BOOLEAN, repetition).named(name),
                    new Column(name, ColumnType.BOOL),
                    parent -> {
                        boolean value = random.nextBoolean();
                        parent.add(name, value);
                        return Values.parse(ColumnType.BOOL, Boolean.toString(value));
                    });
        }
        if (kind == 1) {
            return new Part(
                    Types.primitive(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, repetition)
                            .length(16)
                            .as(LogicalTypeAnnotation.decimalType(2, 38))
                            .named(name),
                    new Column(name, ColumnType.DECIMAL),
                    parent -> {
                        // Payloads of 12 to 19 bytes.
                        byte[] stored = new byte[16];
                        for (int at = random.nextInt(1, 16); at < stored.length; at++) {
                            stored[at] = (byte) random.nextInt();
                        }
                        parent.add(name, Binary.fromConstantByteArray(stored));
                        return Values.parse(
                                ColumnType.DECIMAL, new BigDecimal(new BigInteger(stored), 2).toPlainString());
                    });
        }
        if (kind < 4) {
            return new Part(
                    Types.primitive(PrimitiveTypeName.INT64, repetition).named(name),
                    new Column(name, ColumnType.INT),
                    parent -> {
                        long value = random.nextLong(-3, 3);
                        parent.add(name, value);
                        return Values.parse(ColumnType.INT, Long.toString(value));
                    });
        }
        return new Part(text(name, repetition), new Column(name, ColumnType.STRING), parent -> {
            String value = "é".repeat(random.nextInt(4)) + LETTERS.substring(random.nextInt(LETTERS.length() + 1));
            parent.add(name, value);
            return Values.parse(ColumnType.STRING, value);
        });
    }

    private Part struct(String name, Repetition repetition, int depth, int leastFields) {
        List<Part> fields = shuffled(List.of("a", "b", "c")).subList(0, random.nextInt(leastFields, 4)).stream()
                .map(field -> member(field, depth - 1))
                .toList();
        return new Part(
                new GroupType(repetition, name, fields.stream().map(Part::field).toList()),
                new Column(
                        name,
                        ColumnType.STRUCT,
                        fields.stream().map(Part::column).toList()),
                parent -> {
                    Group group = parent.addGroup(name);
                    return framed(
                            ColumnType.STRUCT,
                            fields.stream()
                                    .sorted(Comparator.comparing(field -> field.column.name()))
                                    .map(field -> field.add.apply(group))
                                    .toList());
                });
    }

    private Part list(String name, Repetition repetition, int depth) {
        Part element = switch (legacy ? random.nextInt(8) : 0) {
            case 1 -> wrapped("bag", part("array_element", depth - 1));
            case 2 -> scalar("element", REPEATED);
            case 3 -> struct("element", REPEATED, depth - 1, 2);
            case 4 -> struct("array", REPEATED, depth - 1, 1);
            case 5 -> struct(name + "_tuple", REPEATED, depth - 1, 1);
            case 6 -> list("array", REPEATED, depth - 1);
            default -> wrapped("list", part("element", depth - 1));
        };
        return new Part(
                Types.buildGroup(repetition)
                        .as(LogicalTypeAnnotation.listType())
                        .addField(element.field)
                        .named(name),
                Column.listOf(name, element.column),
                parent -> elements(parent.addGroup(name), element.add));
    }

    private Part map(String name, Repetition repetition, int depth) {
        Part value = part("value", depth - 1);
        boolean old = legacy && random.nextBoolean();
        String entries = old ? "map" : "key_value";
        Type field = Types.buildGroup(repetition)
                .as(
                        old
                                ? LogicalTypeAnnotation.MapKeyValueTypeAnnotation.getInstance()
                                : LogicalTypeAnnotation.mapType())
                .addField(new GroupType(REPEATED, entries, text("key", REQUIRED), value.field))
                .named(name);
        return new Part(field, Column.mapOf(name, new Column("key", ColumnType.STRING), value.column), parent -> {
            Group map = parent.addGroup(name);
            List<byte[]> encoded = new ArrayList<>();
            for (String key : shuffled(List.of("", "x", "y", "xx")).subList(0, random.nextInt(4))) {
                encoded.add(Values.parse(ColumnType.STRING, key));
                encoded.add(value.add.apply(map.addGroup(entries).append("key", key)));
            }
            return framed(ColumnType.MAP, encoded);
        });
    }

    private static Part wrapped(String name, Part element) {
        return new Part(
                new GroupType(REPEATED, name, element.field),
                element.column,
                list -> element.add.apply(list.addGroup(name)));
    }

    private byte[] elements(Group holder, Function<Group, byte[]> add) {
        return framed(
                ColumnType.LIST,
                IntStream.range(0, longLists > 0 && random.nextInt(50) == 0 ? longList() : random.nextInt(4))
                        .mapToObj(_ -> add.apply(holder))
                        .toList());
    }

    /** It may span several of the reader's windows. */
    private int longList() {
        longLists--;
        return random.nextInt(2500);
    }

    private static Type text(String name, Repetition repetition) {
        return Types.primitive(PrimitiveTypeName.BINARY, repetition)
                .as(LogicalTypeAnnotation.stringType())
                .named(name);
    }

    private static byte[] framed(ColumnType type, List<byte[]> children) {
        Encoder out = new Encoder();
        out.begin(type);
        children.forEach(child -> out.putEncoded(child, 0));
        out.end();
        return out.toByteArray();
    }

    private List<String> shuffled(List<String> names) {
        List<String> copy = new ArrayList<>(names);
        Collections.shuffle(copy, random);
        return copy;
    }
}
