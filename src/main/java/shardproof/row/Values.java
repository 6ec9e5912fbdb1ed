package shardproof.row;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.row.Encoding.HEADER_BYTES;
import static shardproof.row.Encoding.intAt;
import static shardproof.row.Encoding.longAt;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;

/** Canonical values to and from the text that operators write and read. */
public final class Values {
    private static final Set<ColumnType> MAY_BE_INFINITE =
            Set.of(ColumnType.DECIMAL, ColumnType.DATE, ColumnType.TIMESTAMP, ColumnType.INTERVAL);
    private static final int QUOTED_CHARACTERS = 63;

    private static final String FAR_SECONDS = " seconds from 1970";

    /** The timestamps that are shown, but lie beyond the years that are parsed. */
    private static final Pattern FAR_TIMESTAMP =
            Pattern.compile("[+-][0-9]{8,}-.*Z|-?[0-9]{1,19}(\\.[0-9]{1,9})?" + FAR_SECONDS);

    private static final Pattern LIKE_AN_ESCAPE = Pattern.compile("\\\\(?=x(?:5c|[89a-f][0-9a-f]))");

    private static final Pattern ESCAPE = Pattern.compile("\\\\x(5c|[89a-f][0-9a-f])");

    private Values() {}

    /**
     * The canonical encoding of a value given as text; bytes are given in hex.
     *
     * @throws InvalidValueException if the text is not a value of the type
     */
    public static byte[] parse(ColumnType type, String text) {
        Encoder encoder = new Encoder();
        try {
            byte[] bytes = type == ColumnType.BYTES ? parseHex(text) : text.getBytes(UTF_8);
            encoder.putTextLeniently(type, bytes, 0, bytes.length);
        } catch (InvalidValueException e) {
            // This text is the operator's own, so the message may show it, in what any terminal prints.
            String quoted = Ascii.truncate(text, QUOTED_CHARACTERS, "...").replaceAll("[^ -~]", "?");
            throw new InvalidValueException(String.valueOf(e.getMessage()).replace("the value", "'" + quoted + "'"));
        }
        return encoder.toByteArray();
    }

    /** As {@link #parse}, by the stricter rules for a file's text, and for a list too. */
    static byte[] parseExactly(Column column, String text) {
        Encoder encoder = new Encoder();
        byte[] bytes = column.type() == ColumnType.BYTES ? parseHex(text) : text.getBytes(UTF_8);
        encoder.putText(column, bytes, 0, bytes.length);
        return encoder.toByteArray();
    }

    /** Whether a text that {@link #parse} takes would also be taken from a file, where nothing of it may be lost. */
    public static boolean losesNothing(ColumnType type, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        try {
            new Encoder().putText(type, bytes, 0, bytes.length);
            return true;
        } catch (InvalidValueException e) {
            return false;
        }
    }

    /** Whether a value of this type is any text, as it stands. */
    public static boolean isText(ColumnType type) {
        return type == ColumnType.STRING || type == ColumnType.JSON;
    }

    /** The text that {@link #parse} turns into this value, which is not NULL. A string that is not UTF-8 has none. */
    public static Optional<String> literal(ColumnType type, byte[] encoded) {
        if (!isText(type)) {
            return Optional.of(text(type, encoded));
        }
        int length = Encoding.payloadLength(encoded, 0);
        return Optional.of(new String(encoded, HEADER_BYTES, length, UTF_8))
                .filter(_ -> Utf8.isWellFormed(encoded, HEADER_BYTES, length));
    }

    /**
     * The exact inverse of {@link #text} for a value that is neither NULL nor nested. What {@code text} has written must
     * never go to {@link #parse}, which takes an escape for four characters.
     *
     * @throws InvalidValueException if the text is not a value of the type
     */
    public static byte[] fromDisplay(ColumnType type, String text) {
        Encoder encoder = new Encoder();
        if (isText(type)) {
            byte[] bytes = ESCAPE.matcher(new String(text.getBytes(UTF_8), ISO_8859_1))
                    .replaceAll(escape ->
                            Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(1)))))
                    .getBytes(ISO_8859_1);
            encoder.putBytes(type, bytes, 0, bytes.length);
        } else if (type == ColumnType.TIMESTAMP && FAR_TIMESTAMP.matcher(text).matches()) {
            putFarTimestamp(text, encoder);
        } else {
            return parse(type, text);
        }
        return encoder.toByteArray();
    }

    /** The one spelling of a key's value that an operator gives, as {@link #keyText} shows it. */
    public static String respell(ColumnType type, String text) {
        return text(type, fromDisplay(type, text));
    }

    private static void putFarTimestamp(String text, Encoder out) {
        try {
            if (text.endsWith(FAR_SECONDS)) {
                BigDecimal seconds = new BigDecimal(text.substring(0, text.length() - FAR_SECONDS.length()));
                BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
                out.putTimestamp(
                        whole.longValueExact(),
                        seconds.subtract(whole).movePointRight(9).longValueExact());
            } else {
                Instant time = Instant.parse(text);
                out.putTimestamp(time.getEpochSecond(), time.getNano());
            }
        } catch (ArithmeticException | DateTimeException e) {
            throw InvalidValueException.of("is no timestamp");
        }
    }

    /**
     * The value as text, or {@code NULL}. A byte of a string that is not UTF-8 is shown as {@code \xNN}, and so is a
     * backslash that would otherwise be taken for the start of such an escape.
     */
    public static String text(ColumnType type, byte[] encoded) {
        return text(type, encoded, 0);
    }

    /** The same for a column of any type. A nested value is shown in the manner of JSON. */
    public static String text(Column column, byte[] encoded) {
        return column.type().isNested() ? part(column, encoded, 0) : text(column.type(), encoded);
    }

    /** Each key column's name and text, in the key's order. */
    public static Map<String, String> keyText(List<Column> keyColumns, byte[] key) {
        Map<String, String> texts = new LinkedHashMap<>();
        int offset = 0;
        for (Column column : keyColumns) {
            texts.put(column.name(), text(column.type(), key, offset));
            offset += Encoding.length(key, offset);
        }
        checkArgument(offset == key.length, "the key has more values than columns");
        return texts;
    }

    /** The finite decimal whose encoding starts at {@code offset}. */
    public static BigDecimal decimalAt(byte[] encoded, int offset) {
        int at = offset + HEADER_BYTES;
        int digitBytes = Encoding.payloadLength(encoded, offset) - Integer.BYTES;
        return new BigDecimal(new BigInteger(encoded, at + Integer.BYTES, digitBytes), intAt(encoded, at));
    }

    /** The floor modulus of an encoded int, or of an encoded uuid read as an unsigned number. */
    public static int floorMod(byte[] encoded, int offset, int modulus) {
        int at = offset + HEADER_BYTES;
        int length = Encoding.payloadLength(encoded, offset);
        boolean signed = encoded[offset] == Encoding.tag(ColumnType.INT);
        checkArgument(signed || encoded[offset] == Encoding.tag(ColumnType.UUID), "neither an int nor a uuid");
        long head = longAt(encoded, at);
        long remainder = signed ? Math.floorMod(head, modulus) : Long.remainderUnsigned(head, modulus);
        int done = Long.BYTES;
        for (; done + Integer.BYTES <= length; done += Integer.BYTES) {
            remainder = (remainder << Integer.SIZE | Integer.toUnsignedLong(intAt(encoded, at + done))) % modulus;
        }
        for (; done < length; done++) {
            remainder = (remainder << Byte.SIZE | Byte.toUnsignedLong(encoded[at + done])) % modulus;
        }
        return (int) remainder;
    }

    private static String text(ColumnType type, byte[] encoded, int offset) {
        if (Encoding.isNull(encoded, offset)) {
            return "NULL";
        }
        checkArgument(encoded[offset] == Encoding.tag(type), "not a value of type %s", type);
        int at = offset + HEADER_BYTES;
        int length = Encoding.payloadLength(encoded, offset);
        if (length == 1 && MAY_BE_INFINITE.contains(type)) {
            return NonFinite.of(encoded[at]).text;
        }
        return switch (type) {
            case BOOL -> Boolean.toString(encoded[at] != 0);
            case INT -> new BigInteger(encoded, at, length).toString();
            case DECIMAL -> decimalAt(encoded, offset).toPlainString();
            case FLOAT -> floatText(Double.longBitsToDouble(longAt(encoded, at)));
            case STRING, JSON -> stringText(ByteBuffer.wrap(encoded, at, length));
            case BYTES -> HexFormat.of().formatHex(encoded, at, at + length);
            case UUID -> new UUID(longAt(encoded, at), longAt(encoded, at + Long.BYTES)).toString();
            case DATE -> LocalDate.ofEpochDay(longAt(encoded, at)).toString();
            case TIMESTAMP -> timestampText(longAt(encoded, at), intAt(encoded, at + Long.BYTES));
            case TIME ->
                longAt(encoded, at) == ValueWriter.NANOS_PER_DAY
                        ? "24:00:00"
                        : DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(longAt(encoded, at)));
            case INTERVAL -> IntervalText.format(encoded, at);
            case JSONB -> part(null, encoded, at);
            case LIST, MAP, STRUCT -> part(null, encoded, offset);
        };
    }

    /** A value within another, whose tag gives its type. Only a struct needs the column, for its fields' names. */
    private static String part(@Nullable Column column, byte[] encoded, int offset) {
        if (Encoding.isNull(encoded, offset)) {
            return "null";
        }
        ColumnType type = Encoding.typeOf(encoded[offset]);
        if (!type.isNested()) {
            String text = text(type, encoded, offset);
            return switch (type) {
                case BOOL, INT, DECIMAL, FLOAT, JSONB -> text;
                case STRING -> quoted(encoded, offset, text);
                default -> Json.MAPPER.writeValueAsString(text);
            };
        }
        StringBuilder text = new StringBuilder();
        int end = offset + Encoding.length(encoded, offset);
        for (int at = offset + HEADER_BYTES, index = 0; at < end; at += Encoding.length(encoded, at), index++) {
            Column child = column == null
                    ? null
                    : column.children().get(index % column.children().size());
            text.append(index == 0 ? "" : type == ColumnType.MAP && index % 2 == 1 ? ": " : ", ")
                    .append(type == ColumnType.STRUCT && child != null ? child.name() + ": " : "")
                    .append(part(child, encoded, at));
        }
        return type == ColumnType.LIST ? "[" + text + "]" : "{" + text + "}";
    }

    /** Any parser of JSON must find the very string. JSON has no form for other bytes, so their escapes stay as they are. */
    private static String quoted(byte[] encoded, int offset, String shown) {
        return literal(
                        ColumnType.STRING,
                        Arrays.copyOfRange(encoded, offset, offset + Encoding.length(encoded, offset)))
                .map(Json.MAPPER::writeValueAsString)
                .orElseGet(() -> Json.MAPPER.writeValueAsString(shown).replace("\\\\x", "\\x"));
    }

    private static byte[] parseHex(String text) {
        try {
            return HexFormat.of().parseHex(text);
        } catch (IllegalArgumentException e) {
            throw InvalidValueException.of("is not bytes in hex");
        }
    }

    /** A count of seconds can lie beyond the calendar, which ends after a billion years. */
    private static String timestampText(long second, int nanos) {
        if (second < Instant.MIN.getEpochSecond() || second > Instant.MAX.getEpochSecond()) {
            return BigDecimal.valueOf(second)
                            .add(BigDecimal.valueOf(nanos, 9))
                            .stripTrailingZeros()
                            .toPlainString()
                    + FAR_SECONDS;
        }
        return Instant.ofEpochSecond(second, nanos).toString();
    }

    private static String floatText(double value) {
        return Double.isFinite(value) && value != 0
                ? BigDecimal.valueOf(value).toPlainString()
                : Double.toString(value);
    }

    /** Keeps keys apart that a decoder would show alike, with U+FFFD. */
    private static String stringText(ByteBuffer bytes) {
        CharsetDecoder decoder = UTF_8.newDecoder();
        CharBuffer valid = CharBuffer.allocate(bytes.remaining());
        StringBuilder text = new StringBuilder();
        while (bytes.hasRemaining()) {
            boolean broken = decoder.decode(bytes, valid.clear(), true).isError();
            text.append(LIKE_AN_ESCAPE.matcher(valid.flip()).replaceAll("\\\\x5c"));
            if (broken) {
                text.append("\\x").append(HexFormat.of().toHexDigits(bytes.get()));
            }
        }
        return text.toString();
    }
}
