package shardproof.scan;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.PackedKey;

/** The arrays that a scanner fills for each of a reader's batches. */
final class PlacedRows implements RowBatch {
    private static final boolean[] NONE = new boolean[BATCH_ROWS];

    final int[] cells = new int[BATCH_ROWS];
    final long[] hashes = new long[2 * BATCH_ROWS];
    final long[] fingerprints = new long[BATCH_ROWS];
    final boolean[] misplaced = new boolean[BATCH_ROWS];

    // These two keep the rows' numbers in the reader's batch.
    final int[] ruleShards = new int[BATCH_ROWS];
    final ColumnValues[] key;

    /** The key's columns after the first. */
    final ColumnVector[] laterKeys;

    int size;
    boolean hasContent;

    private final int columns;
    private final KeyMix keyMix;
    private final Encoder encoder = new Encoder();
    private final ColumnVector expansion;
    private RowReader.@Nullable Batch batch;

    /** Null until somebody asks for them. */
    private @Nullable List<ColumnVector> keyColumns;

    /** Each row's number in the reader's batch. */
    private int[] numbers = ColumnValues.IN_ORDER;

    PlacedRows(List<Column> keyColumns, int columns, KeyMix keyMix) {
        key = new ColumnValues[keyColumns.size()];
        laterKeys = new ColumnVector[key.length - 1];
        expansion = new ColumnVector(keyColumns.getFirst().type(), BATCH_ROWS);
        this.columns = columns;
        this.keyMix = keyMix;
    }

    /** Stands for all rows of the batch, of which none is misplaced yet. */
    void begin(RowReader.Batch next) {
        batch = next;
        keyColumns = null;
        size = next.size();
        numbers = ColumnValues.IN_ORDER;
        hasContent = false;
        Arrays.fill(misplaced, 0, size, false);
    }

    /** Leaves only the given rows, which rise. */
    void keep(int[] kept, int count) {
        for (int row = 0; row < count; row++) {
            int from = kept[row];
            cells[row] = cells[from];
            hashes[2 * row] = hashes[2 * from];
            hashes[2 * row + 1] = hashes[2 * from + 1];
            fingerprints[row] = fingerprints[from];
            misplaced[row] = misplaced[from];
        }
        numbers = kept;
        size = count;
    }

    @Override
    public long factorsChecksum() {
        return keyMix.factorsChecksum();
    }

    /** Lets go of a file's dictionaries. */
    void release() {
        batch = null;
        keyColumns = null;
        expansion.clear();
        Arrays.fill(key, null);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean hasContent() {
        return hasContent;
    }

    @Override
    public int[] cells() {
        return cells;
    }

    @Override
    public long[] hashes() {
        return hashes;
    }

    @Override
    public long[] keyFingerprints() {
        return fingerprints;
    }

    @Override
    public int rowGroup() {
        return requireNonNull(batch).rowGroup();
    }

    @Override
    public int ruleShard(int row) {
        return ruleShards[numbers[row]];
    }

    @Override
    public int[][] columnFingerprints() {
        checkState(hasContent, "the rows' content was not read");
        RowReader.Batch read = requireNonNull(batch);
        int[][] all = new int[size][columns];
        long[] mixed = new long[read.size()];
        for (int column = 0; column < columns; column++) {
            try {
                keyMix.fingerprint(read.column(column), mixed);
            } catch (FileFault e) {
                throw new AssertionError("every column was decoded for the hash", e);
            }
            for (int row = 0; row < size; row++) {
                all[row][column] = (int) mixed[numbers[row]];
            }
        }
        return all;
    }

    @Override
    public boolean anyMisplaced() {
        return !Arrays.equals(misplaced, 0, size, NONE, 0, size);
    }

    @Override
    public boolean misplaced(int row) {
        return misplaced[row];
    }

    @Override
    public byte[] key(int row) {
        encoder.clear();
        for (ColumnValues column : key) {
            column.entries().encode(column.indexes()[numbers[row]], encoder);
        }
        return encoder.toByteArray();
    }

    @Override
    public List<ColumnVector> keyColumns() {
        if (keyColumns == null) {
            ColumnValues first = key[0];
            if (first.isConstant()) {
                expansion.copy(first.entries(), first.indexes()[0], 1);
            } else if (!first.isPlain()) {
                first.expand(expansion);
            }
            keyColumns = Lists.asList(first.isPlain() ? first.entries() : expansion, laterKeys);
        }
        return keyColumns;
    }

    @Override
    public long[] keyWords(int row) {
        long[] words = new long[2 * key.length];
        for (int column = 0; column < key.length; column++) {
            ColumnVector values = keyColumns().get(column);
            int entry = values.size() == 1 ? 0 : numbers[row];
            words[2 * column] = values.firstWords()[entry];
            words[2 * column + 1] = values.secondWords()[entry];
        }
        return words;
    }

    @Override
    public void confirmKeys() {
        long[] again = keyMix.again(keyColumns().getFirst(), laterKeys, key[0].size());
        if (size < key[0].size()) {
            for (int row = 0; row < size; row++) {
                again[row] = again[numbers[row]];
            }
        }
        checkState(
                Arrays.equals(again, 0, size, fingerprints, 0, size),
                "two computations gave a key different fingerprints");
        // The row hash has no use for some of the words, and so does not vouch for them.
        for (ColumnVector column : keyColumns()) {
            checkState(column.wordsFitPayloads(), "a key has changed in memory");
        }
    }

    @Override
    public void packKey(int row, PackedKey out) {
        out.clear();
        for (ColumnValues column : key) {
            out.add(column.entries(), column.indexes()[numbers[row]]);
        }
    }

    @Override
    public int endOfRun(int keyColumn, int first) {
        ColumnVector entries = key[keyColumn].entries();
        int[] indexes = key[keyColumn].indexes();
        int entry = indexes[numbers[first]];
        int end = first + 1;
        while (end < size && (indexes[numbers[end]] == entry || entries.same(indexes[numbers[end]], entries, entry))) {
            end++;
        }
        return end;
    }
}
