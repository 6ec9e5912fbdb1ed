package shardproof.rules;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OwedRows;

/** The one place where a shard becomes VERIFIED. Everything else only gathers the facts. */
public final class Judge {
    public static final Refusal NOT_COVERED =
            new Refusal(Code.RESULTS_INCONSISTENT, "the results do not cover the listed files exactly once");

    private static final String REPEATS_ON_BOTH_SIDES =
            "both sides hold the same rows, and so repeat these keys alike: check that the job's key is the table's, or say `unique: false`";

    private static final int FAULTS_IN_REASON = 20;

    /** The objections that are only about what other readers would get. */
    private static final Set<Code> OF_READERS = Set.of(Code.READ_BACK, Code.PATH_HIDDEN);

    private Judge() {}

    /**
     * What was read of a shard.
     *
     * @param faults why files that could hold its rows allow no verdict
     * @param objections why its archive files are unfit to keep, although their rows could be compared
     * @param released the source's digest as kept at release, if that stands in for the source
     * @param remaining null unless files of a release are gone or overwritten, and the source is read as it is
     * @param owed what became of the shard's open obligations; null if it has none, or if its sides differ and it is no top-up
     * @param topUp set once the later rows and a base have given the archive's digest, and no key repeats there
     */
    public record Facts(
            List<Refusal> faults,
            List<Refusal> objections,
            Coverage coverage,
            Comparison comparison,
            @Nullable Digest released,
            @Nullable RemainingSource remaining,
            @Nullable OwedRows owed,
            @Nullable TopUp topUp) {

        public Facts with(OwedRows found) {
            return new Facts(faults, objections, coverage, comparison, released, remaining, found, topUp);
        }

        public Facts with(RemainingSource other) {
            return new Facts(faults, objections, coverage, comparison, released, other, owed, topUp);
        }

        /** A top-up does not need the released files. */
        public Facts asTopUp(TopUp parts, List<Refusal> ofLaterRows) {
            return new Facts(ofLaterRows, objections, coverage, comparison, released, null, owed, parts);
        }

        /** Whether the objections leave no doubt about which rows the archive has, so that a list of keys is true. */
        private boolean isComparable() {
            return objections.stream().map(Refusal::code).allMatch(OF_READERS::contains);
        }

        /** Whether later rows could explain why the sides' digests differ. */
        public boolean mayBeTopUp() {
            return released == null && isComparable() && comparison.misplacedRows() == 0 && differs();
        }

        /** Whether the digests alone show that the archive is not the source. */
        public boolean differs() {
            return !comparison.archive().equals(comparison.source()) || comparison.misplacedRows() > 0;
        }

        /** Whether the verdict depends on a join of the doubtful rows. A released source has no keys left to join. */
        public boolean needsJoin() {
            return faults.isEmpty()
                    && isComparable()
                    && released == null
                    && topUp == null
                    && (remaining == null || !remaining.lacksRows())
                    && comparison.needsJoin();
        }
    }

    /**
     * Counts that each step made for itself, which agree only if every file and row was counted exactly once.
     *
     * @param listed the digest of the files listed, on both sides
     * @param scanned the digest of the files whose results were added up
     * @param scannedSourceRows the source rows that the scans counted
     * @param keys the source keys checked for repeats
     * @param scannedArchiveRows the rows of all shards that the archive's scans counted
     * @param mergedArchiveRows the rows of all shards in the archive's merged digests
     */
    public record Coverage(
            Digest listed,
            Digest scanned,
            long scannedSourceRows,
            Searched keys,
            long scannedArchiveRows,
            long mergedArchiveRows) {

        /** {@code sourceRows} is how many the comparison has summed up. */
        public boolean isComplete(long sourceRows) {
            return scanned.equals(listed)
                    && sourceRows == scannedSourceRows
                    && keys.count() == scannedSourceRows
                    && mergedArchiveRows == scannedArchiveRows;
        }
    }

    /**
     * The fingerprints that were searched for repeats: how many, their sum, and how many had been seen before.
     *
     * @param skipped whether there was no search, since the job's keys may repeat
     */
    public record Searched(long count, long sum, long repeats, boolean skipped) {
        public static final Searched NONE = new Searched(0, 0, 0);

        public Searched(long count, long sum, long repeats) {
            this(count, sum, repeats, false);
        }

        public static Searched skipping(long rows) {
            return new Searched(rows, 0, 0, true);
        }
    }

    /**
     * What the join found.
     *
     * @param expected the digest that the scans gave the rows which it was to join
     * @param joined the digest of the rows that it joined
     * @param repeats how many of the repeated source fingerprints it has met on real rows
     */
    public record Drilled(Digest expected, Digest joined, long repeats, long offendingKeys) {
        public static final Drilled NOTHING = new Drilled(Digest.EMPTY, Digest.EMPTY, 0, 0);
    }

    /**
     * A verdict, with its reason.
     *
     * @param kept the kinds of keys for which the reason says to leave the archive as it is
     * @param keptFor as in a {@link Decision}, like {@code path}
     */
    public record Ruling(
            Verdict verdict,
            @Nullable Code code,
            @Nullable String reason,
            Set<Offender.Kind> kept,
            @Nullable String keptFor,
            @Nullable String path) {
        public Ruling(Verdict verdict, @Nullable Code code, @Nullable String reason) {
            this(verdict, code, reason, Set.of(), null, null);
        }

        /** As in a {@link Decision}. */
        public boolean keepsRows() {
            return kept.containsAll(AdviceRule.IN_THE_ARCHIVE);
        }

        /** The same, with something more in its reason. */
        public Ruling also(@Nullable String more) {
            return more == null
                    ? this
                    : new Ruling(
                            verdict, code, reason == null ? more : reason + ". Also, " + more, kept, keptFor, path);
        }

        static Ruling of(Verdict verdict, @Nullable Refusal cause) {
            return cause == null
                    ? new Ruling(verdict, null, null)
                    : new Ruling(
                            verdict,
                            cause.code(),
                            cause.reason(),
                            Set.of(),
                            null,
                            verdict == Verdict.REFUSED ? cause.path() : null);
        }
    }

    public static Ruling decide(Facts facts, Drilled drilled, Decision.Offences offences) {
        Comparison sides = facts.comparison();
        Coverage counts = facts.coverage();
        Refusal objection = facts.objections().isEmpty() ? null : summary(facts.objections());
        if (!facts.faults().isEmpty()) {
            return review(facts, Ruling.of(Verdict.REFUSED, summary(facts.faults())), offences);
        }
        if (!counts.isComplete(sides.source().count())) {
            return Ruling.of(Verdict.REFUSED, NOT_COVERED);
        }
        OwedRows owed = facts.owed();
        if (facts.released() != null) {
            if (owed == null) {
                return inconsistent("the shard was released, but has no obligation");
            }
            // The source may be gone, so an objection is only named. It still stops every further deletion.
            AuditReport.Finding found = AuditRule.decide(owed, AuditRule.Facts.ofObjection(objection));
            return new Ruling(found.verdict(), found.code(), found.reason());
        }
        if (!facts.isComparable()) {
            return Ruling.of(Verdict.REFUSED, objection);
        }
        // A top-up's archive has the owed keys too, so the source's sum stands in. A wrong one also fails sound
        // top-ups.
        boolean afterRelease = facts.topUp() != null || facts.remaining() != null;
        if (afterRelease && facts.mayBeTopUp() && !wasSearched(facts, sides.sourceKeySum())) {
            return inconsistent("the keys that were searched for repeats are not those of the source");
        }
        Ruling ruling = facts.topUp() == null ? compare(facts, drilled) : topUp(facts, facts.topUp());
        Obligation lost = owed == null ? null : owed.lostRelease();
        // After an erasure, a whole export that holds every release may have fewer rows than were released.
        if (ruling.verdict() != Verdict.VERIFIED || owed == null || lost != null) {
            ruling = review(facts, ruling, offences);
        }
        if (lost != null && ruling.verdict() == Verdict.VERIFIED) {
            ruling = Ruling.of(Verdict.REFUSED, AuditRule.withoutRelease(lost));
        }
        if (objection == null) {
            return ruling;
        }
        return ruling.verdict() == Verdict.VERIFIED
                ? Ruling.of(Verdict.REFUSED, objection)
                : ruling.also(objection.reason());
    }

    private static Ruling review(Facts facts, Ruling ruling, Decision.Offences offences) {
        RemainingSource remaining = facts.remaining();
        return remaining == null
                ? ruling
                : remaining.review(
                        ruling, offences, facts.comparison().archive().count());
    }

    /**
     * Why a source allows no verdict although all of it was read; null if it does.
     *
     * @param counted the database's own count, if the job gives one
     */
    public static @Nullable Refusal sourceFault(String folder, @Nullable Long counted, long dataFiles, long rows) {
        if (dataFiles == 0 && !Long.valueOf(0).equals(counted)) {
            return Refusal.at(
                    Code.SOURCE_ABSENT,
                    folder,
                    "the shard's folder is absent or holds no data file. Check source.path, and that the export is in place");
        }
        return counted == null || counted == rows
                ? null
                : Refusal.at(
                        Code.ROW_COUNT,
                        folder,
                        "holds " + rows + " rows, but source.rows gives " + counted
                                + ". Look for missing or extra files, and check that the database counted the same rows");
    }

    /** The first few faults, under the first one's code. */
    public static Refusal summary(List<Refusal> faults) {
        int more = faults.size() - FAULTS_IN_REASON;
        String first =
                faults.stream().limit(FAULTS_IN_REASON).map(Refusal::reason).collect(Collectors.joining("; "));
        return faults.getFirst()
                .withReason(more <= 0 ? first : first + "; and " + more + " more, listed under the job's faults");
    }

    private static Ruling compare(Facts facts, Drilled drilled) {
        Comparison sides = facts.comparison();
        if (!drilled.joined().equals(drilled.expected())) {
            return inconsistent("a second read gave other rows than the first");
        }
        if (drilled.offendingKeys() > 0) {
            return new Ruling(Verdict.MISMATCH, null, facts.differs() ? null : REPEATS_ON_BOTH_SIDES);
        }
        if (sides.unequal() > 0 || facts.differs() || drilled.repeats() != sides.repeats()) {
            return inconsistent("the digests disagree, but the join found no offending key");
        }
        // The sides hold the same rows, and so the same keys.
        if (!wasSearched(facts, sides.archiveKeySum())) {
            return inconsistent("the keys that were searched for repeats are not those of the archive");
        }
        return Ruling.of(Verdict.VERIFIED, null);
    }

    private static Ruling topUp(Facts facts, TopUp parts) {
        return facts.mayBeTopUp()
                        && facts.owed() != null
                        && parts.whole().equals(facts.comparison().archive())
                ? Ruling.of(Verdict.VERIFIED, null)
                : inconsistent("the parts of a top-up do not make up the archive");
    }

    /** Whether the search for repeats has had the keys that one side's scans have added up, and its count has arrived. */
    private static boolean wasSearched(Facts facts, @Nullable Long keySum) {
        Searched keys = facts.coverage().keys();
        return (keys.skipped() || keySum == null || keys.sum() == keySum)
                && keys.repeats() == facts.comparison().repeats();
    }

    private static Ruling inconsistent(String reason) {
        return new Ruling(Verdict.REFUSED, Code.RESULTS_INCONSISTENT, reason);
    }
}
