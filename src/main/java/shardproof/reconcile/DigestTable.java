package shardproof.reconcile;

import static java.util.Objects.requireNonNull;
import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowBatch;

/**
 * The digest and the number of misplaced rows of each cell (shard and bucket). Memory is taken for a group of cells
 * when its first row comes, and the groups that a full table has no room for go to its {@link DigestOverflow}. The table
 * also tells what the latest file has added to it.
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
    private static final int LAST_FILE = 4;
    private static final int STRIDE = 5;
    private static final int GROUP_LONGS = GROUP_CELLS * STRIDE;

    /** The memory of a group, and of a shard that has rows in all its groups. */
    static final long GROUP_BYTES = (long) GROUP_LONGS * Long.BYTES;

    static final long SHARD_BYTES = SHARD_GROUPS * GROUP_BYTES;

    private final @Nullable DigestOverflow overflow;

    /** The size past which {@link #values} does not grow. */
    private final int mostLongs;

    /** Offset 0 stays empty on each level, and stands for every shard or group that has no rows. */
    private final int[] shardOffsets;

    private int[] groupOffsets = new int[2 * SHARD_GROUPS];
    private long[] values = new long[2 * GROUP_LONGS];
    private int usedGroups = SHARD_GROUPS;
    private int usedLongs = GROUP_LONGS;

    private int file;
    private int mostTracked;
    private int touched;

    /** Whether the current file has cells that the table had no room for. */
    private boolean overflowed;

    /** For each cell that the current file has touched, the cell in the high half and its place in this list. */
    private long[] touchedCells = new long[16];

    /** The values that those cells had before the file. */
    private long[] before = new long[16 * STRIDE];

    /** A table that grows as far as it must. */
    DigestTable(int shards) {
        this(shards, Long.MAX_VALUE, null);
    }

    /** A table of which only {@link #inRange} gives all that was added. */
    DigestTable(int shards, long mostBytes, @Nullable DigestOverflow overflow) {
        shardOffsets = new int[shards];
        mostLongs = Math.clamp(mostBytes / GROUP_BYTES, 2, Integer.MAX_VALUE / GROUP_LONGS) * GROUP_LONGS;
        this.overflow = overflow;
    }

    /** Begins a file, whose cells are tracked unless they are more than {@code mostCells}. */
    void beginFile(int mostCells) {
        file++;
        mostTracked = mostCells;
        touched = 0;
        overflowed = false;
    }

    void add(RowBatch batch) {
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        int size = batch.size();
        for (int row = addReady(cells, hashes, 0, size); row < size; row = addReady(cells, hashes, row, size)) {
            if (!touch(cells[row])) {
                add(cells[row], 1, hashes[2 * row + 1], hashes[2 * row], 0);
                row++;
            }
        }
        if (batch.anyMisplaced()) {
            for (int row = 0; row < size; row++) {
                if (batch.misplaced(row)) {
                    add(cells[row], 0, 0, 0, 1);
                }
            }
        }
    }

    /** The cells of the current file: with their digests up to {@code mostDigests}, and alone up to {@code mostCells}. */
    FileCells endFile(int mostDigests, int mostCells) {
        if (overflowed || touched > mostTracked || touched > Math.max(mostDigests, mostCells)) {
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
                write(digest(cell).minus(digest(before, was)), misplaced(cell) - before[was + MISPLACED], out);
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
            Digest digest = new Digest(countAndFlag >>> 1, stored.getLong(), stored.getLong());
            long misplaced = (countAndFlag & 1) == 0 ? 0 : Packer.readCount(stored);
            Digest change = subtract ? Digest.EMPTY.minus(digest) : digest;
            add(cell, change.count(), change.high(), change.low(), subtract ? -misplaced : misplaced);
        }
    }

    void add(int cell, long count, long high, long low, long misplaced) {
        if (allocate(cell)) {
            int at = offset(cell);
            addAt(at, count, high, low);
            values[at + MISPLACED] += misplaced;
        } else {
            requireNonNull(overflow).add(cell, count, high, low, misplaced);
        }
    }

    /** A table that has all that was added for one of the overflow's ranges of shards. */
    DigestTable inRange(int range) throws IOException {
        if (overflow == null || overflow.isEmpty()) {
            return this;
        }
        DigestTable whole = new DigestTable(shardOffsets.length);
        int first = range * DigestOverflow.RANGE_SHARDS;
        for (int shard = first; shard < Math.min(first + DigestOverflow.RANGE_SHARDS, shardOffsets.length); shard++) {
            whole.add(stored(shard), false);
        }
        overflow.addTo(whole, range);
        return whole;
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
            if (groupOffsets[shardOffsets[shard] + group] == 0) {
                continue;
            }
            int first = shard * BUCKETS + group * GROUP_CELLS;
            for (int cell = first; cell < first + GROUP_CELLS; cell++) {
                if (!isEmpty(cell)) {
                    write(digest(cell), misplaced(cell), out.count(cell - previous));
                    previous = cell;
                }
            }
        }
        return out.content();
    }

    Digest digest(int cell) {
        return digest(values, offset(cell));
    }

    boolean isEmpty(int cell) {
        int at = offset(cell);
        return (values[at + COUNT] | values[at + HIGH] | values[at + LOW] | values[at + MISPLACED]) == 0;
    }

    long misplaced(int cell) {
        return values[offset(cell) + MISPLACED];
    }

    long rows() {
        long rows = overflow == null ? 0 : overflow.rows();
        for (int at = 0; at < usedLongs; at += STRIDE) {
            rows += values[at + COUNT];
        }
        return rows;
    }

    private static Digest digest(long[] values, int at) {
        return new Digest(values[at + COUNT], values[at + HIGH], values[at + LOW]);
    }

    private static void write(Digest digest, long misplaced, Packer out) {
        out.count(digest.count() << 1 | (misplaced == 0 ? 0 : 1))
                .word(digest.high())
                .word(digest.low());
        if (misplaced != 0) {
            out.count(misplaced);
        }
    }

    /** Adds rows until one falls in a cell that must first be allocated or tracked, and returns that row. */
    private int addReady(int[] cells, long[] hashes, int from, int to) {
        long ready = touched > mostTracked ? 1 : file;
        for (int row = from; row < to; row++) {
            int at = offset(cells[row]);
            if (values[at + LAST_FILE] < ready) {
                return row;
            }
            addAt(at, 1, hashes[2 * row + 1], hashes[2 * row]);
        }
        return to;
    }

    /** Returns false if there is no room for the cell. */
    private boolean touch(int cell) {
        if (!allocate(cell)) {
            overflowed = true;
            return false;
        }
        int at = offset(cell);
        values[at + LAST_FILE] = file;
        if (touched < mostTracked) {
            if (touched == touchedCells.length) {
                touchedCells = Arrays.copyOf(touchedCells, 2 * touched);
                before = Arrays.copyOf(before, 2 * touched * STRIDE);
            }
            touchedCells[touched] = (long) cell << Integer.SIZE | touched;
            System.arraycopy(values, at, before, touched * STRIDE, STRIDE);
        }
        touched++;
        return true;
    }

    private void addAt(int at, long count, long high, long low) {
        values[at + COUNT] += count;
        values[at + HIGH] += high + Digest.carry(values[at + LOW], low);
        values[at + LOW] += low;
    }

    private int offset(int cell) {
        return groupOffsets[group(cell)] + (cell & (GROUP_CELLS - 1)) * STRIDE;
    }

    private int group(int cell) {
        return shardOffsets[cell >> BUCKET_BITS] + (cell >> GROUP_BITS & (SHARD_GROUPS - 1));
    }

    /** Returns whether the cell has a place now. */
    private boolean allocate(int cell) {
        if (groupOffsets[group(cell)] != 0) {
            return true;
        }
        if (usedLongs == mostLongs) {
            return false;
        }
        if (shardOffsets[cell >> BUCKET_BITS] == 0) {
            if (usedGroups == groupOffsets.length) {
                groupOffsets = Arrays.copyOf(groupOffsets, 2 * usedGroups);
            }
            shardOffsets[cell >> BUCKET_BITS] = usedGroups;
            usedGroups += SHARD_GROUPS;
        }
        if (usedLongs == values.length) {
            values = Arrays.copyOf(values, (int) Math.min(2L * usedLongs, mostLongs));
        }
        groupOffsets[group(cell)] = usedLongs;
        usedLongs += GROUP_LONGS;
        return true;
    }
}
