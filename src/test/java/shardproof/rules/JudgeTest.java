package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.OwedRows;

/** Each test takes a shard that is VERIFIED, and spoils one fact. */
class JudgeTest {
    private static final Digest FILES = new Digest(4, 1, 2);
    private static final Digest ROWS = new Digest(10, 3, 4);
    private static final Digest OTHER_ROWS = new Digest(10, 3, 5);
    private static final Refusal HIDDEN = new Refusal(Code.READ_BACK, "a: its minimum hides a row");
    private static final Refusal NO_PLAIN_FILE = new Refusal(Code.TABLE_FORMAT, "b: it is a table's data file");

    private List<Refusal> faults = List.of();
    private List<Refusal> objections = List.of();
    private @Nullable RemainingSource remaining;
    private Digest scanned = FILES;
    private long scannedSourceRows = 10;
    private long fingerprints = 10;
    private long mergedArchiveRows = 30;
    private Digest source = ROWS;
    private Digest archive = ROWS;
    private long misplacedRows;
    private int unequal;
    private int repeats;
    private int lostRepeats;
    private long keySum;
    private @Nullable Long sourceKeySum;
    private @Nullable Digest released;
    private @Nullable OwedRows owed;
    private Judge.Drilled drilled = Judge.Drilled.NOTHING;

    @Test
    void soundFactsVerify() {
        assertThat(decide()).isEqualTo(new Judge.Ruling(VERIFIED, null, null));
    }

    @Test
    void aFaultRefusesAndIsNamed() {
        faults = List.of(new Refusal(Code.ROW_COUNT, "a: bad"), new Refusal(Code.NULL_KEY, "b: worse"));
        assertThat(decide()).isEqualTo(new Judge.Ruling(REFUSED, Code.ROW_COUNT, "a: bad; b: worse"));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1"})
    void theSearchedKeysMustBeTheArchivesAndEachRepeatMustReachTheComparison(long sum, int lost) {
        keySum = sum;
        lostRepeats = lost;
        assertRefused("searched for repeats");
    }

    @Test
    void resultsMustCoverTheListedFiles() {
        scanned = new Digest(4, 1, 3);
        assertRefused("exactly once");
    }

    @Test
    void theDigestsMustHoldEverySourceRow() {
        scannedSourceRows = 11;
        fingerprints = 11;
        assertRefused("exactly once");
    }

    @Test
    void everySourceKeyMustHaveBeenChecked() {
        fingerprints = 9;
        assertRefused("exactly once");
    }

    @Test
    void theMergeMustHoldEveryArchiveRow() {
        mergedArchiveRows = 29;
        assertRefused("exactly once");
    }

    @Test
    void unequalBucketsNeverVerifyThoughTheTotalsAgree() {
        unequal = 1;
        assertRefused("no offending key");
    }

    @Test
    void unequalTotalsNeverVerify() {
        archive = OTHER_ROWS;
        assertRefused("no offending key");
    }

    @Test
    void aMisplacedRowNeverVerifies() {
        misplacedRows = 1;
        assertRefused("no offending key");
    }

    @Test
    void aSuspectVerifiesOnlyOnceTheJoinHasClearedAllItsRows() {
        repeats = 1;
        assertRefused("no offending key");

        drilled = new Judge.Drilled(ROWS, OTHER_ROWS, 1, 0);
        assertRefused("second read");

        drilled = new Judge.Drilled(ROWS, ROWS, 1, 1);
        assertThat(decide()).returns(MISMATCH, Judge.Ruling::verdict).returns(null, Judge.Ruling::code);
        assertThat(decide().reason()).contains("both sides");

        drilled = new Judge.Drilled(ROWS, ROWS, 1, 0);
        assertThat(decide().verdict()).isEqualTo(VERIFIED);
    }

    @Test
    void offendersOfAJoinThatReadOtherRowsAreNotBelieved() {
        drilled = new Judge.Drilled(ROWS, OTHER_ROWS, 1, 5);
        assertRefused("second read");
    }

    @Test
    void aReleasedDigestStandsInForTheSource() {
        source = Digest.EMPTY;
        scannedSourceRows = 0;
        fingerprints = 0;
        unequal = 3;
        released = ROWS;
        assertRefused("no obligation");

        owed = OwedSamples.intact();
        assertThat(decide().verdict()).isEqualTo(VERIFIED);

        owed = OwedSamples.lost();
        assertThat(decide().verdict()).isEqualTo(MISMATCH);

        owed = OwedSamples.intact();
        scanned = Digest.EMPTY;
        assertRefused("exactly once");
    }

    @Test
    void aReasonNamesTwentyFaults() {
        assertThat(Judge.summary(Collections.nCopies(20, HIDDEN)).reason()).endsWith("row");
        assertThat(Judge.summary(Collections.nCopies(21, HIDDEN)).reason())
                .isEqualTo((HIDDEN.reason() + "; ").repeat(20) + "and 1 more, listed under the job's faults");
    }

    @Test
    void anObjectionRefusesAShardButIsOnlyNamedOnceItIsReleased() {
        objections = List.of(HIDDEN);
        assertThat(decide()).isEqualTo(new Judge.Ruling(REFUSED, Code.READ_BACK, HIDDEN.reason()));

        released = ROWS;
        owed = OwedSamples.intact();
        assertThat(decide()).isEqualTo(new Judge.Ruling(VERIFIED, Code.READ_BACK, HIDDEN.reason()));

        owed = OwedSamples.lost();
        assertThat(decide().code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void aFileThatDoesNotReadBackIsNamedBesideTheKeys() {
        objections = List.of(HIDDEN);
        archive = OTHER_ROWS;
        unequal = 1;
        drilled = new Judge.Drilled(ROWS, ROWS, 0, 1);
        assertThat(decide()).isEqualTo(new Judge.Ruling(Verdict.MISMATCH, null, HIDDEN.reason()));

        objections = List.of(HIDDEN, NO_PLAIN_FILE);
        assertThat(decide().verdict()).isEqualTo(REFUSED);
    }

    @Test
    void aSoundTopUpIsRefusedForAFileThatDoesNotReadBack() {
        objections = List.of(HIDDEN);
        archive = ROWS.plus(OTHER_ROWS);
        unequal = 1;
        owed = OwedSamples.intact();
        Judge.Facts facts = facts().asTopUp(new TopUp(OTHER_ROWS, ROWS), List.of());

        assertThat(Judge.decide(facts, drilled, Decision.Offences.UNKNOWN))
                .isEqualTo(new Judge.Ruling(REFUSED, Code.READ_BACK, HIDDEN.reason()));
    }

    @Test
    void equalSidesPassOnlyWithEveryRelease() {
        owed = new OwedRows(0, List.of(OwedSamples.RELEASE, OwedSamples.CHECK), Set.of("r"), null, null, "");
        assertThat(decide().verdict()).isEqualTo(VERIFIED);

        owed = new OwedRows(0, List.of(OwedSamples.RELEASE, OwedSamples.CHECK), Set.of("c"), null, null, "");
        assertThat(decide().code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aSourceThatLacksReleasedRowsIsRefused() {
        remaining = withRemainingSource(11);

        assertThat(decide().code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void onlyAShardWhoseVerdictIsOpenIsJoined() {
        assertThat(facts().needsJoin()).isFalse();
        repeats = 1;
        remaining = withRemainingSource(10);
        assertThat(facts().needsJoin()).isTrue();

        remaining = withRemainingSource(11);
        assertThat(facts().needsJoin()).isFalse();
        remaining = null;
        faults = List.of(HIDDEN);
        assertThat(facts().needsJoin()).isFalse();
        faults = List.of();
        objections = List.of(HIDDEN);
        assertThat(facts().needsJoin()).isTrue();
        objections = List.of(HIDDEN, NO_PLAIN_FILE);
        assertThat(facts().needsJoin()).isFalse();
        objections = List.of();
        released = ROWS;
        assertThat(facts().needsJoin()).isFalse();
    }

    @Test
    void aSourceNeedsAFileUnlessItIsCountedEmptyAndMustHaveItsCount() {
        assertThat(Judge.sourceFault("a/", null, 1, 0)).isNull();
        assertThat(Judge.sourceFault("a/", 5L, 1, 5)).isNull();
        assertThat(Judge.sourceFault("a/", 0L, 0, 0)).isNull();
        assertThat(Judge.sourceFault("a/", null, 0, 0).code()).isEqualTo(Code.SOURCE_ABSENT);
        assertThat(Judge.sourceFault("a/", 5L, 0, 0).code()).isEqualTo(Code.SOURCE_ABSENT);
        assertThat(Judge.sourceFault("a/", 0L, 1, 5).code()).isEqualTo(Code.ROW_COUNT);
    }

    private static RemainingSource withRemainingSource(long releasedRows) {
        return new RemainingSource(0, releasedRows, 10, true, "gone");
    }

    private void assertRefused(String reason) {
        assertThat(decide().verdict()).isEqualTo(REFUSED);
        assertThat(decide().code()).isEqualTo(Code.RESULTS_INCONSISTENT);
        assertThat(decide().reason()).contains(reason);
    }

    @ParameterizedTest
    @CsvSource({
        "5, 0, intact, VERIFIED",
        "6, 0, intact, REFUSED",
        "5, 1, intact, REFUSED",
        "5, 0, lost, REFUSED",
        "5, 0, none, REFUSED"
    })
    void aTopUpMustMakeUpAnArchiveThatHoldsItsReleases(long baseSum, long misplaced, String releases, Verdict verdict) {
        archive = ROWS.plus(OTHER_ROWS);
        unequal = 1;
        misplacedRows = misplaced;
        owed = Map.of("intact", OwedSamples.intact(), "lost", OwedSamples.lost())
                .get(releases);
        Judge.Facts facts = facts().asTopUp(new TopUp(new Digest(10, 3, baseSum), ROWS), List.of());

        assertThat(facts.needsJoin()).isFalse();
        assertThat(Judge.decide(facts, drilled, Decision.Offences.UNKNOWN).verdict())
                .isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({"7, 0, VERIFIED", "8, 0, REFUSED", "7, 1, REFUSED"})
    void aTopUpNeedsTheSearchOfItsSourcesKeys(long searched, int lost, Verdict verdict) {
        archive = ROWS.plus(OTHER_ROWS);
        unequal = 1;
        owed = OwedSamples.intact();
        sourceKeySum = 7L;
        keySum = searched;
        lostRepeats = lost;
        Judge.Facts facts = facts().asTopUp(new TopUp(OTHER_ROWS, ROWS), List.of());

        assertThat(Judge.decide(facts, drilled, Decision.Offences.UNKNOWN).verdict())
                .isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({"nothing, true", "objection, false", "misplaced, false", "released, false"})
    void onlyDifferingDigestsMayStandInATopUpsWay(String spoilt, boolean may) {
        archive = ROWS.plus(OTHER_ROWS);
        unequal = 1;
        objections = spoilt.equals("objection") ? List.of(NO_PLAIN_FILE) : List.of();
        misplacedRows = spoilt.equals("misplaced") ? 1 : 0;
        released = spoilt.equals("released") ? ROWS : null;

        assertThat(facts().mayBeTopUp()).isEqualTo(may);
    }

    private Judge.Facts facts() {
        return new Judge.Facts(
                faults,
                objections,
                new Judge.Coverage(
                        FILES,
                        scanned,
                        scannedSourceRows,
                        new Judge.Searched(fingerprints, keySum, repeats + lostRepeats),
                        30,
                        mergedArchiveRows),
                new Comparison(source, archive, misplacedRows, unequal, repeats, 0, sourceKeySum, List.of()),
                released,
                remaining,
                owed,
                null);
    }

    private Judge.Ruling decide() {
        return Judge.decide(facts(), drilled, Decision.Offences.UNKNOWN);
    }
}
