package shardproof.job;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * A job file, read together with the map and count files that it names.
 *
 * @param map the shard map's canonical bytes, whose hash is {@link Job#mapSha256}; null under any other rule
 */
@SuppressWarnings("ArrayRecordComponent") // Up to 150 MB, so it is neither copied nor compared.
public record JobFile(Job job, byte @Nullable [] map) {
    /** Throws a {@code BadInputException} that names the file, the line and the cause. */
    public static JobFile load(Path file) {
        return load(file, ShardSection::loadMap);
    }

    static JobFile load(Path file, Function<ShardSection, byte @Nullable []> loadMap) {
        Setting root = Setting.load(file)
                .withKeys(
                        "name",
                        "columns",
                        "key",
                        "unique",
                        "shards",
                        "source",
                        "archive",
                        "offenderCap",
                        "optional",
                        "defaults",
                        "range");
        String name = root.get("name").text();
        root.get("name").check(() -> JobRules.checkName(name));
        List<Column> columns = columns(root);
        List<String> key = root.get("key").texts();
        root.get("key").check(() -> JobRules.checkKey(key, columns));

        ShardSection shards = root.find("shards")
                .map(given -> ShardSection.read(given, columns, key))
                .orElseGet(() -> ShardSection.absent(columns, key));
        List<Job.Source> sources = SourceSection.read(root.get("source"), shards, columns, key);
        Setting archive = root.get("archive")
                .withKeys(SideSection.keysWith(
                        "path", "live", "unmapped", "keptUntil", "catalog", "signAs", "timeZone", "notReadBy"));
        String archivePath = pattern(archive.get("path"));
        archive.get("path").check(() -> JobRules.checkArchive(archivePath, columns, sources));
        int offenderCap = root.find("offenderCap")
                .map(cap -> (int) cap.number(0, Job.MAX_OFFENDER_CAP))
                .orElse(Job.DEFAULT_OFFENDER_CAP);

        Job.Range range = root.find("range").map(given -> range(given, columns)).orElse(null);
        root.find("range").ifPresent(given -> given.check(() -> shards.scheme().checkRange(range, shards.column())));
        List<String> optional = root.find("optional").map(Setting::texts).orElse(List.of());
        root.find("optional")
                .ifPresent(given ->
                        given.check(() -> ColumnRules.checkOptional(optional, columns, key, range, archivePath)));
        root.find("defaults")
                .ifPresent(given ->
                        given.check(() -> ColumnRules.checkDefaults(optional, columns, key, range, archivePath)));
        boolean live = archive.find("live").map(Setting::flag).orElse(false);
        LocalDate keptUntil = archive.find("keptUntil").map(JobFile::keptUntil).orElse(null);
        SideSettings archiveSettings = SideSection.withNotReadBy(
                        CsvSection.read(
                                        SideSection.read(archive::find, columns, key, true),
                                        archive::find,
                                        columns,
                                        PathPattern.archive(archivePath, columns)
                                                .columns())
                                .withTable(SideSection.table(archive)),
                        archive)
                .withUnmapped(archive.find("unmapped")
                        .map(given -> SideSection.unmapped(given, live))
                        .orElse(null));
        archive.find("format")
                .filter(_ -> archiveSettings.table() != null)
                .ifPresent(given -> given.check(() -> TableSettings.checkArchive(archivePath, archiveSettings.skip())));
        archive.find("nulls")
                .ifPresent(given ->
                        given.check(() -> ColumnRules.checkArchiveNulls(archiveSettings, columns, archivePath)));

        boolean keysRepeat = !root.find("unique").map(Setting::flag).orElse(true);
        if (keysRepeat) {
            root.get("unique").check(() -> JobRules.checkRepeatingKeys(sources));
        }
        byte[] map = loadMap.apply(shards);
        String mapSha256 = map == null ? null : Sha256.hex(map);
        return new JobFile(
                new Job(
                        name,
                        columns,
                        key,
                        shards.column(),
                        mapSha256,
                        sources,
                        archivePath,
                        offenderCap,
                        optional,
                        range,
                        live,
                        keptUntil,
                        archiveSettings,
                        shards.scheme(),
                        keysRepeat),
                map);
    }

    private static Job.Range range(Setting range, List<Column> columns) {
        String column = range.withKeys("column", "from", "before").get("column").text();
        ColumnType type = range.get("column").locate(() -> JobRules.typeOf(column, columns));
        var typed = new Job.Range(
                column,
                range.find("from").map(bound -> bound(bound.text(), type)).orElse(null),
                range.find("before").map(bound -> bound(bound.text(), type)).orElse(null));
        return range.locate(() -> JobRules.canonical(typed, columns));
    }

    /** As in SQL, a date that bounds a timestamp stands for its midnight. */
    public static String bound(String text, ColumnType type) {
        return type.equals(ColumnType.TIMESTAMP) && text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}")
                ? text + "T00:00:00Z"
                : text;
    }

    private static LocalDate keptUntil(Setting setting) {
        try {
            return LocalDate.parse(setting.text());
        } catch (DateTimeParseException e) {
            throw setting.fault("keptUntil must be a date such as 2034-01-01, not '" + setting.text() + "'");
        }
    }

    static String pattern(Setting path) {
        String typed = path.text();
        return path.locate(() -> Locations.pattern(typed, path.file().resolveSibling("")));
    }

    private static List<Column> columns(Setting root) {
        List<Column> columns = new ArrayList<>();
        root.get("columns").entries().forEach(column -> columns.add(column(column)));
        root.get("columns").check(() -> JobRules.checkColumns(columns));
        for (Setting given : root.find("defaults").map(Setting::entries).orElse(List.of())) {
            String text = given.literal();
            given.locate(() -> JobRules.typeOf(given.name(), columns));
            given.check(() -> columns.replaceAll(
                    column -> column.name().equals(given.name()) ? column.withDefault(text) : column));
        }
        return columns;
    }

    private static Column column(Setting column) {
        String type = column.text();
        return column.locate(() -> Column.parse(column.name(), type));
    }
}
