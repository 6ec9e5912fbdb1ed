package shardproof.job;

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
        return new FileReading(
                owner == FileRole.ARCHIVE
                        ? job.archivePath()
                        : job.sources().get(owner).path(),
                job.settingsOf(owner));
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
                        settings.notReadBy()));
    }
}
