package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * What a full {@link DigestTable} has no room for. It goes to the worker's own disk, in runs that have a block for each
 * range of shards, and is added up one range at a time.
 */
final class DigestOverflow {
    /** A range's table takes 10 MB at most. */
    static final int RANGE_SHARDS = 64;

    private final Scratch own;
    private final long runBytes;
    private final Packer[] ranges;
    private final List<Ref> runs = new ArrayList<>();
    private final List<Scratch.Index> opened = new ArrayList<>();
    private long heldBytes;
    private long rows;

    DigestOverflow(Scratch own, int shards, long runBytes) {
        this.own = own;
        this.runBytes = runBytes;
        ranges = new Packer[Math.ceilDiv(shards, RANGE_SHARDS)];
    }

    /** The counts are negative for rows that are taken out again. */
    void add(int cell, long count, long high, long low, long misplaced) {
        int range = cell / BUCKETS / RANGE_SHARDS;
        if (ranges[range] == null) {
            ranges[range] = new Packer();
        }
        Packer out = ranges[range];
        int before = out.size();
        out.count(cell).count(count).word(high).word(low).count(misplaced);
        rows += count;
        heldBytes += out.size() - before;
        if (heldBytes >= runBytes) {
            try {
                flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    long rows() {
        return rows;
    }

    boolean isEmpty() {
        return heldBytes == 0 && runs.isEmpty();
    }

    /** Adds everything of one range to a table that has room for it. */
    void addTo(DigestTable table, int range) throws IOException {
        flush();
        opened.addAll(own.open(runs.subList(opened.size(), runs.size())));
        own.forEach(opened, range, range, (_, blocks) -> {
            for (Block block : blocks) {
                for (ByteBuffer in = block.content(); in.hasRemaining(); ) {
                    table.add(
                            Packer.readInt(in), Packer.readCount(in), in.getLong(), in.getLong(), Packer.readCount(in));
                }
            }
        });
    }

    private void flush() throws IOException {
        if (heldBytes == 0) {
            return;
        }
        List<Block> blocks = new ArrayList<>();
        for (int range = 0; range < ranges.length; range++) {
            if (ranges[range] != null) {
                blocks.add(new Block(range, ranges[range].content()));
                ranges[range] = null;
            }
        }
        runs.add(own.put(blocks));
        heldBytes = 0;
    }
}
