package shardproof.input.database;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A half-open range of the primary key. Only the server orders keys, so a bound is text that only its dialect reads.
 *
 * @param from the least key inside, or empty for the first slice
 * @param before the least key of the next slice, or empty for the last
 * @param oldest null for all of its rows, or else how many of the oldest. Only PostgreSQL knows their age.
 */
public record KeySlice(
        List<String> from, List<String> before, @Nullable Long oldest) {
    public static final KeySlice ALL = new KeySlice(List.of(), List.of());

    public KeySlice {
        from = List.copyOf(from);
        before = List.copyOf(before);
    }

    public KeySlice(List<String> from, List<String> before) {
        this(from, before, null);
    }

    public KeySlice withOldest(long rows) {
        return new KeySlice(from, before, rows);
    }
}
