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
 * @param declared null if the table's schema says no more of the field than its type
 */
public record TableField(
        String name,
        int id,
        @JsonInclude(NON_EMPTY) List<String> storedNames,
        ColumnType type,
        int width,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int precision,
        @Nullable String absent,
        @JsonInclude(NON_EMPTY) List<TableField> children,
        @Nullable Declared declared) {
    /**
     * What engines take for true of every row.
     *
     * @param padded the characters to which Spark pads a text, or 0
     * @param existsDefault whether some engine reads a value of its own where a file lacks the field
     * @param unknown a key of the field's metadata that may change how engines read it
     */
    public record Declared(
            boolean required,
            int padded,
            boolean existsDefault,
            @Nullable String unknown) {
        public static final Declared NOTHING = new Declared(false, 0, false, null);
        public static final Declared REQUIRED = new Declared(true, 0, false, null);
    }

    /** No file's field has this id. */
    public static final int NO_ID = -1;

    /** Every variant that is not NULL has this part, which has no id in any file. */
    public static final TableField VARIANT_METADATA =
            new TableField("metadata", -2, List.of("metadata"), ColumnType.BYTES, 0, 0, null, List.of());

    public TableField {
        storedNames = List.copyOf(requireNonNullElse(storedNames, List.of()));
        children = List.copyOf(requireNonNullElse(children, List.of()));
        declared = Declared.NOTHING.equals(declared) ? null : declared;
    }

    public TableField(
            String name,
            int id,
            List<String> storedNames,
            ColumnType type,
            int width,
            int precision,
            @Nullable String absent,
            List<TableField> children) {
        this(name, id, storedNames, type, width, precision, absent, children, null);
    }

    public TableField declaring(Declared other) {
        return new TableField(name, id, storedNames, type, width, precision, absent, children, other);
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

    /** Whether a file may leave it, or a field of its structs, to a value. No filter looks into a list or a map. */
    public boolean holdsDefault() {
        return absent != null || (type == ColumnType.STRUCT && children.stream().anyMatch(TableField::holdsDefault));
    }

    public TableField with(@Nullable String otherAbsent, List<TableField> otherChildren) {
        return new TableField(name, id, storedNames, type, width, precision, otherAbsent, otherChildren, declared);
    }
}
