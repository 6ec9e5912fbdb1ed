package shardproof.job;

import com.google.common.base.Strings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The keys of the job file's {@code source} that name each shard's table. */
public final class DatabaseSection {

    static final List<String> KEYS = List.of("database", "table", "connections", "rowsPerSecond");

    private static final Pattern SHARD = Pattern.compile("\\{shard(?::0([1-9]))?}");

    private final List<String> shardNames;
    private final Map<List<String>, Integer> shardsByTable = new HashMap<>();

    DatabaseSection(List<String> shardNames) {
        this.shardNames = shardNames;
    }

    /** Null if the shard's settings name no database. No message quotes the URL, which may hold a password. */
    @Nullable
    SourceDatabase read(int shard, Function<String, Optional<Setting>> section) {
        Setting database = section.apply("database").orElse(null);
        if (database == null) {
            return null;
        }
        Setting table = section.apply("table").orElseThrow(() -> database.fault("a database needs 'table' beside it"));
        String typed = forShard(database.text(), shard, DatabaseUrl::encode);
        DatabaseUrl url = database.locate(() -> DatabaseUrl.parse(typed)).besideFile(database.file());
        String name = forShard(table.text(), shard, UnaryOperator.identity());
        Integer other = shardsByTable.put(List.of(url.place(), name), shard);
        if (other != null) {
            throw table.fault("shards %d and %d would share one table; put {shard} in the database or the table"
                    .formatted(other, shard));
        }
        int connections = section.apply("connections")
                .map(given -> (int) given.number(1, SourceDatabase.MAX_CONNECTIONS))
                .orElse(SourceDatabase.DEFAULT_CONNECTIONS);
        Long rowsPerSecond = section.apply("rowsPerSecond")
                .map(given -> given.number(1, Long.MAX_VALUE))
                .orElse(null);
        return table.locate(() -> new SourceDatabase(url.text(), name, connections, rowsPerSecond));
    }

    /** A URL or a table's name for one of some shards that have no names. */
    public static String forShard(String text, int shard) {
        return new DatabaseSection(List.of()).forShard(text, shard, UnaryOperator.identity());
    }

    private String forShard(String text, int shard, UnaryOperator<String> escape) {
        return SHARD.matcher(text).replaceAll(found -> {
            int width = found.group(1) == null ? 0 : Integer.parseInt(found.group(1));
            return shardNames.isEmpty()
                    ? Strings.padStart(Integer.toString(shard), width, '0')
                    : Matcher.quoteReplacement(escape.apply(shardNames.get(shard)));
        });
    }
}
