package shardproof.reconcile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.SpillFile;

/**
 * The fingerprints of one slice, dealt into partitions by their top {@link #bits}. What outgrows the memory waits on the
 * worker's disk. The partition tells those bits, so a row has the number of its run in their place.
 */
final class KeyPartitions implements AutoCloseable {
    /** More would make the reads from the disk too small. */
    private static final int MOST_PARTITIONS = 256;

    private static final int LEAST_CHUNK_ROWS = 16;
    private static final int MOST_CHUNK_ROWS = 1 << 14;

    final int bits;

    /** The top bits of the first partition, and of the one after the last. */
    final int first;

    final int end;

    private final Path folder;
    private final int chunkRows;

    /** Each partition's last chunk, which is not full. */
    private final long[][] open;

    private final int[] sizes;
    private final List<Full> full;
    private long roomBytes;
    private @Nullable SpillFile file;

    /** One partition's earlier chunks. */
    private record Full(List<long[]> held, List<SpillFile.Spilled> spilled) {
        Full() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    /** For about so many rows of some groups of a {@link SourceIndex}. It uses {@code mostBits} at most, and at least a group's. */
    KeyPartitions(int firstGroup, int lastGroup, long rows, int mostBits, long budgetBytes, Path folder) {
        int groups = lastGroup - firstGroup + 1;
        int furtherBits = Math.min(
                mostBits - Byte.SIZE, Integer.numberOfTrailingZeros(Integer.highestOneBit(MOST_PARTITIONS / groups)));
        int count = groups << furtherBits;
        bits = Byte.SIZE + furtherBits;
        first = firstGroup << furtherBits;
        end = first + count;
        chunkRows =
                Math.clamp(Math.min(rows / 8, budgetBytes / 2 / Long.BYTES) / count, LEAST_CHUNK_ROWS, MOST_CHUNK_ROWS);
        open = new long[count][chunkRows];
        sizes = new int[count];
        full = Stream.generate(Full::new).limit(count).toList();
        roomBytes = budgetBytes - (long) count * chunkRows * Long.BYTES;
        this.folder = folder;
    }

    /** The number that the rows of this run and of all later ones share. */
    int lastRun() {
        return (1 << bits) - 1;
    }

    /** Throws {@link UncheckedIOException} if the disk fails. */
    void add(int run, long[] fingerprints, int size) {
        int shift = Long.SIZE - bits;
        long top = (long) Math.min(run, lastRun()) << shift;
        long rest = -1L >>> bits;
        for (int row = 0; row < size; row++) {
            long fingerprint = fingerprints[row];
            int partition = (int) (fingerprint >>> shift) - first;
            int at = sizes[partition]++;
            open[partition][at] = top | (fingerprint & rest);
            if (at + 1 == chunkRows) {
                putAside(partition);
            }
        }
    }

    /** Hands over the rows of the partition with these top bits, in the order in which they came. */
    void forEach(int topBits, ObjIntConsumer<long[]> sink) throws IOException {
        int partition = topBits - first;
        full.get(partition).held.forEach(chunk -> sink.accept(chunk, chunkRows));
        if (file != null) {
            long[] chunk = new long[chunkRows];
            for (SpillFile.Spilled spilled : full.get(partition).spilled) {
                file.read(spilled, chunk);
                sink.accept(chunk, chunkRows);
            }
        }
        sink.accept(open[partition], sizes[partition]);
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private void putAside(int partition) {
        sizes[partition] = 0;
        roomBytes -= (long) chunkRows * Long.BYTES;
        if (roomBytes >= 0) {
            full.get(partition).held.add(open[partition]);
            open[partition] = new long[chunkRows];
            return;
        }
        try {
            file = file != null ? file : new SpillFile(folder, chunkRows);
            full.get(partition).spilled.add(file.write(open[partition]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
