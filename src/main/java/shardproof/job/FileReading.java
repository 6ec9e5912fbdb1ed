package shardproof.job;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one side's files are found and read. Two that are equal give the same columns the same values and faults. A setting
 * counts unless this record leaves it out by name, so a new one is never overlooked.
 *
 * @param path null for a shard that has no source yet
 */
public record FileReading(@Nullable String path, SideSettings settings) {
    public FileReading {
        settings = settings.ofReading();
    }

    /** For the files of one {@link FileRole#owner}. */
    public static FileReading of(Job job, int owner) {
        return owner == FileRole.ARCHIVE
                ? new FileReading(job.archivePath(), job.archiveSettings())
                : of(job.sources().get(owner));
    }

    public static FileReading of(Job.Source source) {
        return new FileReading(source.path(), source.settings());
    }

    /** Only what decides the values of these columns in a file that is read. */
    public FileReading ofValues(Collection<String> columns) {
        SideSettings own = settings.forColumns(columns);
        return new FileReading(path, common().settings.withColumns(own.names(), own.units(), own.nulls()));
    }

    /** Whether this says all that the other does, apart from what either tolerates. It may name further columns and files. */
    public boolean includes(FileReading other) {
        return common().equals(other.common())
                && settings.skip().containsAll(other.settings.skip())
                && settings.uncompared().containsAll(other.settings.uncompared())
                && settings.plusColumns(other.settings).equals(settings);
    }

    /**
     * Whether a column has the other's value wherever both get one. One name can stand for two columns of the files, for two
     * levels of their folders, or for one column in two units. A name that the other's files lack changes none of their
     * values. Without a unit, a file that needs one is refused, and a text for NULL gives no value.
     */
    public boolean agreesOn(String column, FileReading other) {
        return settings.namesInFiles(column).containsAll(other.settings.namesInFiles(column))
                && !other.leavesOut(column, settings)
                && agreeWhereGiven(
                        settings.units().get(column), other.settings.units().get(column))
                && agreeWhereGiven(placeOf(column), other.placeOf(column))
                && agreeWhereGiven(levelOf(column), other.levelOf(column));
    }

    /** Whether this leaves uncompared any of the names that {@code naming} gives a column. */
    public boolean leavesOut(String column, SideSettings naming) {
        return naming.namesInFiles(column).stream().anyMatch(settings.uncompared()::contains);
    }

    public boolean readsFromFolders(String column) {
        return levelOf(column) != null;
    }

    /** The folder level that gives a column's value, by its name, or else by its place in the pattern. Null if none does. */
    private @Nullable String levelOf(String column) {
        String pattern = Strings.nullToEmpty(path);
        String placeholder = "{" + Locations.placeholder(column);
        int at = Math.max(pattern.indexOf(placeholder + "}"), pattern.indexOf(placeholder + ":"));
        if (at < 0) {
            return null;
        }
        String name = pattern.substring(pattern.lastIndexOf('/', at) + 1, at);
        return name.isEmpty() ? pattern.substring(Locations.topFolder(pattern).length(), at) : name;
    }

    /** All that decides which text of a CSV record is a column's. Null for another format. */
    private @Nullable List<?> placeOf(String column) {
        CsvDialect csv = settings.csv();
        return csv == null
                ? null
                : List.of(csv.delimiter(), Iterables.indexOf(csv.fields(), settings.namesInFiles(column)::contains));
    }

    private static boolean agreeWhereGiven(@Nullable Object one, @Nullable Object other) {
        return one == null || other == null || one.equals(other);
    }

    private FileReading common() {
        return new FileReading(
                path,
                new SideSettings(
                        settings.profile(),
                        Map.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of(),
                        Map.of(),
                        settings.table(),
                        null,
                        settings.notReadBy(),
                        settings.csv()));
    }
}
