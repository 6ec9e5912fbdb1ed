package shardproof.format.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shardproof.format.parquet.StoredColumn.Meaning;
import shardproof.job.Unit;
import shardproof.row.BatchText;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.ExactNumber;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;

/**
 * What a stored value means under the job's type: exactly that, or an {@link InvalidValueException}. A type that does
 * not fit is a fault only at its first value, because writers give a column of NULLs any type they like.
 */
final class Conversion {
    /** A byte holds 2.4 digits. */
    private static final int MAX_DECIMAL_BYTES = ValueWriter.MAX_DIGITS * 5 / 12;

    private static final int MAX_LENIENT_DECIMAL_BYTES = 62_000;

    private final StoredColumn stored;
    private final Meaning meaning;
    private final int parameter;
    private final Column column;
    private final ColumnType type;
    private final Times times;
    private final @Nullable UnitConversion inUnit;
    private final byte @Nullable [] nullText;
    private final boolean lenient;
    private final boolean array;
    private final boolean keepsArrays;
    private final boolean free;
    private final boolean doubles;

    /** The stored numbers that are their own payloads, if any are. */
    private final @Nullable Bounds unchanged;

    /**
     * @param nullText the stored text that is read as NULL
     * @param lenient whether it also takes what only earlier releases took, so that their releases can be audited
     */
    Conversion(
            StoredColumn stored,
            Column column,
            Times times,
            @Nullable UnitConversion inUnit,
            byte @Nullable [] nullText,
            boolean lenient) {
        this.inUnit = inUnit;
        this.nullText = stored.isText() || stored.meaning() == Meaning.BINARY ? nullText : null;
        this.stored = stored;
        this.column = column;
        this.times = times;
        this.lenient = lenient;
        meaning = stored.meaning();
        parameter = stored.parameter();
        type = column.type();
        array = stored.isArray();
        boolean bytes = type == ColumnType.STRING || type == ColumnType.JSON || type == ColumnType.BYTES;
        keepsArrays = switch (meaning) {
            case TEXT, JSON -> bytes;
            case BINARY -> bytes || (type == ColumnType.UUID && stored.length() == Encoding.UUID_BYTES);
            case UUID -> type == ColumnType.UUID || type == ColumnType.BYTES;
            default -> false;
        };
        free = type == ColumnType.INT && meaning == Meaning.SIGNED && parameter >= Integer.SIZE;
        doubles = type == ColumnType.FLOAT && meaning == Meaning.FLOAT && parameter == Double.SIZE;
        unchanged = unchangedNumbers();
    }

    StoredColumn stored() {
        return stored;
    }

    ColumnType type() {
        return type;
    }

    /** Whether a stored array is its own payload. */
    boolean keepsArrays() {
        return keepsArrays;
    }

    /** Whether a value is parsed or copied into a payload of any length, which takes memory of its own. */
    boolean expands() {
        return type == ColumnType.JSONB || type.isNested() || (keepsArrays && nullText != null);
    }

    /** Whether values are stored as text, and the job's type is another. */
    boolean parses() {
        return !keepsArrays && (meaning == Meaning.TEXT || meaning == Meaning.JSON || meaning == Meaning.BINARY);
    }

    /** Whether a value that converts may still hold bytes that are not UTF-8. */
    boolean passesBytesOn() {
        return keepsArrays || type.isNested();
    }

    /** Whether converting a value costs no more than looking it up in a converted dictionary. */
    boolean isFree() {
        return free;
    }

    /** Appends the values to {@code out}. Arrays are not copied, if they stay as they are. */
    void convert(StoredValues values, int count, ColumnVector out) {
        if (nullText != null) {
            convertArrays(values, count, out);
        } else if (free || (unchanged != null && unchanged.contains(values, count))) {
            out.putInts(values.numbers, count);
        } else if (meaning == Meaning.BOOL && type == ColumnType.BOOL) {
            out.putBools(values.numbers, count);
        } else if (doubles) {
            out.putDoubles(values.numbers, count);
        } else if (meaning == Meaning.FLOAT && type == ColumnType.FLOAT && parameter == Float.SIZE) {
            out.putFloats(values.numbers, count);
        } else if (meaning == Meaning.DECIMAL
                && type == ColumnType.DECIMAL
                && (!array || values.narrowDecimals(count))) {
            out.putDecimals(values.numbers, count, scale());
        } else if (keepsArrays) {
            out.putSlices(values.data, values.offsets, values.lengths, count);
        } else if (meaning == Meaning.TIMESTAMP && type == ColumnType.TIMESTAMP) {
            times.putTimestamps(values, count, out);
        } else if (meaning == Meaning.TEXT && type == ColumnType.TIMESTAMP) {
            out.putTimestampTexts(values.data, values.offsets, values.lengths, count);
        } else if (meaning == Meaning.TEXT && (type == ColumnType.UUID || (type == ColumnType.DECIMAL && !lenient))) {
            BatchText.parse(values.data, values.offsets, values.lengths, count, out);
        } else if (array) {
            convertArrays(values, count, out);
        } else {
            convertNumbers(values.numbers, count, out);
        }
    }

    /** Appends one of the values, as a part of a nested one. */
    void encode(StoredValues values, int index, Encoder out) {
        if (array) {
            encode(values.data, values.offsets[index], values.lengths[index], out);
        } else {
            encode(values.numbers[index], out);
        }
    }

    /** Takes a boolean as 0 or 1, an integer extended by its sign, or the bits of a float. */
    void encode(long value, ValueWriter out) {
        switch (meaning) {
            case BOOL -> {
                require(type == ColumnType.BOOL);
                out.putBool(value != 0);
            }
            case SIGNED -> {
                int spareBits = Long.SIZE - parameter;
                requireWidth(value << spareBits >> spareBits == value);
                putInteger(value, out);
            }
            case UNSIGNED -> putUnsigned(stored.physical() == Type.INT32 ? value & 0xffff_ffffL : value, out);
            case DECIMAL -> putNumber(value, scale(), out);
            case FLOAT -> putFloat(floatOf(value, parameter), out);
            default -> {
                if (inUnit != null) {
                    inUnit.encode(value, out);
                } else {
                    putTemporal(value, out);
                }
            }
        }
    }

    void encode(byte[] bytes, int offset, int length, ValueWriter out) {
        if (nullText != null && Arrays.equals(nullText, 0, nullText.length, bytes, offset, offset + length)) {
            out.putNull();
            return;
        }
        if (inUnit != null) {
            inUnit.encode(bytes, offset, length, out);
            return;
        }
        switch (meaning) {
            case INTERVAL -> {
                require(type == ColumnType.INTERVAL);
                Times.putInterval(bytes, offset, out);
            }
            case TEXT, JSON, BINARY, UUID -> putArray(bytes, offset, length, out);
            case DECIMAL -> putDecimalArray(bytes, offset, length, out);
            case FLOAT -> putFloat(floatOf(LittleEndian.shortAt(bytes, offset), parameter), out);
            case TIMESTAMP -> {
                require(type == ColumnType.TIMESTAMP);
                times.putInt96(bytes, offset, out);
            }
            default -> require(false);
        }
    }

    /** The value of a float of 16, 32 or 64 bits. */
    static double floatOf(long bits, int width) {
        if (width == Double.SIZE) {
            return Double.longBitsToDouble(bits);
        }
        return width == Float.SIZE ? Float.intBitsToFloat((int) bits) : Float.float16ToFloat((short) bits);
    }

    private void convertNumbers(long[] numbers, int count, ColumnVector out) {
        for (int i = 0; i < count; i++) {
            encode(numbers[i], out);
        }
    }

    private @Nullable Bounds unchangedNumbers() {
        if (type == ColumnType.INT && (meaning == Meaning.SIGNED || meaning == Meaning.UNSIGNED)) {
            long most = -1L >>> Math.max(1, Long.SIZE - parameter + (meaning == Meaning.SIGNED ? 1 : 0));
            return new Bounds.Integers(meaning == Meaning.SIGNED ? ~most : 0, most, 0);
        }
        return type == ColumnType.DATE && meaning == Meaning.DATE ? times.unchangedDays() : null;
    }

    private void convertArrays(StoredValues values, int count, ColumnVector out) {
        for (int i = 0; i < count; i++) {
            encode(values.data, values.offsets[i], values.lengths[i], out);
        }
    }

    private void putArray(byte[] bytes, int offset, int length, ValueWriter out) {
        boolean uuid = meaning == Meaning.UUID;
        if (type == ColumnType.UUID && length == Encoding.UUID_BYTES && (uuid || meaning == Meaning.BINARY)) {
            out.putUuid(Encoding.longAt(bytes, offset), Encoding.longAt(bytes, offset + Long.BYTES));
            return;
        }
        // The text of a float does not say which width it was rounded to.
        require(uuid ? type == ColumnType.BYTES : type != ColumnType.FLOAT);
        // Without an annotation, the byte 0x31 could be the number 1 or 49.
        boolean number = type == ColumnType.INT || type == ColumnType.BOOL || (type == ColumnType.DECIMAL && !lenient);
        require(meaning != Meaning.BINARY || !number);
        require(type != ColumnType.MAP && type != ColumnType.STRUCT);
        if (lenient) {
            out.putTextLeniently(column, bytes, offset, offset + length);
        } else {
            out.putText(column, bytes, offset, offset + length);
        }
    }

    private void putDecimalArray(byte[] bytes, int offset, int length, ValueWriter out) {
        if (length == 0 || length > (lenient ? MAX_LENIENT_DECIMAL_BYTES : MAX_DECIMAL_BYTES)) {
            throw new InvalidValueException("a decimal has " + length + " bytes");
        }
        if (BigEndian.fitsLong(bytes, offset, length)) {
            putNumber(BigEndian.toLong(bytes, offset, length), scale(), out);
        } else {
            putNumber(new BigDecimal(new BigInteger(bytes, offset, length), scale()), out);
        }
    }

    private int scale() {
        if (parameter > ValueWriter.MAX_DIGITS && !lenient) {
            throw new InvalidValueException("a decimal has more than " + ValueWriter.MAX_DIGITS + " digits");
        }
        return parameter;
    }

    private void putTemporal(long value, ValueWriter out) {
        boolean clock = meaning == Meaning.TIME || meaning == Meaning.DURATION;
        if (meaning == Meaning.DATE && type == ColumnType.DATE) {
            times.putDate(value, out);
        } else if (meaning == Meaning.TIMESTAMP && type == ColumnType.TIMESTAMP) {
            times.putTimestamp(value, out);
        } else if (clock && type == ColumnType.TIME) {
            times.putTime(value, out);
        } else if (clock && type == ColumnType.INTERVAL) {
            if (meaning == Meaning.TIME && !times.isWithinDay(value)) {
                throw new InvalidValueException(
                        "it is stored as a TIME outside a day, which query engines wrap or read as NULL; store it as text");
            }
            times.putDuration(value, out);
        } else {
            require(meaning == Meaning.MONTHS && type == ColumnType.INTERVAL);
            out.putInterval(value, 0, 0, 0);
        }
    }

    private void putInteger(long value, ValueWriter out) {
        if (inUnit != null) {
            inUnit.encode(value, out);
        } else {
            putNumber(value, 0, out);
        }
    }

    private void putUnsigned(long value, ValueWriter out) {
        requireWidth(Long.SIZE - Long.numberOfLeadingZeros(value) <= parameter);
        if (value >= 0) {
            putInteger(value, out);
        } else {
            putNumber(new BigDecimal(Long.toUnsignedString(value)), out);
        }
    }

    private void putFloat(double value, ValueWriter out) {
        require(ExactNumber.fits(type));
        ExactNumber.putFloat(column, value, out);
    }

    private void putNumber(long unscaled, int scale, ValueWriter out) {
        require(ExactNumber.fits(type));
        ExactNumber.put(column, unscaled, scale, out);
    }

    private void putNumber(BigDecimal value, ValueWriter out) {
        require(ExactNumber.fits(type));
        ExactNumber.put(column, value, out);
    }

    static InvalidValueException mismatch(String storedAs, Column column) {
        return mismatch(storedAs, column, "");
    }

    private static InvalidValueException mismatch(String storedAs, Column column, String wayOut) {
        return new InvalidValueException(
                "it is stored as " + storedAs + ", which cannot be read as " + column.typeText() + wayOut);
    }

    private void require(boolean typeFits) {
        if (!typeFits) {
            boolean unitHelps =
                    Unit.of(type).stream().anyMatch(unit -> UnitConversion.of(unit, stored, type, times) != null);
            throw mismatch(
                    stored.storedAs(),
                    column,
                    unitHelps ? "; for a whole column, this side's `units` can say how" : "");
        }
    }

    /** Readers disagree on such a value: some cut it to the width, and some do not. */
    private void requireWidth(boolean fits) {
        if (!fits) {
            throw new InvalidValueException("the value does not fit the " + parameter + " bits that the file declares");
        }
    }
}
