package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowBatch;
import shardproof.workstore.Block;
import shardproof.workstore.Draft;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Writes the index that tells which row groups may hold a key. It never misses one. An index is stored in runs of
 * bounded size, whose blocks are sequences of segments: the fingerprints of some rows of one row group.
 */
public abstract sealed class KeyIndex permits SourceIndex, ArchiveIndex {
    /** In place of a shard, for rows that belong to several. */
    static final int MIXED = -1;

    static final int MOST_SEGMENT_ROWS = 1 << 17;

    /** A run that is smaller is copied into the next, so that a chunk which keeps growing has few runs. */
    private static final int SMALL_RUN_BYTES = 1 << 20;

    /** A check of keys holds a sixteenth of each of a few runs at a time, so a run may outgrow the memory of its writer. */
    private static final int MOST_FILLS = 8;

    /** More runs than this are rewritten when a file goes, so that repeated repairs leave little behind. */
    private static final int MOST_STALE_RUNS = 4;

    /** For a reader of whole runs that has no budget to spare. */
    static final int PIECE_BYTES = 8 << 20;

    /** A request costs about as much as reading this many bytes more. */
    static final int REQUEST_BYTES = 256 << 10;

    private final Scratch scratch;
    private final long limitBytes;
    private final List<Ref> runs = new ArrayList<>();
    private final Map<Integer, Pending> pendingByThread = new TreeMap<>();
    private long heldBytes;
    private @Nullable Draft draft;

    /** A row group, by the serial number of its file. */
    public record Place(int serial, int rowGroup) {}

    /** Rows of one row group that are not yet encoded. */
    private static final class Pending {
        long[] fingerprints = new long[0];
        int size;
        Place place = new Place(0, 0);
        int shard;
    }

    /** Holds about {@code budgetBytes} at most, the copy that is made when a run is stored included. */
    KeyIndex(Scratch scratch, long budgetBytes) {
        this.scratch = scratch;
        limitBytes = budgetBytes * 2 / 5;
    }

    /** Lets runs outgrow the memory, since each costs every check of keys a request. */
    public final void gatherIn(Draft large) {
        draft = large;
    }

    /** Adds rows that one of the threads which share a file has read. */
    public final void add(int thread, int serial, RowBatch batch) {
        Pending pending = pendingByThread.computeIfAbsent(thread, _ -> new Pending());
        Place place = new Place(serial, batch.rowGroup());
        int[] cells = batch.cells();
        int size = batch.size();
        if (!place.equals(pending.place) || pending.size + size > MOST_SEGMENT_ROWS) {
            encode(pending);
        }
        if (pending.size == 0) {
            pending.place = place;
            pending.shard = cells[0] / BUCKETS;
        }
        int differing = 0;
        for (int row = 0; row < size; row++) {
            differing |= cells[row] ^ (pending.shard * BUCKETS);
        }
        pending.shard = differing >= 0 && differing < BUCKETS ? pending.shard : MIXED;
        if (pending.size + size > pending.fingerprints.length) {
            pending.fingerprints =
                    Arrays.copyOf(pending.fingerprints, Math.min(2 * (pending.size + size), MOST_SEGMENT_ROWS));
        }
        System.arraycopy(batch.keyFingerprints(), 0, pending.fingerprints, pending.size, size);
        pending.size += size;
    }

    /** Takes over an earlier scan's runs, for the files with the {@code kept} serial numbers. The {@code removed} ones had rows too. */
    public final void inherit(List<Ref> earlier, Set<Integer> kept, Set<Integer> removed) throws IOException {
        // A filter may go on naming files that are gone, if no new file gets their numbers.
        boolean mayStay = removed.isEmpty()
                || (this instanceof ArchiveIndex
                        && earlier.size() <= MOST_STALE_RUNS
                        && Collections.max(removed) < Collections.max(kept));
        for (Ref ref : earlier) {
            Scratch.Index run = scratch.open(ref);
            if (mayStay && run.bytes(MIXED, Integer.MAX_VALUE) >= SMALL_RUN_BYTES) {
                runs.add(ref);
                continue;
            }
            run.forEach(_ -> true, 0, PIECE_BYTES, block -> {
                for (Segment segment = new Segment(block.content()); segment.next(); ) {
                    if (kept.contains(segment.serial)) {
                        begin(segment.group, segment.place(), segment.payload.remaining())
                                .put(segment.payload);
                    }
                }
                storeIfFull();
            });
        }
    }

    /** Stores what is held, and returns every run. Throws {@link UncheckedIOException}, as a full run does. */
    public final List<Ref> finish() {
        pendingByThread.values().forEach(this::encode);
        store(true);
        return List.copyOf(runs);
    }

    /** Writes segments for the first {@code size} fingerprints, each through {@link #begin}. */
    abstract void encode(Place place, int shard, long[] fingerprints, int size);

    /** Where the segments of a group are gathered. */
    abstract Packer segmentsOf(int group);

    /** Gives up the gathered segments, which take so many bytes. */
    abstract List<Block> takeBlocks(long bytes);

    /** Starts a segment, and returns the buffer into which the caller must put exactly its payload. */
    final ByteBuffer begin(int group, Place place, int payloadBytes) {
        Packer out = segmentsOf(group);
        int start = out.size();
        out.count(group - MIXED).count(place.serial()).count(place.rowGroup()).count(payloadBytes);
        heldBytes += out.size() - start + payloadBytes;
        // A whole word may be written at the payload's end.
        return out.room(payloadBytes + Long.BYTES);
    }

    final void storeIfFull() {
        if (heldBytes >= limitBytes) {
            store(false);
        }
    }

    private void encode(Pending pending) {
        if (pending.size > 0) {
            encode(pending.place, pending.shard, pending.fingerprints, pending.size);
            pending.size = 0;
            storeIfFull();
        }
    }

    private void store(boolean last) {
        Draft large = draft != null && (!last || draft.bytes() > 0) ? draft : null;
        // All fills of a run must cut their blocks alike.
        List<Block> blocks = heldBytes == 0 ? List.of() : takeBlocks(large != null ? limitBytes : heldBytes);
        heldBytes = 0;
        try {
            if (large != null) {
                for (Block block : blocks) {
                    large.add(block);
                }
                if (last || large.bytes() >= MOST_FILLS * limitBytes) {
                    runs.add(large.store());
                }
            } else if (!blocks.isEmpty()) {
                runs.add(scratch.put(blocks));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Steps through the segments of a block. */
    static final class Segment {
        private final ByteBuffer rest;
        int group;
        int serial;
        int rowGroup;
        ByteBuffer payload;

        Segment(ByteBuffer block) {
            rest = block.duplicate();
            payload = rest;
        }

        boolean next() {
            if (!rest.hasRemaining()) {
                return false;
            }
            group = Packer.readInt(rest) + MIXED;
            serial = Packer.readInt(rest);
            rowGroup = Packer.readInt(rest);
            payload = Packer.readSized(rest);
            return true;
        }

        Place place() {
            return new Place(serial, rowGroup);
        }
    }
}
