package shardproof.job;

import static com.google.common.collect.ImmutableSortedSet.toImmutableSortedSet;

import java.util.BitSet;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.row.ColumnType;

/** Works out {@link ShardRule#moves}. Maps are sorted by value, so two of them are compared in one pass. */
final class RuleChange {
    private final ColumnType type;
    private final int countBefore;
    private final int countAfter;
    private final BitSet losing = new BitSet();
    private final BitSet unplacing = new BitSet();
    private final BitSet gaining = new BitSet();

    RuleChange(ColumnType type, int countBefore, int countAfter) {
        this.type = type;
        this.countBefore = countBefore;
        this.countAfter = countAfter;
    }

    ShardRule.Moves between(byte @Nullable [] before, byte @Nullable [] after) {
        follow(before, after);
        // An archive row that the rule cannot place could be any shard's.
        if (!unplacing.isEmpty()) {
            gaining.set(0, countAfter);
        }
        return new ShardRule.Moves(toSet(losing), toSet(gaining));
    }

    ShardRule.Fates fates(byte @Nullable [] before, byte @Nullable [] after) {
        follow(before, after);
        losing.or(unplacing);
        return new ShardRule.Fates(toSet(losing), toSet(gaining));
    }

    private void follow(byte @Nullable [] before, byte @Nullable [] after) {
        if (before != null && after != null) {
            compare(new MapCursor(before, type, countBefore), new MapCursor(after, type, countAfter));
        } else if (before != null) {
            ShardRule modulo = new ShardRule.Modulo(countAfter);
            for (var entry = new MapCursor(before, type, countBefore); entry.advance(); ) {
                note(entry.shard, modulo.shardOf(entry.value, 0, entry.length));
            }
        } else if (after != null) {
            // The modulus placed every value, and no map does.
            unplacing.set(0, countBefore);
            ShardRule modulo = new ShardRule.Modulo(countBefore);
            for (var entry = new MapCursor(after, type, countAfter); entry.advance(); ) {
                note(modulo.shardOf(entry.value, 0, entry.length), entry.shard);
            }
        } else if (countBefore != countAfter) {
            losing.set(0, countBefore);
            gaining.set(0, countAfter);
        }
    }

    private void compare(MapCursor before, MapCursor after) {
        boolean more = after.advance();
        while (before.advance()) {
            while (more && after.compareValueTo(before) < 0) {
                more = after.advance();
            }
            note(before.shard, more && after.compareValueTo(before) == 0 ? after.shard : ShardRule.UNPLACED);
        }
    }

    private void note(int from, int to) {
        if (from != to) {
            losing.set(from);
            if (to == ShardRule.UNPLACED) {
                unplacing.set(from);
            } else {
                gaining.set(to);
            }
        }
    }

    private static Set<Integer> toSet(BitSet shards) {
        return shards.stream().boxed().collect(toImmutableSortedSet(Comparator.<Integer>naturalOrder()));
    }
}
