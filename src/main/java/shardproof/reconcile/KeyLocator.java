package shardproof.reconcile;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Tells with one small read which runs of a shard's {@link SourceIndex} may hold a key. It never misses one. The {@link
 * Uniqueness} check makes it on the way, since that is the only step which sorts all runs' keys together.
 *
 * <p>A <i>bin</i> has the few thousand fingerprints that share their top {@code bits}, and those are its block's id. The block has
 * the next 16 bits of each, run by run, and then each run's number and count. An empty block says that any run
 * may hold any of its keys.
 */
public record KeyLocator(Ref ref, int bits, int firstBin, int lastBin) {
    /** In place of a run's number. */
    static final int ANY_RUN = -1;

    /** A short fingerprint must have both a bin's bits and the next 16. */
    static final int MOST_BITS = DifferenceTable.KEY_BITS - Character.SIZE;

    private static final long LEAST_ROWS = 1L << 27;
    private static final int LEAST_RUNS = 8;

    /** The index of one takes about a megabyte. */
    private static final int OPEN_AT_ONCE = 16;

    private static final VarHandle TAG = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    /** The short fingerprints that are sought in one bin. */
    private record Lookup(Scratch.Index object, int bits, int bin, Collection<Long> keys) {}

    /** Whether a shard is so large that a search of its whole index would cost much more than its locators do. */
    public static boolean paysFor(long shardRows, int runs) {
        return shardRows >= LEAST_ROWS && runs >= LEAST_RUNS;
    }

    /** The groups that may hold these short fingerprints, in an index of so many {@code runs}. */
    public static RunGroups locate(Scratch scratch, List<KeyLocator> locators, int runs, Collection<Long> keys)
            throws IOException {
        RunGroups found = new RunGroups();
        // With more keys than this, most groups would be read anyway.
        boolean few = keys.size() <= (long) runs * SourceIndex.GROUPS / 2;
        Map<KeyLocator, ListMultimap<Integer, Long>> sought = new LinkedHashMap<>();
        for (long key : keys) {
            locators.stream()
                    .filter(locator -> few && locator.covers(key))
                    .findFirst()
                    .ifPresentOrElse(
                            locator -> sought.computeIfAbsent(locator, _ -> ArrayListMultimap.create())
                                    .put(locator.binOf(key), key),
                            () -> found.add(ANY_RUN, key));
        }
        for (List<KeyLocator> some : Iterables.partition(sought.keySet(), OPEN_AT_ONCE)) {
            List<Lookup> lookups = new ArrayList<>();
            Streams.forEachPair(
                    some.stream(),
                    scratch.open(Lists.transform(some, KeyLocator::ref)).stream(),
                    (locator, object) -> requireNonNull(sought.get(locator))
                            .asMap()
                            .forEach((bin, own) -> lookups.add(new Lookup(object, locator.bits, bin, own))));
            scratch.readAhead()
                    .forEachInAnyOrder(
                            lookups,
                            _ -> 0,
                            lookup -> lookup.object.read(lookup.bin),
                            (lookup, block) -> lookup.keys.forEach(
                                    key -> find(block, lookup.bits, key, run -> found.add(run, key))));
        }
        return found;
    }

    /** The block for the rows of a bin, as {@link KeyPartitions} gives them. */
    static ByteBuffer encode(long[] rows, int size, int bits, KeyPartitions partitions) {
        Packer out = new Packer().count(size);
        ByteBuffer room = out.room(size * Character.BYTES + size / 8);
        putTags(rows, size, Long.SIZE - bits - Character.SIZE, room.array(), room.arrayOffset() + room.position());
        room.position(room.position() + size * Character.BYTES);
        int runShift = Long.SIZE - partitions.bits;
        for (int from = 0, to; from < size; from = to) {
            to = endOfRun(rows, from, size, runShift);
            int run = (int) (rows[from] >>> runShift);
            out.count((run == partitions.lastRun() ? ANY_RUN : run) - ANY_RUN).count(to - from);
        }
        return out.content();
    }

    /** Tells the runs that may hold a short fingerprint of the block's bin. */
    static void find(ByteBuffer block, int bits, long key, IntConsumer runs) {
        if (!block.hasRemaining()) {
            runs.accept(ANY_RUN);
            return;
        }
        ByteBuffer counts = block.duplicate();
        ByteBuffer tags = Packer.take(counts, Packer.readInt(counts) * Character.BYTES);
        char sought = (char) (key >>> (MOST_BITS - bits));
        while (counts.hasRemaining()) {
            int run = Packer.readInt(counts) + ANY_RUN;
            for (int left = Packer.readInt(counts); left > 0; left--) {
                if (tags.getChar() == sought) {
                    runs.accept(run);
                }
            }
        }
    }

    private boolean covers(long key) {
        return binOf(key) >= firstBin && binOf(key) <= lastBin;
    }

    private int binOf(long key) {
        return (int) (key >>> (DifferenceTable.KEY_BITS - bits));
    }

    private static void putTags(long[] rows, int size, int shift, byte[] out, int at) {
        for (int row = 0; row < size; row++) {
            TAG.set(out, at + row * Character.BYTES, (char) (rows[row] >>> shift));
        }
    }

    private static int endOfRun(long[] rows, int from, int size, int runShift) {
        long run = rows[from] >>> runShift;
        int to = from + 1;
        while (to < size && rows[to] >>> runShift == run) {
            to++;
        }
        return to;
    }
}
