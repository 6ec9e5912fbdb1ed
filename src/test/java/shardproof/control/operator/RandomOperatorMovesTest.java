package shardproof.control.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.KnownBug;

/** {@code -Dmoves.seeds=N} and {@code -Dmoves.first=N} choose other seeds. */
@Tag("slow")
class RandomOperatorMovesTest {
    private static final int LEAST_SEEDS = 100;
    private static final long FIRST = Long.getLong("moves.first", 0);
    private static final int SEEDS = Integer.getInteger("moves.seeds", LEAST_SEEDS);
    private static final RandomOperatorHunt<RandomOperatorMove> HUNT =
            new RandomOperatorHunt<>(RandomOperatorMovesTest.class, RandomOperatorMoves::run);
    private static final String CHECKED_ROW_AFTER_A_RESTORE =
            "ERASE 0 13, TOP_UP 4 23, ROLL_BACK 4 107, ROLL_BACK 0 24, TOP_UP 6 76";

    @Test
    void noActFreesAnotherRowUnderAnySeed() {
        Map<String, Long> counts = new ConcurrentSkipListMap<>();
        Consumer<String> count = line -> counts.merge(RandomOperatorHunt.topic(line), 1L, Long::sum);

        List<Long> failing = LongStream.range(FIRST, FIRST + SEEDS)
                .parallel()
                .filter(seed ->
                        RandomOperatorHunt.failure(() -> HUNT.play().accept(RandomOperatorMove.draw(seed), count))
                                != null)
                .boxed()
                .toList();

        counts.forEach((what, times) -> System.out.printf("%9d %s%n", times, what));
        assertThat(failing.stream().limit(3).map(seed -> HUNT.explain(seed, RandomOperatorMove.draw(seed))))
                .as("%d of %d seeds fail: %s", failing.size(), SEEDS, failing)
                .isEmpty();
        if (SEEDS >= LEAST_SEEDS) {
            assertThat(counts)
                    .containsKeys(
                            "act signed",
                            "act repeated",
                            "withdraw",
                            "erase --gone",
                            "erasure closed",
                            "rolled back",
                            "ledger lost",
                            "migrated");
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            an earlier verdict's archive comes back | TOP_UP 2 1, TOP_UP 2 1, ERASE 0 1
            erased rows return to a checked shard | START 0 3, ERASE 0 1
            a loss is mended after a released top-up | ACCEPT 0 1, TOP_UP 2 6, MEND 0 1
            a loss is accepted beside an unreleased top-up | TOP_UP 0 1, ACCEPT 0 7, LOOK 0 0
            a ledger from before a mending gets the latest bundle | ACCEPT 0 1, MEND 0 1, ROLL_BACK 1 0
            a ledger from before a withdrawal audits first | ERASE 0 13, WITHDRAW 0 0, ROLL_BACK 1 1
            a new ledger gets two bundles | ERASE 0 1, ERASE 2 1, ROLL_BACK 0 14
            a new ledger lists restored acts | ERASE 0 1, ROLL_BACK 0 9
            two ledgers erase in one shard | ERASE 0 1, FORK 2 1
            an open erasure is repeated | ERASE 0 0, ERASE 0 0
            a shelved erasure is repeated | ERASE 0 1, SHELVE 0 0
            an archive changes its unit during an erasure | ERASE 0 6, REWRITE 0 5
            two jobs of one folder have different units | START 1 1, ERASE 0 6
            a default is edited | DEFAULT 0 0, LOOK 0 2
            a lifetime is extended and shortened again | START 0 1, LIFETIME 0 0
            a loss is accepted under a migrated job's file | MIGRATE 0 8, ACCEPT 0 21
            an erasure is announced under that file | MIGRATE 0 8, ERASE 0 0
            """)
    void whatFailedInVersion070StaysFixed(String name, String moves) {
        assertThat(failure(moves)).as(name).isNull();
    }

    @ParameterizedTest(name = "{0}")
    @Execution(CONCURRENT)
    @CsvSource(delimiter = '|', textBlock = """
            an acceptance during an erasure leaves restored rows unowed | ACCEPT 4 68, ERASE 4 74, MEND 4 67
            an acceptance leaves a checked shard's restored rows unowed | START 3 28, ERASE 0 51, CARRY_OUT 2 9, GATE 0 100, ERASE 10 76, MEND 2 104
            a second check readmits erased rows | START 0 8, ERASE 0 1
            an export with a late row readmits erased rows | START 7 20, TOP_UP 3 10, TOP_UP 0 57, ERASE 4 92
            a redaction without its values closes before it is begun | ERASE 0 24, ERASE 0 56, ROLL_BACK 10 109
            an accepted archive fails once an added column is removed | DEFAULT 8 104, ACCEPT 1 34, DEFAULT 0 12
            a named, migrated job is read at its old path | START 7 15, MIGRATE 0 21, ERASE 0 110
            a late row counts twice for a migrated job and its migration | START 7 102, MIGRATE 2 8, TOP_UP 0 42, ERASE 4 38
            naming jobs lets an erasure use a migrated archive's old path | START 3 83, MIGRATE 3 38, ERASE 0 43
            a closing erasure outdates another shard's top-up | START 7 109, TOP_UP 6 105, ERASE 5 97, ERASE 6 18, ERASE 4 15
            a migration into other units is refused after an acceptance | ACCEPT 1 47, MIGRATE 4 63
            a migration is refused after top-ups and a change of units | TOP_UP 4 86, TOP_UP 4 62, REWRITE 2 93, MIGRATE 6 44
            a withdrawal after an acceptance and a rewrite fails the audit | TOP_UP 2 53, ACCEPT 0 27, ERASE 1 42, REWRITE 4 114, WITHDRAW 2 45
            redacted values return to a checked shard after an earlier erasure | START 0 63, ERASE 5 2, ERASE 0 49
            redacted values return to a certified shard after an acceptance | START 6 109, ACCEPT 0 48, ERASE 10 79
            erased rows return to a certified shard whose job has gained a column | START 1 109, ERASE 2 20, DEFAULT 5 30
            erased rows return to a checked shard after migrations | START 3 113, MIGRATE 0 112, ERASE 0 41, MIGRATE 0 21, ERASE 10 50
            a certified shard fails after it was mended and accepted during an erasure | START 1 4, ERASE 2 42, ACCEPT 0 49, MEND 8 27
            a certified tenant fails after it was mended and accepted during an erasure | START 2 44, ERASE 4 30, ACCEPT 4 17, MEND 4 89
            a home stays at an abandoned copy while a redaction is open | ERASE 0 114, REWRITE 2 67
            a certified shard fails on a verified late row that an open erasure selects | START 3 114, ERASE 2 73, TOP_UP 2 9
            an erasure is signed despite another job's loss before a move | START 1 107, LOSE 6 71, REWRITE 8 41, ERASE 10 76
            an audit reads the old path after an added column, a move and a migration | TOP_UP 8 23, DEFAULT 2 27, REWRITE 2 76, MIGRATE 2 58
            an acceptance that finds no loss leaves late rows unowed | TOP_UP 2 26, MEND 2 69
            the base of an accepted top-up passes as the whole shard | START 0 101, ACCEPT 8 68, TOP_UP 6 108, MEND 4 18
            a sound archive fails once an erasure follows one that has lost its values | ERASE 4 93, ROLL_BACK 2 94, ERASE 2 20
            an accepted archive fails while an erasure has lost its values | ERASE 4 117, ROLL_BACK 4 24, ACCEPT 0 119
            an acceptance forgets the verified top-up of another tenant | TOP_UP 0 67, ACCEPT 2 77
            an overtaken erasure without its values fails the unchanged archive | ERASE 0 21, ERASE 10 95, ROLL_BACK 3 19
            a checked shard cannot be topped up under an added column | START 7 108, DEFAULT 2 112, TOP_UP 0 7
            a top-up is refused after an unverified late row was accepted | TOP_UP 0 112, MEND 2 42, ACCEPT 0 114, TOP_UP 2 71
            a top-up after an acceptance is refused once an added column is removed | DEFAULT 3 58, ACCEPT 2 89, TOP_UP 0 18, DEFAULT 0 41
            an erasure is signed despite a loss in another shard | LOSE 2 82, ERASE 3 33
            accepting one tenant fails the audit on the checked top-up of another | ERASE 4 65, TOP_UP 2 108, MEND 0 26
            accepting one tenant after a withdrawal fails the audit on the erasure of another | START 6 38, ERASE 2 108, ERASE 0 11, LOSE 0 87, WITHDRAW 0 55, ACCEPT 6 37
            of two erasures without their values one closes with the other | ERASE 2 60, ERASE 0 81, ROLL_BACK 2 84
            an accepted archive fails once a begun erasure is withdrawn | START 7 13, ERASE 4 68, ACCEPT 8 2, WITHDRAW 0 38
            erased rows return to a certified shard after an acceptance between two erasures | START 7 84, ERASE 0 66, ACCEPT 2 99, ERASE 0 28, REWRITE 1 40
            after an acceptance an export with a late row readmits erased rows | START 1 26, REWRITE 0 87, ERASE 0 2, MEND 2 91, PUT_BACK 0 54, TOP_UP 0 31
            erased rows return to a shard that was accepted as empty under an added column | ERASE 4 92, DEFAULT 2 57, REWRITE 6 54, ACCEPT 6 48, DEFAULT 10 19, ERASE 4 18, REWRITE 3 68
            an open erasure hides an accepted late row | TOP_UP 0 89, ERASE 0 85, PUT_BACK 0 73, ACCEPT 0 70, WITHDRAW 2 44
            an acceptance owes the late row of another tenant in a whole export | START 3 41, TOP_UP 8 20, TOP_UP 10 75, ERASE 3 95, MEND 8 59
            files that give no rows pass as an emptied shard | START 0 93, ERASE 2 65, ERASE 0 69, DEFAULT 4 93, REWRITE 1 27, ACCEPT 4 16, MEND 0 55, REWRITE 2 48, DEFAULT 1 43
            an accepted late row is unowed if only its verdict has a tally | START 2 71, ACCEPT 0 82, TOP_UP 8 55, LOOK 2 86, ACCEPT 0 40
            erased rows return to a checked shard after a checked top-up | START 0 24, ERASE 0 8, TOP_UP 0 108, ERASE 0 46
            an acceptance splits a verified top-up | TOP_UP 2 91, TOP_UP 0 11, ACCEPT 10 91
            a top-up is refused once one of its tenants is accepted | LOSE 0 75, TOP_UP 10 62, TOP_UP 0 34, MEND 8 2
            a home does not follow a move while its top-up is refused | TOP_UP 8 98, ERASE 8 8, REWRITE 1 14, MIGRATE 10 25
            a certified shard fails after a redaction and two moves | START 3 89, ERASE 8 59, REWRITE 0 67, MIGRATE 0 57
            the gate counts an abandoned copy that an earlier verdict has read | START 3 108, TOP_UP 2 18, TOP_UP 8 97, REWRITE 0 25
            rows with a dropped column are lost in other units | DEFAULT 8 96, TOP_UP 0 103, DEFAULT 0 107, REWRITE 0 29
            or under other names | DEFAULT 8 96, TOP_UP 0 103, DEFAULT 0 107, REWRITE 0 31
            a withdrawal adds a checked late row back twice | TOP_UP 2 17, GATE 2 8, ERASE 10 18, TOP_UP 0 79, WITHDRAW 0 49
            a withdrawal outdates a top-up with an accepted row | TOP_UP 2 115, ERASE 10 63, MEND 10 101, TOP_UP 0 97, WITHDRAW 5 10
            or takes its release for lost | TOP_UP 0 98, ACCEPT 0 37, ERASE 8 117, TOP_UP 2 4, WITHDRAW 0 115
            an export with an accepted late row readmits erased rows | START 6 83, ERASE 3 16, TOP_UP 10 8, MEND 2 48, ERASE 3 50
            a repeated check of an old certificate leaves accepted rows unowed | TOP_UP 6 63, ERASE 0 101, GATE 0 113, MEND 4 13
            erased rows return to a certified shard beside a second erasure | START 0 114, DEFAULT 6 35, ERASE 0 102, ERASE 0 1
            a withdrawal revives a remainder that a closed erasure has outdated | ERASE 6 101, ERASE 3 18, TOP_UP 2 36, ERASE 0 30, ERASE 4 32, WITHDRAW 8 107
            a withdrawal drops an erasure whose rows all belong to a third | ERASE 2 66, ERASE 2 12, ERASE 2 11, WITHDRAW 0 2, LOOK 0 1, WITHDRAW 0 0
            an acceptance of a whole shard loses its tally | START 6 26, ACCEPT 0 48, TOP_UP 2 95, LOOK 1 107, MEND 0 43
            a withdrawal after an acceptance forgets another tenant's verified row | TOP_UP 10 3, TOP_UP 0 58, ERASE 10 72, ACCEPT 2 53, WITHDRAW 5 103
            an audit before a restore deletes the values of an open erasure | TOP_UP 1 0, LOOK 0 21, PUT_BACK 0 82, MEND 0 8, TOP_UP 4 115, TOP_UP 3 3, ERASE 0 115, MEND 4 30, ROLL_BACK 8 22
            an erasure that takes no row of a shard outdates its top-up | START 2 114, ERASE 0 47, ERASE 6 72, ERASE 0 58, CARRY_OUT 3 106, TOP_UP 0 90
            the gate counts an abandoned copy while erased rows are back | START 0 119, REWRITE 0 70, ERASE 6 37, PUT_BACK 0 74, REWRITE 2 7
            a home keeps its former names while the source differs | START 7 8, MIGRATE 5 64, ERASE 4 38, REWRITE 4 15, MIGRATE 10 24
            a remainder is sought under the names from before a rewrite | START 1 67, ERASE 4 6, REWRITE 0 102, CARRY_OUT 0 84, TOP_UP 2 38
            a home does not follow a move once its loss is accepted | START 4 10, LOSE 2 63, TOP_UP 4 106, REWRITE 0 17, MEND 8 3
            or the migration after that | LOSE 0 65, REWRITE 3 88, ACCEPT 10 75, MIGRATE 10 92
            a migration takes over another table's list, and passes a loss | START 4 30, ERASE 0 10, ERASE 0 117, WITHDRAW 0 1, PUT_BACK 0 1, MIGRATE 0 29
            so do a second one, and an audit that follows it | START 4 30, ERASE 0 10, ERASE 0 117, WITHDRAW 0 1, PUT_BACK 0 1, MIGRATE 0 29, MIGRATE 0 31, ROLL_BACK 0 4
            a withdrawal revives the rows of a closed erasure within a half-done one | START 6 105, ERASE 0 82, ERASE 2 91, WITHDRAW 0 19
            or within one of two | START 2 46, ERASE 2 58, ERASE 4 113, PUT_BACK 0 97, ERASE 10 107, WITHDRAW 0 71
            a gate asks for a second worker at a restored job's archive, which is its own | TOP_UP 1 60, GATE 0 36, TOP_UP 0 55, MIGRATE 2 19, ROLL_BACK 4 13, GATE 6 59
            """)
    void whatTheHuntFoundStaysFixed(String name, String moves) {
        assertThat(failure(moves)).as(name).isNull();
    }

    @Test
    void anOvertakenErasureCanBeWithdrawn() {
        assertThat(failure("ERASE 0 118, ERASE 0 97, WITHDRAW 0 3")).isNull();
    }

    /** A kept export equals a backup from before the act, so only a further acceptance makes its rows owed again. */
    @Test
    void aWaitingExportMendsAnAcceptedLossOnceThatIsAcceptedToo() {
        String mended = "TOP_UP 2 89, MEND 2 66, ACCEPT 2 33, MEND 2 5, ";

        assertThat(lastStepOf(mended + "GATE 2 0")).contains("release released-rows-differ", "--gone --shards 0");
        assertThat(lastStepOf(mended + "ACCEPT 2 15, GATE 2 0")).contains("release passed");
        assertThat(failure(mended + "ACCEPT 2 15, GATE 2 0")).isNull();
        assertThat(failure("START 2 8, " + mended + "ACCEPT 2 15, GATE 2 0")).isNull();
    }

    @Test
    void aRestoredErasureStaysOpenWhileACheckedLateRowIsLeft() {
        assertThat(lastStepOf(CHECKED_ROW_AFTER_A_RESTORE))
                .contains("release passed")
                .doesNotContain("erasure closed", RandomOperatorDebt.RETURN);
    }

    @Test
    void thatErasureCanBeCarriedOut() {
        assertThat(failure(CHECKED_ROW_AFTER_A_RESTORE)).isNull();
    }

    @Test
    void aPartlyFailedAuditFixesADefaultToo() {
        assertThat(failure("TOP_UP 2 66, ERASE 0 70, LOSE 3 92, DEFAULT 2 46, LOOK 2 118"))
                .isNull();
    }

    @Test
    void aRedactionOutlastsAWithdrawnDeletion() {
        assertThat(failure("START 2 61, ERASE 0 97, ERASE 0 59, WITHDRAW 8 34")).isNull();
    }

    @Test
    void aCheckedLateRowIsAddedBackOnce() {
        assertThat(failure("TOP_UP 2 17, GATE 2 8, ERASE 10 18, LOSE 0 5, TOP_UP 0 79, WITHDRAW 0 49, MEND 0 5"))
                .isNull();
    }

    @Test
    @KnownBug("after a migration, only a run of the new job closes the second of two erasures")
    void aMigratedJobClosesItsErasure() {
        assertThat(failure("ERASE 0 36, ERASE 6 13, MIGRATE 0 33")).isNull();
    }

    @Test
    @KnownBug("an erasure after an acceptance makes the verified late rows of other tenants owed")
    void anErasureAfterAnAcceptanceOwesNoLateRow() {
        assertThat(failure("ACCEPT 2 33, LOOK 1 101, TOP_UP 0 58, MEND 2 88, ERASE 2 72"))
                .isNull();
    }

    @Test
    @KnownBug("a late row that was accepted during a half-done erasure blocks the next top-up once it is compacted")
    void aTopUpFollowsAnAcceptanceAndACompactionDuringAnErasure() {
        assertThat(failure("ERASE 4 118, TOP_UP 2 66, ACCEPT 2 50, COMPACT 3 106, TOP_UP 10 25"))
                .isNull();
    }

    @Test
    @KnownBug("a withdrawal drops the verdict of an unreleased top-up that was made during the erasure")
    void aTopUpOutlastsAWithdrawal() {
        assertThat(failure("TOP_UP 4 97, ERASE 4 75, ERASE 6 23, TOP_UP 6 58, WITHDRAW 0 43"))
                .isNull();
    }

    @Test
    @KnownBug("an erasure outdates a verdict whose late row is absent when it closes")
    void aVerifiedLateRowMayReturnAfterAnErasureHasClosed() {
        assertThat(
                        failure(
                                "START 3 44, ERASE 8 89, MIGRATE 1 0, TOP_UP 2 83, ERASE 0 100, TOP_UP 2 83, TOP_UP 0 26, PUT_BACK 3 85, ERASE 4 106"))
                .isNull();
    }

    @Test
    @KnownBug("after a migration into other units, a check gets no remainder beside that of a later verdict")
    void aMigratedCheckIsProvedWithoutTheRowsOfALaterVerdict() {
        assertThat(failure("TOP_UP 0 103, TOP_UP 0 98, MIGRATE 10 43, ERASE 0 11"))
                .isNull();
    }

    @Test
    @KnownBug("a late row is not admitted if its verdict also had rows whose loss was accepted")
    void aLateRowOfAWholeExportStaysAdmittedBesideAnAcceptedLoss() {
        assertThat(failure("MIGRATE 5 57, ACCEPT 6 36, MEND 2 71, TOP_UP 8 73, ACCEPT 2 119"))
                .isNull();
    }

    @Test
    @KnownBug("a job lists another job's rows that only its own units select, and a redaction of those is refused")
    void aRedactionIsRecordedBesideAnErasureOfOtherUnits() {
        assertThat(failure("START 1 93, ERASE 5 106, ERASE 8 69")).isNull();
    }

    @Test
    void anErasureClosesBesideOneThatHasNoLongerBegun() {
        assertThat(failure("ERASE 2 102, ACCEPT 8 111, MEND 8 52, ERASE 8 76")).isNull();
    }

    @Test
    void aSecondRedactionOutlastsTheWithdrawalOfTheFirst() {
        assertThat(HUNT.failure(RandomOperatorMove.parse("ERASE 0 84, CARRY_OUT 0 43, ERASE 0 39, WITHDRAW 0 85")))
                .isNull();
    }

    /** Prints all that happens in the steps that a failure names. */
    @Test
    @EnabledIfSystemProperty(named = "operator.steps", matches = ".+")
    void replay() {
        HUNT.play().accept(RandomOperatorMove.parse(System.getProperty("operator.steps")), System.out::println);
    }

    private static @Nullable String failure(String moves) {
        return HUNT.failure(RandomOperatorMove.parse(moves));
    }

    private static String lastStepOf(String moves) {
        List<RandomOperatorMove> steps = RandomOperatorMove.parse(moves);
        String trace = HUNT.trace(steps);
        return trace.substring(trace.lastIndexOf(steps.getLast().verb() + ": "));
    }
}
