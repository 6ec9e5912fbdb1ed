package shardproof.job;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Places a row by its shard column. Rules are thread-safe. */
public sealed interface ShardRule permits ShardRule.Computed, MapRule {
    /** The answer for a value that the rule cannot place. */
    int UNPLACED = -1;

    /** The shard of one canonically encoded value, or {@link #UNPLACED} if it is NULL or the rule has no place for it. */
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
        } else {
            JobRules.require(
                    Sha256.hex(map).equals(job.mapSha256()), "the shard map is not the one that the job names");
        }
        return new Spec(job.shardCount(), job.shardScheme(), map).rule(job.typeOf(job.shardColumn()));
    }

    /**
     * What an edit of the rule does to the values that both rules speak of, in time linear in the maps' size. Between a
     * map and another rule, only the map's entries are judged.
     */
    static Moves moves(ColumnType type, Spec before, Spec after) {
        return new RuleChange(type, before, after).moves();
    }

    /** All that defines a rule on a given column. {@code map} is null unless the rule is a map. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Spec(int shardCount, ShardScheme scheme, byte @Nullable [] map) {
        public ShardRule rule(ColumnType type) {
            return map == null ? scheme.rule(type, shardCount) : new MapRule(map, type, shardCount);
        }
    }

    /**
     * A value that only the later rule places is in neither set, so from one map to another, no {@code losing} shard
     * means that the later one only adds entries.
     *
     * @param losing the shards that had a value which now goes to another shard, or to none
     * @param gaining the shards that get a value which was another shard's
     */
    record Moves(Set<Integer> losing, Set<Integer> gaining) {}

    /** A rule that needs no map. */
    sealed interface Computed extends ShardRule permits Modulo, RangeRule, Crc32Rule, VitessRule, OriginRule, Single {
        /** Describes a shard's values. Where two rules on one column give the same text, the shards hold the same. */
        String share(int shard);
    }

    /** The rule of a job without shards. */
    record Single() implements Computed {
        @Override
        public String share(int shard) {
            return "every row";
        }

        @Override
        public int shardOf(byte[] encoded, int offset, int length) {
            return Encoding.isNull(encoded, offset) ? UNPLACED : 0;
        }
    }

    /** The floor modulus of an int, or of a uuid read as an unsigned number. */
    record Modulo(int shardCount) implements Computed {
        static Modulo of(ColumnType type, int shardCount) {
            JobRules.require(
                    type == ColumnType.INT || type == ColumnType.UUID,
                    "the rule modulo needs an int or uuid column; use the rule map for any other");
            return new Modulo(shardCount);
        }

        @Override
        public String share(int shard) {
            return "modulo " + shard + " of " + shardCount;
        }

        @Override
        public int shardOf(byte[] encoded, int offset, int length) {
            return Encoding.isNull(encoded, offset) ? UNPLACED : Values.floorMod(encoded, offset, shardCount);
        }
    }
}
