package shardproof.input.delta;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.format.Flaw;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.input.table.TableSchema;
import shardproof.row.ColumnType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;

/** Delta's fields. A field's one stored name is its physical one, by which the log's statistics know it too. */
final class DeltaSchema extends TableSchema<JsonNode> {
    private static final Pattern DECIMAL = Pattern.compile("decimal\\( *([0-9]{1,2}) *, *([0-9]{1,2}) *\\)");
    private static final int MICROS = 1_000_000;

    private final boolean mapped;

    /**
     * A schema that is bound to a job.
     *
     * @param partitions the partition columns by their physical names, compared or not
     * @param shifted those of the columns whose instants Spark may take in another zone than UTC, unless they name one
     * @param flaws those that every file has
     * @param indexed the columns whose bounds delta-rs expects of every file that has any
     */
    record Bound(
            TableBinding binding,
            Map<String, TableField> partitions,
            Set<String> shifted,
            Set<String> indexed,
            List<TableField> uncompared,
            List<GeneratedPartition> generated,
            List<Flaw> flaws) {}

    DeltaSchema(String path, boolean mapped) {
        super(path);
        this.mapped = mapped;
    }

    @Override
    protected String name(JsonNode field) {
        return field.required("name").asString();
    }

    @Override
    protected List<JsonNode> children(JsonNode field) {
        JsonNode type = field.required("type");
        return FieldMetadata.handDown(
                field,
                switch (type.required("type").asString()) {
                    case "array" -> List.of(part("element", type.required("elementType"), type.path("containsNull")));
                    case "map" ->
                        List.of(
                                part("key", type.required("keyType"), MissingNode.getInstance()),
                                part("value", type.required("valueType"), type.path("valueContainsNull")));
                    default -> type.required("fields").valueStream().toList();
                });
    }

    @Override
    protected @Nullable TableField describe(JsonNode field, String jobName) {
        JsonNode declared = field.required("type");
        String type = (declared.isObject() ? declared.required("type") : declared).asString();
        Matcher decimal = DECIMAL.matcher(type);
        if (decimal.matches()) {
            return field(
                    field,
                    jobName,
                    ColumnType.DECIMAL,
                    Integer.parseInt(decimal.group(2)),
                    Integer.parseInt(decimal.group(1)));
        }
        return switch (type) {
            case "boolean" -> field(field, jobName, ColumnType.BOOL, 0);
            case "byte" -> field(field, jobName, ColumnType.INT, Byte.SIZE);
            case "short" -> field(field, jobName, ColumnType.INT, Short.SIZE);
            case "integer" -> field(field, jobName, ColumnType.INT, Integer.SIZE);
            case "long" -> field(field, jobName, ColumnType.INT, Long.SIZE);
            case "float" -> field(field, jobName, ColumnType.FLOAT, Float.SIZE);
            case "double" -> field(field, jobName, ColumnType.FLOAT, Double.SIZE);
            case "string" -> field(field, jobName, ColumnType.STRING, 0);
            case "binary" -> field(field, jobName, ColumnType.BYTES, 0);
            case "date" -> field(field, jobName, ColumnType.DATE, 0);
            case "timestamp", "timestamp_ntz" -> field(field, jobName, ColumnType.TIMESTAMP, MICROS);
            case "array" -> field(field, jobName, ColumnType.LIST, 0);
            case "map" -> field(field, jobName, ColumnType.MAP, 0);
            case "struct" -> field(field, jobName, ColumnType.STRUCT, 0);
            default -> null;
        };
    }

    static boolean holdsInstants(JsonNode field) {
        return field.path("type").asString("").equals("timestamp");
    }

    String physicalName(JsonNode field) {
        return isMapped(field)
                ? field.path("metadata")
                        .required("delta.columnMapping.physicalName")
                        .asString()
                : name(field);
    }

    private TableField field(JsonNode field, String jobName, ColumnType type, int width) {
        return field(field, jobName, type, width, 0);
    }

    private TableField field(JsonNode field, String jobName, ColumnType type, int width, int precision) {
        int id = isMapped(field)
                ? field.path("metadata").required("delta.columnMapping.id").asInt()
                : TableField.NO_ID;
        return new TableField(
                jobName,
                id,
                List.of(physicalName(field)),
                type,
                width,
                precision,
                null,
                List.of(),
                FieldMetadata.declared(field, type));
    }

    private boolean isMapped(JsonNode field) {
        return mapped && !field.has("part");
    }

    /** The element of a list, or a map's key or value, which the schema gives only as a type. */
    private static JsonNode part(String name, JsonNode type, JsonNode nullable) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("name", name)
                .put("part", true)
                .put("nullable", nullable.asBoolean(true))
                .set("type", type);
    }
}
