package shardproof.rules.custody;

import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.rules.ReleaseRule;
import shardproof.rules.custody.AuditReport.Finding;

/**
 * What an audit says of a shard. The first finding that applies decides:
 *
 * <ol>
 *   <li>MISMATCH, if a release is unproved, or a released shard has rows that no obligation or heir has.
 *   <li>REFUSED as {@code unaccounted}, if another obligation is unproved, or rows may be owed that have no digest.
 *   <li>REFUSED as {@code archive-expires}, if the store will delete a file with owed rows too early.
 *   <li>VERIFIED, if the shard has an open obligation.
 * </ol>
 */
public final class AuditRule {
    public static final Refusal RETIRED = new Refusal(
            Code.RETIRED, "the shard has no source, and its obligations have been retired, so nothing is compared");

    public static final Refusal UNKNOWN_SHARD = new Refusal(
            Code.UNACCOUNTED,
            "the ledger has no obligation of the shard, and may have forgotten one. Restore a newer bundle, or verify the shard");

    /** Nothing tells an archive that was misread from a source that was, so it stops deletions and fails no audit. */
    private static final Refusal MISREAD = new Refusal(
            Code.READ_BACK,
            "the owed rows are there only if Trino's timestamps before 1582 are read as 0.6.0 read them, so they may be days off."
                    + " Keep any source files that remain, and compare them with the archive under another job name");

    private static final String KEEP_LATER_ROWS =
            "; keep any added row, since it may be the only copy from a later release that a bundle or a backup lacks";
    private static final String NO_FILE_CHANGED =
            "no file differs from the last proof, so look for erased rows that have come back, or an edit of the job's archive settings";

    private AuditRule() {}

    /**
     * What is known of a shard besides its rows.
     *
     * @param unaccounted why rows may be owed of which the ledger has no digest
     * @param expiring the file with owed rows that the store will delete first
     * @param keptUntil the first day on which the store may delete owed rows
     * @param objection why the archive is unfit to keep, or its source to delete, although the rows could be compared
     */
    public record Facts(
            @Nullable Refusal unaccounted,
            ReleaseRule.@Nullable Expiring expiring,
            @Nullable LocalDate keptUntil,
            @Nullable Refusal objection) {

        /** For {@code verify}, which goes by the rows alone. */
        public static Facts ofObjection(@Nullable Refusal objection) {
            return new Facts(null, null, null, objection);
        }
    }

    /** Those that an audit of all shards reports whatever it finds. Some may have left the job. */
    public static List<Integer> shardsOf(Custody custody) {
        return custody.obligations().stream()
                .filter(each -> each.isOpen() || each.state() == Obligation.State.RETIRED)
                .map(Obligation::shard)
                .distinct()
                .sorted()
                .toList();
    }

    /** For a shard that has an open obligation. */
    public static Finding decide(OwedRows rows, Facts facts) {
        List<Obligation> unproved = rows.unproved();
        Obligation unknown = rows.open().stream()
                .filter(each -> each.kind() == Obligation.Kind.RELEASE && each.digest() == null)
                .findFirst()
                .orElse(null);
        if (unknown != null && rows.differs()) {
            return finding(rows, Verdict.REFUSED, withoutDigest(unknown));
        }
        if (rows.differs()) {
            return finding(rows, Verdict.MISMATCH, new Refusal(Code.RELEASED_ROWS_DIFFER, difference(rows)));
        }
        // Rows prove nothing if they may have been read from the released files, or from files that a table has
        // dropped.
        Refusal alias = facts.objection() != null
                        && Set.of(Code.SIDES_OVERLAP, Code.TABLE_FORMAT)
                                .contains(facts.objection().code())
                ? facts.objection()
                : null;
        Refusal refusal = Stream.of(
                        unproved.isEmpty() ? null : unproved(unproved),
                        facts.unaccounted(),
                        rows.erased() == OwedRows.Erased.UNTOLD ? untold(rows.shard()) : null,
                        rows.erased() == OwedRows.Erased.MAYBE_OWED
                                ? new Refusal(Code.UNACCOUNTED, maybeOwed(rows))
                                : null,
                        expiry(rows.shard(), facts),
                        alias)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return refusal != null
                ? finding(rows, Verdict.REFUSED, refusal)
                : finding(
                        rows,
                        Verdict.VERIFIED,
                        facts.objection() == null && rows.misread() ? MISREAD : facts.objection());
    }

    /**
     * A loss stands however the audit has ended, but nothing passes on an archive that has not held still.
     *
     * @param doubt why an archive file could not be read again, if one could not
     * @param ending why the audit has ended early, if it has
     */
    public static Finding withheld(Finding finding, @Nullable String doubt, @Nullable String ending) {
        if (finding.verdict() == Verdict.VERIFIED && doubt != null) {
            return Finding.refused(finding.shard(), new Refusal(Code.ARCHIVE_IN_DOUBT, doubt));
        }
        return finding.verdict() == Verdict.VERIFIED && ending != null
                ? Finding.refused(finding.shard(), new Refusal(Code.TRY_AGAIN, ending))
                : finding;
    }

    /** Any act would concern the archive at {@code home}, so none is advised for the erased rows of a copy. */
    public static Finding ofCopy(Finding finding, OwedRows rows, String home) {
        if (rows.erased() == OwedRows.Erased.GONE
                || !String.valueOf(finding.reason()).contains(ActAdvice.accept(List.of(rows.shard())))) {
            return finding;
        }
        return finding(
                rows,
                finding.verdict(),
                new Refusal(
                        Objects.requireNonNull(finding.code()),
                        "these files " + (rows.erased() == OwedRows.Erased.BACK ? "hold" : "may hold")
                                + " rows from before an erase, as an earlier backup does, which needs no act, but keep these files if any row was lost. Only if the archive has moved here for good from "
                                + home + ", verify with this job file and audit again"));
    }

    /** An obligation in the state in which an audit has found it, which at a copy need not be the ledger's. */
    public static Obligation asFound(Obligation obligation, Finding finding) {
        if (!obligation.isOpen() || obligation.isBlank() || finding.owedRows() == null) {
            return obligation;
        }
        return obligation.with(
                finding.unproved().contains(obligation.id()) ? Obligation.State.UNPROVED : Obligation.State.PROVED);
    }

    /** The refusal for a shard whose source is {@code absent}, and has no release that stands in for it. */
    public static Refusal withoutSource(OwedRows rows, Refusal absent) {
        Obligation lost = rows.lostRelease();
        if (lost != null) {
            return new Refusal(
                    Code.RELEASED_ROWS_DIFFER,
                    difference(rows) + "; to give the rows up for good, run " + ActAdvice.retire(lost.id()));
        }
        return rows.unproved().isEmpty()
                ? absent.withReason(absent.reason() + " (the archive holds all rows that it owes)")
                : unproved(rows.unproved());
    }

    /** The refusal for the certificates and checks of one shard whose rows were not found. */
    public static Refusal unproved(List<Obligation> obligations) {
        return new Refusal(
                Code.UNACCOUNTED,
                "the archive could not be shown to hold rows that were certified for deletion, so keep every row, and put back any file that was removed or has changed."
                        + " If none of those rows was or will be deleted, run "
                        + ActAdvice.withdraw(
                                obligations.stream().map(Obligation::id).toList()));
    }

    /** The refusal for a shard whose sides are equal, but do not hold a release. */
    public static Refusal withoutRelease(Obligation release) {
        return new Refusal(
                Code.RELEASED_ROWS_AT_RISK,
                "shard " + release.shard()
                        + " was released, and its source and archive are equal but have both changed,"
                        + " so nothing shows that the archive still holds the released rows."
                        + " Keep every archive row, which may be the only copy, and either put back the files that were removed or rewritten,"
                        + " or export only the later rows as a top-up if they were compacted together, or give the rows up for good with "
                        + ActAdvice.retire(release.id()));
    }

    /** No digest tells lost rows that were put back from erased ones, so only the erasure's own selection may free any again. */
    public static Refusal asBeforeAnErase(int shard) {
        return new Refusal(
                Code.RELEASED_ROWS_DIFFER,
                "rows that an erase has given up are back in the archive; keep every row, since one that had been lost has no other copy,"
                        + " and another obligation may owe any by now. Put back any row that has come since, and run "
                        + ActAdvice.accept(List.of(shard))
                        + "; all of them are then owed, unless you announce an erasure that selects some");
    }

    /** Null unless the ledger may have lost an obligation of the shard, or never had its digest. */
    public static @Nullable Refusal ofBlank(Custody custody, int shard) {
        Obligation blank = custody.blank(shard);
        // A released shard has this blank only for the SecondCopyRule. To an audit, a lost top-up shows as surplus
        // rows.
        if (blank == null || (blank.terms().keysRepeat() && custody.isReleased(shard))) {
            return null;
        }
        return new Refusal(
                Code.UNACCOUNTED,
                (blank.cover() != null
                                ? "an earlier version may have passed a check of the shard, and kept no digest of it"
                                : "the ledger was restored, and may have forgotten a release of the shard")
                        + ". Restore a newer bundle or verify the shard, or, if its other obligations cover all that was deleted of it, run "
                        + ActAdvice.withdraw(List.of(blank.id())));
    }

    /** Whether a shard without a source is {@link #RETIRED}. {@code obligations} are all that it has had. */
    public static boolean isRetired(List<Obligation> obligations) {
        return obligations.stream().noneMatch(Obligation::isOpen)
                && obligations.stream().anyMatch(each -> each.state() == Obligation.State.RETIRED);
    }

    private static Refusal untold(int shard) {
        return new Refusal(
                Code.UNACCOUNTED,
                "the shard has gained rows since an erase, and nothing is left that could tell them from the erased ones."
                        + " Verify them against their source, or check that none of them was erased and run "
                        + ActAdvice.accept(List.of(shard)));
    }

    private static String maybeOwed(OwedRows rows) {
        return "the withdrawal of an erasure from before 0.9.0 may have made the rows of another erasure owed again."
                + " Check that no erased row is back and no other is missing, and then run "
                + ActAdvice.accept(List.of(rows.shard()));
    }

    private static Refusal withoutDigest(Obligation release) {
        return new Refusal(
                Code.RELEASED_TERMS_DIFFER,
                "the release " + release.id() + " was made under other columns or another key, which are not known;"
                        + " restore the job file of that time, and verify");
    }

    private static String difference(OwedRows rows) {
        if (rows.erased() == OwedRows.Erased.BACK) {
            return asBeforeAnErase(rows.shard()).reason();
        }
        Obligation lost = rows.lostRelease();
        String finding = lost != null
                ? "the archive no longer holds exactly the released rows of the obligation " + lost.id()
                : "the archive holds all released rows, but also rows or values that no verdict covers";
        return finding + ": "
                + (rows.changedFiles().isEmpty() ? NO_FILE_CHANGED : rows.changedFiles() + KEEP_LATER_ROWS)
                + (rows.erased() == OwedRows.Erased.MAYBE_OWED ? ". Note that " + maybeOwed(rows) : "");
    }

    /** A {@code keptUntil} that has passed ends no obligation, but it lets every later day pass. */
    private static @Nullable Refusal expiry(int shard, Facts facts) {
        ReleaseRule.Expiring first = facts.expiring();
        LocalDate keptUntil = facts.keptUntil();
        return first == null || (keptUntil != null && !first.day().isBefore(keptUntil))
                ? null
                : Refusal.at(
                        Code.ARCHIVE_EXPIRES,
                        first.path(),
                        "holds rows that are owed " + new Lifetime(keptUntil)
                                + ", and the store will delete it on " + first.day()
                                + ". Accept that day with both archive.keptUntil and " + ActAdvice.shorten(shard)
                                + ", or "
                                + ReleaseRule.LEAVE_THE_LIFECYCLE);
    }

    private static Finding finding(OwedRows rows, Verdict verdict, @Nullable Refusal cause) {
        Stream<Digest> owed = rows.whole() != null
                ? Stream.ofNullable(rows.whole().digest())
                : rows.open().stream().flatMap(each -> Stream.ofNullable(each.digest()));
        return new Finding(
                rows.shard(),
                verdict,
                cause == null ? null : cause.code(),
                cause == null ? null : cause.reason(),
                cause == null ? null : cause.path(),
                owed.map(Digest::count).max(Long::compare).orElse(null),
                rows.archiveRows(),
                rows.unproved().stream().map(Obligation::id).toList());
    }
}
