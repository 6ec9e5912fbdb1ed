package shardproof.job;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** The job file's {@code shards}. */
record ShardSection(@Nullable Setting section, int count, String column, ColumnType type, ShardScheme scheme) {
    /** For a job file that has none. */
    static ShardSection absent(List<Column> columns, List<String> key) {
        return new ShardSection(null, 1, key.getFirst(), JobRules.typeOf(key.getFirst(), columns), ShardScheme.SINGLE);
    }

    static ShardSection read(Setting section, List<Column> columns, List<String> key) {
        section.withKeys("count", "column", "rule", "map", "bounds", "names");
        int count = (int) section.get("count").number(1, Job.MAX_SHARDS);
        String column = section.get("column").text();
        section.get("column").check(() -> JobRules.checkShardColumn(column, key));
        ColumnType type = JobRules.typeOf(column, columns);

        List<String> names = section.find("names").map(Setting::texts).orElse(List.of());
        section.find("names").ifPresent(given -> given.check(() -> ShardScheme.checkNames(names, count)));
        List<String> bounds = section.find("bounds").map(Setting::texts).orElse(List.of()).stream()
                .map(bound -> JobFile.bound(bound, type))
                .toList();
        Setting rule = section.get("rule");
        var scheme = new ShardScheme(formula(rule), bounds, names);
        requireRule(section, "map", "map");
        requireRule(section, "bounds", "range");
        if (!rule.word().equals("map")) {
            rule.check(() -> scheme.rule(type, count));
        }
        return new ShardSection(section, count, column, type, scheme);
    }

    /** Reads the map, which may take seconds. Null under any other rule. */
    byte @Nullable [] loadMap() {
        return section != null && section.get("rule").word().equals("map")
                ? MapFile.load(section.get("map").sibling(), type, count)
                : null;
    }

    private static ShardScheme.@Nullable Formula formula(Setting rule) {
        return switch (rule.word()) {
            case "modulo", "map" -> null;
            case "range" -> ShardScheme.Formula.RANGE;
            case "crc32" -> ShardScheme.Formula.CRC32;
            case "vitess" -> ShardScheme.Formula.VITESS;
            case "origin" -> ShardScheme.Formula.ORIGIN;
            default ->
                throw rule.fault("unknown rule '" + rule.text()
                        + "'; the rules are modulo, range, crc32, vitess, origin and map");
        };
    }

    private static void requireRule(Setting section, String key, String needed) {
        Optional<Setting> given = section.find(key);
        String rule = section.get("rule").word();
        if (given.isPresent() && !rule.equals(needed)) {
            throw given.get().fault("the rule %s takes no %s; write 'rule: %s' to use it".formatted(rule, key, needed));
        }
    }
}
