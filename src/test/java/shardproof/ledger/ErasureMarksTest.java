package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.TestLedger.STAMP;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Erasure;
import shardproof.task.StoredSelector;

/** An erasure of two jobs, in each order of a verdict, a mark and the closing that a kill or a race can give. */
class ErasureMarksTest {
    private static final String ID = "erasure";

    private TestLedger test = new TestLedger();

    @Test
    void itClosesOnceBothJobsHaveLookedAfterTheirVerdicts() {
        open();
        test.decide("second", 0, Verdict.VERIFIED);
        finish("first", null);
        finish("second", ErasureCommand.FinishErasures.verifiedIn(test.ledger.state("second")));

        assertThat(close()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"12, true", "13, false"})
    void aVerdictTakesTheMarkBackInItsOwnEntry(int format, boolean closes) {
        test = new TestLedger(format);
        open();
        finish("second", null);
        test.decide("second", 0, Verdict.VERIFIED);
        finish("first", null);

        assertThat(close()).isEqualTo(closes);
    }

    @Test
    void anotherJobsLookDoesNotAnswerForALaterVerdict() {
        open();
        Map<Integer, Long> before = ErasureCommand.FinishErasures.verifiedIn(test.ledger.state("second"));
        test.decide("second", 0, Verdict.VERIFIED);
        finish("first", null);
        finish("second", before);

        assertThat(close()).isFalse();
    }

    @Test
    void aVerifiedThatWasMadeWhileItWasOpenIsDroppedAfterItHasClosed() {
        open();
        finish("first", null);
        finish("second", null);
        VerdictCommand.Decide late = verified();
        assertThat(close()).isTrue();

        assertThat(test.apply(late).shards()).isEmpty();
        assertThat(test.apply(verified()).shards()).containsExactly(0);
    }

    private VerdictCommand.Decide verified() {
        return new VerdictCommand.Decide(
                "second",
                List.of(test.decision("second", 0, Verdict.VERIFIED)),
                STAMP,
                null,
                null,
                Map.of(),
                List.copyOf(test.ledger.openErasureIds()));
    }

    private void open() {
        JobState first = test.submit(TestLedger.job("first", 1, 10));
        test.submit(TestLedger.job("second", 1, 10));
        test.apply(new ErasureCommand.Subtract(
                test.ledger.fence().obligations(),
                new Act(ID, Act.Type.ERASE, "first", "ann", STAMP.at(), "a request", List.of(), List.of(), "{}", null),
                Erasure.announced(
                        StoredSelector.unlisted(ID, first.job(), Set.of(0)), "first", first.home(null), false, ""),
                List.of("first", "second"),
                List.of(),
                Set.of(),
                Set.of(),
                List.of(),
                null,
                STAMP,
                null));
        assertThat(test.ledger.openErasureIds()).containsExactly(ID);
    }

    private void finish(String job, @Nullable Map<Integer, Long> verified) {
        test.apply(new ErasureCommand.FinishErasures(List.of(job), Map.of(ID, true), Map.of(), verified));
    }

    private boolean close() {
        test.apply(new ErasureCommand.CloseErasures(List.of(ID), List.of(), true));
        return !test.ledger.hasOpenErasures();
    }
}
