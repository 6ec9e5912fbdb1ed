package shardproof.rules.custody;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.RangeBounds;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;
import shardproof.rules.Placing;

/** Tells whether an obligation's rows could be among those that a job gives to one of its shards. */
public final class Scopes {
    private Scopes() {}

    /** True only if no row can lie in both. */
    public static boolean areDisjoint(Job job, int shard, Obligation owed) {
        Job.Range range = job.range();
        return (range != null
                        && haveDisjointRanges(
                                job, owed.terms().range(), owed.terms().columns())
                        && readAlike(job, range.column(), owed))
                || (shard != owed.shard()
                        && Placing.of(job).equals(owed.terms().placing())
                        && readAlike(job, job.shardColumn(), owed));
    }

    /**
     * One name in two jobs can stand for two columns of the archive, for two levels of its folders, or for one column in two
     * units. A name that the home's files lack changes none of their values. Without a unit, a file that needs one is refused.
     */
    private static boolean readAlike(Job job, String column, Obligation owed) {
        SideSettings own = job.archiveSettings();
        SideSettings home = owed.home().settings();
        String level = levelOf(column, job.archivePath());
        String homeLevel = levelOf(column, owed.home().path());

        return own.namesInFiles(column).containsAll(home.namesInFiles(column))
                && own.namesInFiles(column).stream().noneMatch(name -> isAnotherColumn(name, column, owed))
                && agreeWhereGiven(own.units().get(column), home.units().get(column))
                && agreeWhereGiven(level, homeLevel)
                // A default stands in for the folder that the home has read, or for its other default.
                && (!job.mayLack(column)
                        || (homeLevel == null
                                && job.columns().stream()
                                        .anyMatch(each -> each.name().equals(column)
                                                && owed.terms().columns().contains(each))));
    }

    private static boolean isAnotherColumn(String name, String column, Obligation owed) {
        SideSettings home = owed.home().settings();
        return home.uncompared().contains(name)
                || owed.terms().columns().stream()
                        .anyMatch(other -> !other.name().equals(column)
                                && home.namesInFiles(other.name()).contains(name));
    }

    private static boolean agreeWhereGiven(@Nullable Object one, @Nullable Object other) {
        return one == null || other == null || one.equals(other);
    }

    /** The folder level that gives a column's value, by its name, or else by its place in the pattern. Null if none does. */
    private static @Nullable String levelOf(String column, String pattern) {
        String placeholder = "{" + Locations.placeholder(column);
        int at = Math.max(pattern.indexOf(placeholder + "}"), pattern.indexOf(placeholder + ":"));
        if (at < 0) {
            return null;
        }
        String name = pattern.substring(pattern.lastIndexOf('/', at) + 1, at);
        return name.isEmpty() ? pattern.substring(Locations.topFolder(pattern).length(), at) : name;
    }

    /** Whether no value lies both in the range of the job and in another over these columns. */
    public static boolean haveDisjointRanges(Job job, Job.@Nullable Range other, List<Column> columns) {
        Job.Range own = job.range();
        if (own == null || other == null || !own.column().equals(other.column())) {
            return false;
        }
        ColumnType type = job.typeOf(own.column());
        return columns.stream().anyMatch(column -> column.name().equals(other.column()) && column.type() == type)
                && (endsBefore(type, own, other) || endsBefore(type, other, own));
    }

    private static boolean endsBefore(ColumnType type, Job.Range first, Job.Range second) {
        return first.before() != null
                && second.from() != null
                && !new RangeBounds(0, null, Values.parse(type, first.before()))
                        .contains(Values.parse(type, second.from()), 0);
    }
}
