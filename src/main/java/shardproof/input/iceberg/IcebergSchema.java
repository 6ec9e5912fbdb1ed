package shardproof.input.iceberg;

import java.util.List;
import java.util.UUID;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import shardproof.format.TableField;
import shardproof.input.table.TableSchema;
import shardproof.row.ColumnType;

/** Iceberg's fields, with their ids, their mapped names and their initial defaults. */
final class IcebergSchema extends TableSchema<Types.NestedField> {
    private final @Nullable NameMapping mapping;

    IcebergSchema(String path, @Nullable NameMapping mapping) {
        super(path);
        this.mapping = mapping;
    }

    @Override
    protected String name(Types.NestedField field) {
        return field.name();
    }

    @Override
    protected List<Types.NestedField> children(Types.NestedField field) {
        return field.type().asNestedType().fields();
    }

    @Override
    protected @Nullable TableField describe(Types.NestedField field, String jobName) {
        Type type = field.type();
        ColumnType own = switch (type.typeId()) {
            case BOOLEAN -> ColumnType.BOOL;
            case INTEGER, LONG -> ColumnType.INT;
            case FLOAT, DOUBLE -> ColumnType.FLOAT;
            case DECIMAL -> ColumnType.DECIMAL;
            case DATE -> ColumnType.DATE;
            case TIME -> ColumnType.TIME;
            case TIMESTAMP, TIMESTAMP_NANO -> ColumnType.TIMESTAMP;
            // A column of the unknown type is always NULL.
            case STRING, UNKNOWN -> ColumnType.STRING;
            case UUID -> ColumnType.UUID;
            case FIXED, BINARY -> ColumnType.BYTES;
            case LIST -> ColumnType.LIST;
            case MAP -> ColumnType.MAP;
            case STRUCT -> ColumnType.STRUCT;
            default -> null;
        };
        Object initial = field.initialDefault();
        if (own == null || (own.isNested() && initial != null)) {
            return null;
        }
        return new TableField(
                jobName,
                field.fieldId(),
                storedNames(field),
                own,
                width(type),
                type instanceof Types.DecimalType decimal ? decimal.precision() : 0,
                initial == null ? null : IcebergValues.hex(type, initial),
                List.of(),
                field.isRequired() ? TableField.Declared.REQUIRED : null);
    }

    @Override
    protected @Nullable TableField standIn(Types.NestedField field) {
        return !field.type().isVariantType()
                ? null
                : new TableField(
                        field.name(),
                        field.fieldId(),
                        storedNames(field),
                        ColumnType.STRUCT,
                        0,
                        0,
                        null,
                        List.of(TableField.VARIANT_METADATA));
    }

    private List<String> storedNames(Types.NestedField field) {
        MappedField mapped = mapping == null ? null : mapping.find(field.fieldId());
        return mapped == null ? List.of() : mapped.names().stream().sorted().toList();
    }

    private static int width(Type type) {
        return switch (type.typeId()) {
            case INTEGER, FLOAT -> Integer.SIZE;
            case LONG, DOUBLE -> Long.SIZE;
            case DECIMAL -> ((Types.DecimalType) type).scale();
            case FIXED -> ((Types.FixedType) type).length();
            case TIME, TIMESTAMP -> IcebergValues.MICROS;
            case TIMESTAMP_NANO -> IcebergValues.NANOS;
            default -> 0;
        };
    }
}
