package shardproof.reconcile;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * The whole fingerprint of every source key, which serves the {@link Uniqueness} check too. Segments are grouped by the
 * fingerprint's first byte, so that a reader can fetch one slice of a run. A row then takes the other seven bytes. In a
 * segment of many rows it takes six, and the second bytes are in unary, as in Elias-Fano coding.
 */
public final class SourceIndex extends KeyIndex {
    static final int GROUPS = 256;

    private static final int GROUP_SHIFT = Long.SIZE - Byte.SIZE;
    private static final int SECOND_SHIFT = GROUP_SHIFT - Byte.SIZE;

    /** A payload's first byte is how many bytes a row takes in it. */
    private static final int PLAIN_ROW_BYTES = 7;

    private static final int SORTED_ROW_BYTES = 6;

    /** In a row group with fewer rows, the unary bits would cost more than they save. */
    private static final int LEAST_SORTED_ROWS = 12_000;

    /** Groups share a block until it has about this size. */
    private static final int BLOCK_BYTES = 16 << 10;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final @Nullable Packer[] groups = new Packer[GROUPS];
    private long[] sorted = new long[0];
    private int[] ends = new int[0];

    /** Takes the fingerprints of one segment. */
    interface Sink {
        void accept(Segment segment, long[] fingerprints, int size);
    }

    public SourceIndex(Scratch scratch, long budgetBytes) {
        super(scratch, budgetBytes);
    }

    /**
     * Tells the row group of each row of a run that may have one of the wanted keys, if these {@code groups} hold them all. It holds
     * about {@code heldBytes} of the run at a time.
     */
    public static void find(
            Scratch scratch, Ref run, BitSet groups, Wanted wanted, long heldBytes, Consumer<Place> found)
            throws IOException {
        Sink sink = finder(wanted, found);
        Consumer<Block> search = block -> forEach(List.of(block), 0, GROUPS - 1, sink);
        if (groups.cardinality() > GROUPS * 7 / 8 || (!groups.isEmpty() && run.bytes() <= REQUEST_BYTES)) {
            scratch.forEach(run, heldBytes, search);
        } else if (!groups.isEmpty()) {
            Scratch.Index index = scratch.open(run);
            BitSet blocks = new BitSet();
            groups.stream().forEach(group -> blocks.set(index.floor(0, group)));
            index.forEach(blocks::get, REQUEST_BYTES, heldBytes, search);
        }
    }

    private static Sink finder(Wanted wanted, Consumer<Place> found) {
        return (segment, fingerprints, size) -> {
            for (int left = wanted.countNamed(fingerprints, size); left > 0; left--) {
                found.accept(segment.place());
            }
        };
    }

    /** Takes over some groups' segments as they are, but under another serial number. */
    void copy(List<Block> blocks, int first, int last, int serial) {
        for (Block block : blocks) {
            for (Segment segment = new Segment(block.content()); segment.next(); ) {
                if (segment.group >= first && segment.group <= last) {
                    begin(segment.group, new Place(serial, 0), segment.payload.remaining())
                            .put(segment.payload);
                }
            }
            storeIfFull();
        }
    }

    /** The blocks that may hold the groups from {@code first} to {@code last}. */
    static List<Block> read(Scratch.Index run, int first, int last) throws IOException {
        return run.read(run.floor(0, first), last);
    }

    static void forEach(List<Block> blocks, int first, int last, Sink sink) {
        long[] fingerprints = new long[0];
        for (Block block : blocks) {
            for (Segment segment = new Segment(block.content()); segment.next(); ) {
                if (segment.group >= first && segment.group <= last) {
                    int most = segment.payload.remaining() / SORTED_ROW_BYTES;
                    fingerprints = fingerprints.length < most ? new long[2 * most] : fingerprints;
                    sink.accept(segment, fingerprints, decode(segment, fingerprints));
                }
            }
        }
    }

    @Override
    void encode(Place place, int shard, long[] fingerprints, int size) {
        boolean bySecondByte = size >= LEAST_SORTED_ROWS;
        int bucketsPerGroup = bySecondByte ? GROUPS : 1;
        sort(fingerprints, size, bySecondByte ? SECOND_SHIFT : GROUP_SHIFT);
        for (int group = 0, from = 0; from < size; group++) {
            int to = ends[(group + 1) * bucketsPerGroup - 1];
            if (to > from) {
                write(place, from, to, bySecondByte);
            }
            from = to;
        }
    }

    @Override
    Packer segmentsOf(int group) {
        Packer segments = groups[group];
        if (segments == null) {
            segments = new Packer();
            groups[group] = segments;
        }
        return segments;
    }

    /** A block's id is its first group. Blocks are aligned as slices are, so that a slice reads no other's groups. */
    @Override
    List<Block> takeBlocks(long bytes) {
        int groupsPerBlock = Integer.highestOneBit(Math.clamp(2L * BLOCK_BYTES * GROUPS / bytes, 1, GROUPS));
        List<Block> blocks = new ArrayList<>();
        for (int first = 0; first < GROUPS; first += groupsPerBlock) {
            List<ByteBuffer> parts = Arrays.stream(groups, first, first + groupsPerBlock)
                    .filter(Objects::nonNull)
                    .map(Packer::content)
                    .toList();
            if (!parts.isEmpty()) {
                blocks.add(new Block(first, Packer.join(parts)));
            }
        }
        Arrays.fill(groups, null);
        return blocks;
    }

    /** A counting sort by the bits above {@code shift}, which leaves each bucket's end in {@link #ends}. */
    private void sort(long[] fingerprints, int size, int shift) {
        int buckets = 1 << (Long.SIZE - shift);
        ends = ends.length <= buckets ? new int[buckets + 1] : ends;
        sorted = sorted.length < size ? new long[fingerprints.length] : sorted;
        Arrays.fill(ends, 0, buckets + 1, 0);
        for (int row = 0; row < size; row++) {
            ends[(int) (fingerprints[row] >>> shift) + 1]++;
        }
        for (int bucket = 1; bucket < buckets; bucket++) {
            ends[bucket] += ends[bucket - 1];
        }
        for (int row = 0; row < size; row++) {
            sorted[ends[(int) (fingerprints[row] >>> shift)]++] = fingerprints[row];
        }
    }

    /** Writes the sorted rows of one group. A row's unary bit follows one for each earlier row and each smaller byte. */
    private void write(Place place, int from, int to, boolean bySecondByte) {
        int rows = to - from;
        int rowBytes = bySecondByte ? SORTED_ROW_BYTES : PLAIN_ROW_BYTES;
        int unaryBytes = bySecondByte ? Math.ceilDiv(GROUPS + rows, Byte.SIZE) : 0;
        ByteBuffer room = begin((int) (sorted[from] >>> GROUP_SHIFT), place, 1 + unaryBytes + rows * rowBytes)
                .put((byte) rowBytes);
        byte[] out = room.array();
        int unaryAt = room.arrayOffset() + room.position();
        Arrays.fill(out, unaryAt, unaryAt + unaryBytes, (byte) 0);
        for (int row = 0; bySecondByte && row < rows; row++) {
            int bit = row + (int) (sorted[from + row] >>> SECOND_SHIFT & 0xff);
            out[unaryAt + (bit >>> 3)] |= (byte) (1 << (bit & 7));
        }
        for (int row = 0; row < rows; row++) {
            WORD.set(out, unaryAt + unaryBytes + row * rowBytes, sorted[from + row]);
        }
        room.position(room.position() + unaryBytes + rows * rowBytes);
    }

    /** Returns the number of rows. Each word is read so that it ends with its row, and starts within the segment. */
    private static int decode(Segment segment, long[] fingerprints) {
        ByteBuffer payload = segment.payload;
        byte[] bytes = payload.array();
        int start = payload.arrayOffset() + 1;
        int end = payload.arrayOffset() + payload.remaining();
        int rowBytes = payload.get(0);
        boolean bySecondByte = rowBytes == SORTED_ROW_BYTES;
        int rows = bySecondByte
                ? ((end - start) * Byte.SIZE - GROUPS) / (SORTED_ROW_BYTES * Byte.SIZE + 1)
                : (end - start) / PLAIN_ROW_BYTES;
        int firstWord = end - (rows - 1) * rowBytes - Long.BYTES;
        int shift = (Long.BYTES - rowBytes) * Byte.SIZE;
        long top = (long) segment.group << GROUP_SHIFT;
        for (int row = 0; row < rows; row++) {
            fingerprints[row] = top | (long) WORD.get(bytes, firstWord + row * rowBytes) >>> shift;
        }
        for (int row = 0, word = 0; bySecondByte && row < rows; word++) {
            long bits = (long) WORD.get(bytes, start + word * Long.BYTES);
            for (; bits != 0 && row < rows; bits &= bits - 1, row++) {
                fingerprints[row] |= (long) (word * Long.SIZE + Long.numberOfTrailingZeros(bits) - row) << SECOND_SHIFT;
            }
        }
        return rows;
    }
}
