package shardproof.job;

import static com.google.common.collect.ImmutableSortedSet.toImmutableSortedSet;
import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Comparator;
import java.util.Set;
import shardproof.row.ColumnType;

/** Works out {@link ShardRule#moves}. Maps are sorted by value, so two of them are compared in one pass. */
final class RuleChange {
    private final ColumnType type;
    private final ShardRule.Spec before;
    private final ShardRule.Spec after;
    private final BitSet losing = new BitSet();
    private final BitSet unplacing = new BitSet();
    private final BitSet gaining = new BitSet();

    RuleChange(ColumnType type, ShardRule.Spec before, ShardRule.Spec after) {
        this.type = type;
        this.before = before;
        this.after = after;
    }

    ShardRule.Moves moves() {
        follow();
        // An archive row that the rule cannot place could be any shard's.
        if (!unplacing.isEmpty()) {
            gaining.set(0, after.shardCount());
        }
        return new ShardRule.Moves(toSet(losing), toSet(gaining));
    }

    private void follow() {
        if (before.map() != null && after.map() != null) {
            compare(entries(before), entries(after));
        } else if (before.map() != null) {
            ShardRule later = computed(after);
            for (MapCursor entry = entries(before); entry.advance(); ) {
                note(entry.shard, later.shardOf(entry.value, 0, entry.length));
            }
        } else if (after.map() != null) {
            // The earlier rule placed values that no map has.
            unplacing.set(0, before.shardCount());
            ShardRule earlier = computed(before);
            for (MapCursor entry = entries(after); entry.advance(); ) {
                note(earlier.shardOf(entry.value, 0, entry.length), entry.shard);
            }
        } else {
            compare(computed(before), computed(after));
        }
        // A folder's name says whose rows it should hold, so the rows of a renamed shard are judged anew.
        for (int shard = 0; shard < Math.min(before.shardCount(), after.shardCount()); shard++) {
            if (!before.scheme().namesAlike(after.scheme(), shard)) {
                losing.set(shard);
                gaining.set(shard);
            }
        }
    }

    private MapCursor entries(ShardRule.Spec rule) {
        return new MapCursor(requireNonNull(rule.map()), type, rule.shardCount());
    }

    private ShardRule.Computed computed(ShardRule.Spec rule) {
        return rule.scheme().rule(type, rule.shardCount());
    }

    private void compare(ShardRule.Computed earlier, ShardRule.Computed later) {
        losing.set(0, before.shardCount());
        gaining.set(0, after.shardCount());
        for (int shard = 0; shard < Math.min(before.shardCount(), after.shardCount()); shard++) {
            if (earlier.share(shard).equals(later.share(shard))) {
                losing.clear(shard);
                gaining.clear(shard);
            }
        }
        // Every other formula has a place for every value.
        if (later instanceof OriginRule) {
            unplacing.or(losing);
        }
    }

    private void compare(MapCursor earlier, MapCursor later) {
        boolean more = later.advance();
        while (earlier.advance()) {
            while (more && later.compareValueTo(earlier) < 0) {
                more = later.advance();
            }
            note(earlier.shard, more && later.compareValueTo(earlier) == 0 ? later.shard : ShardRule.UNPLACED);
        }
    }

    private void note(int from, int to) {
        if (from != to && from != ShardRule.UNPLACED) {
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
