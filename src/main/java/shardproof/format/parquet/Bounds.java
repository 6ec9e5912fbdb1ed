package shardproof.format.parquet;

import java.math.BigInteger;
import java.util.Arrays;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;

/** The least and the greatest value that statistics claim, in the order that the format gives the column's type. */
sealed interface Bounds {
    boolean contains(StoredValues values, int count);

    /** Compares the minimums, or else the maximums, of these and other bounds of the same column. */
    int compare(Bounds other, boolean minimums);

    default boolean covers(Bounds inner) {
        return compare(inner, true) <= 0 && compare(inner, false) >= 0;
    }

    /** Returns null where readers draw no conclusion. Either bound may be absent. */
    static @Nullable Bounds of(StoredColumn column, boolean totalOrder, @Nullable Cursor min, @Nullable Cursor max)
            throws FileFault {
        if ((min == null && max == null) || column.meaning() == Meaning.OTHER || column.meaning() == Meaning.INTERVAL) {
            return null;
        }
        if (column.physical() == Type.INT96) {
            return new Instants(ofWidth(min, column.width()), ofWidth(max, column.width()));
        }
        if (column.meaning() == Meaning.FLOAT) {
            return Floats.of(column.parameter(), totalOrder, min, max);
        }
        if (!column.isArray()) {
            int width = Math.max(column.width(), 1);
            long flip = column.meaning() == Meaning.UNSIGNED ? Long.MIN_VALUE : 0;
            return new Integers(
                    min == null ? Long.MIN_VALUE : number(min, width) ^ flip,
                    max == null ? Long.MAX_VALUE : number(max, width) ^ flip,
                    flip);
        }
        return column.meaning() == Meaning.DECIMAL ? new Decimals(decimal(min), decimal(max)) : new Bytes(min, max);
    }

    /** The bounds that a decimal's precision sets, or null if it has none that a value could pass. */
    static @Nullable Bounds ofPrecision(StoredColumn column) {
        int precision = column.annotation().precision();
        if (column.meaning() != Meaning.DECIMAL || precision < 1 || precision > StoredColumn.MAX_SCALE) {
            return null;
        }
        BigInteger most = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
        if (column.isArray()) {
            return new Decimals(most.negate(), most);
        }
        return most.bitLength() < Long.SIZE ? new Integers(-most.longValue(), most.longValue(), 0) : null;
    }

    /** As {@link StoredValues#numbers} holds it. */
    static long number(Cursor bound, int width) throws FileFault {
        ofWidth(bound, width);
        int spareBits = Long.SIZE - Byte.SIZE * width;
        return LittleEndian.longAt(bound.bytes, bound.position) << spareBits >> spareBits;
    }

    /** DuckDB and Polars fail on a bound of another width. */
    private static @Nullable Cursor ofWidth(@Nullable Cursor bound, int width) throws FileFault {
        if (bound != null) {
            bound.require(bound.remaining() == width);
        }
        return bound;
    }

    private static @Nullable BigInteger decimal(@Nullable Cursor bound) throws FileFault {
        if (bound == null) {
            return null;
        }
        bound.require(bound.remaining() > 0);
        return new BigInteger(bound.bytes, bound.position, bound.remaining());
    }

    /** Negative if {@code number} is the greater as an unsigned one. This form is vectorised. */
    private static long exceeds(long number, long most) {
        return (~most & number) | ((~most | number) & (most - number));
    }

    /** An absent minimum is the least, and an absent maximum the greatest. */
    private static int compareAbsent(@Nullable Object left, @Nullable Object right, boolean minimums) {
        return minimums ? Boolean.compare(right == null, left == null) : Boolean.compare(left == null, right == null);
    }

    /** Unsigned numbers have their top bit flipped, which makes their order the signed one. */
    record Integers(long min, long max, long flip) implements Bounds {
        @Override
        public boolean contains(StoredValues values, int count) {
            long[] numbers = values.numbers;
            long low = min ^ flip;
            long span = max - min;
            long borrows = 0;
            for (int i = 0; i < count; i++) {
                borrows |= exceeds(numbers[i] - low, span);
            }
            return borrows >= 0 && min <= max;
        }

        @Override
        public int compare(Bounds other, boolean minimums) {
            Integers that = (Integers) other;
            return minimums ? Long.compare(min, that.min) : Long.compare(max, that.max);
        }
    }

    /**
     * Bounds say nothing of values that are NaN. In the type's own order the two zeros are equal, and readers ignore
     * a bound that is NaN. In the total order, two of those claim that there is no other value.
     */
    record Floats(int width, boolean totalOrder, double min, double max) implements Bounds {
        static @Nullable Floats of(int width, boolean totalOrder, @Nullable Cursor low, @Nullable Cursor high)
                throws FileFault {
            int bytes = width / Byte.SIZE;
            double min = low == null ? Double.NEGATIVE_INFINITY : Conversion.floatOf(number(low, bytes), width);
            double max = high == null ? Double.POSITIVE_INFINITY : Conversion.floatOf(number(high, bytes), width);
            if (Double.isNaN(min) && Double.isNaN(max)) {
                return totalOrder ? new Floats(width, true, min, max) : null;
            }
            min = Double.isNaN(min) ? Double.NEGATIVE_INFINITY : min;
            max = Double.isNaN(max) ? Double.POSITIVE_INFINITY : max;
            return totalOrder
                    ? new Floats(width, true, min, max)
                    : new Floats(width, false, min == 0 ? -0.0 : min, max == 0 ? 0.0 : max);
        }

        static double value(StoredValues values, int index, int width) {
            long bits = width == Short.SIZE
                    ? LittleEndian.shortAt(values.data, values.offsets[index])
                    : values.numbers[index];
            return Conversion.floatOf(bits, width);
        }

        @Override
        public boolean contains(StoredValues values, int count) {
            return (width > Short.SIZE && min <= max && containsBits(values.numbers, count))
                    || containsEach(values, count);
        }

        /** Inverting a negative float's magnitude orders the bits as the numbers. This loop is vectorised, and fails a NaN. */
        private boolean containsBits(long[] numbers, int count) {
            long magnitude = -1L >>> (Long.SIZE + 1 - width);
            long low = ordered(bitsOf(min), magnitude);
            long high = ordered(bitsOf(max), magnitude);
            long span = high - low;
            long borrows = 0;
            for (int i = 0; i < count; i++) {
                borrows |= exceeds(ordered(numbers[i], magnitude) - low, span);
            }
            return borrows >= 0 && low <= high;
        }

        private long bitsOf(double bound) {
            return width == Double.SIZE ? Double.doubleToLongBits(bound) : Float.floatToIntBits((float) bound);
        }

        private static long ordered(long bits, long magnitude) {
            return bits ^ ((bits >> 63) & magnitude);
        }

        private boolean containsEach(StoredValues values, int count) {
            for (int i = 0; i < count; i++) {
                double value = value(values, i, width);
                if (!(value > min && value < max)
                        && !Double.isNaN(value)
                        && (Double.compare(value, min) < 0 || Double.compare(value, max) > 0)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int compare(Bounds other, boolean minimums) {
            Floats that = (Floats) other;
            return minimums ? Double.compare(min, that.min) : Double.compare(max, that.max);
        }
    }

    /** INT96 has no order by the format, but DuckDB takes its bounds in the order of time. */
    record Instants(@Nullable Cursor min, @Nullable Cursor max) implements Bounds {
        /** The nanoseconds come first, and then the day. */
        static int compare(byte[] left, int leftAt, byte[] right, int rightAt) {
            int days = Integer.compare(
                    LittleEndian.intAt(left, leftAt + Long.BYTES), LittleEndian.intAt(right, rightAt + Long.BYTES));
            return days != 0
                    ? days
                    : Long.compare(LittleEndian.longAt(left, leftAt), LittleEndian.longAt(right, rightAt));
        }

        @Override
        public boolean contains(StoredValues values, int count) {
            for (int i = 0; i < count; i++) {
                if ((min != null && compare(min.bytes, min.position, values.data, values.offsets[i]) > 0)
                        || (max != null && compare(max.bytes, max.position, values.data, values.offsets[i]) < 0)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int compare(Bounds other, boolean minimums) {
            Cursor left = minimums ? min : max;
            Cursor right = minimums ? ((Instants) other).min : ((Instants) other).max;
            return left == null || right == null
                    ? compareAbsent(left, right, minimums)
                    : compare(left.bytes, left.position, right.bytes, right.position);
        }
    }

    /** Decimals that are stored as arrays. */
    record Decimals(@Nullable BigInteger min, @Nullable BigInteger max) implements Bounds {
        @Override
        public boolean contains(StoredValues values, int count) {
            long low = min == null ? Long.MIN_VALUE : nearestLong(min);
            long high = max == null ? Long.MAX_VALUE : nearestLong(max);
            // A bound beyond 64 bits lies outside its nearest number, and on the wrong side it admits none.
            if (low < Long.MAX_VALUE && high > Long.MIN_VALUE && values.narrowDecimals(count)) {
                return new Integers(low, high, 0).contains(values, count);
            }
            for (int i = 0; i < count; i++) {
                int offset = values.offsets[i];
                int length = values.lengths[i];
                if (length > 0 && BigEndian.fitsLong(values.data, offset, length)) {
                    long value = BigEndian.toLong(values.data, offset, length);
                    if (value > low && value < high) {
                        continue;
                    }
                }
                // The conversion refuses an empty value.
                if (length > 0 && !contains(new BigInteger(values.data, offset, length))) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int compare(Bounds other, boolean minimums) {
            BigInteger left = minimums ? min : max;
            BigInteger right = minimums ? ((Decimals) other).min : ((Decimals) other).max;
            return left == null || right == null ? compareAbsent(left, right, minimums) : left.compareTo(right);
        }

        private boolean contains(BigInteger value) {
            return (min == null || min.compareTo(value) <= 0) && (max == null || max.compareTo(value) >= 0);
        }

        private static long nearestLong(BigInteger value) {
            if (value.bitLength() < Long.SIZE) {
                return value.longValue();
            }
            return value.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
    }

    /** Arrays in the order of their unsigned bytes. A bound may be truncated, and is then still a bound. */
    record Bytes(@Nullable Cursor min, @Nullable Cursor max) implements Bounds {
        /**
         * A value between the bounds starts as they both do. Most differ from both within the eight bytes that follow.
         */
        @Override
        public boolean contains(StoredValues values, int count) {
            int shared = shared();
            if (min != null && shared > 0 && !allStartWith(values, count, min, shared)) {
                return false;
            }
            long low = min == null ? Long.MIN_VALUE : word(min.bytes, min.position, min.remaining(), shared);
            long high = max == null ? Long.MAX_VALUE : word(max.bytes, max.position, max.remaining(), shared);
            int lastOffset = -1;
            int lastLength = -1;
            for (int i = firstNotBetween(values, 0, count, shared, low, high);
                    i < count;
                    i = firstNotBetween(values, i + 1, count, shared, low, high)) {
                int offset = values.offsets[i];
                int length = values.lengths[i];
                // Sorted rows repeat the dictionary entry that is a bound.
                if (offset == lastOffset && length == lastLength) {
                    continue;
                }
                lastOffset = offset;
                lastLength = length;
                if ((min != null && compare(min, values.data, offset, length) > 0)
                        || (max != null && compare(max, values.data, offset, length) < 0)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int compare(Bounds other, boolean minimums) {
            Cursor left = minimums ? min : max;
            Cursor right = minimums ? ((Bytes) other).min : ((Bytes) other).max;
            return left == null || right == null
                    ? compareAbsent(left, right, minimums)
                    : compare(left, right.bytes, right.position, right.remaining());
        }

        private int shared() {
            if (min == null || max == null) {
                return 0;
            }
            int mismatch = Arrays.mismatch(min.bytes, min.position, min.end, max.bytes, max.position, max.end);
            return mismatch < 0 ? min.remaining() : mismatch;
        }

        private static boolean allStartWith(StoredValues values, int count, Cursor start, int length) {
            int signs = 0;
            for (int i = 0; i < count; i++) {
                signs |= values.lengths[i] - length;
            }
            for (int at = 0; at < length && signs >= 0; at += Long.BYTES) {
                long expected = Encoding.longAt(start.bytes, start.position + at);
                if ((differences(values, count, at, expected) & ColumnVector.mask(length - at)) != 0) {
                    return false;
                }
            }
            return signs >= 0;
        }

        private static long differences(StoredValues values, int count, int at, long expected) {
            byte[] data = values.data;
            int[] offsets = values.offsets;
            long differences = 0;
            for (int i = 0; i < count; i++) {
                differences |= Encoding.longAt(data, offsets[i] + at) ^ expected;
            }
            return differences;
        }

        private static int firstNotBetween(StoredValues values, int from, int to, int shared, long low, long high) {
            byte[] data = values.data;
            int[] offsets = values.offsets;
            int[] lengths = values.lengths;
            for (int i = from; i < to; i++) {
                long word = word(data, offsets[i], lengths[i], shared);
                if (word <= low || word >= high) {
                    return i;
                }
            }
            return to;
        }

        /** Padded with zeros, and with its top bit flipped for a signed comparison. */
        private static long word(byte[] data, int offset, int length, int from) {
            return ColumnVector.word(data, offset + from, length - from) ^ Long.MIN_VALUE;
        }

        private static int compare(Cursor bound, byte[] data, int offset, int length) {
            return Arrays.compareUnsigned(bound.bytes, bound.position, bound.end, data, offset, offset + length);
        }
    }
}
