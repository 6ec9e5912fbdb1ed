package shardproof.format.parquet;

import static shardproof.format.parquet.FlatTable.require;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Annotation;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * A field of Arrow's schema, which was found to be well formed throughout. The numbers of the tables' fields are those
 * of Arrow's Message.fbs and Schema.fbs.
 *
 * @param kind a constant of {@link Type}
 * @param values what a leaf's values stand for
 * @param length of an array or a list whose length is fixed
 * @param zone of a timestamp, or else empty
 */
record ArrowField(
        String name,
        boolean nullable,
        byte kind,
        Annotation values,
        int length,
        String zone,
        List<ArrowField> children) {
    /** The top-level fields. */
    static List<ArrowField> parse(String base64) throws FileFault {
        ByteBuffer bytes;
        try {
            bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64)).order(ByteOrder.LITTLE_ENDIAN);
        } catch (IllegalArgumentException e) {
            throw FlatTable.damaged();
        }
        require(bytes.limit() >= Long.BYTES
                && Base64.getEncoder().encodeToString(bytes.array()).equals(base64));
        // The message follows its length, and before that a marker, which old writers leave out.
        int length = bytes.getInt();
        length = length == -1 ? bytes.getInt() : length;
        require(length >= 0 && length <= bytes.remaining());
        FlatTable message = FlatTable.root(bytes.limit(bytes.position() + length));
        require(message.choice(0, MetadataVersion.names.length, 0) >= MetadataVersion.V4);
        require(message.number(1, Byte.BYTES, 0) == MessageHeader.Schema && message.number(3, Long.BYTES, 0) == 0);
        checkNotes(message, 4);
        FlatTable schema = message.requiredTable(2);
        require(schema.choice(0, Endianness.names.length, 0) == Endianness.Little);
        checkNotes(schema, 2);
        schema.vector(3, Long.BYTES);
        // Damaged offsets can make a small message stand for a huge tree.
        return fields(schema.tables(1), 0, new int[] {4 * Limits.COLUMNS});
    }

    private static List<ArrowField> fields(List<FlatTable> tables, int depth, int[] fieldsLeft) throws FileFault {
        fieldsLeft[0] -= tables.size();
        require(depth <= Limits.DEPTH && fieldsLeft[0] >= 0);
        List<ArrowField> fields = new ArrayList<>();
        for (FlatTable field : tables) {
            byte kind = (byte) field.number(2, Byte.BYTES, 0);
            FlatTable type = field.requiredTable(3);
            List<ArrowField> children = fields(field.tables(5), depth + 1, fieldsLeft);
            require(
                    switch (kind) {
                        case Type.Struct_, Type.Union -> true;
                        case Type.RunEndEncoded -> children.size() == 2;
                        default -> children.size() == (isRepeated(kind) ? 1 : 0);
                    });
            checkDictionary(field.table(4));
            checkNotes(field, 6);
            if (kind == Type.Map) {
                type.flag(0);
            }
            boolean fixed = kind == Type.FixedSizeBinary || kind == Type.FixedSizeList;
            int length = fixed ? (int) type.number(0, Integer.BYTES, 0) : 0;
            require(length >= 0 && field.string(0) != null);
            String zone = kind == Type.Timestamp ? text(type.string(1)) : "";
            checkZone(zone);
            fields.add(new ArrowField(
                    text(field.string(0)), field.flag(1), kind, values(kind, type), length, zone, children));
        }
        return fields;
    }

    Stream<ArrowField> leaves() {
        return children.isEmpty() ? Stream.of(this) : children.stream().flatMap(ArrowField::leaves);
    }

    /** Whether it is a map or any kind of list. */
    static boolean isRepeated(byte kind) {
        return switch (kind) {
            case Type.List, Type.LargeList, Type.FixedSizeList, Type.ListView, Type.LargeListView, Type.Map -> true;
            default -> false;
        };
    }

    private static Annotation values(byte kind, FlatTable type) throws FileFault {
        require(kind > Type.NONE && kind < Type.names.length);
        return switch (kind) {
            case Type.Bool -> new Annotation(Meaning.BOOL);
            case Type.Int -> integer(type);
            case Type.FloatingPoint -> new Annotation(Meaning.FLOAT, Short.SIZE << type.choice(0, 3, 0));
            case Type.Utf8, Type.LargeUtf8, Type.Utf8View -> new Annotation(Meaning.TEXT);
            case Type.Binary, Type.LargeBinary, Type.BinaryView, Type.FixedSizeBinary -> new Annotation(Meaning.BINARY);
            case Type.Decimal -> decimal(type);
            case Type.Date -> new Annotation(Meaning.DATE, type.choice(0, 2, 1));
            case Type.Time -> {
                int perSecond = perSecond(type, 1);
                require(type.number(1, Integer.BYTES, Integer.SIZE) == (perSecond <= 1_000 ? Integer.SIZE : Long.SIZE));
                yield new Annotation(Meaning.TIME, perSecond);
            }
            case Type.Duration -> new Annotation(Meaning.TIME, perSecond(type, 1));
            case Type.Timestamp -> new Annotation(Meaning.TIMESTAMP, perSecond(type, 0));
            default -> new Annotation(Meaning.OTHER);
        };
    }

    private static Annotation integer(FlatTable type) throws FileFault {
        int bits = (int) type.number(0, Integer.BYTES, 0);
        // Polars has integers of 128 bits.
        require(Integer.bitCount(bits) == 1 && bits >= Byte.SIZE && bits <= 128);
        return new Annotation(type.flag(1) ? Meaning.SIGNED : Meaning.UNSIGNED, bits);
    }

    private static Annotation decimal(FlatTable type) throws FileFault {
        int precision = (int) type.number(0, Integer.BYTES, 0);
        int bits = (int) type.number(2, Integer.BYTES, 128);
        require(Integer.bitCount(bits) == 1 && bits >= Integer.SIZE && bits <= 256);
        require(precision > 0 && precision <= StoredColumn.digitsIn(bits / Byte.SIZE));
        return new Annotation(Meaning.DECIMAL, (int) type.number(1, Integer.BYTES, 0), precision, false);
    }

    private static int perSecond(FlatTable type, int absent) throws FileFault {
        return ArrowUnits.perSecond(type.choice(0, 4, absent));
    }

    private static void checkZone(String zone) throws FileFault {
        if (!zone.isEmpty() && !ZoneNames.mayExist(zone)) {
            throw FileFault.damaged("the footer's %s names the unknown zone %s", ArrowUnits.KEY, FileFault.quote(zone));
        }
    }

    private static void checkDictionary(@Nullable FlatTable encoding) throws FileFault {
        if (encoding != null) {
            encoding.number(0, Long.BYTES, 0);
            require(integer(encoding.requiredTable(1)).parameter() <= Long.SIZE);
            encoding.flag(2);
            encoding.choice(3, 1, 0);
        }
    }

    private static void checkNotes(FlatTable owner, int field) throws FileFault {
        for (FlatTable note : owner.tables(field)) {
            Cursor key = note.string(0);
            Cursor value = note.string(1);
            require(key != null && value != null && key.isUtf8() && value.isUtf8());
        }
    }

    private static String text(@Nullable Cursor string) throws FileFault {
        require(string == null || string.isUtf8());
        return string == null ? "" : string.text(Integer.MAX_VALUE);
    }
}
