package shardproof.job;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.CUSTOM;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.store.Stores;

/**
 * What a job file means, with its paths made absolute. It is stored in the ledger as JSON. In its path patterns, a
 * literal brace is doubled. Certificates hold hashes of that JSON, so a setting that is off must leave no trace in it.
 *
 * @param mapSha256 the hash of the shard map's canonical bytes, or null under any other rule
 * @param sources one for each shard, from shard 0
 * @param archivePath a path pattern that ends in a slash
 * @param optional the columns that a file may lack, sorted
 * @param live the job file's {@code archive.live}
 * @param keptUntil the job file's {@code archive.keptUntil}; it may have passed since the job file was read
 * @param keysRepeat the job file's {@code unique: false}: the key only locates rows, and each row must occur equally often on both sides
 */
public record Job(
        String name,
        List<Column> columns,
        List<String> key,
        String shardColumn,
        @Nullable String mapSha256,
        List<Source> sources,
        String archivePath,
        int offenderCap,
        @JsonInclude(NON_EMPTY) List<String> optional,
        @Nullable Range range,
        @JsonInclude(NON_DEFAULT) boolean live,
        @Nullable LocalDate keptUntil,

        @JsonInclude(value = CUSTOM, valueFilter = SideSettings.IsNone.class)
        SideSettings archiveSettings,

        @JsonInclude(value = CUSTOM, valueFilter = ShardScheme.IsPlain.class)
        ShardScheme shardScheme,

        @JsonInclude(NON_DEFAULT) boolean keysRepeat) {

    public static final int MAX_SHARDS = 10_000;
    public static final int MAX_COLUMNS = 1_000;
    public static final int MAX_OFFENDER_CAP = 10_000;
    public static final int DEFAULT_OFFENDER_CAP = 1_000;

    /** Checks everything, since a job also arrives as JSON from a client. */
    public Job {
        optional = JobRules.sortedSet(optional);
        archiveSettings = requireNonNullElse(archiveSettings, SideSettings.NONE);
        JobRules.checkName(name);
        JobRules.checkColumns(columns);
        JobRules.checkKey(key, columns);
        JobRules.checkShardColumn(shardColumn, key);
        JobRules.checkShardCount(sources);
        shardScheme = requireNonNullElse(shardScheme, ShardScheme.PLAIN)
                .checked(JobRules.typeOf(shardColumn, columns), sources.size(), mapSha256);
        JobRules.checkSources(sources, shardScheme.names());
        JobRules.checkArchive(archivePath, columns, sources);
        if (archiveSettings.table() != null) {
            TableSettings.checkArchive(archivePath, archiveSettings.skip());
        }
        JobRules.checkOffenderCap(offenderCap);
        range = range == null ? null : JobRules.canonical(range, columns);
        ColumnRules.checkOptional(optional, columns, key, range, archivePath);
        ColumnRules.checkDefaults(optional, columns, key, range, archivePath);
        ColumnRules.checkArchiveNulls(archiveSettings, columns, archivePath);
        JobRules.checkSettings(archiveSettings, sources, columns, key);
        columns = List.copyOf(columns);
        key = List.copyOf(key);
        sources = List.copyOf(sources);
    }

    /** A job with a unique key. */
    public Job(
            String name,
            List<Column> columns,
            List<String> key,
            String shardColumn,
            @Nullable String mapSha256,
            List<Source> sources,
            String archivePath,
            int offenderCap,
            List<String> optional,
            @Nullable Range range,
            boolean live,
            @Nullable LocalDate keptUntil,
            SideSettings archiveSettings,
            ShardScheme shardScheme) {
        this(
                name,
                columns,
                key,
                shardColumn,
                mapSha256,
                sources,
                archivePath,
                offenderCap,
                optional,
                range,
                live,
                keptUntil,
                archiveSettings,
                shardScheme,
                false);
    }

    /** A job without optional settings. */
    public Job(
            String name,
            List<Column> columns,
            List<String> key,
            String shardColumn,
            @Nullable String mapSha256,
            List<Source> sources,
            String archivePath,
            int offenderCap) {
        this(
                name,
                columns,
                key,
                shardColumn,
                mapSha256,
                sources,
                archivePath,
                offenderCap,
                List.of(),
                null,
                false,
                null,
                SideSettings.NONE,
                ShardScheme.PLAIN);
    }

    /** Leaves out the sources, of which there may be thousands: a job is part of keys that are looked up for each shard. */
    @Override
    public int hashCode() {
        return Objects.hash(name, archivePath, range, columns.size(), sources.size());
    }

    public Job withName(String other) {
        return copy(other, columns, optional, sources, range, keysRepeat);
    }

    public Job withSources(List<Source> other) {
        return copy(name, columns, optional, other, range, keysRepeat);
    }

    public Job withColumns(List<Column> other, List<String> otherOptional) {
        return copy(name, other, otherOptional, sources, range, keysRepeat);
    }

    public Job withRange(@Nullable Range other) {
        return copy(name, columns, optional, sources, other, keysRepeat);
    }

    public Job withKeysRepeat(boolean other) {
        return copy(name, columns, optional, sources, range, other);
    }

    private Job copy(
            String name,
            List<Column> columns,
            List<String> optional,
            List<Source> sources,
            @Nullable Range range,
            boolean keysRepeat) {
        return new Job(
                name,
                columns,
                key,
                shardColumn,
                mapSha256,
                sources,
                archivePath,
                offenderCap,
                optional,
                range,
                live,
                keptUntil,
                archiveSettings,
                shardScheme,
                keysRepeat);
    }

    public Job withArchive(String path, boolean isLive, @Nullable LocalDate until, SideSettings settings) {
        return new Job(
                name,
                columns,
                key,
                shardColumn,
                mapSha256,
                sources,
                path,
                offenderCap,
                optional,
                range,
                isLive,
                until,
                settings,
                shardScheme,
                keysRepeat);
    }

    /** The settings of the side that a {@link FileRole#owner} stands for; none for {@link FileRole#NO_SHARD}. */
    public SideSettings settingsOf(int owner) {
        return switch (owner) {
            case FileRole.ARCHIVE -> archiveSettings;
            case FileRole.NO_SHARD -> SideSettings.NONE;
            default -> sources.get(owner).settings();
        };
    }

    /** The AWS profile of each top folder that has one. No top folder lies in another. */
    public Map<String, String> profiles() {
        return JobRules.profiles(archivePath, archiveSettings, sources);
    }

    /** The range with encoded bounds, or null if all rows are compared. Keep it: each call parses the bounds. */
    public @Nullable RangeBounds rangeBounds() {
        if (range == null) {
            return null;
        }
        int index = columns.stream().map(Column::name).toList().indexOf(range.column());
        return RangeBounds.of(range, index, typeOf(range.column()));
    }

    /** Throws a {@code BadInputException} unless a job may have this name. */
    public static void checkName(String name) {
        JobRules.checkName(name);
    }

    /** Throws a {@code BadInputException} unless the sources suit a key that may repeat. The jobs that are derived from one need not. */
    public void checkRepeatingKeys() {
        if (keysRepeat) {
            JobRules.checkRepeatingKeys(sources);
        }
    }

    /** The type of one of the job's columns. */
    public ColumnType typeOf(String column) {
        return JobRules.typeOf(column, columns);
    }

    /** In the key's order. */
    public List<Column> keyColumns() {
        List<String> names = Column.names(columns);
        return key.stream().map(name -> columns.get(names.indexOf(name))).toList();
    }

    /** Whether a file may be without this column, because it is optional or has a default. */
    public boolean mayLack(String column) {
        return optional.contains(column)
                || columns.stream().anyMatch(own -> own.name().equals(column) && own.defaultValue() != null);
    }

    /**
     * Whether an archive row whose value the map lacks belongs to no shard. Only a live archive's verdicts are bound to
     * each shard's own files, and so notice when the map gives such a row a shard.
     */
    public boolean ignoresUnmapped() {
        return archiveSettings.unmapped() != null && live && mapSha256 != null;
    }

    public int shardCount() {
        return sources.size();
    }

    /** Every shard's number, from 0. */
    public List<Integer> shards() {
        return IntStream.range(0, shardCount()).boxed().toList();
    }

    /**
     * One shard's source.
     *
     * @param path a path pattern that ends in a slash, or {@link SourceDatabase#path}, or null while the shard is not exported
     * @param rows the database's own count
     * @param database the table that a release compares with the export
     */
    public record Source(
            @Nullable String path,
            @Nullable String snapshot,
            @Nullable Long rows,

            @JsonInclude(value = CUSTOM, valueFilter = SideSettings.IsNone.class)
            SideSettings settings,

            @Nullable SourceDatabase database) {

        public Source {
            settings = requireNonNullElse(settings, SideSettings.NONE);
            JobRules.checkSnapshot(snapshot);
            JobRules.require(rows == null || rows >= 0, "a row count cannot be negative");
        }

        public Source(@Nullable String path, @Nullable String snapshot, @Nullable Long rows) {
            this(path, snapshot, rows, SideSettings.NONE);
        }

        public Source(@Nullable String path, @Nullable String snapshot, @Nullable Long rows, SideSettings settings) {
            this(path, snapshot, rows, settings, null);
        }

        /** Whether the table itself is the source, and no export of it. */
        public boolean readsDatabase() {
            return path != null && Stores.isDatabase(path);
        }

        /** All on which a verdict depends. */
        public Source withoutDatabase() {
            return new Source(path, snapshot, rows, settings);
        }
    }

    /** The rows that are compared: those with {@code from <= column < before}. In a job, a bound has one spelling. */
    public record Range(
            String column, @Nullable String from, @Nullable String before) {}
}
