package shardproof.reconcile;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * A filter for each archive row group, grouped by shard. It holds the first bits of each key's fingerprint in Elias-Fano
 * coding: as many bits as choose one of about as many buckets as there are rows, in unary, and then 16 more. That takes
 * under 18 bits a row, and mistakes about one absent key in 45,000 for a present one.
 */
public final class ArchiveIndex extends KeyIndex {
    /** A search for the keys of more shards than this would take too many requests for their blocks alone. */
    private static final int FEW_SHARDS = 4;

    private final Map<Integer, Packer> shards = new TreeMap<>();
    private int[] starts = new int[0];

    /** How a segment of {@code rows} rows is laid out: their number, the sum of the bits that it drops, the buckets' bits, and then each row's low bytes. */
    private record Shape(int rows, int lowBytes) {
        /** A row group of several shards is asked for the keys of all, so it gets a byte more. */
        static Shape of(int rows, int shard) {
            return new Shape(rows, shard == MIXED ? 3 : 2);
        }

        int bucketBits() {
            return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rows);
        }

        int lowBits() {
            return lowBytes * Byte.SIZE;
        }

        int droppedBits() {
            return Long.SIZE - bucketBits() - lowBits();
        }

        int unaryBytes() {
            return Math.ceilDiv(rows + (1 << bucketBits()), Byte.SIZE);
        }
    }

    /**
     * A segment's rows.
     *
     * @param all each row's fingerprint, with only the bits of {@code mask}
     * @param droppedSum the sum of their other bits
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Prefixes(long[] all, long mask, long droppedSum) {}

    /** Finds ascending buckets in the unary bits, where a zero ends each bucket. */
    private static final class Buckets {
        private final long[] words;
        private int word;
        private int zerosBefore;

        Buckets(long[] words) {
            this.words = words;
        }

        /** The first bit of any bucket but the first, or one past all rows. */
        int start(int bucket) {
            for (; word < words.length; word++) {
                long zeros = ~words[word];
                if (zerosBefore + Long.bitCount(zeros) >= bucket) {
                    long last = Long.expand(1L << (bucket - zerosBefore - 1), zeros);
                    return word * Long.SIZE + Long.numberOfTrailingZeros(last) + 1;
                }
                zerosBefore += Long.bitCount(zeros);
            }
            return word * Long.SIZE;
        }
    }

    public ArchiveIndex(Scratch scratch, long budgetBytes) {
        super(scratch, budgetBytes);
    }

    /** Tells the row group of each row of a run that may have one of the wanted keys. It holds about {@code heldBytes} at a time. */
    public static void find(Scratch scratch, Ref run, Wanted wanted, long heldBytes, Consumer<Place> found)
            throws IOException {
        boolean needsMost = wanted.shardsWithKeys().size() > FEW_SHARDS;
        scratch.open(run, needsMost ? Scratch.pieceBytes(heldBytes) : 0)
                .forEach(
                        shard -> wanted.keysOf(shard).length > 0,
                        needsMost ? heldBytes : REQUEST_BYTES,
                        heldBytes,
                        block -> find(block, wanted, found));
    }

    private static void find(Block block, Wanted wanted, Consumer<Place> found) {
        long[] keys = wanted.keysOf(block.id());
        for (Segment segment = new Segment(block.content()); segment.next(); ) {
            Shape shape = Shape.of(segment.payload.getInt(), block.id());
            Packer.take(segment.payload, Long.BYTES);
            for (int left = countMatches(segment.payload, shape, keys); left > 0; left--) {
                found.accept(segment.place());
            }
        }
    }

    /** Hands over the blocks from the least of some shards to the greatest. */
    static void forEach(Scratch scratch, List<Ref> runs, Set<Integer> shards, Consumer<Block> sink) throws IOException {
        for (Scratch.Index run : scratch.open(runs)) {
            run.forEach(Range.encloseAll(shards)::contains, 0, PIECE_BYTES, sink);
        }
    }

    static Prefixes prefixes(ByteBuffer payload, int shard) {
        Shape shape = Shape.of(payload.getInt(), shard);
        long droppedSum = payload.getLong();
        int unaryAt = payload.position();
        BitSet unary = BitSet.valueOf(payload.slice(unaryAt, shape.unaryBytes()));
        long[] all = new long[shape.rows()];
        for (int rank = 0, bit = -1; rank < all.length; rank++) {
            bit = unary.nextSetBit(bit + 1);
            all[rank] = ((long) (bit - rank) << shape.lowBits() | low(payload, unaryAt, shape, rank))
                    << shape.droppedBits();
        }
        return new Prefixes(all, -1L << shape.droppedBits(), droppedSum);
    }

    @Override
    void encode(Place place, int shard, long[] fingerprints, int size) {
        Shape shape = Shape.of(size, shard);
        int payloadBytes = shape.unaryBytes() + size * shape.lowBytes();
        ByteBuffer room = begin(shard, place, Integer.BYTES + Long.BYTES + payloadBytes)
                .putInt(size)
                .putLong(sum(fingerprints, size, ~(-1L << shape.droppedBits())));
        int buckets = 1 << shape.bucketBits();
        starts = starts.length <= buckets ? new int[buckets + 1] : starts;
        Arrays.fill(starts, 0, buckets + 1, 0);
        count(fingerprints, size, shape.bucketBits());
        for (int bucket = 1; bucket < buckets; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        scatter(fingerprints, shape, room.array(), room.arrayOffset() + room.position());
        room.position(room.position() + payloadBytes);
    }

    @Override
    Packer segmentsOf(int shard) {
        return shards.computeIfAbsent(shard, _ -> new Packer());
    }

    @Override
    List<Block> takeBlocks(long bytes) {
        List<Block> blocks = new ArrayList<>();
        shards.forEach((shard, segments) -> blocks.add(new Block(shard, segments.content())));
        shards.clear();
        return blocks;
    }

    private static long sum(long[] fingerprints, int size, long mask) {
        long sum = 0;
        for (int row = 0; row < size; row++) {
            sum += fingerprints[row] & mask;
        }
        return sum;
    }

    private void count(long[] fingerprints, int size, int bucketBits) {
        for (int row = 0; row < size; row++) {
            // Two shifts, since one of 64 would do nothing.
            starts[(int) (fingerprints[row] >>> 1 >>> (Long.SIZE - 1 - bucketBits)) + 1]++;
        }
    }

    /** A row's bit comes after one bit for each earlier row and one for each earlier bucket. */
    private void scatter(long[] fingerprints, Shape shape, byte[] out, int unaryAt) {
        int lowBytes = shape.lowBytes();
        int lowBits = shape.lowBits();
        int lowsAt = unaryAt + shape.unaryBytes();
        int shift = shape.droppedBits();
        for (int row = 0; row < shape.rows(); row++) {
            long prefix = fingerprints[row] >>> shift;
            int bucket = (int) (prefix >>> lowBits);
            int rank = starts[bucket]++;
            out[unaryAt + ((rank + bucket) >>> 3)] |= (byte) (1 << ((rank + bucket) & 7));
            int at = lowsAt + rank * lowBytes;
            out[at] = (byte) prefix;
            out[at + 1] = (byte) (prefix >>> Byte.SIZE);
            if (lowBytes > 2) {
                out[at + 2] = (byte) (prefix >>> (2 * Byte.SIZE));
            }
        }
    }

    /** Leaps in turn to the next key's bucket and to the next row's keys, so the fewer of them set the cost. */
    private static int countMatches(ByteBuffer payload, Shape shape, long[] keys) {
        int unaryAt = payload.position();
        BitSet unary = BitSet.valueOf(payload.slice(unaryAt, shape.unaryBytes()));
        Buckets buckets = new Buckets(unary.toLongArray());
        int keyShift = DifferenceTable.KEY_BITS - shape.bucketBits() - shape.lowBits();
        int bucketShift = keyShift + shape.lowBits();
        int matches = 0;
        for (int bit = 0, rank = 0, next = 0; next < keys.length; bit++, rank++) {
            int wanted = (int) (keys[next] >>> bucketShift);
            if (wanted > bit - rank) {
                bit = buckets.start(wanted);
                rank = bit - wanted;
            }
            bit = unary.nextSetBit(bit);
            if (bit < 0) {
                break;
            }
            long bucket = (long) bit - rank;
            long prefix = bucket << shape.lowBits() | low(payload, unaryAt, shape, rank);
            next = firstFrom(keys, next, bucket << bucketShift);
            int match = firstFrom(keys, next, prefix << keyShift);
            matches += match < keys.length && keys[match] >>> keyShift == prefix ? 1 : 0;
        }
        return matches;
    }

    private static long low(ByteBuffer payload, int unaryAt, Shape shape, int rank) {
        int at = unaryAt + shape.unaryBytes() + rank * shape.lowBytes();
        long low = 0;
        for (int index = 0; index < shape.lowBytes(); index++) {
            low |= (payload.get(at + index) & 0xffL) << (index * Byte.SIZE);
        }
        return low;
    }

    /** A galloping search: where keys are as many as rows, the next one is mostly a step or two away. */
    private static int firstFrom(long[] keys, int start, long least) {
        int from = start;
        int step = 1;
        for (; from + step < keys.length && keys[from + step - 1] < least; step *= 2) {
            from += step;
        }
        int found = Arrays.binarySearch(keys, from, Math.min(from + step, keys.length), least);
        return found >= 0 ? found : -found - 1;
    }
}
