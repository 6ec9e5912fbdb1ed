package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.TestLedger.STAMP;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.custody.Obligation;

/** Every list whose repair could remove an archive's row is fenced, whatever it calls that row's key. */
class FencedListsTest {
    private static final String JOB = "notes";

    private TestLedger test = new TestLedger();

    static Stream<Offender.Kind> kinds() {
        return Stream.of(Offender.Kind.values()).filter(kind -> kind != Offender.Kind.MISSING);
    }

    @BeforeEach
    void verifyOneShard() {
        test.submit(TestLedger.job(JOB, 2, 10));
        test.decide(JOB, 0, Verdict.VERIFIED);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aListThatAnObligationHasOvertakenIsDropped(Offender.Kind kind) {
        assertThat(isRecordedWhenOvertaken(kind)).isFalse();
        assertThat(test.apply(list(kind)).applied()).isTrue();
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void anObligationThatAListHasOvertakenIsDropped(Offender.Kind kind) {
        Command gate = test.owing(JOB, 0, Obligation.Kind.RELEASE);
        test.apply(list(kind));

        assertThat(test.apply(gate).applied()).isFalse();
        test.owe(JOB, 0, Obligation.Kind.RELEASE);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aRestoreVoidsTheList(Offender.Kind kind) {
        test.apply(list(kind));
        test.apply(new Command.Restore(test.context(TestLedger.job("other", 1, 10)), Map.of(), false, STAMP));

        assertThat(test.verdict(JOB, 1)).isEqualTo(Verdict.VOID);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aDoubtAboutTheHistoryAddsAdvice(Offender.Kind kind) {
        test.apply(list(kind));
        test.apply(new Command.DoubtHistory("a disk went back", STAMP));

        assertThat(test.ledger.state(JOB).shard(1).reason()).containsOnlyOnce("a disk went back");
    }

    @Test
    void missingKeysEndangerNothing() {
        assertThat(isRecordedWhenOvertaken(Offender.Kind.MISSING)).isTrue();
    }

    @Test
    void anEntryOfFormat6IsReplayedAsItWasApplied() {
        test = new TestLedger(Entry.OBLIGED);
        verifyOneShard();

        assertThat(isRecordedWhenOvertaken(Offender.Kind.DUPLICATE)).isTrue();
    }

    private boolean isRecordedWhenOvertaken(Offender.Kind kind) {
        Command list = list(kind);
        test.owe(JOB, 0, Obligation.Kind.CERTIFICATE);
        return test.apply(list).applied();
    }

    private Command list(Offender.Kind kind) {
        var decision = new Decision(
                1,
                test.ledger.state(JOB).shard(1).generation(),
                Verdict.MISMATCH,
                null,
                null,
                TestLedger.basis(TestLedger.FILES),
                new Decision.Offences(OffenderList.EMPTY, true, Map.of(kind, 1L), true, null, null),
                null,
                Decision.READER);
        return new VerdictCommand.Decide(
                JOB, List.of(decision), STAMP, null, test.ledger.fence().obligations(), Map.of());
    }
}
