package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import shardproof.format.TableField;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings.Format;
import shardproof.row.ColumnType;

/**
 * The types, layouts, encodings and codecs that engines have been shown to read in a table, by scan and by filter. Whatever
 * is not listed here is refused. {@code EnginesReadBackTest} holds the lists to the engines.
 */
final class StoredForms {
    /** Each line has a table's type, and the stored types that it takes. One with an engine's name is read by that engine alone. */
    private static final Map<Format, Table<String, String, List<QueryEngine>>> TYPES = Map.of(
            Format.ICEBERG, parse(Format.ICEBERG, """
                    bool bool
                    int32 int8 int16 int32 uint8:pyiceberg uint16:pyiceberg
                    int64 int8 int16 int32 int64 uint8:pyiceberg uint16:pyiceberg
                    float32 float32
                    float64 float32 float64
                    string string json:spark
                    binary binary
                    fixed fixed
                    uuid uuid fixed
                    date date
                    time_microseconds time_microseconds
                    microseconds microseconds int96 milliseconds:pyiceberg
                    nanoseconds nanoseconds
                    """),
            Format.DELTA, parse(Format.DELTA, """
                    bool bool
                    int8 int8 int16 int32
                    int16 int8 int16 int32 uint8
                    int32 int8 int16 int32 uint8 uint16 null
                    int64 int8 int16 int32 int64 uint8 uint16 uint32 null
                    float32 float32
                    float64 float32 float64 int8 int16 int32 uint8 uint16
                    string string binary json:spark null:delta-rs
                    binary binary fixed string json:spark uuid:spark
                    date date
                    microseconds microseconds milliseconds int96
                    """));

    private static final Set<CompressionCodec> CODECS = Sets.immutableEnumSet(
            CompressionCodec.UNCOMPRESSED,
            CompressionCodec.SNAPPY,
            CompressionCodec.GZIP,
            CompressionCodec.ZSTD,
            CompressionCodec.LZ4,
            CompressionCodec.LZ4_RAW);

    /** The whole digits that Delta asks of a decimal which takes the place of an int, or of a long. */
    private static final int INT_DIGITS = 10;

    private static final int LONG_DIGITS = 20;

    private StoredForms() {}

    /** The engines that read a leaf as the field's type. */
    static List<QueryEngine> readersOf(Format format, StoredColumn leaf, boolean holdsOnlyNulls, TableField field) {
        if (field.type() == ColumnType.DECIMAL) {
            return fitsDecimal(format, leaf, field) ? format.engines() : List.of();
        }
        int length =
                field.type() == ColumnType.UUID ? 2 * Long.BYTES : field.type() == ColumnType.BYTES ? field.width() : 0;
        // Nothing holds the values in a list or a map to a narrower type.
        boolean mayBeCut = field.type() == ColumnType.INT && leaf.repetition() > 0 && leaf.parameter() > field.width();
        if (mayBeCut || (length > 0 && leaf.length() != length)) {
            return List.of();
        }
        return requireNonNullElse(
                requireNonNull(TYPES.get(format)).get(name(field), holdsOnlyNulls ? "null" : name(leaf)), List.of());
    }

    /** The standard layout wraps each element in a repeated group. In Spark's legacy one, the element itself repeats. */
    static List<QueryEngine> readersOf(Format format, Shape list) {
        boolean wrapped = !list.parts().getFirst().field().isRepeated();
        return list.field().isList()
                        && (wrapped
                                || (format == Format.DELTA
                                        && list.repeated().name().equals("array")))
                ? format.engines()
                : List.of();
    }

    static List<QueryEngine> readersOf(Format format, CompressionCodec codec) {
        return CODECS.contains(codec)
                ? format.engines()
                : codec == CompressionCodec.BROTLI ? allButSpark(format) : List.of();
    }

    static List<QueryEngine> readersOf(Format format, Encoding encoding) {
        return switch (encoding) {
            case PLAIN,
                    PLAIN_DICTIONARY,
                    RLE_DICTIONARY,
                    DELTA_BINARY_PACKED,
                    DELTA_LENGTH_BYTE_ARRAY,
                    DELTA_BYTE_ARRAY -> format.engines();
            case RLE -> format == Format.DELTA ? format.engines() : allButSpark(format);
            case BYTE_STREAM_SPLIT -> format == Format.ICEBERG ? format.engines() : allButSpark(format);
            default -> List.of();
        };
    }

    private static List<QueryEngine> allButSpark(Format format) {
        return format.engines().stream()
                .filter(engine -> engine != QueryEngine.SPARK)
                .toList();
    }

    /** Iceberg's readers take the digits at the table's scale, whichever the file has. Delta may add a scale, also to an integer. */
    private static boolean fitsDecimal(Format format, StoredColumn leaf, TableField field) {
        int wholeDigits = field.precision() - field.width();
        return switch (leaf.meaning()) {
            case DECIMAL ->
                (format == Format.DELTA ? leaf.parameter() <= field.width() : leaf.parameter() == field.width())
                        && leaf.annotation().precision() - leaf.parameter() <= wholeDigits;
            case SIGNED ->
                format == Format.DELTA && wholeDigits >= (leaf.parameter() <= Integer.SIZE ? INT_DIGITS : LONG_DIGITS);
            default -> false;
        };
    }

    private static String name(TableField field) {
        return switch (field.type()) {
            case INT, FLOAT -> field.type().text() + field.width();
            case BYTES -> field.width() > 0 ? "fixed" : "binary";
            case TIME -> "time_" + StoredColumn.unit(field.width());
            case TIMESTAMP -> StoredColumn.unit(field.width());
            default -> field.type().text();
        };
    }

    private static String name(StoredColumn leaf) {
        return switch (leaf.meaning()) {
            case SIGNED -> "int" + leaf.parameter();
            case UNSIGNED -> "uint" + leaf.parameter();
            case FLOAT -> "float" + leaf.parameter();
            case BINARY -> leaf.length() > 0 ? "fixed" : "binary";
            case TEXT -> leaf.length() > 0 ? "fixed_string" : "string";
            case TIME -> "time_" + StoredColumn.unit(leaf.parameter());
            case TIMESTAMP -> leaf.physical() == Type.INT96 ? "int96" : StoredColumn.unit(leaf.parameter());
            default -> Ascii.toLowerCase(leaf.meaning().name());
        };
    }

    private static Table<String, String, List<QueryEngine>> parse(Format format, String lines) {
        ImmutableTable.Builder<String, String, List<QueryEngine>> types = ImmutableTable.builder();
        lines.lines().map(Splitter.on(' ')::splitToList).forEach(words -> {
            for (String word : words.subList(1, words.size())) {
                List<String> parts = Splitter.on(':').splitToList(word);
                types.put(
                        words.getFirst(),
                        parts.getFirst(),
                        format.engines().stream()
                                .filter(engine -> parts.size() == 1 || parts.contains(engine.toString()))
                                .toList());
            }
        });
        return types.buildOrThrow();
    }
}
