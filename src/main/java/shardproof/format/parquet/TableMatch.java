package shardproof.format.parquet;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileFault;
import shardproof.format.TableBinding;
import shardproof.format.TableBinding.Match;
import shardproof.format.TableField;
import shardproof.job.TableSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;

/** Finds a table's fields in one of its data files, at every depth. It refuses whatever engines would match differently. */
final class TableMatch {
    /** The whole digits that Delta asks of a decimal which takes the place of an int, or of a long. */
    private static final int INT_DIGITS = 10;

    private static final int LONG_DIGITS = 20;

    private final TableBinding binding;
    private final Schema schema;
    private final boolean byId;

    TableMatch(TableBinding binding, Schema schema) {
        this.binding = binding;
        this.schema = schema;
        byId = binding.match() == Match.IDS || (binding.match() == Match.IDS_OR_NAMES && anyHasId(schema.columns()));
    }

    TableField fieldOf(Column column) {
        return TableField.named(binding.fields(), column.name());
    }

    /** As {@link ColumnMatch#positions}. */
    int[] positions(List<Column> columns) throws FileFault {
        int[] positions = new int[columns.size()];
        for (int index = 0; index < positions.length; index++) {
            positions[index] = position(fieldOf(columns.get(index)), schema.columns());
        }
        return positions;
    }

    /** The field's place among those of a file or of a struct, or {@link ColumnMatch#ABSENT}. */
    int position(TableField field, List<Field> stored) throws FileFault {
        int found = ColumnMatch.ABSENT;
        for (int index = 0; index < stored.size(); index++) {
            if (matches(field, stored.get(index))) {
                if (found != ColumnMatch.ABSENT) {
                    throw unsupported("the file has two fields for it").inColumn(field.name());
                }
                found = index;
            }
        }
        if (found == ColumnMatch.ABSENT && byId && field.id() != TableField.NO_ID && mayBeUnnumbered(field, stored)) {
            throw unsupported("the table finds it by its id, and the file lacks ids; have an engine rewrite the file")
                    .inColumn(field.name());
        }
        return found;
    }

    /** The first value whose stored type engines would not read as the table's, as a read-back fault. */
    @Nullable
    FileFault typeFault(List<Column> columns) throws FileFault {
        return typeFault(columns.stream().map(this::fieldOf).toList(), schema.columns());
    }

    private @Nullable FileFault typeFault(List<TableField> fields, List<Field> stored) throws FileFault {
        FileFault first = null;
        for (TableField field : fields) {
            int position = position(field, stored);
            FileFault fault = position == ColumnMatch.ABSENT ? null : typeFault(field, Shape.of(stored.get(position)));
            first = first != null ? first : fault;
        }
        return first;
    }

    private @Nullable FileFault typeFault(TableField field, Shape shape) throws FileFault {
        ColumnType type = field.type();
        if (shape.kind() == Shape.Kind.STRUCT && type == ColumnType.STRUCT) {
            requireAnyField(field, shape.field().children());
            return typeFault(field.children(), shape.field().children());
        }
        if ((shape.kind() == Shape.Kind.LIST && type == ColumnType.LIST)
                || (shape.kind() == Shape.Kind.MAP && type == ColumnType.MAP)) {
            FileFault first =
                    typeFault(field.children().getFirst(), shape.members().getFirst());
            return first != null || type == ColumnType.LIST
                    ? first
                    : typeFault(field.children().getLast(), shape.members().getLast());
        }
        if (shape.kind() == Shape.Kind.VALUE
                && fits(schema.leaves().get(shape.field().firstLeaf()), field)) {
            return null;
        }
        return ReadContext.readBack("it is stored as " + shape.storedAs(schema.leaves())
                        + ", which query engines do not read as the table's type")
                .inColumn(field.name());
    }

    /** Some engines read a struct as NULL if the file has none of its fields, and others as a struct of NULLs. */
    private void requireAnyField(TableField struct, List<Field> stored) throws FileFault {
        for (TableField field : struct.children()) {
            if (position(field, stored) != ColumnMatch.ABSENT) {
                return;
            }
        }
        throw unsupported("the file has none of the struct's present fields; have an engine rewrite the file")
                .inColumn(struct.name());
    }

    private boolean fits(StoredColumn leaf, TableField field) throws FileFault {
        ColumnType type = field.type();
        return switch (leaf.meaning()) {
            // Only NULLs can be read of these, whatever the type.
            case OTHER, INVALID -> true;
            case TEXT, JSON -> type == ColumnType.STRING || type == ColumnType.BYTES;
            case BINARY ->
                type == ColumnType.STRING
                        || type == ColumnType.BYTES
                        || (type == ColumnType.UUID && leaf.length() == Encoding.UUID_BYTES);
            case UUID -> type == ColumnType.UUID || type == ColumnType.BYTES;
            case SIGNED, UNSIGNED -> integerFits(leaf, field);
            case DATE -> {
                if (type == ColumnType.TIMESTAMP) {
                    throw unsupported("a date was promoted to a timestamp; have an engine rewrite the file")
                            .inColumn(field.name());
                }
                yield type == ColumnType.DATE;
            }
            case BOOL, DURATION, MONTHS, INTERVAL -> type == leaf.meaning().natural;
            // Iceberg's readers take the digits at the table's scale, whichever the file has.
            case DECIMAL ->
                type == ColumnType.DECIMAL
                        && (widens() ? leaf.parameter() <= field.width() : leaf.parameter() == field.width())
                        && leaf.annotation().precision() - leaf.parameter() <= field.precision() - field.width();
            case FLOAT ->
                type == ColumnType.FLOAT && Float.SIZE <= leaf.parameter() && leaf.parameter() <= field.width();
            case TIME, TIMESTAMP -> type == leaf.meaning().natural && leaf.parameter() <= field.width();
        };
    }

    private boolean integerFits(StoredColumn leaf, TableField field) {
        boolean unsigned = leaf.meaning() == StoredColumn.Meaning.UNSIGNED;
        int bits = leaf.parameter() + (unsigned ? 1 : 0);
        // Nothing holds the values in a list or a map to a narrower type.
        int width = leaf.repetition() > 0 ? field.width() : Math.max(field.width(), Integer.SIZE);
        return switch (field.type()) {
            case INT -> bits <= width && (widens() || !unsigned || bits <= Integer.SIZE);
            case DECIMAL ->
                widens()
                        && field.precision() - field.width() >= (bits <= Integer.SIZE ? INT_DIGITS : LONG_DIGITS)
                        && (!unsigned || (bits > Long.SIZE && field.precision() == LONG_DIGITS));
            case FLOAT -> widens() && bits <= Integer.SIZE && field.width() == Double.SIZE;
            default -> false;
        };
    }

    /** Whether integers may have become decimals or doubles, and decimals may have gained a scale. */
    private boolean widens() {
        return binding.format() == TableSettings.Format.DELTA;
    }

    private boolean matches(TableField field, Field stored) {
        if (byId) {
            return stored.element().isSetField_id() && stored.element().field_id == field.id() && field.id() >= 0;
        }
        return binding.match() == Match.NAMES
                ? field.storedNames().stream().anyMatch(stored.name()::equalsIgnoreCase)
                : field.storedNames().contains(stored.name());
    }

    /** Engines take a field without an id for NULL, or match it by its name or its place. */
    private static boolean mayBeUnnumbered(TableField field, List<Field> stored) {
        List<String> unnumbered = stored.stream()
                .filter(other -> !other.element().isSetField_id())
                .map(Field::name)
                .toList();
        return unnumbered.size() == stored.size() || unnumbered.stream().anyMatch(field.storedNames()::contains);
    }

    private static boolean anyHasId(List<Field> fields) {
        return fields.stream().anyMatch(field -> field.element().isSetField_id() || anyHasId(field.children()));
    }

    private static FileFault unsupported(String cause) {
        return new FileFault(Code.TABLE_UNSUPPORTED, cause);
    }
}
