package shardproof.format;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;

/**
 * A column of a table, or a part of a nested one, and how to find it in a data file.
 *
 * @param name the job's name for it
 * @param storedNames the names that it may have in a file, where names count
 * @param type the table's own, which need not be the job's
 * @param width the most that a file may declare: the bits of an integer or a float, a decimal's scale, or the units in a
 *     second
 * @param precision a decimal's digits
 * @param absent its value where a file lacks it, as the canonical encoding in hexadecimal, or null for NULL
 * @param children as {@link Column#children}. Only a struct's are looked up; the others follow from their places.
 */
public record TableField(
        String name,
        int id,
        @JsonInclude(NON_EMPTY) List<String> storedNames,
        ColumnType type,
        int width,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int precision,
        @Nullable String absent,
        @JsonInclude(NON_EMPTY) List<TableField> children) {
    /** No file's field has this id. */
    public static final int NO_ID = -1;

    public TableField {
        storedNames = List.copyOf(requireNonNullElse(storedNames, List.of()));
        children = List.copyOf(requireNonNullElse(children, List.of()));
    }

    /** The one of some fields that has a name. */
    public static TableField named(List<TableField> fields, String name) {
        for (TableField field : fields) {
            if (field.name.equals(name)) {
                return field;
            }
        }
        throw new IllegalArgumentException("no field is named " + name);
    }

    /** The field as a column of the table's own type. */
    public Column column() {
        return new Column(name, type, children.stream().map(TableField::column).toList());
    }

    /** The canonical encoding of {@link #absent}. */
    public byte[] absentValue() {
        return absent == null ? new byte[Encoding.HEADER_BYTES] : HexFormat.of().parseHex(absent);
    }

    public TableField with(@Nullable String otherAbsent, List<TableField> otherChildren) {
        return new TableField(name, id, storedNames, type, width, precision, otherAbsent, otherChildren);
    }
}
