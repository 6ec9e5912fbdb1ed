package shardproof.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * The rows of one shard that a second read is to fetch. Stored, it is a block whose id is the shard.
 *
 * @param keys short fingerprints, of which every row on both sides is wanted
 * @param uneven those of the keys that have more rows on one side, so that a join needs only their key columns
 * @param buckets of which every row is wanted
 * @param misplaced misplaced source keys, whose copies in other shards of the archive are wanted too
 * @param forTables whether the buckets' rows go to {@link SecondTables} and not to the join; the keys then wait for the
 *     read after this one
 */
public record Leads(
        int shard,
        List<Long> keys,
        List<Long> uneven,
        List<Integer> buckets,
        List<MisplacedKey> misplaced,
        boolean forTables) {
    public Leads(int shard, List<Long> keys, List<Integer> buckets, List<MisplacedKey> misplaced) {
        this(shard, keys, List.of(), buckets, misplaced, false);
    }

    /** About how many keys an object names, by its size. A key takes a byte for every seven bits. */
    public static long likelyKeys(Ref stored) {
        return stored.bytes() / Math.ceilDiv(DifferenceTable.KEY_BITS, 7);
    }

    /** The leads of all the shards in an object. */
    public static List<Leads> read(Scratch scratch, Ref stored) throws IOException {
        return scratch.load(stored).read(0, Integer.MAX_VALUE).stream()
                .map(Leads::of)
                .toList();
    }

    public Ref store(Scratch scratch) throws IOException {
        Packer out = new Packer();
        FileRecord.writeList(keys, out, out::count);
        FileRecord.writeList(uneven, out, out::count);
        FileRecord.writeList(buckets, out, bucket -> out.count(bucket));
        FileRecord.writeList(misplaced, out, key -> key.write(out));
        return scratch.put(List.of(new Block(shard, out.count(forTables ? 1 : 0).content())));
    }

    /** The same shard's leads for a join of these keys alone. */
    Leads naming(List<Long> others) {
        return new Leads(shard, others, List.of(), misplaced);
    }

    private static Leads of(Block block) {
        ByteBuffer in = block.content().duplicate();
        return new Leads(
                block.id(),
                FileRecord.readList(in, () -> Packer.readCount(in)),
                FileRecord.readList(in, () -> Packer.readCount(in)),
                FileRecord.readList(in, () -> Packer.readInt(in)),
                FileRecord.readList(in, () -> MisplacedKey.read(in)),
                Packer.readInt(in) == 1);
    }
}
