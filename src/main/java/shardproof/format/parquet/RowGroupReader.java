package shardproof.format.parquet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import shardproof.format.BatchColumn;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.PathValues;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;

/** Cuts row groups into batches, each as long as every column can give at once. */
final class RowGroupReader implements RowReader.Batch {
    private final List<Column> columns;
    private final byte[] @Nullable [] defaults;
    private final int shardColumn;
    private final ReadContext context;
    private final BatchColumn[] batchColumns;

    /** For the open row group; null for a column that the file does not hold, or that this reader leaves out. */
    private final @Nullable ColumnReader[] readers;

    // Each is made when a file first needs it.
    private final @Nullable FlatColumnReader[] flatReaders;
    private final @Nullable NestedColumnReader[] nestedReaders;

    /** For the columns that are taken once. */
    private final Map<ColumnType, ColumnVector> shared = new EnumMap<>(ColumnType.class);

    /** Reads the other columns of the rows that a second read chooses. */
    private @Nullable RowGroupReader others;

    private @Nullable Place place;
    private PathValues path = PathValues.NONE;
    private int size;
    private long firstRow;
    private boolean @Nullable [] leftOut;

    /** Rows of a row group, and the number in the file of that group's first row. */
    record Place(Footer footer, SharedFile.Rows rows, long firstRow, List<ColumnPlan> plans, PathValues path) {
        int index() {
            return rows.rowGroup();
        }

        Footer.RowGroup group() {
            return footer.rowGroups().get(index());
        }
    }

    RowGroupReader(List<Column> columns, int shardColumn, ReadContext context) {
        this.shardColumn = shardColumn;
        this.columns = columns;
        this.context = context;
        defaults = columns.stream().map(Column::encodedDefault).toArray(byte[][]::new);
        batchColumns =
                columns.stream().map(column -> new BatchColumn(column.type())).toArray(BatchColumn[]::new);
        flatReaders = new FlatColumnReader[columns.size()];
        nestedReaders = new NestedColumnReader[columns.size()];
        readers = new ColumnReader[columns.size()];
    }

    void read(Place rowGroup, RowReader.@Nullable RowChoice choice, RowReader.BatchSink sink) throws FileFault {
        try {
            if (choice == null) {
                readBatches(rowGroup, _ -> true, _ -> false, sink);
            } else if (choice.admits(new GroupStatistics(rowGroup))) {
                others = others != null ? others : new RowGroupReader(columns, shardColumn, context);
                readBatches(
                        rowGroup,
                        choice::needs,
                        choice::isDoneWith,
                        new ChosenRows(rowGroup, choice, this, others, sink)::choose);
            }
        } finally {
            release();
            context.release();
        }
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int rowGroup() {
        return requireNonNull(place).index();
    }

    @Override
    public long firstRow() {
        return firstRow;
    }

    @Override
    public boolean isStored(int index) {
        return !(requireNonNull(place).plans().get(index) instanceof ColumnPlan.Absent);
    }

    @Override
    public void leaveOut(boolean[] rows) {
        leftOut = rows;
    }

    @Override
    public ColumnVector column(int index) throws FileFault {
        values(index);
        return batchColumns[index].expanded();
    }

    @Override
    public ColumnValues values(int index) throws FileFault {
        BatchColumn column = batchColumns[index];
        if (!column.isRead) {
            column.isRead = true;
            ColumnReader reader = readers[index];
            if (reader != null) {
                column.keep(reader.values(size, column.entries(), leftOut));
            } else {
                checkState(!isStored(index), "a column is asked for that was not opened");
                column.repeat(path.valueOf(columns.get(index), defaults[index]), size);
            }
            if (namesFolder(index)) {
                checkFolder(columns.get(index).name(), column.expanded());
            }
        }
        return column.values();
    }

    @Override
    public ColumnValues takeValues(int index) throws FileFault {
        ColumnReader reader = readers[index];
        if (reader == null || batchColumns[index].isRead || namesFolder(index)) {
            return values(index);
        }
        batchColumns[index].isRead = true;
        return reader.values(size, shared.computeIfAbsent(columns.get(index).type(), BatchColumn::newVector), leftOut);
    }

    /** The vector that {@link #column} may fill. */
    ColumnVector vector(int index) {
        return batchColumns[index].expansion();
    }

    /** Goes to the first row of some of the job's columns. */
    void open(Place rowGroup, IntPredicate opened) throws FileFault {
        place = rowGroup;
        path = rowGroup.path();
        for (int column = 0; column < readers.length; column++) {
            if (opened.test(column)) {
                open(column, rowGroup.plans().get(column), rowGroup.footer(), rowGroup.group(), rowGroup.firstRow());
            }
        }
    }

    /** Passes over rows between two batches. */
    void pass(long rows) throws FileFault {
        for (ColumnReader reader : readers) {
            if (reader != null) {
                reader.pass(rows);
            }
        }
    }

    /** How many of the next rows every column can give at once; at least one. */
    int available(int mostRows) throws FileFault {
        int rows = mostRows;
        for (ColumnReader reader : readers) {
            rows = reader != null ? Math.min(rows, reader.available()) : rows;
        }
        return rows;
    }

    /** Makes the next rows, which are {@link #available}, the batch while {@code sink} takes {@code view}. */
    void handOver(int rows, RowReader.Batch view, RowReader.BatchSink sink) throws FileFault {
        size = rows;
        for (BatchColumn column : batchColumns) {
            column.nextBatch();
        }
        sink.accept(view);
        leftOut = null;
        for (int index = 0; index < readers.length; index++) {
            ColumnReader reader = readers[index];
            if (reader != null && !batchColumns[index].isRead) {
                reader.skip(size);
            }
        }
    }

    /** Lets go of the row group's arrays. */
    void release() {
        for (int index = 0; index < readers.length; index++) {
            ColumnReader reader = readers[index];
            if (reader != null) {
                reader.release();
            }
            readers[index] = null;
            batchColumns[index].release();
        }
        shared.values().forEach(ColumnVector::release);
        if (others != null) {
            others.release();
        }
        place = null;
        leftOut = null;
    }

    private void readBatches(Place rowGroup, IntPredicate opened, IntPredicate doneWith, RowReader.BatchSink sink)
            throws FileFault {
        open(rowGroup, opened);
        SharedFile.Rows rows = rowGroup.rows();
        if (rows.from() > 0) {
            pass(rows.from());
        }
        for (long left = rows.to() - rows.from(); left > 0; left -= size) {
            firstRow = rowGroup.firstRow() + rows.to() - left;
            handOver(available((int) Math.min(left, BATCH_ROWS)), this, sink);
            if (doneWith.test(rowGroup.index())) {
                return;
            }
        }
        for (ColumnReader reader : readers) {
            if (reader != null) {
                reader.finish(rows, rows.to() == rowGroup.group().rows());
            }
        }
    }

    private void open(int column, ColumnPlan plan, Footer footer, Footer.RowGroup group, long firstRow)
            throws FileFault {
        if (plan instanceof ColumnPlan.Flat flat) {
            FlatColumnReader reader = flatReaders[column];
            reader = reader != null
                    ? reader
                    : new FlatColumnReader(columns.get(column).type(), context);
            readers[column] = flatReaders[column] = reader;
            reader.open(flat, footer, group, firstRow, column == shardColumn);
        } else if (plan instanceof ColumnPlan.Nested nested) {
            NestedColumnReader reader = nestedReaders[column];
            reader = reader != null ? reader : new NestedColumnReader(context);
            readers[column] = nestedReaders[column] = reader;
            reader.open(nested, footer, group, firstRow);
        } else if (plan instanceof ColumnPlan.Counted counted) {
            readers[column] = new RangeIndexReader(counted, footer.rows(), firstRow);
        }
    }

    /** Whether a folder that the job's pattern does not bind is named after the column, and must be held to it. */
    private boolean namesFolder(int index) {
        return !path.unbound().isEmpty()
                && (context.checksReadBack() || !context.isArchive())
                && path.unbound().containsKey(columns.get(index).name());
    }

    private void checkFolder(String name, ColumnVector values) throws FileFault {
        FileFault readBack = path.check(name, values, context.isArchive());
        if (readBack != null) {
            context.defer(readBack);
        }
    }
}
