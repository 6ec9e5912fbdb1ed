package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import com.google.common.annotations.VisibleForTesting;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;

/**
 * Assembles each row's list, map or struct from the levels and values of its leaves, into its canonical encoding. The
 * first leaf below a field says whether it is NULL, empty or goes on, and every other leaf must agree.
 *
 * <p>A row can span pages, and its size shows only once it is assembled. So rows are assembled ahead, until they fill a
 * batch or {@link #BATCH_BYTES}, and are then handed out.
 *
 * <p>This class walks one value at a time. After each row and each element of a list, {@link NestedBatch} takes as many
 * more as it can, which leaves the walk little but the values at the edges of the leaves' windows.
 */
final class NestedColumnReader implements ColumnReader {
    private static final int COUNTED_STEP_BYTES = 64 << 10;

    private final ReadContext context;
    private final int mostAtOnce;
    private final Memory.Buffer buffer;
    private final Memory.Share share;
    private LeafCursor[] leaves = new LeafCursor[0];
    private ColumnPlan.@Nullable Nested plan;
    private @Nullable NestedBatch batch;
    private Encoder out = new Encoder();
    private int countedBytes;

    /** The room that earlier row groups needed, until the next one takes it. */
    private int usualBytes;

    /** Where each assembled row starts in {@link #out}, and then where the last one ends. */
    private final int[] starts = new int[BATCH_ROWS + 1];

    /** Why an assembled row, which then stands as NULL, does not fit the job's type. */
    private final NavigableMap<Integer, FileFault> unfit = new TreeMap<>();

    private int assembled;
    private int handedOut;

    // Numbers of rows in the file.
    private long nextRow;
    private long endRow;

    NestedColumnReader(ReadContext context) {
        this(context, BATCH_ROWS);
    }

    /** With 0, it walks every value, which tests compare with. */
    @VisibleForTesting
    NestedColumnReader(ReadContext context, int mostAtOnce) {
        this.mostAtOnce = mostAtOnce;
        this.context = context;
        buffer = context.memory.new Buffer();
        share = context.memory.new Share();
    }

    void open(ColumnPlan.Nested newPlan, Footer footer, Footer.RowGroup group, long firstRow) throws FileFault {
        nextRow = firstRow;
        endRow = firstRow + group.rows();
        assembled = 0;
        handedOut = 0;
        countedBytes = COUNTED_STEP_BYTES;
        int count = newPlan.leaves().size();
        if (leaves.length != count) {
            leaves = new LeafCursor[count];
            Arrays.setAll(leaves, _ -> new LeafCursor(context));
        }
        if (!newPlan.equals(plan)) {
            plan = newPlan;
            batch = NestedBatch.ofRows(newPlan.root(), leaves);
        }
        try {
            for (int i = 0; i < count; i++) {
                ColumnPlan.Flat leaf = newPlan.leaves().get(i);
                leaves[i].open(
                        group.chunks().get(leaf.leaf()),
                        leaf,
                        footer.totalOrders().get(leaf.leaf()));
            }
        } catch (FileFault e) {
            throw e.inColumn(newPlan.name());
        }
    }

    @Override
    public int available() throws FileFault {
        if (handedOut == assembled) {
            ColumnPlan.Nested nested = requireNonNull(plan);
            try {
                assemble(requireNonNull(batch));
            } catch (InvalidValueException e) {
                throw new FileFault(Code.VALUE_INVALID, String.valueOf(e.getMessage()))
                        .inColumn(nested.name(), nextRow);
            } catch (FileFault e) {
                throw e.inColumn(nested.name());
            } catch (Memory.NoRoom e) {
                throw e.fault.inColumn(nested.name());
            }
        }
        return assembled - handedOut;
    }

    @Override
    public void skip(int rows) {
        handedOut += rows;
    }

    @Override
    public void pass(long rows) throws FileFault {
        long unassembled = rows - (assembled - handedOut);
        if (unassembled <= 0) {
            handedOut += (int) rows;
            return;
        }
        handedOut = assembled;
        nextRow += unassembled;
        try {
            for (LeafCursor leaf : leaves) {
                leaf.pass(unassembled);
            }
        } catch (FileFault e) {
            throw e.inColumn(requireNonNull(plan).name());
        }
    }

    @Override
    public ColumnValues values(int rows, ColumnVector vector) throws FileFault {
        return values(rows, vector, null);
    }

    @Override
    public ColumnValues values(int rows, ColumnVector vector, boolean @Nullable [] leftOut) throws FileFault {
        for (Map.Entry<Integer, FileFault> row :
                unfit.subMap(handedOut, handedOut + rows).entrySet()) {
            if (leftOut == null || !leftOut[row.getKey() - handedOut]) {
                throw row.getValue().inColumn(requireNonNull(plan).name(), nextRow - assembled + row.getKey());
            }
        }
        StoredValues slices = context.values;
        byte[] bytes = out.array();
        int count = 0;
        for (int row = 0; row < rows; row++) {
            int start = starts[handedOut + row];
            slices.offsets[count] = start + Encoding.HEADER_BYTES;
            slices.lengths[count] = starts[handedOut + row + 1] - start - Encoding.HEADER_BYTES;
            slices.presentRows[count] = row;
            count += Encoding.isNull(bytes, start) ? 0 : 1;
        }
        handedOut += rows;
        vector.clear();
        vector.putSlices(bytes, slices.offsets, slices.lengths, count);
        return new ColumnValues(vector, null, ColumnValues.IN_ORDER, slices.presentRows, count, rows);
    }

    @Override
    public void finish(SharedFile.Rows rows, boolean last) throws FileFault {
        if (!last) {
            // Only the next row shows whether all leaves have ended this one, and the next thread passes over any
            // surplus.
            available();
            return;
        }
        try {
            for (LeafCursor leaf : leaves) {
                leaf.finish();
            }
        } catch (FileFault e) {
            throw e.inColumn(requireNonNull(plan).name());
        }
    }

    @Override
    public void release() {
        for (LeafCursor leaf : leaves) {
            leaf.release();
        }
        if (countedBytes > COUNTED_STEP_BYTES) {
            usualBytes = Math.min(countedBytes, 2 * BATCH_BYTES);
            out = new Encoder();
        }
    }

    private void assemble(NestedBatch rows) throws FileFault {
        if (usualBytes > 0) {
            countedBytes = usualBytes;
            out = new Encoder(buffer.take(usualBytes));
            usualBytes = 0;
        }
        out.clear();
        out.beforeGrowth(this::countAhead);
        unfit.clear();
        assembled = 0;
        handedOut = 0;
        do {
            value(rows.children[0], 0, 0, 0);
            if (unfit.containsKey(assembled)) {
                out.truncate(starts[assembled]);
                out.putNull();
            }
            count();
            int start = out.size();
            starts[++assembled] = start;
            nextRow++;
            if (start < BATCH_BYTES) {
                int most = (int) Math.min(BATCH_ROWS - assembled, endRow - nextRow);
                int more = rows.appendElements(Math.min(most, mostAtOnce), BATCH_BYTES - start, out);
                for (int row = 1; row <= more; row++) {
                    starts[assembled + row] = start + rows.bytesOfElements(row);
                }
                assembled += more;
                nextRow += more;
                count();
            }
        } while (assembled < BATCH_ROWS && nextRow < endRow && out.size() < BATCH_BYTES);
    }

    /**
     * Appends one value.
     *
     * @param repetition the level that the value's first entry has in each of its leaves
     * @param least the definition level at which the value's parent was found to hold it
     * @param depth the repetition level of the innermost list that holds the value
     */
    private void value(NestedBatch part, int repetition, int least, int depth) throws FileFault {
        NestedNode node = part.node;
        if (node.kind() == NestedNode.Kind.ABSENT) {
            out.putEncoded(node.constant(), 0);
            return;
        }
        LeafCursor first = leaves[node.firstLeaf()];
        int definition = first.definition(repetition);
        if (definition < node.defined()) {
            putNull(node, repetition, definition, least);
        } else if (node.kind() == NestedNode.Kind.VALUE) {
            int start = out.size();
            try {
                first.copyValue(out);
            } catch (InvalidValueException e) {
                noteUnfit(e);
                out.truncate(start);
                out.putNull();
                passValue(node, repetition, depth);
            }
        } else if (node.kind() == NestedNode.Kind.MISMATCH) {
            noteUnfit(Conversion.mismatch(node.storedAs(), node.column()));
            out.putNull();
            passValue(node, repetition, depth);
        } else {
            group(part, first, repetition, definition);
        }
    }

    private void putNull(NestedNode node, int repetition, int definition, int least) throws FileFault {
        if (definition < least) {
            throw LeafCursor.disagreement();
        }
        skipAbsent(node, repetition, definition);
        out.putNull();
    }

    private void group(NestedBatch part, LeafCursor first, int repetition, int definition) throws FileFault {
        NestedNode node = part.node;
        out.begin(node.column().type());
        if (definition < node.filled()) {
            skipAbsent(node, repetition, definition);
        } else {
            int level = repetition;
            do {
                for (NestedBatch child : part.children) {
                    value(child, level, node.filled(), node.repetition());
                }
                for (NestedNode field : node.unlisted()) {
                    passUnlisted(field, level, node);
                }
                if (node.kind() == NestedNode.Kind.REPEATED) {
                    part.appendElements(mostAtOnce, BATCH_BYTES, out);
                }
                count();
                level = node.repetition();
            } while (node.kind() == NestedNode.Kind.REPEATED && first.repeats(level));
        }
        try {
            out.end();
        } catch (InvalidValueException e) {
            noteUnfit(e);
        }
    }

    private void passUnlisted(NestedNode field, int repetition, NestedNode struct) throws FileFault {
        int definition = leaves[field.firstLeaf()].definition(repetition);
        if (definition < struct.filled()) {
            throw LeafCursor.disagreement();
        }
        if (definition < field.defined()) {
            skipAbsent(field, repetition, definition);
            return;
        }
        if (field.kind() != NestedNode.Kind.DROPPED) {
            unfit.computeIfAbsent(
                    assembled,
                    _ -> FileFault.of(
                            Code.COLUMNS_DIFFER,
                            "a struct has a value in the field %s, which its type in `columns` does not list",
                            FileFault.quote(field.column().name())));
        }
        passValue(field, repetition, struct.repetition());
    }

    private void noteUnfit(InvalidValueException cause) {
        if (!requireNonNull(plan).holdsLaterRows()) {
            throw cause;
        }
        unfit.computeIfAbsent(assembled, _ -> new FileFault(Code.VALUE_INVALID, String.valueOf(cause.getMessage())));
    }

    private void passValue(NestedNode node, int repetition, int depth) throws FileFault {
        for (int leaf = node.firstLeaf(); leaf < node.endLeaf(); leaf++) {
            leaves[leaf].passValue(repetition, depth);
        }
    }

    /** A NULL or an empty list has one entry in each of its leaves. */
    private void skipAbsent(NestedNode node, int repetition, int definition) throws FileFault {
        for (int leaf = node.firstLeaf(); leaf < node.endLeaf(); leaf++) {
            if (leaves[leaf].definition(repetition) != definition) {
                throw LeafCursor.disagreement();
            }
            leaves[leaf].skip();
        }
    }

    /** One value of parsed text can take many times its size before {@link #count} sees it. */
    private void countAhead(int bytes) {
        if (bytes > countedBytes) {
            share.beforeGrowth(2L * bytes);
        }
    }

    /** A few bytes of levels can stand for billions of elements. The encoder's growth and a map's sorting make copies. */
    private void count() throws FileFault {
        if (out.size() > countedBytes) {
            Limits.check("a nested value", out.size() - starts[assembled], Limits.PAGE_BYTES);
            countedBytes = out.size() + Math.max(out.size() / 8, COUNTED_STEP_BYTES);
            share.resize(3L * countedBytes);
        }
    }
}
