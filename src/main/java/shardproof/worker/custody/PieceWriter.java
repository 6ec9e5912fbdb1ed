package shardproof.worker.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import shardproof.scan.Eraser;
import shardproof.scan.RowList;
import shardproof.task.ListIndex;
import shardproof.workstore.EvidenceStore;

/** Stores the entries of one section of a list, a bounded piece at a time. */
final class PieceWriter {
    private static final int MOST_ENTRIES = 1 << 18;
    private static final int MOST_TENANTS = 256;

    /** What an entry takes on the heap, with its stored form. */
    private static final int HELD_BYTES = 56;

    private final EvidenceStore evidence;
    private final long mostEntries;
    private final List<ListIndex.Piece> pieces = new ArrayList<>();
    private final List<RowList.Entry> entries = new ArrayList<>();
    private final Map<Integer, Long> rows = new TreeMap<>();
    private final Set<Integer> tenants = new TreeSet<>();

    PieceWriter(EvidenceStore evidence, long budgetBytes) {
        this.evidence = evidence;
        mostEntries = Math.min(MOST_ENTRIES, budgetBytes / 2 / HELD_BYTES);
    }

    /** Throws {@link UncheckedIOException}, like {@link #finish}. */
    void add(Eraser.Listed row, int shard) {
        entries.addAll(row.entries());
        rows.merge(shard, row.changes() ? 1L : 0L, Long::sum);
        if (tenants.size() <= MOST_TENANTS) {
            tenants.add(row.mark());
        }
        if (entries.size() >= mostEntries) {
            flush();
        }
    }

    List<ListIndex.Piece> finish() {
        if (!entries.isEmpty()) {
            flush();
        }
        return List.copyOf(pieces);
    }

    private void flush() {
        Collections.sort(entries);
        ByteBuffer out = ByteBuffer.allocate(entries.size() * ListIndex.Piece.ENTRY_BYTES);
        entries.forEach(entry -> out.putLong(entry.high()).putLong(entry.low()));
        try {
            pieces.add(new ListIndex.Piece(
                    evidence.put(out.array()), entries.size(), rows, tenants.size() > MOST_TENANTS ? null : tenants));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        entries.clear();
        rows.clear();
        tenants.clear();
    }
}
