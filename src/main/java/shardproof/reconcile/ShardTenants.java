package shardproof.reconcile;

import java.nio.ByteBuffer;

/** Adds up one shard's tallies in their stored form, which takes a fifth of the memory. It drops them once they are too many. */
final class ShardTenants {
    /** About 55,000 tenants with numbers for names. */
    private static final int MOST_BYTES = 2 << 20;

    private static final int LEAST_ADDED_BYTES = 1 << 18;

    private Packer stored = new Packer();
    private int summedBytes;
    private int parts;

    void add(ByteBuffer tally) {
        if (tally.hasRemaining() && summedBytes <= MOST_BYTES) {
            stored.raw(tally);
            parts++;
            if (stored.size() > summedBytes + Math.max(LEAST_ADDED_BYTES, summedBytes / 2)) {
                sum();
            }
        }
    }

    /** As {@link Tally#bytes}, which depend on the rows alone. */
    ByteBuffer content() {
        sum();
        return stored.content();
    }

    private void sum() {
        if (parts > 1) {
            var tally = new Tally();
            tally.add(stored.content(), false);
            stored = new Packer().raw(ByteBuffer.wrap(tally.bytes()));
            parts = 1;
        }
        summedBytes = Math.max(summedBytes, stored.size());
        if (summedBytes > MOST_BYTES) {
            stored = new Packer();
        }
    }
}
