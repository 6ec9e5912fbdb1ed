package shardproof.format.parquet;

import java.util.function.DoublePredicate;
import java.util.function.LongPredicate;
import org.apache.parquet.format.Type;
import shardproof.format.parquet.StoredColumn.Annotation;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * The conversion that pandas applies to a flat column because its note names a type. Whether that fails, rounds or does
 * no harm depends on the values, so each is tried.
 */
record PandasCast(StoredColumn from, Annotation to) {
    private static final int NANOS = 1_000_000_000;

    /** Whether the two types hold the same kind of value. If not, pandas fails or shows something else, such as text. */
    boolean keepsKind() {
        return kind(from.meaning()) == kind(to.meaning())
                || (from.meaning() == Meaning.UUID && to.meaning() == Meaning.BINARY);
    }

    boolean keeps(StoredValues values, int count) {
        if (from.meaning() == to.meaning() && from.parameter() == to.parameter()) {
            return true;
        }
        boolean fromFloats = from.meaning() == Meaning.FLOAT;
        return switch (to.meaning()) {
            case SIGNED, UNSIGNED ->
                fromFloats ? allFloats(values, count, this::isInteger) : allNumbers(values, count, this::isInRange);
            case FLOAT ->
                fromFloats ? allFloats(values, count, this::narrowsExactly) : allNumbers(values, count, this::isExact);
            case TIME, DURATION, TIMESTAMP -> allNumbers(values, count, this::fitsUnit);
            case TEXT -> from.isText() || Utf8.isValid(values, count);
            default -> true;
        };
    }

    private static Meaning kind(Meaning meaning) {
        return switch (meaning) {
            case UNSIGNED, FLOAT -> Meaning.SIGNED;
            case JSON, BINARY -> Meaning.TEXT;
            default -> meaning;
        };
    }

    /** Of an INT96 this tries the nanoseconds within the day. */
    private boolean allNumbers(StoredValues values, int count, LongPredicate kept) {
        boolean int96 = from.physical() == Type.INT96;
        for (int i = 0; i < count; i++) {
            long number = int96 ? LittleEndian.longAt(values.data, values.offsets[i]) : values.numbers[i];
            boolean narrowUnsigned = from.meaning() == Meaning.UNSIGNED && from.physical() == Type.INT32;
            if (!kept.test(narrowUnsigned ? Integer.toUnsignedLong((int) number) : number)) {
                return false;
            }
        }
        return true;
    }

    private boolean allFloats(StoredValues values, int count, DoublePredicate kept) {
        for (int i = 0; i < count; i++) {
            if (!kept.test(Bounds.Floats.value(values, i, from.parameter()))) {
                return false;
            }
        }
        return true;
    }

    private int magnitudeBits() {
        return to.meaning() == Meaning.SIGNED ? to.parameter() - 1 : to.parameter();
    }

    private boolean isInRange(long number) {
        boolean negative = number < 0 && from.meaning() == Meaning.SIGNED;
        int bits = Long.SIZE - Long.numberOfLeadingZeros(negative ? ~number : number);
        return bits <= magnitudeBits() && (!negative || to.meaning() == Meaning.SIGNED);
    }

    private boolean isInteger(double value) {
        double end = Math.scalb(1.0, magnitudeBits());
        return value == Math.rint(value) && value < end && value >= (to.meaning() == Meaning.SIGNED ? -end : 0);
    }

    /** Arrow refuses an integer beyond the range in which every one is a float. */
    private boolean isExact(long number) {
        long most = 1L
                << switch (to.parameter()) {
                    case Double.SIZE -> Double.PRECISION;
                    case Float.SIZE -> Float.PRECISION;
                    default -> 11;
                };
        return number <= most && number >= (from.meaning() == Meaning.SIGNED ? -most : 0);
    }

    private boolean narrowsExactly(double value) {
        double narrowed = switch (to.parameter()) {
            case Double.SIZE -> value;
            case Float.SIZE -> (float) value;
            default -> Float.float16ToFloat(Float.floatToFloat16((float) value));
        };
        return narrowed == value || Double.isNaN(value);
    }

    private boolean fitsUnit(long count) {
        int stored = from.physical() == Type.INT96 ? NANOS : from.parameter();
        if (stored >= to.parameter()) {
            return count % (stored / to.parameter()) == 0;
        }
        long most = Long.MAX_VALUE / (to.parameter() / stored);
        return count >= -most && count <= most;
    }
}
