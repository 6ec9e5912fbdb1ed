package shardproof.job;

import com.google.errorprone.annotations.FormatMethod;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;
import shardproof.store.Stores;

/** What makes a job valid. The rules stand apart from {@link Job} so that the job file can add a line to each. */
final class JobRules {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
    private static final Pattern LABEL = Pattern.compile("\\P{Cc}{1,256}");
    private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![0-9])0+(?=[0-9])");

    private JobRules() {}

    static void checkName(String name) {
        require(
                name != null && NAME.matcher(name).matches(),
                "a job's name is 1 to 100 letters, digits, '.', '_' or '-', and starts with a letter or digit");
    }

    static void checkColumns(List<Column> columns) {
        require(
                columns != null && !columns.isEmpty() && columns.size() <= Job.MAX_COLUMNS,
                "a job has 1 to %d columns",
                Job.MAX_COLUMNS);
        Set<String> seen = new HashSet<>();
        for (Column column : columns) {
            require(column != null && column.name() != null, "a column needs a name and a type");
            checkColumnName(column.name());
            require(seen.add(column.name()), "the column '%s' is listed twice", column.name());
        }
    }

    static void checkKey(List<String> key, List<Column> columns) {
        require(key != null && !key.isEmpty(), "the key needs at least one column");
        Set<String> seen = new HashSet<>();
        for (String column : key) {
            require(!typeOf(column, columns).isNested(), "the key cannot hold '%s', a list, map or struct", column);
            require(typeOf(column, columns) != ColumnType.INTERVAL, "the key cannot hold '%s', an interval", column);
            require(seen.add(column), "the key names '%s' twice", column);
        }
    }

    static void checkShardColumn(String column, List<String> key) {
        require(
                column != null && key.contains(column),
                "the shard column '%s' must be part of the key %s",
                column,
                key);
    }

    /** An export that ran twice could double both sides, and then no key would show it. */
    static void checkRepeatingKeys(List<Job.Source> sources) {
        for (int shard = 0; shard < sources.size(); shard++) {
            Job.Source source = sources.get(shard);
            require(
                    source.path() == null || source.rows() != null || source.database() != null,
                    "`unique: false` needs source.rows or source.database, since an export that ran twice could double both sides; shard %d has neither",
                    shard);
            require(
                    source.database() == null || source.database().address().engine() == Engine.POSTGRESQL,
                    "`unique: false` is not supported with a MySQL database; give source.rows in its place");
        }
    }

    static void checkSnapshot(@Nullable String snapshot) {
        require(
                snapshot == null || LABEL.matcher(snapshot).matches(),
                "a snapshot's name is 1 to 256 characters, without control characters");
    }

    static void checkOffenderCap(int cap) {
        require(cap >= 0 && cap <= Job.MAX_OFFENDER_CAP, "offenderCap must be from 0 to %d", Job.MAX_OFFENDER_CAP);
    }

    static void checkShardCount(List<Job.Source> sources) {
        require(
                sources != null
                        && !sources.isEmpty()
                        && sources.size() <= Job.MAX_SHARDS
                        && sources.stream().allMatch(Objects::nonNull),
                "a job has 1 to %d shards",
                Job.MAX_SHARDS);
    }

    /** No file may lie in two shards' folders: releasing one would delete rows of the other. */
    static void checkSources(List<Job.Source> sources, List<String> shardNames) {
        // A parsed pattern takes a hundred times the memory of its text, so only the last one is kept.
        String parsed = null;
        PathPattern pattern = null;
        TreeMap<String, Integer> folders = new TreeMap<>();
        for (int shard = 0; shard < sources.size(); shard++) {
            String path = sources.get(shard).path();
            if (path == null) {
                continue;
            }
            SourceDatabase database = sources.get(shard).database();
            require(
                    !Stores.isDatabase(path) || (database != null && path.equals(database.path())),
                    "the path of shard %d is not that of its table",
                    shard);
            if (pattern == null || !path.equals(parsed)) {
                pattern = PathPattern.source(path).withShardNames(shardNames);
                parsed = path;
            }
            String folder = pattern.folderOf(shard, 0);
            // {shard} matches any number of leading zeros, so folders that differ only in those count as one.
            String unpadded = shardNames.isEmpty() ? unpadded(folder) : folder;
            String below = folders.ceilingKey(unpadded);
            String above = folders.floorKey(unpadded);
            String other = below != null && below.startsWith(unpadded)
                    ? below
                    : above != null && unpadded.startsWith(above) ? above : null;
            if (other != null) {
                throw new BadInputException(
                        "shards %d and %d would share files in %s; put {shard} in the path, or give each a folder of its own"
                                .formatted(folders.get(other), shard, folder));
            }
            folders.put(unpadded, shard);
        }
        sourceProfiles(sources);
    }

    /** The text without the leading zeros of its numbers. */
    static String unpadded(String text) {
        return LEADING_ZEROS.matcher(text).replaceAll("");
    }

    static void checkArchive(String path, List<Column> columns, List<Job.Source> sources) {
        require(path != null, "the archive needs a path");
        String archive = PathPattern.archive(path, columns).root();
        for (String source : PathPattern.roots(sources)) {
            require(
                    !Locations.overlap(archive, source),
                    "source and archive overlap: their top folders are %s and %s, and neither may lie in the other",
                    source,
                    archive);
        }
    }

    /** The range with each bound in its one spelling. */
    static Job.Range canonical(Job.Range range, List<Column> columns) {
        ColumnType type = typeOf(range.column(), columns);
        require(
                List.of(ColumnType.INT, ColumnType.DATE, ColumnType.TIMESTAMP).contains(type),
                "the range's column '%s' must be an int, a date or a timestamp",
                range.column());
        require(range.from() != null || range.before() != null, "a range needs 'from', 'before' or both");
        RangeBounds bounds = RangeBounds.of(range, 0, type);
        require(
                bounds.from() == null || bounds.contains(bounds.from(), 0),
                "the range holds no value: 'from' must be less than 'before'");
        return new Job.Range(
                range.column(),
                bounds.from() == null ? null : Values.text(type, bounds.from()),
                bounds.before() == null ? null : Values.text(type, bounds.before()));
    }

    static void checkSettings(SideSettings archive, List<Job.Source> sources, List<Column> columns, List<String> key) {
        require(
                sources.stream().allMatch(source -> source.settings().table() == null),
                "only the archive can be a table");
        archive.assume().forEach(assumption -> assumption.checkSide(true));
        sources.forEach(source -> source.settings().assume().forEach(assumption -> assumption.checkSide(false)));
        Stream.concat(Stream.of(archive), sources.stream().map(Job.Source::settings))
                .distinct()
                .forEach(settings -> {
                    checkProfile(settings.profile());
                    ColumnRules.checkSide(settings, columns, key);
                    var _ = new SkipGlobs(settings.skip());
                });
    }

    static void checkProfile(@Nullable String profile) {
        require(
                profile == null || LABEL.matcher(profile).matches(),
                "a profile's name is 1 to 256 characters, without control characters");
    }

    static void checkColumnName(String name) {
        require(LABEL.matcher(name).matches(), "a column's name is 1 to 256 characters, without control characters");
    }

    static Map<String, String> profiles(String archivePath, SideSettings archive, List<Job.Source> sources) {
        Map<String, String> profiles = sourceProfiles(sources);
        if (archive.profile() != null) {
            profiles.put(PathPattern.rootOf(archivePath), archive.profile());
        }
        return profiles;
    }

    /** A top folder is listed once, so all shards below it must be read through one profile. */
    private static Map<String, String> sourceProfiles(List<Job.Source> sources) {
        Map<String, String> profiles = new TreeMap<>();
        if (sources.stream().allMatch(source -> source.settings().profile() == null)) {
            return profiles;
        }
        TreeMap<String, Integer> firstShards = new TreeMap<>();
        PathPattern.roots(sources).forEach(root -> firstShards.put(root, -1));
        for (int shard = 0; shard < sources.size(); shard++) {
            Job.Source source = sources.get(shard);
            if (source.path() == null || source.readsDatabase()) {
                continue;
            }
            String root = Objects.requireNonNull(firstShards.floorKey(PathPattern.rootOf(source.path())));
            int first = firstShards.merge(root, shard, (earlier, later) -> earlier < 0 ? later : earlier);
            require(
                    Objects.equals(
                            source.settings().profile(),
                            sources.get(first).settings().profile()),
                    "shards %d and %d lie below one top folder, %s, so they need the same profile",
                    first,
                    shard,
                    root);
            Optional.ofNullable(source.settings().profile()).ifPresent(profile -> profiles.put(root, profile));
        }
        return profiles;
    }

    /** Order and repeats mean nothing in these lists, so they must not change a job's hash. */
    static <T extends Comparable<T>> List<T> sortedSet(@Nullable List<T> names) {
        if (names == null) {
            return List.of();
        }
        require(names.stream().allMatch(Objects::nonNull), "a list of names holds null");
        return names.stream().distinct().sorted().toList();
    }

    static ColumnType typeOf(String name, List<Column> columns) {
        for (Column column : columns) {
            if (column.name().equals(name)) {
                return column.type();
            }
        }
        throw new BadInputException("'%s' is not one of the job's columns".formatted(name));
    }

    @FormatMethod
    static void require(boolean holds, String format, @Nullable Object... arguments) {
        if (!holds) {
            throw new BadInputException(String.format(format, arguments));
        }
    }
}
