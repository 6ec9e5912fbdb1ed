package shardproof.format.csv;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.format.BatchColumn;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.PathValues;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.ColumnVector;

/** The records of a {@link RecordBuffer} as rows of the job's columns. Each column is converted when it is first asked for. */
final class CsvBatch implements RowReader.Batch {
    private final List<Column> columns;
    private final RecordBuffer records;
    private final Allowance allowance;
    private final byte[] @Nullable [] defaults;
    private final BatchColumn[] values;

    /** For each column, what the allowance has been charged for its copies. */
    private final long[] chargedBytes;

    private final CsvColumn.Texts texts = new CsvColumn.Texts();
    private final Chosen chosen = new Chosen();

    /** Null for a column that the open file does not hold. */
    private @Nullable CsvColumn[] stored = {};

    private PathValues path = PathValues.NONE;
    private boolean archive;
    private @Nullable FileFault readBackFault;
    private boolean @Nullable [] leftOut;
    private long firstRow;

    private static final class NoRoom extends RuntimeException {
        final transient FileFault fault;

        NoRoom(FileFault fault) {
            this.fault = fault;
        }
    }

    CsvBatch(List<Column> columns, RecordBuffer records, Allowance allowance) {
        this.columns = columns;
        this.records = records;
        this.allowance = allowance;
        defaults = columns.stream().map(Column::encodedDefault).toArray(byte[][]::new);
        values = columns.stream().map(column -> new BatchColumn(column.type())).toArray(BatchColumn[]::new);
        chargedBytes = new long[columns.size()];
    }

    void open(@Nullable CsvColumn[] fields, PathValues pathValues, boolean inArchive) {
        stored = fields;
        path = pathValues;
        archive = inArchive;
        readBackFault = null;
    }

    /** Hands over the buffer's records, or those of them that {@code choice} wants. */
    void handOver(long first, RowReader.@Nullable RowChoice choice, RowReader.BatchSink sink) throws FileFault {
        firstRow = first;
        leftOut = null;
        for (BatchColumn column : values) {
            column.nextBatch();
        }
        if (choice == null) {
            sink.accept(this);
        } else if (chosen.take(choice)) {
            sink.accept(chosen);
        }
    }

    @Nullable
    FileFault readBackFault() {
        return readBackFault;
    }

    void close() {
        Arrays.stream(values).forEach(BatchColumn::release);
        Arrays.fill(chargedBytes, 0);
        chosen.vectors.values().forEach(ColumnVector::release);
    }

    @Override
    public int size() {
        return records.size();
    }

    @Override
    public int rowGroup() {
        return 0;
    }

    @Override
    public long firstRow() {
        return firstRow;
    }

    @Override
    public boolean isStored(int index) {
        return stored[index] != null;
    }

    @Override
    public void leaveOut(boolean[] rows) {
        leftOut = rows;
    }

    @Override
    public FileFault locate(FileFault fault, int row) {
        return fault.onLine(records.line(row));
    }

    @Override
    public ColumnVector column(int index) throws FileFault {
        values(index);
        return values[index].expanded();
    }

    @Override
    public ColumnValues values(int index) throws FileFault {
        BatchColumn column = values[index];
        if (!column.isRead) {
            column.isRead = true;
            String name = columns.get(index).name();
            boolean namesFolder = path.unbound().containsKey(name);
            CsvColumn field = stored[index];
            if (field != null) {
                column.keep(read(index, field, namesFolder ? null : leftOut));
            } else {
                column.repeat(path.valueOf(columns.get(index), defaults[index]), size());
            }
            if (namesFolder && readBackFault == null) {
                readBackFault = path.check(name, column.expanded(), archive);
            }
        }
        return column.values();
    }

    /** Parsed text can take many times its size, so its copies are charged as they grow. */
    private ColumnValues read(int index, CsvColumn field, boolean @Nullable [] unwanted) throws FileFault {
        ColumnVector out = values[index].entries();
        out.beforeGrowth(bytes -> {
            try {
                long moreBytes = Math.max(0, 2L * bytes - chargedBytes[index]);
                chargedBytes[index] += moreBytes;
                allowance.add(moreBytes);
            } catch (FileFault fault) {
                throw new NoRoom(fault);
            }
        });
        try {
            return field.read(records, unwanted, texts, out);
        } catch (NoRoom e) {
            throw e.fault;
        }
    }

    /** The rows that a second read wants. Columns that its choice has not asked for are converted in these rows alone. */
    private final class Chosen implements RowReader.Batch {
        private final int[] rows = new int[BATCH_ROWS];
        private final boolean[] unwanted = new boolean[BATCH_ROWS];
        private final Map<Integer, ColumnVector> vectors = new HashMap<>();
        private final BitSet gathered = new BitSet();
        private int count;

        /** Returns whether any row is wanted. */
        boolean take(RowReader.RowChoice choice) throws FileFault {
            count = choice.choose(CsvBatch.this, rows);
            Arrays.fill(unwanted, true);
            for (int i = 0; i < count; i++) {
                unwanted[rows[i]] = false;
            }
            leftOut = unwanted;
            gathered.clear();
            return count > 0;
        }

        @Override
        public int size() {
            return count;
        }

        @Override
        public int rowGroup() {
            return 0;
        }

        @Override
        public boolean isStored(int index) {
            return CsvBatch.this.isStored(index);
        }

        @Override
        public ColumnVector column(int index) throws FileFault {
            ColumnVector out = vectors.computeIfAbsent(
                    index, _ -> BatchColumn.newVector(columns.get(index).type()));
            if (!gathered.get(index)) {
                gathered.set(index);
                out.gather(CsvBatch.this.column(index), rows, count);
            }
            return out;
        }
    }
}
