package shardproof.rules.custody;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Selection;
import shardproof.job.Selector;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;

/** When an erasure is refused, and which obligations it concerns. */
public final class ErasureRule {
    private ErasureRule() {}

    /** A withdrawal of either could not tell which form of such a row is owed again. */
    public static Refusal sharingRedactedRows(String id) {
        return new Refusal(
                Code.ERASURE_OPEN,
                "the erasure " + id
                        + " is still open and has some of these rows, and a redaction may share no row with another open erasure."
                        + " Carry it out and audit first, or run " + ActAdvice.withdraw(List.of(id)));
    }

    /** A row that leaves a job's range, or gets another key, would be given up with all its columns. */
    public static void requireRedactable(
            Selector selector, String job, List<String> key, Job.@Nullable Range range, SideSettings settings) {
        selector.redactedAmong(Selection.unredactable(key, range), settings).ifPresent(column -> {
            throw new BadInputException("--set cannot change '" + column
                    + "', since it is part of the key or the range under which the job " + job
                    + " compares or owes these rows");
        });
    }

    /** Without an erasure's list, nothing tells its rows from those that a verdict or an act would make owed. */
    public static Refusal withoutList(Code code, Collection<String> ids) {
        return new Refusal(
                code,
                "the work store lacks the list of rows of the erasure " + String.join(", ", ids)
                        + ". Restore a bundle that has it, or see to it that those rows are gone and give the list up with "
                        + ActAdvice.retire(String.join(" ", ids)));
    }

    /** Deleting them at once could destroy rows that another job owes by now. */
    public static Refusal ofReturnedRows(int shard) {
        return new Refusal(
                Code.RELEASED_ROWS_DIFFER,
                "both sides have erased rows again, which another obligation may owe by now. Make them owed with "
                        + ActAdvice.accept(List.of(shard)) + ", and announce a new erasure before you delete them");
    }

    /** The ids of the records that need the same remainder, since they have the same rows whichever erasure is withdrawn. */
    public static Set<String> twinsOf(Custody custody, Provable record) {
        Remainder own = Remainder.of(record);
        return custody.lineage(custody.open(record.shard())).stream()
                .filter(other -> other.hasRowsOf(record)
                        && Remainder.of(other).erasures().equals(own.erasures())
                        && Remainder.of(other).parts().equals(own.parts()))
                .map(Provable::id)
                .collect(Collectors.toSet());
    }

    /**
     * Whether a withdrawal would make all of an erasure's rows owed again. A job that is restored can have it open after the others
     * have closed it.
     */
    public static boolean isOpenForAll(String erasure, List<Custody> custodies) {
        return custodies.stream().anyMatch(each -> each.erasure(erasure) != null)
                && custodies.stream()
                        .noneMatch(each ->
                                !each.open().isEmpty() && each.hasClosed(erasure) && !each.hasWithdrawn(erasure));
    }

    /**
     * Whether the same erasures have left other rows of the record before. Their selectors are then read in another way than they were,
     * and a second remainder would free rows that nobody has named.
     */
    public static boolean contradicts(Custody custody, Provable record, Digest rest, Remainder resting) {
        return custody.heirsOf(record).stream()
                .filter(heir -> heir.isReadAs(record.terms(), record.hashKey()))
                .anyMatch(heir -> {
                    Set<String> earlier = Remainder.of(heir).erasures();
                    Digest further = resting.takenBy(Sets.difference(resting.erasures(), earlier));
                    return !Remainder.of(record).erasures().containsAll(earlier)
                            && resting.erasures().containsAll(earlier)
                            && further != null
                            && !rest.plus(further).equals(heir.digest());
                });
    }

    /** Only such a record can tell one archive from another. */
    public static boolean hasRows(Provable record) {
        Digest rows = record.digest();
        return rows != null && rows.count() > 0;
    }

    /** Subtracting from rows that are not there would accept their loss. */
    public static Refusal unproved(Obligation owed) {
        return new Refusal(
                Code.RELEASED_ROWS_DIFFER,
                "the archive does not hold the rows of " + ObligationText.describe(owed)
                        + ". If they were compacted with late rows, verify those first; otherwise audit that job and put back what is lost,"
                        + " or accept what has happened with "
                        + ActAdvice.accept(List.of(owed.shard()))
                        + (owed.kind() == Obligation.Kind.RELEASE
                                ? ""
                                : " or " + ActAdvice.withdraw(List.of(owed.id()))));
    }

    /** The old folder is meant to be empty, so whatever it lacks says nothing of the rows. */
    public static Refusal moved(Obligation owed) {
        return new Refusal(
                Code.ARCHIVE_ABSENT,
                "this archive was released as a source, and the rows of " + ObligationText.describe(owed)
                        + " were proved in " + owed.home().path()
                        + ". Give that as archive.path and verify first, or announce the erasure under that archive's job");
    }

    /** A second erasure of the same rows would outlive the withdrawal of the first. */
    public static Refusal otherJobs(String open) {
        return new Refusal(
                Code.ERASURE_OPEN,
                "an open erasure has the same selection, but other jobs. Announce it under each further job by itself, or first run withdraw --reason TEXT --id "
                        + open);
    }

    /** Nothing but the operator can tell further months of a table from another table, or from a copy. */
    public static Refusal unnamed(String job, List<String> similar) {
        return new Refusal(
                Code.JOBS_NEEDED,
                "other jobs may have parts of this table: " + String.join(", ", similar)
                        + ". Name all jobs whose rows will be erased with --jobs, such as --jobs " + job + ","
                        + similar.getFirst() + ", or give --jobs " + job + " for none of those");
    }

    public static Refusal misplaced(int shard) {
        return new Refusal(
                Code.RELEASED_ROWS_DIFFER,
                "the archive has rows of shard " + shard
                        + " that contradict their files' paths, so no audit could pass it."
                        + " Move them to their own folders first");
    }

    /** Without a tally, nothing tells the named tenants' rows from the others'. */
    public static Refusal withoutTally(Obligation owed) {
        return new Refusal(
                Code.TALLY_NEEDED,
                "no audit has counted the tenants of " + ObligationText.describe(owed)
                        + ". Put the rows back and audit, or accept the whole shard as it is with "
                        + ActAdvice.accept(List.of(owed.shard())));
    }
}
