package shardproof.input.table;

import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.ColumnVector;

/** Shows one batch after another without its deleted rows, and hands each column that is asked for to its checks. */
final class LiveRows implements RowReader.Batch {
    private final List<Column> columns;
    private final RoaringBitmap deleted;
    private final List<List<ColumnCheck>> checks;
    private final @Nullable ColumnVector[] vectors;
    private final BitSet gathered = new BitSet();
    private final BitSet checked = new BitSet();

    /** The live rows' numbers in the stored batch, if it has any others. */
    private final int[] kept;

    private final boolean[] unneeded;
    private RowReader.@Nullable Batch stored;
    private boolean @Nullable [] leftOut;
    private boolean masked;
    private int size;
    private long deletedRows;

    LiveRows(List<Column> columns, RoaringBitmap deleted, List<ColumnCheck> allChecks) {
        this.columns = columns;
        this.deleted = deleted;
        checks = new ArrayList<>(columns.size());
        columns.forEach(_ -> checks.add(new ArrayList<>(1)));
        allChecks.forEach(check -> checks.get(check.column()).add(check));
        vectors = new ColumnVector[columns.size()];
        kept = new int[deleted.isEmpty() ? 0 : BATCH_ROWS];
        unneeded = new boolean[kept.length];
    }

    /** Moves to the next batch of consecutive rows, and returns whether any of them is live. */
    boolean show(RowReader.Batch batch) {
        stored = batch;
        leftOut = null;
        gathered.clear();
        checked.clear();
        size = batch.size();
        long first = batch.firstRow();
        masked = first <= Integer.MAX_VALUE && deleted.intersects(first, first + size);
        if (masked) {
            size = 0;
            for (int row = 0; row < batch.size(); row++) {
                unneeded[row] = deleted.contains((int) (first + row));
                if (!unneeded[row]) {
                    kept[size++] = row;
                }
            }
            deletedRows += batch.size() - size;
            batch.leaveOut(unneeded);
        }
        return size > 0;
    }

    /** Has a second read choose only among the live rows. */
    RowReader.RowChoice choosing(RowReader.RowChoice choice) {
        return new RowReader.RowChoice() {
            @Override
            public boolean admits(RowReader.Statistics group) {
                return choice.admits(group);
            }

            @Override
            public boolean needs(int column) {
                return choice.needs(column);
            }

            @Override
            public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
                int count = show(batch) ? choice.choose(LiveRows.this, wanted) : 0;
                for (int index = 0; masked && index < count; index++) {
                    wanted[index] = kept[wanted[index]];
                }
                return count;
            }

            @Override
            public boolean isDoneWith(int rowGroup) {
                return choice.isDoneWith(rowGroup);
            }
        };
    }

    /** How many rows of all batches so far were not shown. */
    long deletedRows() {
        return deletedRows;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int rowGroup() {
        return stored().rowGroup();
    }

    @Override
    public boolean isStored(int index) {
        return stored().isStored(index);
    }

    @Override
    public void leaveOut(boolean[] rows) {
        leftOut = rows;
        for (int row = 0; masked && row < size; row++) {
            unneeded[kept[row]] = rows[row];
        }
        stored().leaveOut(masked ? unneeded : rows);
    }

    @Override
    public ColumnVector column(int index) throws FileFault {
        ColumnValues values = values(index);
        return masked ? values.entries() : stored().column(index);
    }

    @Override
    public ColumnValues values(int index) throws FileFault {
        return check(index, masked ? ColumnValues.of(gather(index)) : stored().values(index));
    }

    @Override
    public ColumnValues takeValues(int index) throws FileFault {
        return masked ? values(index) : check(index, stored().takeValues(index));
    }

    private RowReader.Batch stored() {
        return requireNonNull(stored);
    }

    private ColumnVector gather(int index) throws FileFault {
        ColumnVector vector = vectors[index];
        if (vector == null) {
            vector = vectors[index] = new ColumnVector(columns.get(index).type(), BATCH_ROWS);
        }
        if (!gathered.get(index)) {
            gathered.set(index);
            vector.gather(stored().column(index), kept, size);
        }
        return vector;
    }

    private ColumnValues check(int index, ColumnValues values) {
        if (!checked.get(index)) {
            checked.set(index);
            // A nested value that is left out may stand as NULL.
            boolean[] unknown = columns.get(index).type().isNested() ? leftOut : null;
            for (ColumnCheck check : checks.get(index)) {
                check.add(rowGroup(), values, unknown);
            }
        }
        return values;
    }
}
