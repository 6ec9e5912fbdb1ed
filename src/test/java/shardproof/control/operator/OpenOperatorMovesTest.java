package shardproof.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;

/** Further sequences of {@link RandomOperatorMovesTest} that refuse a sound archive. */
@Tag("slow")
class OpenOperatorMovesTest {
    private static final RandomOperatorHunt<RandomOperatorMove> HUNT =
            new RandomOperatorHunt<>(RandomOperatorMovesTest.class, RandomOperatorMoves::run);

    @Test
    @KnownBug("a second erasure gives no remainder to a verdict whose late row is absent meanwhile")
    void aVerifiedLateRowMayReturnDuringTwoErasures() {
        holds("ERASE 0 22, TOP_UP 4 66, PUT_BACK 5 2, ERASE 2 12");
    }

    @Test
    @KnownBug("a withdrawal drops an acceptance that has added rows which the erasure lists")
    void anAcceptanceOfListedRowsOutlastsAWithdrawal() {
        holds("ERASE 1 72, ERASE 5 31, MEND 1 49, WITHDRAW 0 69");
    }

    @Test
    @KnownBug("an erasure that closes after a withdrawal outdates an acceptance that has none of its rows")
    void anAcceptanceOutlastsAWithdrawalAndAClosing() {
        holds("START 7 115, ERASE 4 60, ERASE 2 88, ACCEPT 6 71, WITHDRAW 0 13");
    }

    @Test
    @KnownBug("accepting one tenant outdates the rows that a later release still owes")
    void aReleaseCanBeMendedAfterOneOfItsTenantsWasAccepted() {
        holds("TOP_UP 4 17, TOP_UP 10 37, PUT_BACK 0 104, MEND 4 46");
    }

    @Test
    @KnownBug("an erasure that closes between two restores outdates a release that the later bundle brings")
    void aTopUpOutlastsAClosingBetweenRestores() {
        holds("START 7 65, ERASE 4 100, TOP_UP 2 111, CARRY_OUT 2 14, ROLL_BACK 2 106");
    }

    @Test
    @KnownBug("a withdrawal is refused although no gate has passed since its erasure was announced")
    void anErasureOfAReleasedLateRowCanBeWithdrawn() {
        holds("ERASE 0 71, TOP_UP 10 116, TOP_UP 3 58, TOP_UP 0 111, ERASE 4 103, WITHDRAW 8 11");
    }

    @Test
    @KnownBug("a withdrawal drops an acceptance that was made after another erasure had closed")
    void anAcceptedLossOutlastsAWithdrawal() {
        holds("ERASE 4 108, ERASE 2 80, ACCEPT 0 59, WITHDRAW 2 21");
    }

    @Test
    @KnownBug("a top-up under an added column is refused once one of its tenants is accepted")
    void aTopUpFollowsAnAcceptanceAndAnAddedColumn() {
        holds("TOP_UP 2 0, TOP_UP 4 104, ACCEPT 4 80, DEFAULT 3 116");
    }

    @Test
    @KnownBug("an acceptance under an added column makes another tenant's verified late row owed")
    void anAcceptanceUnderAnAddedColumnOwesNoLateRow() {
        holds("START 1 108, DEFAULT 10 114, TOP_UP 2 106, MEND 0 86");
    }

    @Test
    @KnownBug("after a restore, a gate also looks in the old folder that the restored job file names")
    void aGatePassesAfterTwoMovesAndARestore() {
        holds("START 3 63, TOP_UP 6 28, TOP_UP 4 20, REWRITE 0 19, TOP_UP 0 111, TOP_UP 2 108, REWRITE 2 28,"
                + " ROLL_BACK 5 26");
    }

    @Test
    void anAcceptedLateRowIsOwedDuringARedaction() {
        holds("START 2 103, DEFAULT 0 104, ERASE 0 89, TOP_UP 2 49, MEND 2 118");
    }

    private static void holds(String moves) {
        assertThat(HUNT.failure(RandomOperatorMove.parse(moves))).isNull();
    }
}
