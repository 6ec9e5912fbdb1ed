package shardproof.input.delta;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.TableField;
import shardproof.input.table.FieldClaim;
import tools.jackson.databind.JsonNode;

/**
 * A partition column that the schema declares to be a function of another field. Spark skips files by that.
 *
 * @param base the physical names that lead to the other field
 * @param transform names the function for {@link #function}
 */
record GeneratedPartition(TableField partition, List<String> base, String transform) {
    private static final String INSTANT = "instant";

    /**
     * Null if Spark derives no filter from this partition column, or if one of the {@code flaws} now says why that cannot be checked.
     *
     * @param zone that of Spark's sessions, if the job states it
     */
    static @Nullable GeneratedPartition of(
            DeltaSchema schema, List<JsonNode> columns, JsonNode column, @Nullable String zone, List<Flaw> flaws) {
        String expression =
                column.path("metadata").path("delta.generationExpression").asString("");
        Generation generation = Generation.parse(expression);
        if (generation == null && (expression.isEmpty() || Generation.isOpaque(expression))) {
            return null;
        }
        String name = schema.name(column);
        List<JsonNode> path = generation == null ? List.of() : resolve(schema, columns, generation.column());
        TableField from = path.isEmpty() ? null : schema.describe(path.getLast(), name);
        TableField partition = schema.describe(column, name);
        if (generation == null || from == null || partition == null || !generation.takes(from.type())) {
            // Spark casts a field of another type, and looks through that cast only for TRUNC.
            if (from == null
                    || partition == null
                    || Ascii.toLowerCase(expression).contains("trunc")) {
                flaws.add(new Flaw(name, Misreading.UNKNOWN_GENERATION));
            }
            return null;
        }

        boolean instant = DeltaSchema.holdsInstants(path.getLast());
        boolean needsZone = generation.kind() == Generation.Kind.TO_INSTANT
                || (instant && generation.kind() == Generation.Kind.OF_TIME);
        if (needsZone && zone == null) {
            flaws.add(new Flaw(name, Misreading.PARTITION_BY_ZONE));
            return null;
        }
        return new GeneratedPartition(
                partition,
                path.stream().map(schema::physicalName).toList(),
                String.join(" ", needsZone ? zone : "UTC", instant ? INSTANT : "local", expression));
    }

    static UnaryOperator<byte[]> function(TableField base, String transform) {
        List<String> parts = Splitter.on(' ').limit(3).splitToList(transform);
        return requireNonNull(Generation.parse(parts.getLast()))
                .transform(base.type(), parts.get(1).equals(INSTANT), ZoneId.of(parts.getFirst()));
    }

    /** Adds what a file's value of this partition claims of the base, if that is among the fields. */
    void addClaim(List<TableField> fields, String value, List<FieldClaim> claims) {
        List<String> names = new ArrayList<>();
        List<TableField> siblings = fields;
        for (String physical : base) {
            TableField field = siblings.stream()
                    .filter(each -> each.storedNames().contains(physical))
                    .findFirst()
                    .orElse(null);
            if (field == null) {
                return;
            }
            names.add(field.name());
            siblings = field.children();
        }
        claims.add(FieldClaim.ofPartition(names, transform, value));
    }

    /** The fields that some names lead through, in any case; none if they lead nowhere. */
    private static List<JsonNode> resolve(DeltaSchema schema, List<JsonNode> columns, List<String> names) {
        List<JsonNode> path = new ArrayList<>();
        for (String name : names) {
            JsonNode field = (path.isEmpty()
                            ? columns.stream()
                            : path.getLast().path("type").path("fields").valueStream())
                    .filter(each -> schema.name(each).equalsIgnoreCase(name))
                    .findFirst()
                    .orElse(null);
            if (field == null) {
                return List.of();
            }
            path.add(field);
        }
        return path;
    }
}
