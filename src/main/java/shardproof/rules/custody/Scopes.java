package shardproof.rules.custody;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileReading;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;
import shardproof.rules.Placing;
import shardproof.rules.Terms;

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

    private static boolean readAlike(Job job, String column, Obligation owed) {
        FileReading own = FileReading.of(job, FileRole.ARCHIVE);
        FileReading home = new FileReading(owed.home().path(), owed.home().settings());
        return own.agreesOn(column, home)
                && own.settings().namesInFiles(column).stream().noneMatch(name -> isAnotherColumn(name, column, owed))
                // A default stands in for the folder that the home has read, or for its other default.
                && (!job.mayLack(column)
                        || (!home.readsFromFolders(column)
                                && job.columns().stream()
                                        .anyMatch(each -> each.name().equals(column)
                                                && owed.terms().columns().contains(each))));
    }

    private static boolean isAnotherColumn(String name, String column, Obligation owed) {
        SideSettings home = owed.home().settings();
        return owed.terms().columns().stream()
                .anyMatch(other -> !other.name().equals(column)
                        && home.namesInFiles(other.name()).contains(name));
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

    /** The same for the ranges of two records. */
    static boolean haveDisjointRanges(Terms one, Terms other) {
        Job.Range own = one.range();
        Job.Range theirs = other.range();
        return own != null
                && theirs != null
                && own.column().equals(theirs.column())
                && one.columns().stream()
                        .filter(column -> column.name().equals(own.column())
                                && other.columns().contains(column))
                        .anyMatch(column ->
                                endsBefore(column.type(), own, theirs) || endsBefore(column.type(), theirs, own));
    }

    private static boolean endsBefore(ColumnType type, Job.Range first, Job.Range second) {
        return first.before() != null
                && second.from() != null
                && !new RangeBounds(0, null, Values.parse(type, first.before()))
                        .contains(Values.parse(type, second.from()), 0);
    }
}
