package shardproof.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Block;
import shardproof.workstore.Draft;

/**
 * Deals each of some {@link KeyPartitions} into bins, and gives each bin to a {@link RepeatSearch} and to a {@link KeyLocator}.
 * A row gets its top bits back from its bin. So a row in the wrong bin, where it would miss its repeat, changes the search's sum.
 */
final class KeyBins {
    /** A bin has up to so many rows on average. It then fits the first cache, and one key in eight has a false lead. */
    private static final int BIN_ROWS = 1 << 13;

    private static final long LOCATOR_BYTES = 256 << 20;
    private static final ByteBuffer NO_BLOCK = ByteBuffer.allocate(0);

    final RepeatSearch search;
    final List<KeyLocator> locators = new ArrayList<>();

    private final KeyPartitions partitions;
    private final int bits;
    private final @Nullable Draft locator;

    /** As many of a partition's bins as fit the memory. */
    private final long[][] bins;

    private final int[] sizes;

    /** The bins that were too full, and so have forgotten their rows' runs. */
    private final BitSet overflowed = new BitSet();

    /** The top bits of the first of {@link #bins}. */
    private int firstBin;

    private int firstBinOfLocator;

    /** The locator's block for the bin that is being searched. */
    private ByteBuffer block = NO_BLOCK;

    /**
     * Makes locators only if it has a draft for them.
     *
     * @param onRepeat is told each copy of a fingerprint but one, with its bin's block
     */
    KeyBins(
            KeyPartitions partitions,
            long shardRows,
            long budgetBytes,
            @Nullable Draft locator,
            ObjLongConsumer<ByteBuffer> onRepeat) {
        this.partitions = partitions;
        this.locator = locator;
        bits = bitsFor(shardRows);
        int rows = Math.toIntExact(shardRows >> bits);
        int room = rows + rows / 16 + 256;
        int count = Math.clamp(Long.highestOneBit(budgetBytes / Long.BYTES / room), 1, 1 << (bits - partitions.bits));
        bins = new long[count][room];
        sizes = new int[count];
        search = new RepeatSearch(repeat -> onRepeat.accept(block, repeat));
        firstBinOfLocator = firstBinOf(partitions.first);
    }

    /** How many top bits choose a bin. */
    static int bitsFor(long shardRows) {
        return Math.clamp(Long.SIZE - Long.numberOfLeadingZeros(shardRows / BIN_ROWS), Byte.SIZE, KeyLocator.MOST_BITS);
    }

    /** No locator has more blocks than this, unless its bins are far too empty. */
    static int mostLocatorBlocks() {
        return (int) (LOCATOR_BYTES / BIN_ROWS) + 1;
    }

    void searchAll() throws IOException {
        for (int partition = partitions.first; partition < partitions.end; partition++) {
            for (firstBin = firstBinOf(partition); firstBin < firstBinOf(partition + 1); firstBin += bins.length) {
                partitions.forEach(partition, this::deal);
                for (int bin = 0; bin < bins.length; bin++) {
                    finish(bin);
                }
            }
        }
    }

    private int firstBinOf(int partition) {
        return partition << (bits - partitions.bits);
    }

    private void deal(long[] rows, int size) {
        int shift = Long.SIZE - bits;
        int withinPartition = firstBinOf(1) - 1;
        int first = firstBin & withinPartition;
        for (int row = 0; row < size; row++) {
            int bin = ((int) (rows[row] >>> shift) & withinPartition) - first;
            if (bin >= 0 && bin < sizes.length) {
                long[] into = bins[bin];
                int at = sizes[bin]++;
                into[at] = rows[row];
                if (at + 1 == into.length) {
                    makeRoom(bin);
                }
            }
        }
    }

    /** One key may have billions of rows. */
    private void makeRoom(int bin) {
        overflowed.set(bin);
        restoreTopBits(bin);
        sizes[bin] = search.removeRepeats(bins[bin], sizes[bin]);
        bins[bin] = Arrays.copyOf(bins[bin], Math.max(bins[bin].length, 2 * sizes[bin]));
    }

    private void finish(int bin) throws IOException {
        if (locator != null) {
            block = overflowed.get(bin) ? NO_BLOCK : KeyLocator.encode(bins[bin], sizes[bin], bits, partitions);
            addToLocator(locator, firstBin + bin);
        }
        restoreTopBits(bin);
        search.finish(bins[bin], sizes[bin]);
        sizes[bin] = 0;
        overflowed.clear(bin);
        block = NO_BLOCK;
    }

    private void addToLocator(Draft draft, int id) throws IOException {
        draft.add(new Block(id, block));
        if (draft.bytes() >= LOCATOR_BYTES || id + 1 == firstBinOf(partitions.end)) {
            locators.add(new KeyLocator(draft.store(), bits, firstBinOfLocator, id));
            firstBinOfLocator = id + 1;
        }
    }

    private void restoreTopBits(int bin) {
        long[] rows = bins[bin];
        long top = (long) (firstBin + bin) << (Long.SIZE - bits);
        long rest = -1L >>> bits;
        for (int row = 0, size = sizes[bin]; row < size; row++) {
            rows[row] = top | (rows[row] & rest);
        }
    }
}
