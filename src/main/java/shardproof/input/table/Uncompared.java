package shardproof.input.table;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.TableField;

/**
 * What a table claims of the fields that the job does not compare, in one file. A filter on such a field skips the compared ones too.
 *
 * @param fields only those with a claim or a default that an engine misreads, under the table's own names, so that a new column changes no earlier file
 */
public record Uncompared(List<TableField> fields, List<FieldClaim> claims) {
    /** Null if nothing is claimed. */
    public static @Nullable Uncompared of(List<TableField> all, List<FieldClaim> claims) {
        List<TableField> fields = claimed(all, List.of(), claims);
        return fields.isEmpty() ? null : new Uncompared(fields, claims);
    }

    private static List<TableField> claimed(List<TableField> fields, List<String> above, List<FieldClaim> claims) {
        List<TableField> claimed = new ArrayList<>();
        for (TableField field : fields) {
            List<String> path = FieldClaim.pathOf(above, field);
            List<TableField> parts = claimed(field.children(), path, claims);
            if ((above.isEmpty() && field.declared() != null)
                    || claims.stream().map(FieldClaim::path).anyMatch(path::equals)) {
                claimed.add(field);
            } else if (!parts.isEmpty()) {
                claimed.add(field.with(null, parts));
            }
        }
        return claimed;
    }
}
