package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import shardproof.common.Code;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.row.ColumnVector;
import shardproof.row.InvalidValueException;

/** Counts out the values of a {@link PandasNote.RangeIndex}. */
final class RangeIndexReader implements ColumnReader {
    private final ColumnPlan.Counted plan;

    /** The next row's number in the file. */
    private long row;

    RangeIndexReader(ColumnPlan.Counted plan, long rowsInFile, long firstRow) throws FileFault {
        if (plan.index().rows() != rowsInFile) {
            throw new FileFault(
                            Code.VALUE_INVALID,
                            "only the footer's pandas key holds it, as a range that does not fit the file's rows."
                                    + " Write the file anew, with index=True")
                    .inColumn(plan.index().name());
        }
        this.plan = plan;
        row = firstRow;
    }

    @Override
    public int available() {
        return BATCH_ROWS;
    }

    @Override
    public ColumnValues values(int rows, ColumnVector out) throws FileFault {
        out.clear();
        for (long end = row + rows; row < end; row++) {
            try {
                plan.conversion()
                        .encode(plan.index().start() + row * plan.index().step(), out);
            } catch (InvalidValueException e) {
                throw new FileFault(Code.VALUE_INVALID, String.valueOf(e.getMessage()))
                        .inColumn(plan.index().name(), row);
            }
        }
        return ColumnValues.of(out);
    }

    @Override
    public void skip(int rows) {
        row += rows;
    }

    @Override
    public void pass(long rows) {
        row += rows;
    }

    @Override
    public void finish(SharedFile.Rows rows, boolean last) {}

    @Override
    public void release() {}
}
