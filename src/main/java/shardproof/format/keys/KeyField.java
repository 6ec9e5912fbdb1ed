package shardproof.format.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;
import static org.apache.parquet.schema.Types.required;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.BiFunction;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Types;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** A key column's Parquet type, and how its canonical values are written. No value is rounded: one that does not fit makes the column text. */
record KeyField(Types.PrimitiveBuilder<PrimitiveType> type, Put put) {
    private static final int DECIMAL_BYTES = 16;

    /** Writes the canonical value that starts at {@code offset}. */
    interface Put {
        void write(PlainPage out, byte[] key, int offset);
    }

    static KeyField of(ColumnType type, ValueShape shape) {
        if (!shape.fits()) {
            return type == ColumnType.STRING || type == ColumnType.JSON ? bytes(required(BINARY)) : text(type);
        }
        TimeUnit unit = shape.scale() == ValueShape.NANOS_SCALE ? TimeUnit.NANOS : TimeUnit.MICROS;
        long unitNanos = unit == TimeUnit.NANOS ? 1 : 1000;
        return switch (type) {
            case BOOL -> new KeyField(required(BOOLEAN), (out, key, at) -> out.add(key[at + HEADER_BYTES] != 0));
            case INT ->
                shape.digits() == 0
                        ? new KeyField(required(INT64), (out, key, at) -> out.add(head(key, at)))
                        : decimal(
                                0,
                                (key, at) -> new BigDecimal(
                                        new BigInteger(key, at + HEADER_BYTES, Encoding.payloadLength(key, at))));
            case DECIMAL -> decimal(shape.scale(), Values::decimalAt);
            case FLOAT -> new KeyField(required(DOUBLE), (out, key, at) -> out.add(head(key, at)));
            case STRING, JSON -> bytes(required(BINARY).as(LogicalTypeAnnotation.stringType()));
            case BYTES -> bytes(required(BINARY));
            case UUID ->
                new KeyField(
                        required(FIXED_LEN_BYTE_ARRAY)
                                .length(Encoding.UUID_BYTES)
                                .as(LogicalTypeAnnotation.uuidType()),
                        (out, key, at) -> out.addFixed(key, at + HEADER_BYTES, Encoding.UUID_BYTES));
            case DATE ->
                new KeyField(
                        required(INT32).as(LogicalTypeAnnotation.dateType()),
                        (out, key, at) -> out.add((int) head(key, at)));
            case TIME ->
                new KeyField(
                        required(INT64).as(LogicalTypeAnnotation.timeType(false, unit)),
                        (out, key, at) -> out.add(head(key, at) / unitNanos));
            case TIMESTAMP ->
                new KeyField(required(INT64).as(LogicalTypeAnnotation.timestampType(true, unit)), (out, key, at) -> {
                    long nanos = Encoding.intAt(key, at + HEADER_BYTES + Long.BYTES);
                    out.add(head(key, at) * (1_000_000_000 / unitNanos) + nanos / unitNanos);
                });
            case JSONB, INTERVAL, LIST, MAP, STRUCT -> text(type);
        };
    }

    private static long head(byte[] key, int offset) {
        return Encoding.longAt(key, offset + HEADER_BYTES);
    }

    private static KeyField bytes(Types.PrimitiveBuilder<PrimitiveType> type) {
        return new KeyField(
                type, (out, key, at) -> out.addSized(key, at + HEADER_BYTES, Encoding.payloadLength(key, at)));
    }

    private static KeyField text(ColumnType type) {
        return new KeyField(required(BINARY).as(LogicalTypeAnnotation.stringType()), (out, key, at) -> {
            byte[] value = Arrays.copyOfRange(key, at, at + Encoding.length(key, at));
            byte[] text = Values.text(type, value).getBytes(UTF_8);
            out.addSized(text, 0, text.length);
        });
    }

    private static KeyField decimal(int scale, BiFunction<byte[], Integer, BigDecimal> number) {
        return new KeyField(
                required(FIXED_LEN_BYTE_ARRAY)
                        .length(DECIMAL_BYTES)
                        .as(LogicalTypeAnnotation.decimalType(scale, ValueShape.MAX_DIGITS)),
                (out, key, at) -> {
                    BigInteger unscaled =
                            number.apply(key, at).movePointRight(scale).toBigIntegerExact();
                    ByteBuffer words = ByteBuffer.allocate(DECIMAL_BYTES)
                            .putLong(unscaled.shiftRight(Long.SIZE).longValue())
                            .putLong(unscaled.longValue());
                    out.addFixed(words.array(), 0, DECIMAL_BYTES);
                });
    }
}
