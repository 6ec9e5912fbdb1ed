package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;

/** A row group's least and greatest values, as the job reads them. Only conversions that keep the stored order count. */
record GroupStatistics(RowGroupReader.Place place) implements RowReader.Statistics {
    /** Calendars and time zones reorder some earlier instants. */
    private static final long FIRST_ORDERED_SECOND =
            Instant.parse("1901-01-01T00:00:00Z").getEpochSecond();

    @Override
    public boolean admit(int column, BiPredicate<byte[], byte[]> between) {
        if (!(place.plans().get(column) instanceof ColumnPlan.Flat plan)) {
            return true;
        }
        StoredChunk chunk = place.group().chunks().get(plan.leaf());
        Conversion conversion = plan.conversion();
        try {
            List<Bounds> claimed = chunk.statistics == null
                    ? List.of()
                    : Claims.read(chunk.statistics.copy(), conversion.stored(), false, chunk.values)
                            .bounds();
            return claimed.stream().allMatch(bounds -> admit(bounds, conversion, between));
        } catch (FileFault | InvalidValueException e) {
            return true;
        }
    }

    private static boolean admit(Bounds bounds, Conversion conversion, BiPredicate<byte[], byte[]> between) {
        ColumnType type = conversion.type();
        return switch (bounds) {
            case Bounds.Integers(long min, long max, long flip)
            when type == ColumnType.INT || type == ColumnType.DATE || type == ColumnType.TIMESTAMP -> {
                byte[] least = encoded(conversion, min ^ flip);
                yield isEarly(type, least) || between.test(least, encoded(conversion, max ^ flip));
            }
            case Bounds.Bytes(Cursor min, Cursor max)
            when min != null && max != null && conversion.keepsArrays() ->
                between.test(encoded(type, min), encoded(type, max));
            default -> true;
        };
    }

    private static boolean isEarly(ColumnType type, byte[] value) {
        if (value.length < Encoding.HEADER_BYTES + Long.BYTES) {
            // An infinite bound is not followed by a number, and may hide any early value.
            return true;
        }
        long number = Encoding.longAt(value, Encoding.HEADER_BYTES);
        return type != ColumnType.INT
                && number
                        < (type == ColumnType.DATE
                                ? TimeUnit.SECONDS.toDays(FIRST_ORDERED_SECOND)
                                : FIRST_ORDERED_SECOND);
    }

    private static byte[] encoded(Conversion conversion, long stored) {
        var out = new Encoder();
        conversion.encode(stored, out);
        return out.toByteArray();
    }

    private static byte[] encoded(ColumnType type, @Nullable Cursor bound) {
        var out = new Encoder();
        out.putBytes(type, requireNonNull(bound).bytes, bound.position, bound.remaining());
        return out.toByteArray();
    }
}
