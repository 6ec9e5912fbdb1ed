package shardproof.format.parquet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.PathValues;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;

/** Cuts row groups into batches, each as long as every column can give at once. */
final class RowGroupReader implements RowReader.Batch {
    private static final byte[] NULL = new byte[Encoding.HEADER_BYTES];

    private final List<Column> columns;
    private final ReadContext context;
    private final boolean[] decoded;

    // Each is made when a file first needs it.
    private final @Nullable ColumnVector[] vectors;
    private final @Nullable FlatColumnReader[] flatReaders;
    private final @Nullable NestedColumnReader[] nestedReaders;

    /** For the open row group; null for a column that the file does not hold, or that this reader leaves out. */
    private final @Nullable ColumnReader[] readers;

    /** Reads the other columns of the rows that a second read chooses. */
    private @Nullable RowGroupReader others;

    private @Nullable Place place;
    private PathValues path = PathValues.NONE;
    private int size;

    /** A row group of a file, by its own number and that of its first row. */
    record Place(Footer footer, int index, long firstRow, List<Plan> plans, PathValues path) {
        Footer.RowGroup group() {
            return footer.rowGroups().get(index);
        }
    }

    RowGroupReader(List<Column> columns, ReadContext context) {
        this.columns = columns;
        this.context = context;
        vectors = new ColumnVector[columns.size()];
        decoded = new boolean[columns.size()];
        flatReaders = new FlatColumnReader[columns.size()];
        nestedReaders = new NestedColumnReader[columns.size()];
        readers = new ColumnReader[columns.size()];
    }

    void read(Place rowGroup, RowReader.@Nullable RowChoice choice, RowReader.BatchSink sink) throws FileFault {
        try {
            if (choice == null) {
                readBatches(rowGroup, _ -> true, _ -> false, sink);
            } else {
                others = others != null ? others : new RowGroupReader(columns, context);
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
    public boolean isStored(int index) {
        return !(requireNonNull(place).plans().get(index) instanceof Plan.Absent);
    }

    @Override
    public ColumnVector column(int index) throws FileFault {
        ColumnVector vector = vector(index);
        if (!decoded[index]) {
            decoded[index] = true;
            ColumnReader reader = readers[index];
            if (reader != null) {
                reader.read(size, vector);
            } else {
                checkState(!isStored(index), "a column is asked for that was not opened");
                vector.repeat(path.bound().getOrDefault(columns.get(index).name(), NULL), size);
            }
            if (!path.unbound().isEmpty() && context.checksReadBack()) {
                checkFolder(columns.get(index).name(), vector);
            }
        }
        return vector;
    }

    /** The vector that {@link #column} fills. */
    ColumnVector vector(int index) {
        ColumnVector vector = vectors[index];
        if (vector == null) {
            vector = vectors[index] = new ColumnVector(columns.get(index).type(), BATCH_ROWS);
        }
        return vector;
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
        Arrays.fill(decoded, false);
        sink.accept(view);
        for (int index = 0; index < readers.length; index++) {
            ColumnReader reader = readers[index];
            if (reader != null && !decoded[index]) {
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
            ColumnVector vector = vectors[index];
            if (vector != null) {
                vector.release();
            }
        }
        if (others != null) {
            others.release();
        }
        place = null;
    }

    private void readBatches(Place rowGroup, IntPredicate opened, IntPredicate doneWith, RowReader.BatchSink sink)
            throws FileFault {
        open(rowGroup, opened);
        for (long left = rowGroup.group().rows(); left > 0; left -= size) {
            handOver(available((int) Math.min(left, BATCH_ROWS)), this, sink);
            if (doneWith.test(rowGroup.index())) {
                return;
            }
        }
        for (ColumnReader reader : readers) {
            if (reader != null) {
                reader.finish();
            }
        }
    }

    private void open(int column, Plan plan, Footer footer, Footer.RowGroup group, long firstRow) throws FileFault {
        if (plan instanceof Plan.Flat flat) {
            FlatColumnReader reader = flatReaders[column];
            reader = reader != null
                    ? reader
                    : new FlatColumnReader(columns.get(column).type(), context);
            readers[column] = flatReaders[column] = reader;
            reader.open(flat, footer, group, firstRow);
        } else if (plan instanceof Plan.Nested nested) {
            NestedColumnReader reader = nestedReaders[column];
            reader = reader != null ? reader : new NestedColumnReader(context);
            readers[column] = nestedReaders[column] = reader;
            reader.open(nested, footer, group, firstRow);
        }
    }

    private void checkFolder(String name, ColumnVector values) {
        byte[] encoded = path.unbound().get(name);
        if (encoded == null) {
            return;
        }
        boolean same = encoded.length > 0;
        if (same) {
            ColumnVector expected = new ColumnVector(values.type(), 1);
            expected.repeat(encoded, 1);
            for (int row = 0; row < size; row++) {
                same &= values.same(row, expected, 0);
            }
        }
        if (!same) {
            context.deferReadBack(
                    name,
                    "a folder in the file's path is named after it, and a row holds another value than that folder."
                            + " Query engines take the column from the folder, so give the folder another name");
        }
    }
}
