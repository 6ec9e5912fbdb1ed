package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import java.util.BitSet;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.row.ColumnVector;

/**
 * The rows that a second read chooses from one row group. One reader decodes the columns that the choice needs in every
 * row. Another follows it with the other columns, and passes over the rows between the chosen ones.
 */
final class ChosenRows implements RowReader.Batch {
    /** Decoding this many unwanted rows costs about as much as starting another batch. */
    private static final int MOST_GAP_ROWS = 64;

    private final RowGroupReader.Place place;
    private final RowReader.RowChoice choice;
    private final RowGroupReader keys;
    private final RowGroupReader others;
    private final RowReader.BatchSink sink;
    private final int[] wanted;

    // The rows that are being handed over, by their numbers in each reader's batch.
    private final int[] keyRows;
    private final int[] otherRows;

    /** The rows of the other reader's batch that lie between the chosen ones. */
    private final boolean[] between;

    private final BitSet gathered = new BitSet();
    private int size;

    // The row in the row group at which each reader stands.
    private long keysRow;
    private long othersRow;

    ChosenRows(
            RowGroupReader.Place place,
            RowReader.RowChoice choice,
            RowGroupReader keys,
            RowGroupReader others,
            RowReader.BatchSink sink) {
        this.place = place;
        this.choice = choice;
        this.keys = keys;
        this.others = others;
        this.sink = sink;
        wanted = new int[(int) Math.min(place.group().rows(), BATCH_ROWS)];
        keyRows = new int[wanted.length];
        between = new boolean[wanted.length];
        otherRows = new int[wanted.length];
    }

    /** Takes the next batch of the columns that the choice needs, and hands over its wanted rows. */
    void choose(RowReader.Batch batch) throws FileFault {
        int count = choice.choose(batch, wanted);
        for (int next = 0; next < count; next += size) {
            if (othersRow == 0) {
                others.open(place, column -> !choice.needs(column));
            }
            int first = wanted[next];
            others.pass(keysRow + first - othersRow);
            int end = first + others.available(batch.size() - first);
            int last = first;
            for (size = 0; next + size < count && wanted[next + size] < Math.min(end, last + MOST_GAP_ROWS); size++) {
                last = wanted[next + size];
                keyRows[size] = last;
                otherRows[size] = last - first;
            }
            Arrays.fill(between, 0, last + 1 - first, true);
            for (int i = 0; i < size; i++) {
                between[otherRows[i]] = false;
            }
            others.leaveOut(between);
            gathered.clear();
            others.handOver(last + 1 - first, this, sink);
            othersRow = keysRow + last + 1;
        }
        keysRow += batch.size();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int rowGroup() {
        return place.index();
    }

    @Override
    public boolean isStored(int index) {
        return keys.isStored(index);
    }

    @Override
    public ColumnVector column(int index) throws FileFault {
        ColumnVector out = others.vector(index);
        if (!gathered.get(index)) {
            gathered.set(index);
            if (choice.needs(index)) {
                out.gather(keys.column(index), keyRows, size);
            } else {
                out.gather(others.column(index), otherRows, size);
            }
        }
        return out;
    }
}
