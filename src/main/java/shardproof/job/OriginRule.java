package shardproof.job;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** The rule {@code origin}, under which a row's value says from which shard it came: by its number, or as a string by its name. */
final class OriginRule implements ShardRule.Computed {
    private final ColumnType type;
    private final List<String> names;
    private final Map<ByteBuffer, Integer> shardsByValue = new HashMap<>();

    OriginRule(ColumnType type, List<String> names, int shardCount) {
        JobRules.require(
                type == ColumnType.INT || (type == ColumnType.STRING && !names.isEmpty()),
                "the rule origin needs an int column, or a string column and the shards' names");
        this.type = type;
        this.names = names;
        for (int shard = 0; shard < shardCount; shard++) {
            shardsByValue.put(ByteBuffer.wrap(Values.parse(type, valueOf(type, names, shard))), shard);
        }
    }

    static String valueOf(ColumnType type, List<String> names, int shard) {
        return type == ColumnType.INT ? Integer.toString(shard) : names.get(shard);
    }

    @Override
    public int shardOf(byte[] encoded, int offset, int length) {
        return shardsByValue.getOrDefault(ByteBuffer.wrap(encoded, offset, length), UNPLACED);
    }

    @Override
    public String share(int shard) {
        return "origin " + valueOf(type, names, shard);
    }
}
