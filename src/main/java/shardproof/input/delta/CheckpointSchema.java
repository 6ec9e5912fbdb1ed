package shardproof.input.delta;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import shardproof.format.TableField;
import tools.jackson.databind.JsonNode;

/** A checkpoint's schema, as the log repeats it elsewhere. Spark reads the checkpoint by that copy, and gets nothing that it leaves out. */
final class CheckpointSchema {
    private CheckpointSchema() {}

    /** Whether there is no such copy, or it has all that decides the rows: the files, and if it is {@code ofTable} the table's own actions. */
    static boolean shows(JsonNode schema, JsonNode protocol, boolean ofTable) {
        if (!schema.isObject()) {
            return true;
        }
        Set<String> needless = new HashSet<>(Set.of("checkpointMetadata", "sidecar", "stats", "writerFeatures"));
        JsonNode features = protocol.path("readerFeatures");
        if (features.isEmpty()) {
            needless.add("readerFeatures");
        }
        if (features.valueStream().noneMatch(name -> name.asString("").equals(DeltaTable.DELETION_VECTORS))) {
            needless.add("deletionVector");
        }
        return has(schema, LogFiles.adds(), needless) && (!ofTable || has(schema, LogFiles.OF_TABLE, needless));
    }

    private static boolean has(JsonNode struct, List<TableField> fields, Set<String> needless) {
        return fields.stream()
                .filter(field -> !needless.contains(field.name()))
                .allMatch(field -> struct.path("fields")
                        .valueStream()
                        .anyMatch(stated -> stated.path("name").asString("").equals(field.name())
                                && fits(stated.path("type"), field, needless)));
    }

    private static boolean fits(JsonNode type, TableField field, Set<String> needless) {
        String kind = (type.isObject() ? type.path("type") : type).asString("");
        return switch (field.type()) {
            case STRUCT -> has(type, field.children(), needless);
            case INT -> kind.equals("integer") || kind.equals("long");
            case LIST -> kind.equals("array");
            default -> kind.equals(field.type().text());
        };
    }
}
