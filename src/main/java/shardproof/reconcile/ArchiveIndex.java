package shardproof.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * A filter for each archive row group, grouped by shard. It holds the first bits of each key's fingerprint in Elias-Fano
 * coding: as many bits as choose one of about as many buckets as there are rows, in unary, and then 16 more. That takes
 * under 18 bits a row, and mistakes about one absent key in 45,000 for a present one.
 */
public final class ArchiveIndex extends KeyIndex {
    /** For more shards than this, one request for a whole run is cheaper than one for each. */
    private static final int FEW_SHARDS = 4;

    private final Map<Integer, Packer> shards = new TreeMap<>();
    private int[] starts = new int[0];

    /** How a segment of {@code rows} rows is laid out: their number, the buckets' bits, and then each row's low bytes. */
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

        int unaryBytes() {
            return Math.ceilDiv(rows + (1 << bucketBits()), Byte.SIZE);
        }
    }

    public ArchiveIndex(Scratch scratch, long budgetBytes) {
        super(scratch, budgetBytes);
    }

    /** Tells the row group of each row of a run that may have one of the wanted keys. */
    public static void find(Scratch.Index run, Wanted wanted, Consumer<Place> found) throws IOException {
        List<Block> blocks = new ArrayList<>();
        if (wanted.shardsWithKeys().size() > FEW_SHARDS) {
            blocks.addAll(run.read(MIXED, Integer.MAX_VALUE));
        } else {
            blocks.addAll(run.read(MIXED, MIXED));
            for (int shard : wanted.shardsWithKeys()) {
                blocks.addAll(run.read(shard, shard));
            }
        }
        for (Block block : blocks) {
            long[] keys = wanted.keysOf(block.id());
            for (Segment segment = new Segment(block.content()); keys.length > 0 && segment.next(); ) {
                Shape shape = Shape.of(segment.payload.getInt(), block.id());
                for (int left = countMatches(segment.payload, shape, keys); left > 0; left--) {
                    found.accept(segment.place());
                }
            }
        }
    }

    @Override
    void encode(Place place, int shard, long[] fingerprints, int size) {
        Shape shape = Shape.of(size, shard);
        int payloadBytes = shape.unaryBytes() + size * shape.lowBytes();
        ByteBuffer room = begin(shard, place, Integer.BYTES + payloadBytes).putInt(size);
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
        int shift = Long.SIZE - shape.bucketBits() - lowBits;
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

    /** Walks the buckets beside the ascending keys, and skips those in which no key falls a byte at a time. */
    private static int countMatches(ByteBuffer payload, Shape shape, long[] keys) {
        int unaryAt = payload.position();
        int keyShift = DifferenceTable.KEY_BITS - shape.bucketBits() - shape.lowBits();
        int bucketShift = keyShift + shape.lowBits();
        int rank = 0;
        int next = 0;
        int matches = 0;
        for (int index = 0; rank < shape.rows(); index++) {
            int bits = payload.get(unaryAt + index) & 0xff;
            int bitsAfter = (index + 1) * Byte.SIZE;
            if (bitsAfter - rank - Integer.bitCount(bits) < keys[next] >>> bucketShift) {
                rank += Integer.bitCount(bits);
                continue;
            }
            for (; bits != 0; bits &= bits - 1, rank++) {
                long bucket = (long) index * Byte.SIZE + Integer.numberOfTrailingZeros(bits) - rank;
                if (keys[next] >>> bucketShift < bucket) {
                    next = firstFrom(keys, next, bucket << bucketShift);
                    if (next == keys.length) {
                        return matches;
                    }
                }
                if (keys[next] >>> bucketShift == bucket) {
                    long prefix = bucket << shape.lowBits() | low(payload, unaryAt, shape, rank);
                    int match = firstFrom(keys, next, prefix << keyShift);
                    if (match < keys.length && keys[match] >>> keyShift == prefix) {
                        matches++;
                    }
                }
            }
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

    private static int firstFrom(long[] keys, int start, long least) {
        int found = Arrays.binarySearch(keys, start, keys.length, least);
        return found >= 0 ? found : -found - 1;
    }
}
