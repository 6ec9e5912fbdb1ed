package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.List;
import org.apache.parquet.format.Type;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * A range index that is named after a stored column, as {@code set_index(drop=False)} leaves it. The job need not list
 * it, provided that the column holds the same value in every row.
 */
record RepeatedIndex(PandasNote.RangeIndex index, ColumnPlan.Flat column) {
    void check(Footer footer, int rowGroup, long firstRow, ReadContext context) throws FileFault {
        if (index.rows() != footer.rows()) {
            throw differs();
        }
        Footer.RowGroup group = footer.rowGroups().get(rowGroup);
        ChunkReader chunk = context.spareReader(true);
        try {
            chunk.open(group.chunks().get(column.leaf()), column.conversion(), false, List.of());
            for (long done = 0; done < group.rows(); ) {
                int rows = (int) Math.min(group.rows() - done, Math.min(chunk.available(), BATCH_ROWS));
                if (chunk.read(rows, context.values) < rows) {
                    throw differs();
                }
                if (chunk.isIndexed()) {
                    chunk.dictionary().gather(context.values.indexes, rows, context.values);
                }
                for (int i = 0; i < rows; i++, done++) {
                    if (!holds(context.values.numbers[i], index.start() + (firstRow + done) * index.step())) {
                        throw differs();
                    }
                }
            }
        } finally {
            chunk.release();
            context.release();
        }
    }

    private boolean holds(long stored, long expected) {
        StoredColumn leaf = column.conversion().stored();
        if (leaf.meaning() == Meaning.SIGNED) {
            return stored == expected;
        }
        return expected >= 0
                && expected == (leaf.physical() == Type.INT32 ? Integer.toUnsignedLong((int) stored) : stored);
    }

    private FileFault differs() {
        return FileFault.of(
                        Code.COLUMNS_DIFFER,
                        "pandas' index differs from the column %s, after which it is named (add %s to `columns`, or to"
                                + " this side's `uncompared` if nobody needs the values)",
                        FileFault.quote(column.conversion().stored().name()),
                        FileFault.quote(index.name()))
                .about(List.of(index.name()));
    }
}
