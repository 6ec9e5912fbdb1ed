package shardproof.input.table;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.Flaw;
import shardproof.format.TableBinding;
import shardproof.input.Split;

/**
 * The details of a table's split: all that the table says of one data file. It names no snapshot and no other file, so it
 * stays the same when metadata is rewritten or expires.
 *
 * @param table the table's UUID
 * @param binding with the file's partition values as the values of absent fields
 * @param records the number of rows that the table gives for the file, deleted ones included
 * @param deleted the positions of those, as {@link DeletedRows#encode} gives them
 * @param claims in the order of the job's columns
 * @param flaws what in the metadata misleads an engine, whatever the rows are
 */
public record TableFile(
        String table,
        TableBinding binding,
        @Nullable Long records,
        @Nullable String deleted,
        @JsonInclude(NON_EMPTY) List<FieldClaim> claims,
        @JsonInclude(NON_EMPTY) List<Flaw> flaws,
        @Nullable Uncompared uncompared) {

    public TableFile {
        claims = requireNonNullElse(claims, List.of());
        flaws = requireNonNullElse(flaws, List.of());
    }

    /** The same file, as if the job compared just its other fields; null if the table claims nothing of those. */
    @Nullable
    TableFile ofUncompared() {
        return uncompared == null
                ? null
                : new TableFile(
                        table,
                        binding.with(uncompared.fields()),
                        records,
                        deleted,
                        uncompared.claims(),
                        List.of(),
                        null);
    }

    public static TableFile of(Split split) {
        return TableFileText.parse(split.details());
    }
}
