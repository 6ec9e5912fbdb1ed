package shardproof.input.table;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.format.TableField;
import shardproof.row.Encoding;

/**
 * What a table's metadata says of one field in one file. Engines skip files by these claims, so a false one hides rows.
 * Values are canonical encodings of the table's type, in hexadecimal, and null means that nothing is claimed.
 *
 * @param path the job's names for a column and for the fields of structs that lead from it to this one
 * @param values how many values there are, NULLs included
 */
public record FieldClaim(
        List<String> path,
        @Nullable String lower,
        @Nullable String upper,
        @Nullable Long values,
        @Nullable Long nulls,
        @Nullable Long nans,
        @JsonInclude(NON_EMPTY) List<Partition> partitions) {
    /** A transform gives this value, which may be NULL's encoding, for every row. */
    public record Partition(String transform, String value) {
        public static final String IDENTITY = "identity";

        boolean keepsOrder() {
            return List.of(IDENTITY, "year", "month", "day", "hour").contains(transform);
        }
    }

    public FieldClaim {
        partitions = requireNonNullElse(partitions, List.of());
    }

    public static FieldClaim ofPartition(List<String> path, String transform, String value) {
        return new FieldClaim(path, null, null, null, null, null, List.of(new Partition(transform, value)));
    }

    public static List<String> pathOf(List<String> above, TableField field) {
        return above.isEmpty()
                ? List.of(field.name())
                : Stream.concat(above.stream(), Stream.of(field.name())).toList();
    }

    /** The field with the value of its identity partition, if it has one, for a file that lacks it. */
    public TableField bind(TableField field) {
        for (Partition partition : partitions) {
            if (partition.transform.equals(Partition.IDENTITY)) {
                boolean isNull = Encoding.isNull(HexFormat.of().parseHex(partition.value), 0);
                return field.with(isNull ? null : partition.value, field.children());
            }
        }
        return field;
    }

    public boolean claimsNothing() {
        return lower == null && upper == null && nulls == null && nans == null && partitions.isEmpty();
    }
}
