package shardproof.worker.custody;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import shardproof.scan.RowList;
import shardproof.task.ListIndex;
import shardproof.worker.runtime.Buffers;

/** A hash set of list entries outside the heap. Past a task's share of memory, it lies in a mapped file on the worker's disk. */
final class EntryTable implements AutoCloseable {
    private final Buffers.Lender lender;
    private final Buffers.Buffer buffer;
    private final long slots;

    EntryTable(Buffers buffers, long mostEntries) throws IOException {
        slots = mostEntries + mostEntries / 2 + 1;
        lender = buffers.new Lender();
        buffer = lender.take(slots * ListIndex.Piece.ENTRY_BYTES);
        buffer.bytes().fill((byte) 0);
    }

    /** Each {@code set} is a number of the caller's choice, and has entries of its own. */
    void add(int set, RowList.Entry entry) {
        long slot = slotOf(set, entry);
        buffer.bytes().setAtIndex(ValueLayout.JAVA_LONG, 2 * slot, entry.high());
        buffer.bytes().setAtIndex(ValueLayout.JAVA_LONG, 2 * slot + 1, entry.low() + set);
    }

    boolean has(int set, RowList.Entry entry) {
        return !holds(slotOf(set, entry), 0, 0);
    }

    @Override
    public void close() {
        buffer.close();
        lender.close();
    }

    /** That of the entry, or the free one that it would get. Slots rise with the entries, so a sorted piece is written in one sweep. */
    private long slotOf(int set, RowList.Entry entry) {
        long slot = Math.unsignedMultiplyHigh(entry.high(), slots);
        while (!holds(slot, entry.high(), entry.low() + set) && !holds(slot, 0, 0)) {
            slot = (slot + 1) % slots;
        }
        return slot;
    }

    private boolean holds(long slot, long high, long low) {
        return buffer.bytes().getAtIndex(ValueLayout.JAVA_LONG, 2 * slot) == high
                && buffer.bytes().getAtIndex(ValueLayout.JAVA_LONG, 2 * slot + 1) == low;
    }
}
