package shardproof.format.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import shardproof.format.FileFault;
import shardproof.format.MemoryBudget;
import shardproof.format.codec.Codecs;
import shardproof.row.ColumnVector;

/**
 * The memory of one reader whose size a file dictates. It is charged to a {@link MemoryBudget} before it is taken. Large
 * arrays are kept for the next row group, since the JVM clears every new one.
 */
final class Memory implements AutoCloseable {
    static final byte[] EMPTY = new byte[ColumnVector.SLACK_BYTES];

    /** What follows a buffer's content, for decompressors to work in and for loads of whole vectors. */
    private static final int SLACK_BYTES = Math.max(Codecs.SLACK_BYTES, ColumnVector.SLACK_BYTES);

    /** Up to this size a buffer keeps its array and is not counted, so that tiny files never meet the budget's lock. */
    static final int SMALL_BYTES = 8 << 10;

    /** An array serves a request of down to this fraction of its size. */
    private static final int MOST_WASTE = 4;

    private static final int ARRAY_HEADER_BYTES = 32;

    private final MemoryBudget budget;
    private final MemoryBudget.Account account;

    /** G1, the default collector, gives whole regions to an array of half a region or more. */
    private final long regionBytes;

    private final List<Share> counted = new ArrayList<>();
    private final NavigableMap<Integer, List<byte[]>> spare = new TreeMap<>();
    private long spareBytes;
    private long usedBytes;
    private long requestedBytes;
    private long expectedBytes;

    /** What the account holds, or 0 before the row group's first large request. */
    private long grantedBytes;

    Memory(MemoryBudget budget) {
        this.budget = budget;
        account = budget.new Account(this::dropSpare);
        regionBytes = Math.clamp(Long.highestOneBit(budget.heapBytes / 1024), 1 << 20, 32 << 20);
    }

    /** An array outside the budget, with slack, for a footer or a page's header. */
    static byte[] allocate(int length) throws FileFault {
        try {
            return new byte[length + ColumnVector.SLACK_BYTES];
        } catch (OutOfMemoryError e) {
            throw MemoryBudget.heapTooSmall(length, Runtime.getRuntime().maxMemory());
        }
    }

    /** Announces a buffer that the coming row group will need, so that the reader can wait for all of them at once. */
    void expect(int length) {
        expectedBytes += length > SMALL_BYTES ? footprint(arrayLength(length)) : 0;
    }

    /** Ends a row group: every buffer's content is void. */
    void release() {
        counted.forEach(Share::reset);
        counted.clear();
        if (grantedBytes > 0) {
            account.leave(spareBytes);
        }
        grantedBytes = 0;
        expectedBytes = 0;
    }

    @Override
    public void close() {
        release();
        account.close();
    }

    /** Memory that lies elsewhere, and whose size changes. */
    class Share {
        private long requested;
        private long used;
        private boolean listed;

        /** Counts {@code bytes}, unless they are few. */
        final void resize(long bytes) throws FileFault {
            if (bytes > SMALL_BYTES && bytes > used) {
                request(bytes);
                use(bytes);
            }
        }

        /** For a listener to a buffer's growth, whose owner catches {@link NoRoom}. */
        final void beforeGrowth(long bytes) {
            try {
                resize(bytes);
            } catch (FileFault fault) {
                throw new NoRoom(fault);
            }
        }

        final void request(long bytes) throws FileFault {
            Limits.check(
                    "a row's set of pages and dictionaries", requestedBytes - requested + bytes, Limits.OPEN_BYTES);
            requestedBytes += bytes - requested;
            requested = bytes;
            if (!listed) {
                listed = true;
                counted.add(this);
            }
            if (grantedBytes == 0) {
                grantedBytes = account.enter(Math.clamp(expectedBytes, 1, budget.readerLimitBytes()));
            }
        }

        final void use(long bytes) throws FileFault {
            long total = usedBytes - used + bytes;
            if (total > budget.readerLimitBytes()) {
                throw MemoryBudget.heapTooSmall(total, budget.heapBytes);
            }
            if (total + spareBytes > grantedBytes) {
                if (total + spareBytes > budget.readerLimitBytes() || !account.tryGrow(total + spareBytes)) {
                    dropSpare();
                    if (total > grantedBytes) {
                        account.grow(total);
                    }
                }
                grantedBytes = Math.max(grantedBytes, total + spareBytes);
            }
            usedBytes = total;
            used = bytes;
        }

        final void stopUsing() {
            usedBytes -= used;
            used = 0;
        }

        void reset() {
            stopUsing();
            requestedBytes -= requested;
            requested = 0;
            listed = false;
        }
    }

    /** The values that a conversion has copied. They are counted as they grow, since parsed text can take many times its size. */
    final class Copies extends Share {
        void convert(Conversion conversion, StoredValues values, int rows, ColumnVector out) throws FileFault {
            out.beforeGrowth(bytes -> beforeGrowth(2L * bytes));
            try {
                conversion.convert(values, rows, out);
            } catch (NoRoom e) {
                throw e.fault;
            } finally {
                out.beforeGrowth(null);
            }
            resize(2L * out.copiedBytes());
        }
    }

    static final class NoRoom extends RuntimeException {
        final transient FileFault fault;

        NoRoom(FileFault fault) {
            this.fault = fault;
        }
    }

    /** An array that is used again and again. */
    final class Buffer extends Share {
        private byte[] small = EMPTY;
        private byte[] large = EMPTY;

        /** Room for {@code length} bytes and {@link #SLACK_BYTES} more, with any content. */
        byte[] take(int length) throws FileFault {
            int needed = length + SLACK_BYTES;
            if (length <= SMALL_BYTES) {
                giveBack();
                if (needed > small.length) {
                    small = new byte[Math.min(2 * needed, SMALL_BYTES + SLACK_BYTES)];
                }
                return small;
            }
            request(length);
            if (needed > large.length || large.length / MOST_WASTE > needed) {
                giveBack();
                large = largeArray(length);
            }
            return large;
        }

        private byte[] largeArray(int length) throws FileFault {
            Map.Entry<Integer, List<byte[]>> fit = spare.ceilingEntry(length + SLACK_BYTES);
            if (fit != null && fit.getKey() / MOST_WASTE <= length) {
                byte[] array = takeSpare(fit);
                use(footprint(array.length));
                return array;
            }
            // The new array takes the place of one that was a little too short, so that spares do not pile up.
            Map.Entry<Integer, List<byte[]>> shorter = spare.floorEntry(length);
            if (shorter != null && shorter.getKey() > length / MOST_WASTE) {
                takeSpare(shorter);
            }
            use(footprint(arrayLength(length)));
            return allocate(arrayLength(length) - ColumnVector.SLACK_BYTES);
        }

        private void giveBack() {
            if (large.length > SMALL_BYTES) {
                stopUsing();
                spare.computeIfAbsent(large.length, _ -> new ArrayList<>()).add(large);
                spareBytes += footprint(large.length);
                large = EMPTY;
            }
        }

        @Override
        void reset() {
            giveBack();
            super.reset();
        }
    }

    private byte[] takeSpare(Map.Entry<Integer, List<byte[]>> arrays) {
        if (arrays.getValue().size() == 1) {
            spare.remove(arrays.getKey());
        }
        spareBytes -= footprint(arrays.getKey());
        return arrays.getValue().removeLast();
    }

    private void dropSpare() {
        spare.clear();
        spareBytes = 0;
    }

    /** Rounds up by at most an eighth, so that pages of about one size share an array. */
    private static int arrayLength(int length) {
        int step = Integer.highestOneBit(length) / 8;
        return Math.ceilDiv(length + SLACK_BYTES + ARRAY_HEADER_BYTES, step) * step - ARRAY_HEADER_BYTES;
    }

    private long footprint(int arrayLength) {
        long bytes = (long) arrayLength + ARRAY_HEADER_BYTES;
        return bytes <= regionBytes / 2 ? bytes : Math.ceilDiv(bytes, regionBytes) * regionBytes;
    }
}
