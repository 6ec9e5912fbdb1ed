package shardproof.reconcile;

import static shardproof.reconcile.KeyLocator.ANY_RUN;
import static shardproof.reconcile.SourceIndex.GROUPS;

import java.io.IOException;
import java.util.BitSet;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The groups that a search must read in each run of a shard's {@link SourceIndex}. */
public final class RunGroups {
    /** The groups that are read in every run, and then each run's own. */
    private final BitSet bits = new BitSet();

    /** Without a {@link KeyLocator}, each key's group is read in every run. */
    public static RunGroups of(Wanted wanted) {
        RunGroups groups = new RunGroups();
        for (long key : wanted.keysOf(KeyIndex.MIXED)) {
            groups.add(ANY_RUN, key);
        }
        return groups;
    }

    public static RunGroups read(Scratch scratch, Ref stored) throws IOException {
        RunGroups groups = new RunGroups();
        groups.bits.or(BitSet.valueOf(scratch.load(stored).read(0)));
        return groups;
    }

    public Ref store(Scratch scratch) throws IOException {
        return scratch.putWhole(bits.toByteArray());
    }

    /** For the run with this number in its shard. */
    public BitSet in(int run) {
        BitSet groups = bits.get(start(run), start(run + 1));
        groups.or(bits.get(0, GROUPS));
        return groups;
    }

    /** Notes that a run may hold a short fingerprint. */
    void add(int run, long key) {
        bits.set(start(run) + (int) (key >>> (DifferenceTable.KEY_BITS - Byte.SIZE)));
    }

    void addAll(RunGroups others) {
        bits.or(others.bits);
    }

    private static int start(int run) {
        return (run - ANY_RUN) * GROUPS;
    }
}
