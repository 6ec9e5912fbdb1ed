package shardproof.rules.custody;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Selection;
import shardproof.job.Selector;
import shardproof.reconcile.Digest;

/** When an erasure is refused, and which obligations it concerns. */
public final class ErasureRule {
    private ErasureRule() {}

    /** Two erasures can be open together only if the order in which they are carried out makes no difference. */
    public static @Nullable Refusal clash(Selector added, String id, Selector open) {
        return redactsWhatSelects(added, open) || redactsWhatSelects(open, added) || setDifferently(added, open)
                ? new Refusal(
                        Code.ERASURE_OPEN,
                        "the erasure " + id
                                + " is still open, and one of the two redacts a column that the other selects by or sets differently."
                                + " Carry it out first, or run " + ActAdvice.withdraw(List.of(id)))
                : null;
    }

    /** Whether a row may be selected by both, as one job reads them. */
    public static boolean mayOverlap(Selector one, Selector other) {
        return one.selection().columns().stream()
                .filter(name -> other.selection().columns().contains(name)
                        && one.isReadAs(name, other.settings(), other.column(name)))
                .noneMatch(name -> Collections.disjoint(valuesOf(one, name), valuesOf(other, name)));
    }

    /** Whether a deletion selects every row that a redaction does, be it redacted already or not. */
    public static boolean covers(Selector deletion, Selector redaction) {
        Selection wide = deletion.selection();
        Selection narrow = redaction.selection();
        Set<List<String>> lines = Set.copyOf(wide.lines());
        return wide.set().isEmpty()
                && !narrow.set().isEmpty()
                && !redactsWhatSelects(redaction, deletion)
                && narrow.columns().containsAll(wide.columns())
                && (wide.before() == null || wide.before().equals(narrow.before()))
                && wide.selectsBy().stream()
                        .allMatch(name -> deletion.column(name).equals(redaction.column(name)))
                && deletion.settings()
                        .forColumns(wide.selectsBy())
                        .equals(redaction.settings().forColumns(wide.selectsBy()))
                && (wide.columns().isEmpty()
                        || narrow.lines().stream()
                                .allMatch(line -> lines.contains(Lists.transform(
                                        wide.columns(),
                                        name -> line.get(narrow.columns().indexOf(name))))));
    }

    private static Set<ByteBuffer> valuesOf(Selector selector, String column) {
        return selector.selection()
                .valuesOf(column)
                .map(value ->
                        ByteBuffer.wrap(value.encoded(selector.column(column).type())))
                .collect(Collectors.toSet());
    }

    /** What another act takes cannot be told from what this erasure does, so no digest would pass the archive once both are carried out. */
    public static Refusal withoutValues(String id) {
        return new Refusal(
                Code.ERASURE_OPEN,
                "the erasure " + id + " is still open in the same shard, and the work store lacks its values."
                        + " First run that erase again, or carry it out and audit, or run "
                        + ActAdvice.withdraw(List.of(id)));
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

    private static boolean redactsWhatSelects(Selector redacting, Selector selecting) {
        return redacting.selection().redacted().stream()
                .anyMatch(own -> selecting.selection().selectsBy().stream()
                        .anyMatch(other -> redacting.isSame(own, selecting.settings(), other)));
    }

    private static boolean setDifferently(Selector one, Selector other) {
        return one.selection().set().stream()
                .anyMatch(own -> other.selection().set().stream()
                        .anyMatch(given -> one.isSame(own.column(), other.settings(), given.column())
                                && !Arrays.equals(
                                        own.encoded(one.column(own.column()).type()),
                                        given.encoded(
                                                other.column(given.column()).type()))));
    }
}
