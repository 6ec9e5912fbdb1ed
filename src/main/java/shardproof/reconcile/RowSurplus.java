package shardproof.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * Counts by how many copies of each row the source exceeds the archive. One key may have billions of different rows, so what
 * outgrows the budget is spilled, and added up again in slices of the rows' hashes.
 */
final class RowSurplus {
    private static final int HASH = 0;

    /** The key's number plus one, so that zero marks a free slot. */
    private static final int KEY = 1;

    private static final int COPIES = 2;
    private static final int STRIDE = 3;
    private static final int FIRST_SLOTS = 32;

    /** What a row takes at most while the table grows. */
    private static final int ROW_BYTES = 6 * STRIDE * Long.BYTES;

    private final Scratch spill;
    private final long budgetBytes;
    private final long mostRows;
    private long[] slots = new long[FIRST_SLOTS * STRIDE];
    private int rows;
    private @Nullable RunWriter writer;
    private long spilledRows;

    /** Takes a row that the sides have unequally often. {@code copies} is negative if the archive has more. */
    interface Sink {
        void accept(int key, long copies);
    }

    RowSurplus(Scratch spill, long budgetBytes) {
        this.spill = spill;
        this.budgetBytes = budgetBytes;
        mostRows = Math.clamp(budgetBytes / 2 / ROW_BYTES, FIRST_SLOTS, 1 << 24);
    }

    /** Throws {@link java.io.UncheckedIOException} if a spill fails. */
    void add(int key, long hash, long copies) {
        put(key, hash, copies);
        if (rows >= mostRows) {
            writer = writer != null ? writer : new RunWriter(spill, budgetBytes / 2);
            spillTo(writer);
        }
    }

    /** Hands over what has been added, and forgets it. */
    void drain(Sink sink) throws IOException {
        if (writer == null) {
            take(sink);
            return;
        }
        spillTo(writer);
        List<Scratch.Index> runs = new ArrayList<>();
        for (RunWriter.Run run : writer.finish()) {
            runs.add(spill.open(run.ref()));
        }
        for (Slice part : Slice.ALL.split(spilledRows, mostRows)) {
            part.read(spill, runs, 0, _ -> block -> putAll(block, part));
            take(sink);
        }
        writer = null;
        spilledRows = 0;
    }

    private void put(int key, long hash, long copies) {
        if (2 * (rows + 1) * STRIDE > slots.length) {
            grow();
        }
        int mask = slots.length / STRIDE - 1;
        int slot = (int) hash & mask;
        while (slots[slot * STRIDE + KEY] != 0
                && (slots[slot * STRIDE + HASH] != hash || slots[slot * STRIDE + KEY] != key + 1L)) {
            slot = (slot + 1) & mask;
        }
        int at = slot * STRIDE;
        rows += slots[at + KEY] == 0 ? 1 : 0;
        slots[at + HASH] = hash;
        slots[at + KEY] = key + 1L;
        slots[at + COPIES] += copies;
    }

    private void putAll(Block block, Slice part) {
        for (ByteBuffer records = block.content().duplicate(); records.hasRemaining(); ) {
            long hash = records.getLong();
            int key = records.getInt();
            long copies = records.getLong();
            if (part.holds(hash)) {
                put(key, hash, copies);
            }
        }
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        rows = 0;
        for (int at = 0; at < old.length; at += STRIDE) {
            if (old[at + KEY] != 0) {
                put((int) old[at + KEY] - 1, old[at + HASH], old[at + COPIES]);
            }
        }
    }

    private void spillTo(RunWriter out) {
        for (int at = 0; at < slots.length; at += STRIDE) {
            if (slots[at + COPIES] != 0) {
                out.append(0, slots[at + HASH], Integer.BYTES + Long.BYTES)
                        .putInt((int) slots[at + KEY] - 1)
                        .putLong(slots[at + COPIES]);
                spilledRows++;
            }
        }
        clear();
    }

    private void take(Sink sink) {
        for (int at = 0; at < slots.length; at += STRIDE) {
            if (slots[at + COPIES] != 0) {
                sink.accept((int) slots[at + KEY] - 1, slots[at + COPIES]);
            }
        }
        clear();
    }

    /** A table that one large key has grown would slow down each of the many small parts after it. */
    private void clear() {
        if (slots.length > 16L * STRIDE * Math.max(rows, FIRST_SLOTS)) {
            slots = new long[FIRST_SLOTS * STRIDE];
        }
        Arrays.fill(slots, 0);
        rows = 0;
    }
}
