package shardproof.input.database;

import static shardproof.row.Encoding.intAt;
import static shardproof.row.Encoding.longAt;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.format.UnitValues;
import shardproof.job.Unit;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.ExactNumber;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;
import shardproof.row.Values;

/**
 * Turns a value from the server into a job's type, by the rules for a Parquet file that holds the same value. So a row
 * has one hash in its table and in its export.
 */
interface FieldDecoder {
    long DAYS_TO_2000 = 10_957;
    long SECONDS_TO_2000 = DAYS_TO_2000 * 86_400;

    /** Takes a value that is not NULL, and throws {@link InvalidValueException} unless it can be read exactly. */
    void decode(byte[] bytes, int offset, int length, ValueWriter out);

    /** Takes {@link RowRecord#NULL} as a length too. */
    default void decodeNullable(byte[] bytes, int offset, int length, ValueWriter out) {
        if (length == RowRecord.NULL) {
            out.putNull();
        } else {
            decode(bytes, offset, length, out);
        }
    }

    /** Returns null if no value of the stored type is one of the column's. */
    static @Nullable FieldDecoder of(DatabaseType stored, Column column) {
        ColumnType type = column.type();
        boolean number = ExactNumber.fits(type);
        return switch (stored.format()) {
            case BOOL -> type == ColumnType.BOOL ? (bytes, at, _, out) -> out.putBool(bytes[at] != 0) : null;
            case SIGNED ->
                number ? (bytes, at, length, out) -> ExactNumber.put(column, signed(bytes, at, length), 0, out) : null;
            case UNSIGNED -> number ? unsigned(column) : null;
            case BITS -> number ? unsigned(column) : type == ColumnType.BYTES ? text(column) : null;
            case FLOAT ->
                number ? (bytes, at, length, out) -> ExactNumber.putFloat(column, real(bytes, at, length), out) : null;
            case NUMERIC -> number ? new NumericDecoder(column) : null;
            case DECIMAL_TEXT -> number ? decimalText(column) : type == ColumnType.STRING ? text(column) : null;
            case TEXT -> stored.isPrinted() ? text(column) : stored.holdsParsedJson() ? json(column) : freeText(column);
            case JSONB -> jsonb(json(column));
            case BYTES -> type == ColumnType.UUID ? FieldDecoder::uuid : number ? null : freeText(column);
            case UUID -> type == ColumnType.UUID ? FieldDecoder::uuid : type == ColumnType.BYTES ? text(column) : null;
            case DATE -> type == ColumnType.DATE ? FieldDecoder::date : null;
            case TIME -> type == ColumnType.TIME ? (bytes, at, _, out) -> out.putTime(longAt(bytes, at) * 1_000) : null;
            case TIMESTAMP -> type == ColumnType.TIMESTAMP ? FieldDecoder::timestamp : null;
            case DATE_TEXT -> type == ColumnType.DATE || type == ColumnType.STRING ? text(column) : null;
            case TIMESTAMP_TEXT -> type == ColumnType.TIMESTAMP || type == ColumnType.STRING ? text(column) : null;
            case ARRAY -> NestedDecoders.array(stored, column);
            case COMPOSITE -> NestedDecoders.composite(stored, column);
            case HSTORE -> NestedDecoders.hstore(column);
            case INTERVAL -> type == ColumnType.INTERVAL ? (bytes, at, _, out) -> interval(bytes, at, out) : null;
            case MONEY, PRINTED, UNKNOWN -> null;
        };
    }

    /** Returns null unless the column is stored in the one way that the unit is for. */
    static @Nullable FieldDecoder inUnit(DatabaseType stored, Column column, Unit unit) {
        var values = new UnitValues(unit, column.type());
        WireFormat format = stored.format();
        return switch (unit) {
            case FLOAT32 -> null;
            case BIG_ENDIAN, LITTLE_ENDIAN -> format == WireFormat.BYTES ? values::putDigits : null;
            case SINCE_1970 ->
                format == WireFormat.TIMESTAMP || format == WireFormat.TIMESTAMP_TEXT
                        ? through(stored, ColumnType.TIMESTAMP, values::putMeant)
                        : null;
            case YEAR ->
                format == WireFormat.DATE || format == WireFormat.DATE_TEXT
                        ? through(stored, ColumnType.DATE, values::putMeant)
                        : null;
            case DAYS, SECONDS, MILLIS, MICROS, NANOS ->
                format != WireFormat.SIGNED && format != WireFormat.UNSIGNED
                        ? null
                        : through(stored, ColumnType.INT, (encoded, out) -> {
                            if (Encoding.payloadLength(encoded, 0) != Long.BYTES) {
                                throw new InvalidValueException(
                                        "the value is too many " + unit + " for a " + column.typeText());
                            }
                            values.putCount(longAt(encoded, Encoding.HEADER_BYTES), out);
                        });
        };
    }

    /** Hands on each value's encoding as the stored type's natural one. */
    private static FieldDecoder through(DatabaseType stored, ColumnType natural, BiConsumer<byte[], ValueWriter> next) {
        FieldDecoder first = Objects.requireNonNull(of(stored, new Column("value", natural)));
        var encoded = new Encoder();
        return (bytes, at, length, out) -> {
            encoded.clear();
            first.decode(bytes, at, length, encoded);
            next.accept(encoded.array(), out);
        };
    }

    /** The text of a float does not say which width it was rounded to. */
    private static @Nullable FieldDecoder text(Column column) {
        return switch (column.type()) {
            case FLOAT, MAP, STRUCT -> null;
            default -> (bytes, at, length, out) -> out.putText(column, bytes, at, at + length);
        };
    }

    /**
     * In a column of text, {@code 00501} and {@code 501} are two values. If both were read as one number, an exporter that
     * did the same would pass. So the value must give the text back. A timestamp's one spelling is SQL's, without a zone.
     */
    private static @Nullable FieldDecoder freeText(Column column) {
        FieldDecoder parser = text(column);
        if (parser == null
                || Set.of(ColumnType.STRING, ColumnType.JSON, ColumnType.BYTES).contains(column.type())) {
            return parser;
        }
        var parsed = new Encoder();
        return (bytes, at, length, out) -> {
            parsed.clear();
            parser.decode(bytes, at, length, parsed);
            String stored = new String(bytes, at, length, StandardCharsets.UTF_8);
            String spelling = Values.text(column, parsed.toByteArray());
            if (column.type() == ColumnType.TIMESTAMP) {
                spelling = spelling.replace('T', ' ').replace("Z", "");
            }
            if (!spelling.equals(stored)) {
                throw new InvalidValueException("the value is text, whose exact spelling a " + column.typeText()
                        + " would lose. Archive the column as text, and give it the type string");
            }
            parser.decode(bytes, at, length, out);
        };
    }

    /** Parsed JSON has one text for each value, but another type's parser would take both {@code true} and {@code 1}. */
    private static @Nullable FieldDecoder json(Column column) {
        return column.type() == ColumnType.JSONB ? text(column) : freeText(column);
    }

    private static @Nullable FieldDecoder jsonb(@Nullable FieldDecoder text) {
        return text == null
                ? null
                : (bytes, at, length, out) -> {
                    if (bytes[at] != 1) {
                        throw new InvalidValueException("the value is jsonb of an unknown version");
                    }
                    text.decode(bytes, at + 1, length - 1, out);
                };
    }

    private static void uuid(byte[] bytes, int at, int length, ValueWriter out) {
        if (length != Encoding.UUID_BYTES) {
            throw new InvalidValueException(
                    "the value is not the 16 bytes of a uuid. Archive the column as it is, and give it the type bytes");
        }
        out.putUuid(longAt(bytes, at), longAt(bytes, at + Long.BYTES));
    }

    private static FieldDecoder unsigned(Column column) {
        return (bytes, at, length, out) -> {
            if (bytes[at] >= 0) {
                ExactNumber.put(column, signed(bytes, at, length), 0, out);
            } else {
                ExactNumber.put(column, new BigDecimal(new BigInteger(1, bytes, at, length)), out);
            }
        };
    }

    private static FieldDecoder decimalText(Column column) {
        return (bytes, at, length, out) ->
                ExactNumber.put(column, new BigDecimal(new String(bytes, at, length, StandardCharsets.US_ASCII)), out);
    }

    private static long signed(byte[] bytes, int at, int length) {
        if (length == Long.BYTES) {
            return longAt(bytes, at);
        }
        long value = bytes[at];
        for (int index = 1; index < length; index++) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(bytes[at + index]);
        }
        return value;
    }

    private static double real(byte[] bytes, int at, int length) {
        return length == Float.BYTES
                ? Float.intBitsToFloat(intAt(bytes, at))
                : Double.longBitsToDouble(longAt(bytes, at));
    }

    private static void date(byte[] bytes, int at, int length, ValueWriter out) {
        long days = signed(bytes, at, length);
        if (days == Integer.MAX_VALUE || days == Integer.MIN_VALUE) {
            out.putInfinity(ColumnType.DATE, days > 0);
        } else {
            out.putDate(DAYS_TO_2000 + days);
        }
    }

    private static void interval(byte[] bytes, int at, ValueWriter out) {
        long micros = longAt(bytes, at);
        int days = intAt(bytes, at + Long.BYTES);
        int months = intAt(bytes, at + Long.BYTES + Integer.BYTES);
        if (days == months
                && ((micros == Long.MAX_VALUE && days == Integer.MAX_VALUE)
                        || (micros == Long.MIN_VALUE && days == Integer.MIN_VALUE))) {
            out.putInfinity(ColumnType.INTERVAL, micros > 0);
        } else {
            out.putInterval(months, days, micros / 1_000_000, micros % 1_000_000 * 1_000);
        }
    }

    private static void timestamp(byte[] bytes, int at, int length, ValueWriter out) {
        long micros = signed(bytes, at, length);
        if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
            out.putInfinity(ColumnType.TIMESTAMP, micros > 0);
        } else {
            out.putTimestamp(
                    SECONDS_TO_2000 + Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1_000L);
        }
    }
}
