package shardproof.input.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;
import shardproof.format.TableField;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Converts between the library's values and canonical ones. */
final class IcebergValues {
    static final int MICROS = 1_000_000;
    static final int NANOS = 1_000_000_000;

    private static final int MAX_PRECISION = 38;

    private IcebergValues() {}

    static String hex(Type type, @Nullable Object value) {
        return HexFormat.of().formatHex(encode(type, value));
    }

    /** A column's bound as a manifest stores it, or null for a NaN, which engines do not trust. */
    static @Nullable String bound(Type type, @Nullable ByteBuffer stored, Encoder out) {
        if (stored == null) {
            return null;
        }
        // A text is cut to some bytes, which need not end with a whole character.
        Object value = type.typeId() == Type.TypeID.STRING ? stored : Conversions.fromByteBuffer(type, stored);
        if (value == null || (value instanceof Number number && Double.isNaN(number.doubleValue()))) {
            return null;
        }
        out.clear();
        put(type, value, out);
        return HexFormat.of().formatHex(out.array(), 0, out.size());
    }

    static UnaryOperator<byte[]> transform(TableField field, String name) {
        Type source = switch (field.type()) {
            case INT -> field.width() == Integer.SIZE ? Types.IntegerType.get() : Types.LongType.get();
            case DECIMAL -> Types.DecimalType.of(MAX_PRECISION, field.width());
            case DATE -> Types.DateType.get();
            case TIME -> Types.TimeType.get();
            case TIMESTAMP ->
                field.width() == NANOS ? Types.TimestampNanoType.withZone() : Types.TimestampType.withZone();
            case STRING -> Types.StringType.get();
            case UUID -> Types.UUIDType.get();
            default -> Types.BinaryType.get();
        };
        @SuppressWarnings("unchecked")
        Transform<Object, Object> transform = (Transform<Object, Object>) Transforms.fromString(name);
        Function<Object, Object> bound = transform.bind(source);
        Type result = transform.getResultType(source);
        return encoded -> encode(result, bound.apply(decode(field, encoded)));
    }

    private static byte[] encode(Type type, @Nullable Object value) {
        Encoder out = new Encoder();
        if (value == null) {
            out.putNull();
        } else {
            put(type, value, out);
        }
        return out.toByteArray();
    }

    private static void put(Type type, Object value, Encoder out) {
        switch (type.typeId()) {
            case BOOLEAN -> out.putBool((Boolean) value);
            case INTEGER, LONG -> out.putInt(((Number) value).longValue());
            case FLOAT, DOUBLE -> out.putFloat(((Number) value).doubleValue());
            case DECIMAL -> out.putDecimal((BigDecimal) value);
            case DATE -> putDate((Integer) value, out);
            case TIME -> out.putTime((Long) value * (NANOS / MICROS));
            case TIMESTAMP -> putMicros((Long) value, out);
            case TIMESTAMP_NANO -> out.putTimestamp(0, (Long) value);
            case UUID -> out.putUuid(((UUID) value).getMostSignificantBits(), ((UUID) value).getLeastSignificantBits());
            default -> {
                byte[] bytes = value instanceof ByteBuffer buffer
                        ? ByteBuffers.toByteArray(buffer)
                        : value.toString().getBytes(UTF_8);
                out.putBytes(
                        type.typeId() == Type.TypeID.STRING ? ColumnType.STRING : ColumnType.BYTES,
                        bytes,
                        0,
                        bytes.length);
            }
        }
    }

    /** The reader takes the greatest number and its negative for infinity, so the same must hold of a bound. */
    private static void putDate(int day, Encoder out) {
        if (Math.abs(day) == Integer.MAX_VALUE) {
            out.putInfinity(ColumnType.DATE, day > 0);
        } else {
            out.putDate(day);
        }
    }

    private static void putMicros(long micros, Encoder out) {
        if (Math.abs(micros) == Long.MAX_VALUE) {
            out.putInfinity(ColumnType.TIMESTAMP, micros > 0);
        } else {
            out.putTimestamp(Math.floorDiv(micros, MICROS), Math.floorMod(micros, MICROS) * (long) (NANOS / MICROS));
        }
    }

    /** A value that the table's type cannot hold is cut to fit. Its file has a read-back fault for that already. */
    private static Object decode(TableField field, byte[] encoded) {
        int length = encoded.length - HEADER_BYTES;
        long first = length < Long.BYTES ? 0 : Encoding.longAt(encoded, HEADER_BYTES);
        int infinity = length != 1 ? 0 : encoded[HEADER_BYTES] < 0 ? -1 : 1;
        return switch (field.type()) {
            case INT -> field.width() == Integer.SIZE ? (Object) (int) first : (Object) first;
            case DECIMAL -> Values.decimalAt(encoded, 0).setScale(field.width(), RoundingMode.DOWN);
            case DATE -> infinity != 0 ? infinity * Integer.MAX_VALUE : (int) first;
            case TIME -> first / (NANOS / MICROS);
            case TIMESTAMP ->
                infinity != 0
                        ? infinity * Long.MAX_VALUE
                        : first * field.width()
                                + Encoding.intAt(encoded, HEADER_BYTES + Long.BYTES) / (NANOS / field.width());
            case STRING -> new String(encoded, HEADER_BYTES, length, UTF_8);
            case UUID -> new UUID(first, Encoding.longAt(encoded, HEADER_BYTES + Long.BYTES));
            default -> ByteBuffer.wrap(encoded, HEADER_BYTES, length).slice();
        };
    }
}
