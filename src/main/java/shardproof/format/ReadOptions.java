package shardproof.format;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.SideSettings;

/**
 * How one side's files relate to the job's columns.
 *
 * @param side gives the columns' names in the files, those that are not read, and the units and texts for NULL
 * @param optional the job's columns that are NULL in a file that lacks them
 * @param archive whether the files are the archive's. They are checked for what would make a query engine hide or
 *     change a row, and what an earlier release accepted is still read, with a deferred fault.
 * @param ignoresOthers whether the files may hold any further columns
 * @param holdsLaterRows whether the files may hold rows outside the job's range, which may follow a later schema
 * @param table for a table's data file, how its columns are found, in place of the names
 */
public record ReadOptions(
        SideSettings side,
        Set<String> optional,
        boolean archive,
        Meanings meanings,
        boolean ignoresOthers,
        boolean holdsLaterRows,
        @Nullable TableBinding table) {
    /** The files hold exactly the job's columns. */
    public static final ReadOptions PLAIN = new ReadOptions(SideSettings.NONE, Set.of(), false);

    public ReadOptions {
        optional = Set.copyOf(optional);
    }

    public ReadOptions(SideSettings side, Set<String> optional, boolean archive) {
        this(side, optional, archive, Meanings.TODAY, false, false, null);
    }

    public ReadOptions(Map<String, String> names, Set<String> uncompared, Set<String> optional, boolean archive) {
        this(new SideSettings(null, names, List.copyOf(uncompared), List.of()), optional, archive);
    }

    /** For the files of one {@link FileRole#owner}. */
    public static ReadOptions of(Job job, int owner) {
        boolean archive = owner == FileRole.ARCHIVE;
        return new ReadOptions(
                job.settingsOf(owner),
                Set.copyOf(job.optional()),
                archive,
                Meanings.TODAY,
                false,
                archive && job.range() != null,
                null);
    }

    public ReadOptions with(Meanings other) {
        return new ReadOptions(side, optional, archive, other, ignoresOthers, holdsLaterRows, table);
    }

    /** For a reader with other columns than the job's. */
    public ReadOptions withColumns(SideSettings settings, Set<String> mayLack) {
        return new ReadOptions(settings, mayLack, archive, meanings, ignoresOthers, holdsLaterRows, table);
    }

    public ReadOptions inTable(TableBinding binding) {
        return new ReadOptions(side, optional, archive, meanings, ignoresOthers, holdsLaterRows, binding);
    }

    /** For a look at only some of the job's columns. */
    public ReadOptions ignoringOthers() {
        return new ReadOptions(side, optional, archive, meanings, true, holdsLaterRows, table);
    }
}
