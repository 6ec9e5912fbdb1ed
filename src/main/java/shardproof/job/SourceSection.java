package shardproof.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;

/** The job file's {@code source}: defaults, and under {@code shards} the waves that override them. */
final class SourceSection {
    private final Setting defaults;
    private final int shardCount;

    /** The column of the rule origin, if that is the job's. */
    private final Set<String> supplied;

    private final List<Column> columns;
    private final List<String> keyColumns;
    private final Map<String, SideSettings> settingsByWave = new HashMap<>();
    private final Map<Integer, Setting> waves = new HashMap<>();
    private final Map<Path, Map<Integer, Long>> countFiles = new HashMap<>();
    private final Map<String, String> patterns = new HashMap<>();

    private SourceSection(Setting defaults, ShardSection shards, List<Column> columns, List<String> keyColumns) {
        this.keyColumns = keyColumns;
        this.columns = columns;
        this.defaults = defaults;
        shardCount = shards.count();
        supplied = shards.scheme().formula() == ShardScheme.Formula.ORIGIN ? Set.of(shards.column()) : Set.of();
    }

    static List<Job.Source> read(
            Setting source, ShardSection shardSection, List<Column> columns, List<String> keyColumns) {
        int shardCount = shardSection.count();
        SourceSection section = new SourceSection(
                source.withKeys(keysWith("path", "direct", "snapshot", "rows", "shards")),
                shardSection,
                columns,
                keyColumns);
        source.find("shards").ifPresent(shards -> shards.entries().forEach(section::addWave));
        var databases = new DatabaseSection(shardSection.scheme().names());
        // Beside an export, a missing path means a later wave, whose table is still in production.
        boolean exported = IntStream.range(0, shardCount)
                .anyMatch(shard -> section.find(shard, "path").isPresent());
        List<Job.Source> sources = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            sources.add(section.source(shard, databases, exported));
        }
        if (sources.stream().allMatch(each -> each.path() == null)) {
            throw source.fault("source lacks 'path'");
        }
        if (sources.stream().allMatch(each -> each.database() == null)
                && IntStream.range(0, shardCount)
                        .anyMatch(shard -> section.find(shard, "table").isPresent()
                                && sources.get(shard).path() != null)) {
            throw source.fault("source has a table, but lacks 'database'");
        }
        source.check(() -> JobRules.checkSources(sources, shardSection.scheme().names()));
        source.check(() -> CsvDialect.requireCounts(sources));
        return sources;
    }

    private static String[] keysWith(String... own) {
        return SideSection.keysWith(
                Stream.concat(Stream.of(own), DatabaseSection.KEYS.stream()).toArray(String[]::new));
    }

    private void addWave(Setting wave) {
        wave.withKeys(keysWith("path", "direct", "snapshot", "rows"));
        for (int shard : wave.locate(() -> ShardSet.parse(wave.name(), shardCount))) {
            Setting earlier = waves.put(shard, wave);
            if (earlier != null) {
                throw wave.fault("shard " + shard + " is already given on line " + earlier.line());
            }
        }
    }

    private Job.Source source(int shard, DatabaseSection databases, boolean anyExport) {
        Optional<Setting> path = find(shard, "path");
        SourceDatabase database = databases.read(shard, key -> find(shard, key));
        Optional<Setting> direct = find(shard, "direct");
        if (direct.isPresent() && direct.get().flag() && (path.isPresent() || database == null)) {
            throw direct.get()
                    .fault("shard " + shard + " is to be read from its table, so it needs a 'database' and no 'path'");
        }
        if (path.isEmpty() && (database == null || !direct.map(Setting::flag).orElse(!anyExport))) {
            return new Job.Source(null, null, null);
        }
        SideSettings settings = settingsByWave.computeIfAbsent(
                waves.getOrDefault(shard, defaults).name(), _ -> settings(shard));
        return new Job.Source(
                path.map(this::pattern).orElseGet(() -> requireNonNull(database).path()),
                find(shard, "snapshot").map(SourceSection::snapshot).orElse(null),
                find(shard, "rows").map(rows -> rows(rows, shard)).orElse(null),
                path.isPresent() ? settings : settings.withCsv(null),
                database);
    }

    private SideSettings settings(int shard) {
        find(shard, "format").filter(format -> !CsvSection.namesFiles(format)).ifPresent(format -> {
            throw format.fault("a source's format is parquet or csv, and '" + format.text() + "' is not read");
        });
        Function<String, Optional<Setting>> section = key -> find(shard, key);
        return CsvSection.read(SideSection.read(section, columns, keyColumns, false), section, columns, supplied);
    }

    private Optional<Setting> find(int shard, String key) {
        return waves.getOrDefault(shard, defaults).find(key).or(() -> defaults.find(key));
    }

    private String pattern(Setting path) {
        return patterns.computeIfAbsent(path.text(), _ -> {
            String pattern = JobFile.pattern(path);
            path.locate(() -> PathPattern.source(pattern));
            return pattern;
        });
    }

    private static String snapshot(Setting snapshot) {
        String text = snapshot.text();
        snapshot.check(() -> JobRules.checkSnapshot(text));
        return text;
    }

    private long rows(Setting rows, int shard) {
        if (CharMatcher.inRange('0', '9').matchesAllOf(rows.text())) {
            checkOneShard(rows, waves.get(shard));
            return rows.number(0, Long.MAX_VALUE);
        }
        Long count = countFiles
                .computeIfAbsent(rows.sibling(), file -> CountsFile.load(file, shardCount))
                .get(shard);
        if (count == null) {
            throw rows.fault(rows.sibling() + " has no count for shard " + shard);
        }
        return count;
    }

    private void checkOneShard(Setting rows, @Nullable Setting wave) {
        int shards = wave != null && wave.find("rows").isPresent()
                ? ShardSet.parse(wave.name(), shardCount).size()
                : shardCount;
        if (shards > 1) {
            throw rows.fault("one number cannot count " + shards + " shards; name a file with the header shard,rows");
        }
    }
}
