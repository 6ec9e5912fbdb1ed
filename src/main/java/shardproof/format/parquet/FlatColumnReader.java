package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.InvalidValueException;

/** Reads a column that the file stores as one value a row. A batch lies within one page, so that no array is copied. */
final class FlatColumnReader implements ColumnReader {
    /** A larger dictionary stays as it is stored, and its rows are converted, unless its entries are costly. */
    private static final int MOST_CONVERTED_ENTRIES = 8192;

    /** An entry that needs no conversion is hashed faster than its term is fetched from beyond the nearest cache. */
    private static final int MOST_FREE_ENTRIES = 64;

    /** Sharing a dictionary pays if it has this many rows for each entry. */
    private static final int LEAST_ROWS_PER_ENTRY = 4;

    /** Parsing text, hashing a long value or placing one costs so much more than a lookup that few repeats pay for it. */
    private static final int MOST_COSTLY_ENTRIES = 32_768;

    private static final int COSTLY_ENTRY_BYTES = 64;

    /** How rows get at their dictionary's entries. */
    private enum Lookup {
        UNDECIDED,
        /** The entries are converted once, and batches hold indexes. */
        SHARED,
        /** The entries are converted once, and batches hold copies. */
        COPIED,
        /** Each row's entry is converted. */
        STORED
    }

    private final ReadContext context;
    private final ColumnType type;
    private final ChunkReader chunk;
    private final Memory.Copies copies;
    private final Memory.Share convertedShare;
    private ColumnVector converted;
    private Object dictionaryIdentity = new Object();
    private Lookup lookup = Lookup.UNDECIDED;
    private ColumnPlan.@Nullable Flat plan;
    private boolean placesRows;
    private long rowsInGroup;

    /** The next row's number in the file. */
    private long row;

    FlatColumnReader(ColumnType type, ReadContext context) {
        this.context = context;
        this.type = type;
        chunk = new ChunkReader(context, true);
        copies = context.memory.new Copies();
        convertedShare = context.memory.new Share();
        converted = new ColumnVector(type, 0);
    }

    /** If the column {@code places} rows in shards, each of its values may cost a search of the shard map. */
    void open(ColumnPlan.Flat newPlan, Footer footer, Footer.RowGroup group, long firstRow, boolean places)
            throws FileFault {
        placesRows = places;
        plan = newPlan;
        row = firstRow;
        rowsInGroup = group.rows();
        lookup = Lookup.UNDECIDED;
        int leaf = newPlan.leaf();
        try {
            chunk.open(
                    group.chunks().get(leaf),
                    newPlan.conversion(),
                    footer.totalOrders().get(leaf),
                    footer.writer().pandas().reading().casts().get(leaf));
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
    public ColumnValues values(int rows, ColumnVector out) throws FileFault {
        return values(rows, out, null);
    }

    @Override
    public ColumnValues values(int rows, ColumnVector out, boolean @Nullable [] leftOut) throws FileFault {
        StoredValues values = context.values;
        out.clear();
        int count;
        Lookup way;
        try {
            count = chunk.read(rows, values);
            way = count > 0 && chunk.isIndexed() ? lookUp(values, count, out) : Lookup.STORED;
        } catch (FileFault e) {
            throw e.inColumn(name());
        }
        int[] present = count < rows ? values.presentRows : ColumnValues.IN_ORDER;
        if (way == Lookup.STORED && count > 0) {
            if (leftOut == null) {
                convert(values, count, present, out);
            } else if (!tryConvert(values, count, out)) {
                count = dropLeftOut(values, count, present, leftOut);
                present = values.presentRows;
                out.clear();
                if (count > 0) {
                    convert(values, count, present, out);
                }
            }
        }
        row += rows;
        return way == Lookup.SHARED
                ? new ColumnValues(converted, dictionaryIdentity, values.indexes, present, count, rows)
                : new ColumnValues(out, null, ColumnValues.IN_ORDER, present, count, rows);
    }

    @Override
    public void finish(SharedFile.Rows rows, boolean last) throws FileFault {
        try {
            if (last) {
                chunk.finish();
            }
            chunk.checkBounds(rows);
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

    /** Puts the indexes' entries into {@code out} if COPIED, and into {@code values} if STORED. SHARED needs only the indexes. */
    private Lookup lookUp(StoredValues values, int count, ColumnVector out) throws FileFault {
        Dictionary dictionary = chunk.dictionary();
        if (lookup == Lookup.UNDECIDED) {
            Lookup best = bestLookup(dictionary);
            lookup = best == Lookup.STORED || convertAll(dictionary, best) ? best : Lookup.STORED;
            dictionaryIdentity = new Object();
        }
        if (lookup == Lookup.COPIED) {
            out.gather(converted, values.indexes, count);
        } else if (lookup == Lookup.STORED) {
            dictionary.gather(values.indexes, count, values);
        }
        return lookup;
    }

    private Lookup bestLookup(Dictionary dictionary) {
        Conversion conversion = requireNonNull(plan).conversion();
        int entries = dictionary.size();
        if (conversion.expands() && (long) entries * dictionary.longest() > BATCH_BYTES) {
            return Lookup.STORED;
        }
        boolean few = entries <= Math.min(MOST_CONVERTED_ENTRIES, rowsInGroup / LEAST_ROWS_PER_ENTRY);
        boolean repeated = entries <= Math.min(MOST_COSTLY_ENTRIES, rowsInGroup * 3 / 4);
        boolean costly = placesRows || dictionary.bytes() >= (long) entries * COSTLY_ENTRY_BYTES;
        boolean shares = costly ? repeated : few && (!conversion.isFree() || entries <= MOST_FREE_ENTRIES);
        if (shares && context.tryShare(entries)) {
            return Lookup.SHARED;
        }
        return (conversion.parses() ? repeated : few && !conversion.isFree()) ? Lookup.COPIED : Lookup.STORED;
    }

    /** Returns false for an invalid entry, which is a fault only in a row that uses it. */
    private boolean convertAll(Dictionary dictionary, Lookup way) throws FileFault {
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
            long kept = way == Lookup.SHARED ? (long) dictionary.size() * ColumnValues.KEPT_ENTRY_BYTES : 0;
            convertedShare.resize(
                    (long) converted.capacity() * ColumnVector.ENTRY_BYTES + converted.copiedBytes() + kept);
        }
    }

    private void convert(StoredValues values, int count, int[] present, ColumnVector out) throws FileFault {
        ColumnPlan.Flat conversions = requireNonNull(plan);
        try {
            copies.convert(conversions.conversion(), values, count, out);
        } catch (InvalidValueException strict) {
            FileFault fault = new FileFault(Code.VALUE_INVALID, String.valueOf(strict.getMessage()))
                    .inColumn(name(), row + present[out.size()]);
            if (conversions.lenient() == null) {
                throw fault;
            }
            try {
                out.clear();
                copies.convert(conversions.lenient(), values, count, out);
            } catch (InvalidValueException _) {
                throw fault;
            }
            context.defer(fault);
        }
    }

    private boolean tryConvert(StoredValues values, int count, ColumnVector out) throws FileFault {
        try {
            copies.convert(requireNonNull(plan).conversion(), values, count, out);
            return true;
        } catch (InvalidValueException e) {
            return false;
        }
    }

    /** Keeps the values of the other rows, lists those in {@link StoredValues#presentRows}, and returns how many. */
    private static int dropLeftOut(StoredValues values, int count, int[] present, boolean[] leftOut) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (!leftOut[present[i]]) {
                values.numbers[kept] = values.numbers[i];
                values.offsets[kept] = values.offsets[i];
                values.lengths[kept] = values.lengths[i];
                values.presentRows[kept++] = present[i];
            }
        }
        return kept;
    }

    private String name() {
        return requireNonNull(plan).conversion().stored().name();
    }
}
