package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import shardproof.scan.RowBatch;

/**
 * The digest and the number of misplaced rows of each cell (shard and bucket). Memory is taken for a group of cells
 * when its first row comes. The table also tells what the latest file has added to it.
 */
final class DigestTable {
    private static final int GROUP_BITS = 4;
    private static final int GROUP_CELLS = 1 << GROUP_BITS;
    private static final int SHARD_GROUPS = BUCKETS / GROUP_CELLS;
    private static final int BUCKET_BITS = Integer.numberOfTrailingZeros(BUCKETS);

    private static final int COUNT = 0;
    private static final int HIGH = 1;
    private static final int LOW = 2;
    private static final int MISPLACED = 3;
    private static final int STRIDE = 4;
    private static final int GROUP_LONGS = GROUP_CELLS * STRIDE;

    /** Offset 0 stays empty on each level, and stands for every shard or group that has no rows. */
    private final int[] shardOffsets;

    private int[] groupOffsets = new int[2 * SHARD_GROUPS];

    /** For each group, a bit for each cell that the current file has touched while it was tracked. */
    private char[] groupMarks = new char[2 * SHARD_GROUPS];

    private long[] values = new long[2 * GROUP_LONGS];
    private int[] rowOffsets = {};
    private int usedGroups = SHARD_GROUPS;
    private int usedLongs = GROUP_LONGS;

    private int mostTracked;
    private int touched;

    /** For each cell that the current file has touched, the cell in the high half and its place in this list. */
    private long[] touchedCells = new long[16];

    /** The values that those cells had before the file. */
    private long[] before = new long[16 * STRIDE];

    DigestTable(int shards) {
        shardOffsets = new int[shards];
    }

    /** Begins a file, whose cells are tracked unless they are more than {@code mostCells}. */
    void beginFile(int mostCells) {
        for (int index = 0; index < Math.min(touched, mostTracked); index++) {
            groupMarks[group((int) (touchedCells[index] >>> Integer.SIZE))] = 0;
        }
        mostTracked = mostCells;
        touched = 0;
    }

    void add(RowBatch batch) {
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        int size = batch.size();
        rowOffsets = rowOffsets.length < size ? new int[2 * size] : rowOffsets;
        for (int row = locate(cells, 0, size); row < size; row = locate(cells, row, size)) {
            touch(cells[row]);
        }
        addRows(values, rowOffsets, hashes, size);
        if (batch.anyMisplaced()) {
            for (int row = 0; row < size; row++) {
                values[rowOffsets[row] + MISPLACED] += batch.misplaced(row) ? 1 : 0;
            }
        }
    }

    /** The cells of the current file: with their digests up to {@code mostDigests}, and alone up to {@code mostCells}. */
    FileCells endFile(int mostDigests, int mostCells) {
        if (touched > mostTracked || touched > Math.max(mostDigests, mostCells)) {
            return FileCells.UNKNOWN;
        }
        Arrays.sort(touchedCells, 0, touched);
        boolean withDigests = touched <= mostDigests;
        Packer out = new Packer();
        int previous = 0;
        for (int index = 0; index < touched; index++) {
            int cell = (int) (touchedCells[index] >>> Integer.SIZE);
            int was = (int) touchedCells[index] * STRIDE;
            out.count(cell - previous);
            if (withDigests) {
                Digest own = digest(cell).minus(digest(before, was));
                write(own.count(), own.high(), own.low(), misplaced(cell) - before[was + MISPLACED], out);
            }
            previous = cell;
        }
        return new FileCells(withDigests ? FileCells.Detail.DIGESTS : FileCells.Detail.CELLS, out.content());
    }

    /** Adds, or else subtracts, stored cells. */
    void add(ByteBuffer cells, boolean subtract) {
        ByteBuffer stored = cells.duplicate();
        for (int cell = 0; stored.hasRemaining(); ) {
            cell += Packer.readInt(stored);
            long countAndFlag = Packer.readCount(stored);
            long high = stored.getLong();
            long low = stored.getLong();
            long misplaced = (countAndFlag & 1) == 0 ? 0 : Packer.readCount(stored);
            int at = allocate(cell);
            if (subtract) {
                Digest negated = Digest.EMPTY.minus(new Digest(countAndFlag >>> 1, high, low));
                addAt(values, at, negated.count(), negated.high(), negated.low());
            } else {
                addAt(values, at, countAndFlag >>> 1, high, low);
            }
            values[at + MISPLACED] += subtract ? -misplaced : misplaced;
        }
    }

    /** Passes over what follows a stored cell's number. */
    static void skipDigest(ByteBuffer stored) {
        long countAndFlag = Packer.readCount(stored);
        stored.position(stored.position() + 2 * Long.BYTES);
        if ((countAndFlag & 1) != 0) {
            Packer.readCount(stored);
        }
    }

    /** A shard's cells that are not empty, each after its distance from the one before. */
    ByteBuffer stored(int shard) {
        Packer out = new Packer();
        int previous = 0;
        for (int group = 0; group < SHARD_GROUPS; group++) {
            int start = groupOffsets[shardOffsets[shard] + group];
            if (start != 0) {
                previous = writeGroup(shard * BUCKETS + group * GROUP_CELLS, start, previous, out);
            }
        }
        return out.content();
    }

    Digest digest(int cell) {
        return digest(values, offset(cell));
    }

    boolean isEmpty(int cell) {
        return isEmptyAt(offset(cell));
    }

    long misplaced(int cell) {
        return values[offset(cell) + MISPLACED];
    }

    long rows() {
        long rows = 0;
        for (int at = 0; at < usedLongs; at += STRIDE) {
            rows += values[at + COUNT];
        }
        return rows;
    }

    private static Digest digest(long[] values, int at) {
        return new Digest(values[at + COUNT], values[at + HIGH], values[at + LOW]);
    }

    private boolean isEmptyAt(int at) {
        return (values[at + COUNT] | values[at + HIGH] | values[at + LOW] | values[at + MISPLACED]) == 0;
    }

    /** Returns the last cell that has been written. */
    private int writeGroup(int first, int start, int previous, Packer out) {
        int last = previous;
        for (int cell = first, at = start; at < start + GROUP_LONGS; cell++, at += STRIDE) {
            if (!isEmptyAt(at)) {
                out.count(cell - last);
                write(values[at + COUNT], values[at + HIGH], values[at + LOW], values[at + MISPLACED], out);
                last = cell;
            }
        }
        return last;
    }

    private static void write(long count, long high, long low, long misplaced, Packer out) {
        out.count(count << 1 | (misplaced == 0 ? 0 : 1)).word(high).word(low);
        if (misplaced != 0) {
            out.count(misplaced);
        }
    }

    /** Finds rows' offsets until one falls in a cell that must first be allocated or tracked, and returns that row. */
    private int locate(int[] cells, int from, int to) {
        boolean tracking = touched <= mostTracked;
        for (int row = from; row < to; row++) {
            int group = group(cells[row]);
            int place = cells[row] & (GROUP_CELLS - 1);
            if (tracking ? (groupMarks[group] >> place & 1) == 0 : groupOffsets[group] == 0) {
                return row;
            }
            rowOffsets[row] = groupOffsets[group] + place * STRIDE;
        }
        return to;
    }

    /** Without a branch, so that the misses of a table that exceeds the cache overlap. */
    private static void addRows(long[] values, int[] offsets, long[] hashes, int size) {
        for (int row = 0; row < size; row++) {
            addAt(values, offsets[row], 1, hashes[2 * row + 1], hashes[2 * row]);
        }
    }

    private void touch(int cell) {
        int at = allocate(cell);
        if (touched < mostTracked) {
            if (touched == touchedCells.length) {
                touchedCells = Arrays.copyOf(touchedCells, 2 * touched);
                before = Arrays.copyOf(before, 2 * touched * STRIDE);
            }
            groupMarks[group(cell)] |= (char) (1 << (cell & (GROUP_CELLS - 1)));
            touchedCells[touched] = (long) cell << Integer.SIZE | touched;
            System.arraycopy(values, at, before, touched * STRIDE, STRIDE);
        }
        touched++;
    }

    private static void addAt(long[] values, int at, long count, long high, long low) {
        long oldLow = values[at + LOW];
        values[at + COUNT] += count;
        values[at + HIGH] += high + Digest.carry(oldLow, low);
        values[at + LOW] = oldLow + low;
    }

    private int offset(int cell) {
        return groupOffsets[group(cell)] + (cell & (GROUP_CELLS - 1)) * STRIDE;
    }

    private int group(int cell) {
        return shardOffsets[cell >> BUCKET_BITS] + (cell >> GROUP_BITS & (SHARD_GROUPS - 1));
    }

    private int allocate(int cell) {
        if (shardOffsets[cell >> BUCKET_BITS] == 0) {
            if (usedGroups == groupOffsets.length) {
                groupOffsets = Arrays.copyOf(groupOffsets, 2 * usedGroups);
                groupMarks = Arrays.copyOf(groupMarks, 2 * usedGroups);
            }
            shardOffsets[cell >> BUCKET_BITS] = usedGroups;
            usedGroups += SHARD_GROUPS;
        }
        if (groupOffsets[group(cell)] == 0) {
            if (usedLongs == values.length) {
                values = Arrays.copyOf(values, 2 * usedLongs);
            }
            groupOffsets[group(cell)] = usedLongs;
            usedLongs += GROUP_LONGS;
        }
        return offset(cell);
    }
}
