package shardproof.input.table;

import static java.util.Objects.requireNonNull;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.format.SignedUuids;
import shardproof.job.RangeBounds;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** The least and the greatest value that a table gives for a field, in the order of the table's type. */
final class ClaimedBounds {
    private static final int LEAST_SCALE = -20;
    private static final int SCALES = 60;
    private static final int SHORT_DECIMAL_BYTES = Integer.BYTES + Long.BYTES;

    private final ColumnType type;
    private final byte @Nullable [] lower;
    private final byte @Nullable [] upper;

    /** The two bounds in the shape of a batch's values, or null if their words do not order this type. */
    private final @Nullable ColumnVector ends;

    /** These make the order of a first word that of signed numbers. The second applies only to negative ones. */
    private final long flip;

    private final long flipOfNegative;

    /** For each scale from {@link #LEAST_SCALE} on, the least and the greatest digits of a decimal within the bounds, once needed. */
    private final long[] @Nullable [] digitsByScale = new long[SCALES][];

    ClaimedBounds(ColumnType type, @Nullable String lowerHex, @Nullable String upperHex) {
        this.type = type;
        lower = lowerHex == null ? null : HexFormat.of().parseHex(lowerHex);
        upper = upperHex == null ? null : HexFormat.of().parseHex(upperHex);
        flip = isSigned() ? 0 : Long.MIN_VALUE;
        flipOfNegative = type == ColumnType.FLOAT ? Long.MAX_VALUE : 0;
        if (lower != null
                && upper != null
                && isOrderedByWords(lower.length - HEADER_BYTES)
                && isOrderedByWords(upper.length - HEADER_BYTES)
                && !(type == ColumnType.FLOAT && Double.isNaN(floatAt(lower, 0) + floatAt(upper, 0)))) {
            ends = new ColumnVector(type, 2);
            ends.putBytes(type, lower, HEADER_BYTES, lower.length - HEADER_BYTES);
            ends.putBytes(type, upper, HEADER_BYTES, upper.length - HEADER_BYTES);
        } else {
            ends = null;
        }
    }

    /** Takes a canonical value that is not NULL. NaN lies above every number. */
    boolean contain(byte[] encoded, int at) {
        return (lower == null || compare(encoded, at, lower) >= 0)
                && (upper == null || compare(encoded, at, upper) <= 0);
    }

    /** The same for a UUID, in the order of {@link SignedUuids}. */
    boolean containAsSigned(byte[] encoded, int at) {
        return (lower == null || SignedUuids.inOrder(lower, HEADER_BYTES, encoded, at + HEADER_BYTES))
                && (upper == null || SignedUuids.inOrder(encoded, at + HEADER_BYTES, upper, HEADER_BYTES));
    }

    /** Whether an entry can be seen to be a value within the bounds, without encoding it. */
    boolean plainlyContain(ColumnVector values, int entry) {
        int length = values.lengths()[entry];
        if (type == ColumnType.DECIMAL) {
            return length == SHORT_DECIMAL_BYTES
                    && containDecimal(values.firstWords()[entry], values.secondWords()[entry]);
        }
        if (ends == null || !isOrderedByWords(length)) {
            return false;
        }
        long first = ordered(values.firstWords()[entry]);
        long least = ordered(ends.firstWords()[0]);
        long most = ordered(ends.firstWords()[1]);
        if (least < first && first < most) {
            return true;
        }
        long second = values.secondWords()[entry];
        boolean above = first != least ? first > least : Long.compareUnsigned(second, ends.secondWords()[0]) > 0;
        boolean below = first != most ? first < most : Long.compareUnsigned(second, ends.secondWords()[1]) < 0;
        return (above || compareTied(values, entry, 0) >= 0) && (below || compareTied(values, entry, 1) <= 0);
    }

    /** The same for all entries. Most batches are settled by their least and greatest first words. */
    boolean plainlyContainAll(ColumnVector values) {
        if (ends != null && isOrderedByWords(values.shortest()) && isOrderedByWords(values.longest())) {
            long[] words = values.firstWords();
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int entry = 0, size = values.size(); entry < size; entry++) {
                long word = ordered(words[entry]);
                least = Math.min(least, word);
                most = Math.max(most, word);
            }
            if (ordered(ends.firstWords()[0]) < least && most < ordered(ends.firstWords()[1])) {
                return true;
            }
        }
        for (int entry = 0; entry < values.size(); entry++) {
            if (!plainlyContain(values, entry)) {
                return false;
            }
        }
        return true;
    }

    /** Compares an entry with a bound that its two words do not put it inside of. Texts that share a long start get here. */
    private int compareTied(ColumnVector values, int entry, int end) {
        int length = values.lengths()[entry];
        if (length <= ColumnVector.HEAD_BYTES) {
            return values.same(entry, requireNonNull(ends), end) ? 0 : 2 * end - 1;
        }
        byte[] bound = requireNonNull(end == 0 ? lower : upper);
        int offset = values.offsets()[entry];
        return Arrays.compareUnsigned(values.data(), offset, offset + length, bound, HEADER_BYTES, bound.length);
    }

    private long ordered(long word) {
        return word ^ flip ^ ((word >> (Long.SIZE - 1)) & flipOfNegative);
    }

    private boolean containDecimal(long firstWord, long secondWord) {
        long place = (firstWord >> Integer.SIZE) - LEAST_SCALE;
        if (place < 0 || place >= SCALES || lower == null || upper == null) {
            return false;
        }
        long[] range = digitsByScale[(int) place];
        if (range == null) {
            range = digitsByScale[(int) place] =
                    digitsBetween(Values.decimalAt(lower, 0), Values.decimalAt(upper, 0), (int) place + LEAST_SCALE);
        }
        long digits = firstWord << Integer.SIZE | secondWord >>> Integer.SIZE;
        return range[0] <= digits && digits <= range[1];
    }

    /** An empty range if a bound's digits do not fit a word. */
    private static long[] digitsBetween(BigDecimal least, BigDecimal most, int scale) {
        if (Stream.of(least, most)
                .anyMatch(bound -> bound.scale() > SCALES || (long) bound.precision() - bound.scale() + scale > 18)) {
            return new long[] {1, 0};
        }
        return new long[] {
            least.setScale(scale, RoundingMode.CEILING).unscaledValue().longValueExact(),
            most.setScale(scale, RoundingMode.FLOOR).unscaledValue().longValueExact()
        };
    }

    static double floatAt(byte[] encoded, int at) {
        return Double.longBitsToDouble(Encoding.longAt(encoded, at + HEADER_BYTES));
    }

    private boolean isSigned() {
        return type == ColumnType.INT
                || type == ColumnType.FLOAT
                || type == ColumnType.DATE
                || type == ColumnType.TIME
                || type == ColumnType.TIMESTAMP;
    }

    /** A wide integer and an infinity have other lengths than usual, and NULL has none. */
    private boolean isOrderedByWords(int length) {
        return switch (type) {
            case INT, DATE, TIME, FLOAT -> length == Long.BYTES;
            case TIMESTAMP -> length == Encoding.TIMESTAMP_BYTES;
            case BOOL, STRING, BYTES, UUID -> length >= 0;
            default -> false;
        };
    }

    private int compare(byte[] encoded, int at, byte[] bound) {
        return switch (type) {
            case INT, DATE, TIME, TIMESTAMP -> RangeBounds.compare(encoded, at, bound);
            // Adding zero makes the two zeros equal. A NaN as a bound lies above every number, as in Spark.
            case FLOAT -> Double.compare(floatAt(encoded, at) + 0.0, floatAt(bound, 0) + 0.0);
            case DECIMAL -> Values.decimalAt(encoded, at).compareTo(Values.decimalAt(bound, 0));
            default ->
                Arrays.compareUnsigned(
                        encoded,
                        at + HEADER_BYTES,
                        at + Encoding.length(encoded, at),
                        bound,
                        HEADER_BYTES,
                        bound.length);
        };
    }
}
