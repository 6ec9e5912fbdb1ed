package shardproof.reconcile;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import shardproof.common.Json;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Writes records to scratch in runs of bounded size, grouped by shard and {@link Slice} position, so that a reader
 * can fetch one slice of each run. A record is its key's fingerprint and a payload. A run also has the paths of the files that
 * its records number.
 */
public final class RunWriter {
    private static final int HEADER_BYTES = Long.BYTES;

    /** The id of the block of paths, which lies before those of the shards. */
    private static final int PATHS = -1;

    static final int BLOCK_BYTES = 16 << 10;
    private static final int SEGMENT_BYTES = 16 << 10;

    /** No block of evenly spread keys comes near this size. */
    private static final int HEAVY_BYTES = 16 * BLOCK_BYTES;

    private final Scratch scratch;
    private final long limitBytes;
    private final List<String> paths = new ArrayList<>();
    private final Map<Integer, Shard> shards = new TreeMap<>();
    private final List<Run> runs = new ArrayList<>();
    private long heldBytes;
    private Shard current = new Shard(-1);

    /** A stored run, with its bytes by shard. */
    public record Run(Ref ref, Map<Integer, Integer> bytes) {}

    /** Holds about {@code budgetBytes} at most, the copies made when a run is stored included. */
    public RunWriter(Scratch scratch, long budgetBytes) {
        this.scratch = scratch;
        this.limitBytes = budgetBytes / 4;
    }

    /** The paths that a run's records number. */
    public static List<String> paths(Scratch.Index run) throws IOException {
        return List.of(Json.parse(Packer.toArray(run.read(PATHS)), String[].class));
    }

    /** The number by which records name a file. */
    int name(String path) {
        paths.add(path);
        return paths.size() - 1;
    }

    /** Starts a record, and returns the buffer into which the caller must put exactly its payload. */
    ByteBuffer append(int shard, long fingerprint, int payloadBytes) {
        if (heldBytes >= limitBytes) {
            flush();
        }
        if (current.number != shard) {
            current = shards.computeIfAbsent(shard, Shard::new);
        }
        heldBytes += HEADER_BYTES + payloadBytes;
        return current.reserve(fingerprint, HEADER_BYTES + payloadBytes).putLong(fingerprint);
    }

    /** Stores what is held, and returns every run. Throws {@link UncheckedIOException}, as a full run does. */
    public List<Run> finish() {
        if (heldBytes > 0) {
            flush();
        }
        return List.copyOf(runs);
    }

    private void flush() {
        List<Block> blocks = new ArrayList<>();
        blocks.add(new Block(PATHS, ByteBuffer.wrap(Json.bytes(paths))));
        Map<Integer, Integer> bytes = new TreeMap<>();
        shards.forEach((number, shard) -> {
            bytes.put(number, shard.bytes);
            shard.partition(blocks);
        });
        shards.clear();
        current = new Shard(-1);
        heldBytes = 0;
        try {
            runs.add(new Run(scratch.put(blocks), bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One shard's records, in the order they came. */
    private static final class Shard {
        private final int number;
        private final List<Segment> segments = new ArrayList<>();
        private Segment last = new Segment(0);
        private int bytes;

        Shard(int number) {
            this.number = number;
        }

        ByteBuffer reserve(long fingerprint, int recordBytes) {
            if (!last.fits(recordBytes)) {
                last = new Segment(Math.max(recordBytes, Math.min(bytes, SEGMENT_BYTES)));
                segments.add(last);
            }
            bytes += recordBytes;
            return last.reserve(fingerprint, recordBytes);
        }

        /** A counting sort by as many top bits of the fingerprint as give blocks of about {@link #BLOCK_BYTES}. */
        void partition(List<Block> blocks) {
            int bits = Math.min(Slice.BITS, Integer.SIZE - Integer.numberOfLeadingZeros(bytes / BLOCK_BYTES / 2));
            int[] sizes = sizes(bits);
            // One key may fill the run. Its position then gets a block to itself, or every slice near it would read
            // that too.
            boolean skewed = Ints.max(sizes) > HEAVY_BYTES;
            int shift = skewed ? 0 : Slice.BITS - bits;
            int[] ends = skewed ? sizes(Slice.BITS) : sizes;
            for (int part = 1; part < ends.length; part++) {
                ends[part] += ends[part - 1];
            }
            byte[] sorted = new byte[bytes];
            segments.forEach(segment -> segment.scatter(shift, ends, sorted));
            int parts = ends.length - 1;
            boolean afterHeavy = false;
            for (int first = 0, part = 0, start = 0; part < parts; part++) {
                int size = ends[part] - start;
                if (skewed && size < BLOCK_BYTES && part + 1 < parts && ends[part + 1] - ends[part] < BLOCK_BYTES) {
                    continue;
                }
                // A block reaches up to the next one, so even an empty one must follow a heavy one.
                if (size > 0 || afterHeavy) {
                    blocks.add(new Block(Slice.blockId(number, first << shift), ByteBuffer.wrap(sorted, start, size)));
                }
                afterHeavy = skewed && size >= BLOCK_BYTES;
                first = part + 1;
                start = ends[part];
            }
        }

        /** The bytes of each part, one place after its own. */
        private int[] sizes(int bits) {
            int[] sizes = new int[(1 << bits) + 1];
            segments.forEach(segment -> segment.count(Slice.BITS - bits, sizes));
            return sizes;
        }
    }

    /** Records are held in small pieces: nothing is copied to grow, and each loop is short enough to be compiled early. */
    private static final class Segment {
        private final ByteBuffer records;

        /** For each record, its position in the top bits and its length in the others, unless it fills the segment. */
        private final int[] marks;

        private int count;

        Segment(int bytes) {
            records = ByteBuffer.allocate(bytes);
            marks = new int[Math.min(bytes, SEGMENT_BYTES) / HEADER_BYTES];
        }

        boolean fits(int recordBytes) {
            return records.remaining() >= recordBytes;
        }

        ByteBuffer reserve(long fingerprint, int recordBytes) {
            marks[count++] =
                    Slice.position(fingerprint) << Short.SIZE | (recordBytes > SEGMENT_BYTES ? 0 : recordBytes);
            return records;
        }

        void count(int shift, int[] sizes) {
            for (int record = 0; record < count; record++) {
                sizes[part(record, shift) + 1] += length(record);
            }
        }

        void scatter(int shift, int[] ends, byte[] sorted) {
            byte[] held = records.array();
            for (int record = 0, start = 0; record < count; record++) {
                int part = part(record, shift);
                int length = length(record);
                System.arraycopy(held, start, sorted, ends[part], length);
                ends[part] += length;
                start += length;
            }
        }

        private int part(int record, int shift) {
            return marks[record] >>> Short.SIZE >>> shift;
        }

        private int length(int record) {
            int length = (char) marks[record];
            return length == 0 ? records.capacity() : length;
        }
    }
}
