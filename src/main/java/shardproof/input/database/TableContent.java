package shardproof.input.database;

import java.util.List;

/**
 * The selected rows of a table, as they were read.
 *
 * @param slices in the order of the key. Every key has exactly one.
 */
public record TableContent(RowSelection selection, List<SliceSum> slices) {

    public TableContent {
        slices = List.copyOf(slices);
    }

    public long rows() {
        return slices.stream().mapToLong(SliceSum::rows).sum();
    }
}
