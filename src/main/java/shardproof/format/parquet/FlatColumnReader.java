package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.InvalidValueException;

/** Reads a column that the file stores as one value a row. A batch lies within one page, so that no array is copied. */
final class FlatColumnReader implements ColumnReader {
    /** A converted entry takes 24 bytes. A larger dictionary stays as it is stored, and its rows are converted. */
    private static final int MOST_CONVERTED_ENTRIES = 8192;

    /** Converting a dictionary pays if it has this many rows for each entry. */
    private static final int LEAST_ROWS_PER_ENTRY = 4;

    /** Parsing text costs so much more than a lookup that few repeats pay for it. */
    private static final int MOST_PARSED_ENTRIES = 32_768;

    private enum Lookup {
        UNDECIDED,
        CONVERTED,
        STORED
    }

    private final ReadContext context;
    private final ColumnType type;
    private final ChunkReader chunk;
    private final Memory.Share copies;
    private final Memory.Share convertedShare;
    private ColumnVector converted;
    private Lookup lookup = Lookup.UNDECIDED;
    private Plan.@Nullable Flat plan;
    private long rowsInGroup;

    /** The next row's number in the file. */
    private long row;

    FlatColumnReader(ColumnType type, ReadContext context) {
        this.context = context;
        this.type = type;
        chunk = new ChunkReader(context);
        copies = context.memory.new Share();
        convertedShare = context.memory.new Share();
        converted = new ColumnVector(type, 0);
    }

    void open(Plan.Flat newPlan, Footer footer, Footer.RowGroup group, long firstRow) throws FileFault {
        plan = newPlan;
        row = firstRow;
        rowsInGroup = group.rows();
        lookup = newPlan.conversion().isFree() ? Lookup.STORED : Lookup.UNDECIDED;
        int leaf = newPlan.leaf();
        try {
            chunk.open(
                    group.chunks().get(leaf),
                    newPlan.conversion(),
                    footer.totalOrders().get(leaf));
        } catch (FileFault e) {
            throw e.inColumn(name());
        }
    }

    @Override
    public int available() throws FileFault {
        try {
            return chunk.available();
        } catch (FileFault e) {
            throw e.inColumn(name());
        }
    }

    @Override
    public void skip(int rows) {
        chunk.skip(rows);
        row += rows;
    }

    @Override
    public void pass(long rows) throws FileFault {
        try {
            chunk.pass(rows);
        } catch (FileFault e) {
            throw e.inColumn(name());
        }
        row += rows;
    }

    @Override
    public void read(int rows, ColumnVector out) throws FileFault {
        StoredValues values = context.values;
        out.clear();
        int count;
        boolean done;
        try {
            count = chunk.read(rows, values);
            done = count == 0 || (chunk.isIndexed() && lookUp(values, count, out));
        } catch (FileFault e) {
            throw e.inColumn(name());
        }
        if (!done) {
            convert(values, count, rows, out);
        }
        if (count < rows) {
            out.spread(values.definitions, rows);
        }
        row += rows;
    }

    @Override
    public void finish() throws FileFault {
        try {
            chunk.finish();
        } catch (FileFault e) {
            throw e.inColumn(name());
        }
    }

    @Override
    public void release() {
        chunk.release();
        if (converted.capacity() * ColumnVector.ENTRY_BYTES + converted.copiedBytes() > Memory.SMALL_BYTES) {
            converted = new ColumnVector(type, 0);
        } else {
            converted.clear();
        }
    }

    /** Puts the indexes' entries in {@code out} and returns true, or else leaves them in {@code values} as stored. */
    private boolean lookUp(StoredValues values, int count, ColumnVector out) throws FileFault {
        Dictionary dictionary = chunk.dictionary();
        if (lookup == Lookup.UNDECIDED) {
            lookup = paysToConvert(dictionary) && convertAll(dictionary) ? Lookup.CONVERTED : Lookup.STORED;
        }
        if (lookup == Lookup.CONVERTED) {
            out.gather(converted, values.indexes, count);
        } else {
            dictionary.gather(values.indexes, count, values);
        }
        return lookup == Lookup.CONVERTED;
    }

    private boolean paysToConvert(Dictionary dictionary) {
        Conversion conversion = requireNonNull(plan).conversion();
        if (conversion.expands() && (long) dictionary.size() * dictionary.longest() > BATCH_BYTES) {
            return false;
        }
        return conversion.parses()
                ? dictionary.size() <= Math.min(MOST_PARSED_ENTRIES, rowsInGroup * 3 / 4)
                : dictionary.size() <= Math.min(MOST_CONVERTED_ENTRIES, rowsInGroup / LEAST_ROWS_PER_ENTRY);
    }

    /** Returns false for an invalid entry, which is a fault only in a row that uses it. */
    private boolean convertAll(Dictionary dictionary) throws FileFault {
        if (converted.capacity() < dictionary.size()) {
            converted = new ColumnVector(type, dictionary.size());
        }
        try {
            while (converted.size() < dictionary.size()) {
                int count = dictionary.read(converted.size(), context.entries);
                requireNonNull(plan).conversion().convert(context.entries, count, converted);
            }
            return true;
        } catch (InvalidValueException e) {
            return false;
        } finally {
            convertedShare.resize((long) converted.capacity() * ColumnVector.ENTRY_BYTES + converted.copiedBytes());
        }
    }

    private void convert(StoredValues values, int count, int rows, ColumnVector out) throws FileFault {
        Plan.Flat conversions = requireNonNull(plan);
        try {
            conversions.conversion().convert(values, count, out);
        } catch (InvalidValueException strict) {
            FileFault fault = fault(strict, out.size(), count < rows);
            if (conversions.lenient() == null) {
                throw fault;
            }
            try {
                out.clear();
                conversions.lenient().convert(values, count, out);
            } catch (InvalidValueException _) {
                throw fault;
            }
            context.defer(fault);
        }
        copies.resize(2L * out.copiedBytes());
    }

    /** Takes the value's place among those of the batch that are not NULL. */
    private FileFault fault(InvalidValueException cause, int value, boolean hasNulls) {
        int at = value;
        if (hasNulls) {
            at = -1;
            for (int seen = 0; seen <= value; seen += context.values.definitions[at]) {
                at++;
            }
        }
        return new FileFault(Code.VALUE_INVALID, String.valueOf(cause.getMessage())).inColumn(name(), row + at);
    }

    private String name() {
        return requireNonNull(plan).conversion().stored().name();
    }
}
