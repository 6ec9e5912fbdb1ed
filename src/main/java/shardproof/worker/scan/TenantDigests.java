package shardproof.worker.scan;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import shardproof.job.Job;
import shardproof.job.ShardScheme;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Tally;
import shardproof.scan.RowBatch;
import shardproof.task.TenantSums;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/** One task's sums by shard and tenant. Once they are too many, it gives up on the shard that has the most. */
public final class TenantDigests {
    /** Without shards, each row may be a tenant of its own, and a tally would be a copy of all keys. */
    private static final int MOST_WITHOUT_SHARDS = 50_000;

    private final int keyColumn;
    private final int mostTenants;
    private final SortedMap<Integer, Tally> byShard = new TreeMap<>();
    private final Set<Integer> crowded = new TreeSet<>();
    private int tenants;

    public TenantDigests(Job table) {
        keyColumn = table.key().indexOf(table.shardColumn());
        mostTenants = mostTenants(table);
    }

    /** A shard with more gets no tally. */
    public static int mostTenants(Job table) {
        return table.shardScheme().equals(ShardScheme.SINGLE) ? MOST_WITHOUT_SHARDS : Tally.MAX_TENANTS;
    }

    public void add(RowBatch batch, boolean subtract) {
        add(batch, subtract, new byte[0]);
    }

    /** Appends the {@code mark} to each tenant. */
    public void add(RowBatch batch, boolean subtract, byte[] mark) {
        for (int first = 0, end; first < batch.size(); first = end) {
            end = batch.endOfRun(keyColumn, first);
            Digest rows = Tally.digestOf(batch, first, end);
            if (!crowded.contains(batch.ruleShard(first))) {
                add(
                        batch.ruleShard(first),
                        Bytes.concat(Tally.tenantIn(batch.key(first), keyColumn), mark),
                        subtract ? Digest.EMPTY.minus(rows) : rows);
            }
        }
    }

    public TenantSums store(Scratch scratch) throws IOException {
        return store(byShard, crowded, scratch);
    }

    /** Stores each shard's block as {@link Tally#seal} makes it. */
    public TenantSums storeSealed(Scratch scratch, byte[] hashKey) throws IOException {
        return store(byShard, crowded, scratch, tally -> tally.seal(hashKey));
    }

    public static TenantSums store(SortedMap<Integer, Tally> byShard, Set<Integer> crowded, Scratch scratch)
            throws IOException {
        return store(byShard, crowded, scratch, Tally::bytes);
    }

    private static TenantSums store(
            SortedMap<Integer, Tally> byShard, Set<Integer> crowded, Scratch scratch, Function<Tally, byte[]> form)
            throws IOException {
        List<Block> blocks = new ArrayList<>();
        byShard.forEach((shard, tally) -> blocks.add(new Block(shard, ByteBuffer.wrap(form.apply(tally)))));
        return new TenantSums(blocks.isEmpty() ? List.of() : List.of(scratch.put(blocks)), crowded);
    }

    private void add(int shard, byte[] tenant, Digest rows) {
        Tally tally = byShard.computeIfAbsent(shard, _ -> new Tally());
        tenants -= tally.tenants();
        tally.add(tenant, rows);
        tenants += tally.tenants();
        if (tenants > mostTenants) {
            Map.Entry<Integer, Tally> most = Collections.max(
                    byShard.entrySet(),
                    Comparator.comparingInt(each -> each.getValue().tenants()));
            tenants -= most.getValue().tenants();
            crowded.add(most.getKey());
            byShard.remove(most.getKey());
        }
    }
}
