package shardproof.scan;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.job.ShardRule;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;

/** Asks a shard rule for each row of a batch, and for each entry of a dictionary only once. */
final class Placement {
    private final ShardRule rule;
    private final Encoder encoder = new Encoder();
    private @Nullable Object dictionary;
    private int[] entryShards = new int[0];

    Placement(ShardRule rule) {
        this.rule = rule;
    }

    /** Writes each row's shard, or {@link ShardRule#UNPLACED}. No row is NULL. */
    void place(ColumnValues values, int[] shards) {
        if (values.dictionary() == null) {
            place(values.entries(), shards);
            return;
        }
        if (!values.dictionary().equals(dictionary)) {
            dictionary = values.dictionary();
            if (entryShards.length < values.entries().size()) {
                entryShards = new int[Math.max(values.entries().size(), BATCH_ROWS)];
            }
            place(values.entries(), entryShards);
        }
        if (values.isConstant()) {
            Arrays.fill(shards, 0, values.size(), entryShards[values.indexes()[0]]);
        } else {
            ColumnVector.gather(entryShards, values.indexes(), values.size(), shards);
        }
    }

    private void place(ColumnVector values, int[] shards) {
        if (rule instanceof ShardRule.Modulo modulo
                && values.type() == ColumnType.INT
                && values.longest() == Long.BYTES) {
            floorMod(values.firstWords(), values.size(), modulo.shardCount(), shards);
            return;
        }
        for (int row = 0; row < values.size(); row++) {
            if (row > 0 && values.same(row, values, row - 1)) {
                shards[row] = shards[row - 1];
            } else {
                encoder.clear();
                values.encode(row, encoder);
                shards[row] = rule.shardOf(encoder.array(), 0, encoder.size());
            }
        }
    }

    private static void floorMod(long[] numbers, int count, int modulus, int[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = Math.floorMod(numbers[i], modulus);
        }
    }
}
