package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Stores the cells whose rows are all to be read again, as a block of 512 bytes at most for each shard that has any. */
public final class CellSets {
    private CellSets() {}

    public static Ref store(BitSet cells, Scratch scratch) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (int first = 0; first < cells.length(); first += BUCKETS) {
            BitSet buckets = cells.get(first, first + BUCKETS);
            if (!buckets.isEmpty()) {
                blocks.add(new Block(first / BUCKETS, ByteBuffer.wrap(buckets.toByteArray())));
            }
        }
        return scratch.put(blocks);
    }

    public static BitSet read(Scratch scratch, Ref stored) throws IOException {
        BitSet cells = new BitSet();
        for (Block shard : scratch.load(stored).read(0, Integer.MAX_VALUE)) {
            BitSet.valueOf(shard.content()).stream().forEach(bucket -> cells.set(shard.id() * BUCKETS + bucket));
        }
        return cells;
    }
}
