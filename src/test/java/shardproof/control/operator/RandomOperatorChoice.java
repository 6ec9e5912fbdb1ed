package shardproof.control.operator;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.operator.RandomOperatorArchive.Item;
import shardproof.job.Selection;

/**
 * What an erasure selects: a tenant's rows, old rows, or a tenant's old rows.
 *
 * @param listed once it is recorded, the rows that it has read and will change. It selects no others.
 */
record RandomOperatorChoice(
        @Nullable Integer tenant,
        boolean onlyOld,
        boolean redacts,
        @Nullable Set<Item> listed) {
    RandomOperatorChoice(@Nullable Integer tenant, boolean onlyOld, boolean redacts) {
        this(tenant, onlyOld, redacts, null);
    }

    static RandomOperatorChoice of(int tenant, int pick) {
        return new RandomOperatorChoice(pick % 4 == 2 ? null : tenant, pick % 4 >= 2, pick % 5 == 4);
    }

    Selection selection() {
        return new Selection(
                tenant == null ? List.of() : List.of("tenant"),
                tenant == null ? List.of() : List.of(List.of(tenant.toString())),
                onlyOld ? new Selection.Value("created", "2020-01-01T00:00:00Z") : null,
                redacts ? List.of(new Selection.Value("text", Item.REDACTED)) : List.of());
    }

    boolean selects(Item row) {
        return (tenant == null || tenant == row.tenant())
                && (!onlyOld || row.isOld())
                && (listed == null || listed.stream().map(Item::original).anyMatch(row.original()::equals));
    }

    RandomOperatorChoice listing(@Nullable Set<Item> rows) {
        return new RandomOperatorChoice(tenant, onlyOld, redacts, rows);
    }

    boolean changes(Item row) {
        return selects(row) && !(redacts && row.redacted());
    }

    /** What the erasure leaves of a row. */
    Stream<Item> leaves(Item row) {
        if (!selects(row)) {
            return Stream.of(row);
        }
        return redacts ? Stream.of(new Item(row.tenant(), row.id(), true)) : Stream.empty();
    }
}
