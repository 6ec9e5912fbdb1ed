package shardproof.reconcile;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * A share of a shard's keys, by the top 16 bits of their fingerprints: the positions from {@code first} to {@code
 * last}. Fingerprints are spread evenly whatever the keys, so equal slices hold about equally many distinct keys.
 */
public record Slice(int first, int last) {
    static final int BITS = 16;
    public static final Slice ALL = new Slice(0, (1 << BITS) - 1);

    static int position(long fingerprint) {
        return (int) (fingerprint >>> (Long.SIZE - BITS));
    }

    /** The id of the block that starts at {@code position}. */
    static int blockId(int shard, int position) {
        return shard << BITS | position;
    }

    boolean holds(long fingerprint) {
        int position = position(fingerprint);
        return position >= first && position <= last;
    }

    /** This slice's part of something that is spread over all positions. */
    long share(long total) {
        return Math.ceilDiv(total * width(), ALL.width());
    }

    /** Halves this slice until each part's share of {@code total} is at most {@code limit}, or one position is left. */
    public List<Slice> split(long total, long limit) {
        if (first == last || share(total) <= limit) {
            return List.of(this);
        }
        int middle = first + width() / 2;
        return List.of(new Slice(first, middle - 1), new Slice(middle, last)).stream()
                .flatMap(half -> half.split(total, limit).stream())
                .toList();
    }

    /**
     * Whether working through this slice of the runs where they lie would take too many requests, or too much memory for
     * their indexes. A table of all slices would take {@code tableBytes}.
     */
    boolean tooScattered(Scratch scratch, List<Ref> runs, long tableBytes, long budgetBytes) {
        boolean manyRequests = scratch.isRemote() && share(tableBytes) > 2 * budgetBytes;
        return manyRequests || runs.stream().mapToLong(Ref::indexBytes).sum() > budgetBytes / 4;
    }

    /** Hands over, with its run's number, each block that may hold records of this slice. Blocks may hold others too. */
    void read(Scratch scratch, List<Scratch.Index> runs, int shard, BlockSink sink) throws IOException {
        scratch.readAhead()
                .forEach(
                        IntStream.range(0, runs.size()).boxed().toList(),
                        run -> bytes(runs.get(run), shard),
                        run -> read(runs.get(run), shard),
                        (run, blocks) -> blocks.forEach(sink.forRun(run)));
    }

    List<Block> read(Scratch.Index run, int shard) throws IOException {
        return run.read(firstBlock(run, shard), blockId(shard, last));
    }

    /** Of the blocks that {@link #read} gives. */
    long bytes(Scratch.Index run, int shard) {
        return run.bytes(firstBlock(run, shard), blockId(shard, last));
    }

    /** Those of a run's blocks, as read for a wider slice, that may hold records of this one. */
    List<Block> among(List<Block> blocks, int shard) {
        List<Integer> ids = Lists.transform(blocks, Block::id);
        int from = Collections.binarySearch(ids, blockId(shard, first));
        int to = Collections.binarySearch(ids, blockId(shard, last));
        return blocks.subList(from >= 0 ? from : Math.max(0, -from - 2), to >= 0 ? to + 1 : -to - 1);
    }

    private int firstBlock(Scratch.Index run, int shard) {
        return run.floor(blockId(shard, 0), blockId(shard, first));
    }

    interface BlockSink {
        Consumer<Block> forRun(int run);
    }

    private int width() {
        return last - first + 1;
    }
}
