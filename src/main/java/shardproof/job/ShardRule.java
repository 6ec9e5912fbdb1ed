package shardproof.job;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Places a row by its shard column. Rules are thread-safe, and allocate nothing for a row. */
public sealed interface ShardRule permits ShardRule.Modulo, MapRule {
    /** The answer for a value that the rule cannot place. */
    int UNPLACED = -1;

    /** The shard of one canonically encoded value, or {@link #UNPLACED} if it is NULL or the map lacks it. */
    int shardOf(byte[] encoded, int offset, int length);

    /**
     * Builds the job's rule. For a large map this takes seconds: keep the rule.
     *
     * @param map {@link JobFile#map}
     * @throws shardproof.common.BadInputException if the map is not the job's
     */
    static ShardRule of(Job job, byte @Nullable [] map) {
        if (map == null) {
            JobRules.require(job.mapSha256() == null, "the job's shard map is missing");
            return new Modulo(job.shardCount());
        }
        JobRules.require(Sha256.hex(map).equals(job.mapSha256()), "the shard map is not the one that the job names");
        return new MapRule(map, job.typeOf(job.shardColumn()), job.shardCount());
    }

    /**
     * What an edit of the rule does to the values that both rules speak of, in time linear in the maps' size. A null map
     * stands for {@code modulo}; between that and a map, only the map's entries are judged.
     */
    static Moves moves(
            ColumnType type, byte @Nullable [] mapBefore, int countBefore, byte @Nullable [] mapAfter, int countAfter) {
        return new RuleChange(type, countBefore, countAfter).between(mapBefore, mapAfter);
    }

    /**
     * A value that only the later rule places is in neither set, so from one map to another, no {@code losing} shard
     * means that the later one only adds entries.
     *
     * @param losing the shards that had a value which now goes to another shard, or to none
     * @param gaining the shards that get a value which was another shard's
     */
    record Moves(Set<Integer> losing, Set<Integer> gaining) {}

    /** The same edit as {@link #moves} takes, seen from the rows that lay in the earlier shards. */
    static Fates fates(
            ColumnType type, byte @Nullable [] mapBefore, int countBefore, byte @Nullable [] mapAfter, int countAfter) {
        return new RuleChange(type, countBefore, countAfter).fates(mapBefore, mapAfter);
    }

    /**
     * Where an edit of the rule takes values.
     *
     * @param losing the shards that had a value which now goes to another shard, or to none
     * @param receiving the shards that get a value which was another shard's
     */
    record Fates(Set<Integer> losing, Set<Integer> receiving) {
        public static final Fates NONE = new Fates(Set.of(), Set.of());
    }

    /** The floor modulus of an int, or of a uuid read as an unsigned number. */
    record Modulo(int shardCount) implements ShardRule {
        @Override
        public int shardOf(byte[] encoded, int offset, int length) {
            return Encoding.isNull(encoded, offset) ? UNPLACED : Values.floorMod(encoded, offset, shardCount);
        }
    }
}
