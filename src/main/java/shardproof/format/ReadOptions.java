package shardproof.format;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;
import shardproof.row.Column;

/**
 * How one side's files relate to the job's columns.
 *
 * @param side gives the columns' names in the files, those that are not read, and the units and texts for NULL
 * @param optional the job's columns that are NULL in a file that lacks them
 * @param archive whether the files are the archive's. They are checked for what would make a query engine hide or
 *     change a row, and what an earlier release accepted is still read, with a deferred fault.
 * @param holdsLaterRows whether the files may hold rows outside the job's range, which may follow a later schema
 * @param table for a table's data file, how its columns are found, in place of the names
 * @param origin see {@link ShardScheme#originOf}. A file gets that value with those of its path, and a database's table from here.
 * @param format of the one file that is read, as its split says
 */
public record ReadOptions(
        SideSettings side,
        Set<String> optional,
        boolean archive,
        Meanings meanings,
        Look look,
        boolean holdsLaterRows,
        @Nullable TableBinding table,
        @Nullable Column origin,
        FileFormat format) {
    /** The files hold exactly the job's columns. */
    public static final ReadOptions PLAIN = new ReadOptions(SideSettings.NONE, Set.of(), false);

    /** Which of a file's columns a reader has. */
    public enum Look {
        /** All that the job compares. The others must be named as uncompared. */
        WHOLE,
        SOME_COLUMNS,
        /** Some that the job does not compare, and so may have any type. */
        UNCOMPARED
    }

    public ReadOptions {
        optional = Set.copyOf(optional);
    }

    public ReadOptions(SideSettings side, Set<String> optional, boolean archive) {
        this(side, optional, archive, Meanings.TODAY, Look.WHOLE, false, null, null, FileFormat.PARQUET);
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
                Look.WHOLE,
                archive && job.range() != null,
                null,
                ShardScheme.originOf(job, owner),
                FileFormat.PARQUET);
    }

    public ReadOptions with(Meanings other) {
        return new ReadOptions(side, optional, archive, other, look, holdsLaterRows, table, origin, format);
    }

    /** For a reader with other columns than the job's. */
    public ReadOptions withColumns(SideSettings settings, Set<String> mayLack) {
        return new ReadOptions(settings, mayLack, archive, meanings, look, holdsLaterRows, table, origin, format);
    }

    public ReadOptions in(FileFormat other) {
        return new ReadOptions(side, optional, archive, meanings, look, holdsLaterRows, table, origin, other);
    }

    public ReadOptions inTable(TableBinding binding) {
        return new ReadOptions(side, optional, archive, meanings, look, holdsLaterRows, binding, origin, format);
    }

    /** For a look at only some of the job's columns. */
    public ReadOptions ignoringOthers() {
        return new ReadOptions(
                side, optional, archive, meanings, Look.SOME_COLUMNS, holdsLaterRows, table, origin, format);
    }

    /** For a look at an archive's columns in their own types, to hold them to what its table claims. */
    public ReadOptions forClaims(Look other) {
        return new ReadOptions(
                side.ofEngines(), Set.of(), true, Meanings.TODAY, other, false, null, null, FileFormat.PARQUET);
    }

    /** Whether the files may hold any further columns, which are left unread. */
    public boolean ignoresOthers() {
        return look != Look.WHOLE;
    }
}
