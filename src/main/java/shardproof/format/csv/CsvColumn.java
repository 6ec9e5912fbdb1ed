package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.format.ColumnValues.IN_ORDER;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.UnitValues;
import shardproof.job.CsvDialect;
import shardproof.job.SideSettings;
import shardproof.job.Unit;
import shardproof.row.ArrayText;
import shardproof.row.BatchText;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.FloatText;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;

/** Turns one field of a file's records into values of one of the job's columns. */
final class CsvColumn {
    /** Each byte's value as a hexadecimal digit in lower case, or -1. */
    private static final byte[] HEX = new byte[256];

    static {
        for (int letter = 0; letter < HEX.length; letter++) {
            HEX[letter] = (byte) "0123456789abcdef".indexOf(letter);
        }
    }

    private final Column column;
    private final int field;
    private final String nameInFile;
    private final CsvDialect dialect;
    private final byte[] nullText;

    /** The side's {@code nulls} for this column, which counts in quotes too. */
    private final byte @Nullable [] ownNullText;

    private final FloatText floats;
    private final @Nullable UnitValues counted;
    private final Encoder count = new Encoder();

    /** The texts of a batch's fields that are not NULL, and their rows. All columns of a reader share one. */
    static final class Texts {
        final int[] offsets = new int[BATCH_ROWS];
        final int[] lengths = new int[BATCH_ROWS];
        final int[] rows = new int[BATCH_ROWS];
    }

    CsvColumn(Column column, int field, String nameInFile, SideSettings side, CsvDialect dialect) {
        this.column = column;
        this.field = field;
        this.nameInFile = nameInFile;
        this.dialect = dialect;
        nullText = dialect.nullText().getBytes(UTF_8);
        String own = side.nulls().get(column.name());
        ownNullText = own == null ? null : own.getBytes(UTF_8);
        Unit unit = side.units().get(column.name());
        floats = unit == Unit.FLOAT32 ? FloatText.SINGLE : FloatText.DOUBLE;
        counted = unit != null && (unit == Unit.DAYS || unit.perSecond() > 0)
                ? new UnitValues(unit, column.type())
                : null;
    }

    /** May be called once for a batch, whose text it overwrites. The rows that are {@code leftOut} become NULL. */
    ColumnValues read(RecordBuffer records, boolean @Nullable [] leftOut, Texts texts, ColumnVector out)
            throws FileFault {
        int present = findTexts(records, leftOut, texts);
        out.clear();
        try {
            convert(records.data(), texts.offsets, texts.lengths, present, out);
        } catch (InvalidValueException e) {
            int index = out.size();
            int from = texts.offsets[index];
            String advice = CsvFaults.valueAdvice(
                    records.data(), from, from + texts.lengths[index], column.type(), nameInFile, dialect);
            throw new FileFault(Code.VALUE_INVALID, e.getMessage() + advice)
                    .inColumn(nameInFile)
                    .onLine(records.line(texts.rows[index]));
        }
        return new ColumnValues(out, null, IN_ORDER, texts.rows, present, records.size());
    }

    private int findTexts(RecordBuffer records, boolean @Nullable [] leftOut, Texts texts) {
        byte[] text = records.data();
        int present = 0;
        for (int row = 0; row < records.size(); row++) {
            if (leftOut != null && leftOut[row]) {
                continue;
            }
            int start = records.start(row, field);
            int length = records.end(row, field) - start;
            if (text[start] == '"') {
                length = Punctuation.unquote(text, start, start + length);
                start++;
            } else if (equals(nullText, text, start, length)) {
                continue;
            }
            if (ownNullText == null || !equals(ownNullText, text, start, length)) {
                texts.offsets[present] = start;
                texts.lengths[present] = length;
                texts.rows[present++] = row;
            }
        }
        return present;
    }

    private static boolean equals(byte[] expected, byte[] text, int start, int length) {
        return length == expected.length && Arrays.equals(expected, 0, length, text, start, start + length);
    }

    /** Appends the values in order, so that after a fault the vector's size says which has it. */
    private void convert(byte[] text, int[] offsets, int[] lengths, int size, ColumnVector out) {
        ColumnType type = column.type();
        if (type == ColumnType.STRING || type == ColumnType.JSON) {
            out.putSlices(text, offsets, lengths, size);
        } else if (type == ColumnType.UUID || type == ColumnType.DECIMAL) {
            BatchText.parse(text, offsets, lengths, size, out);
        } else if (type == ColumnType.TIMESTAMP && counted == null) {
            out.putTimestampTexts(text, offsets, lengths, size);
        } else if (type == ColumnType.INT) {
            out.putIntTexts(text, offsets, lengths, size);
        } else {
            for (int i = 0; i < size; i++) {
                putField(text, offsets[i], offsets[i] + lengths[i], out);
            }
        }
    }

    void putField(byte[] text, int from, int to, ValueWriter out) {
        if (column.type() == ColumnType.LIST) {
            ArrayText.parse(column, text, from, to, this::putElement, out);
        } else if (column.type() == ColumnType.BYTES) {
            putHex(text, from, to, out);
        } else if (counted != null && isInteger(text, from, to)) {
            count.clear();
            count.putText(ColumnType.INT, text, from, to);
            if (Encoding.payloadLength(count.array(), 0) != Long.BYTES) {
                throw new InvalidValueException(
                        "the value is too many " + counted.unit() + " for a " + column.typeText());
            }
            counted.putCount(Encoding.longAt(count.array(), Encoding.HEADER_BYTES), out);
        } else {
            putElement(out, column.type(), text, from, to);
        }
    }

    private void putElement(ValueWriter out, ColumnType type, byte[] text, int from, int to) {
        if (type == ColumnType.FLOAT) {
            out.putFloat(floats.parse(text, from, to));
        } else {
            out.putText(type, text, from, to);
        }
    }

    private static boolean isInteger(byte[] text, int from, int to) {
        int at = from < to && text[from] == '-' ? from + 1 : from;
        while (at < to && text[at] >= '0' && text[at] <= '9') {
            at++;
        }
        return at == to;
    }

    /** Decodes in place, over the first half of the text. */
    private static void putHex(byte[] text, int from, int to, ValueWriter out) {
        int length = (to - from) / 2 - 1;
        int digits = length >= 0 && (to - from) % 2 == 0 && text[from] == '\\' && text[from + 1] == 'x' ? 0 : -1;
        for (int i = 0, at = from + 2; i < length && digits >= 0; i++, at += 2) {
            digits = HEX[text[at] & 0xff] << 4 | HEX[text[at + 1] & 0xff];
            text[from + 2 + i] = (byte) digits;
        }
        if (digits < 0) {
            throw new InvalidValueException(
                    "the value is not bytes as PostgreSQL prints them, such as \\x00ff in lower case");
        }
        out.putBytes(ColumnType.BYTES, text, from + 2, length);
    }
}
