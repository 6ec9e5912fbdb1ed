package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowBatch;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * Builds {@link DifferenceTable}s of full size from the unequal buckets' rows, where the first read's tables were too small,
 * are stale or have failed by chance. That costs far less than joining those rows. The keys' bits are reversed, so that two
 * keys which shared all their cells do not share them again.
 */
public final class SecondTables {
    /** What a row takes at most until its table is full, and what a full one takes for each of its first stratum's cells. */
    private static final int ROW_BYTES = 48;

    private static final int CELL_BYTES = 400;

    private final Scratch scratch;
    private final Wanted wanted;
    private final int bits;
    private final long budgetBytes;
    private final Map<Integer, DifferenceTable> tables = new TreeMap<>();
    private final List<RunWriter.Run> runs = new ArrayList<>();
    private long rows;

    public SecondTables(Scratch scratch, Wanted wanted, int cap, long budgetBytes) {
        this.scratch = scratch;
        this.wanted = wanted;
        this.budgetBytes = budgetBytes;
        bits = DifferenceTable.bitsFor(cap + 1);
    }

    /** The keys that the stored tables name, with those of {@code leads}; or null if they name too few. */
    public static @Nullable Leads decode(Scratch scratch, List<Join.Input> inputs, Leads leads, int cap)
            throws IOException {
        DifferenceTable sum = new DifferenceTable(DifferenceTable.bitsFor(cap + 1));
        scratch.readAhead()
                .forEach(
                        inputs,
                        _ -> 0,
                        input -> input.open(scratch).read(leads.shard()),
                        (input, stored) -> sum.add(stored, input.side() == Side.SOURCE ? 1 : -1));
        DifferenceTable.Difference difference = sum.decode();
        Set<Long> keys = new LinkedHashSet<>();
        difference.enoughFor(cap).forEach(key -> keys.add(DifferenceTable.shortFingerprint(Long.reverse(key))));
        if (!difference.complete() && keys.size() <= cap) {
            return null;
        }
        keys.addAll(leads.keys());
        return leads.naming(List.copyOf(keys));
    }

    /** Takes a batch that {@link Wanted} has filtered. Throws {@link UncheckedIOException} if a write fails. */
    public void add(RowBatch batch) {
        if (!batch.hasContent()) {
            return;
        }
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        long[] fingerprints = batch.keyFingerprints();
        for (int row = 0; row < batch.size(); ) {
            int shard = cells[row] / BUCKETS;
            DifferenceTable table =
                    wanted.wantsTableOf(shard) ? tables.computeIfAbsent(shard, _ -> new DifferenceTable(bits)) : null;
            for (; row < batch.size() && cells[row] / BUCKETS == shard; row++) {
                if (table != null && wanted.wantsBucket(cells[row])) {
                    table.add(Long.reverse(DifferenceTable.shortFingerprint(fingerprints[row])), hashes[2 * row]);
                    rows++;
                }
            }
        }
        if (Math.min(rows * ROW_BYTES, (long) tables.size() * CELL_BYTES * (3 << bits)) > budgetBytes) {
            store();
        }
    }

    /** Stores what is held, and returns every run. A run has one block a shard, whose id is the shard. */
    public List<RunWriter.Run> finish() {
        if (!tables.isEmpty()) {
            store();
        }
        return List.copyOf(runs);
    }

    private void store() {
        List<Block> blocks = new ArrayList<>();
        Map<Integer, Integer> bytes = new TreeMap<>();
        tables.forEach((shard, table) -> {
            Packer out = new Packer();
            table.write(bits, out);
            blocks.add(new Block(shard, out.content()));
            bytes.put(shard, out.size());
        });
        tables.clear();
        rows = 0;
        try {
            runs.add(new RunWriter.Run(scratch.put(blocks), bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
