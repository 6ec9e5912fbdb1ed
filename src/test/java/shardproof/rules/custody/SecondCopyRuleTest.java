package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.rules.Decision;
import shardproof.rules.Terms;

class SecondCopyRuleTest {
    private static final Job JOB = Owings.job("notes", "").withKeysRepeat(true);
    private static final Obligation RELEASE = Owings.owed(JOB, Obligation.Kind.RELEASE, 0);
    private static final Custody RELEASED = Custody.of(List.of(RELEASE), List.of());
    private static final Digest OWED = requireNonNull(RELEASE.digest());
    private static final Digest LATE = new Digest(2, 5, 5);

    @ParameterizedTest
    @CsvSource({"false, false, false", "true, false, true", "false, true, true", "true, true, true"})
    void theSettingBindsIfTheJobOrTheObligationHasIt(boolean now, boolean then, boolean binds) {
        Obligation owed = Owings.owed(JOB.withKeysRepeat(then), Obligation.Kind.CHECK, 0);
        Custody custody = Custody.of(List.of(owed), List.of());
        SecondCopyRule rule = rule(JOB.withKeysRepeat(now), custody);
        Decision.Source same = requireNonNull(owed.basis()).source();
        var other = new Decision.Source(same.export(), same.pages(), new Digest(3, 1, 1), OWED, "encoding", 0);

        assertThat(rule.applies(List.of(custody))).isEqualTo(binds);
        assertThat(rule.ofOtherFiles(0, other)).isEqualTo(binds ? List.of(owed) : List.of());
        assertThat(rule.ofOtherFiles(0, same)).isEmpty();
    }

    @Test
    void theArchiveMustHoldTheLateRowsBesideTheOwedOnes() {
        assertThat(code(RELEASED, OWED.plus(LATE), LATE, false)).isNull();
        assertThat(code(RELEASED, OWED, LATE, false)).isEqualTo(Code.UNACCOUNTED);
        assertThat(code(RELEASED, OWED, OWED, false)).isEqualTo(Code.UNACCOUNTED);
        assertThat(code(RELEASED.outdating(Set.of(RELEASE.id())), OWED.plus(LATE), LATE, false))
                .isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void anOpenErasureAdmitsNoLateRow() {
        assertThat(code(RELEASED, OWED, Digest.EMPTY, true)).isNull();
        assertThat(code(RELEASED, OWED.plus(LATE), LATE, true)).isEqualTo(Code.ERASURE_OPEN);
        assertThat(code(RELEASED, LATE, Digest.EMPTY, true)).isEqualTo(Code.ERASURE_OPEN);
    }

    @Test
    void aLedgerThatMayHaveLostAReleaseAdmitsNoLateRow() {
        Custody restored = RELEASED.plus(List.of(Obligation.blank("blank", "notes", 0, RELEASE.terms(), "key")));
        SecondCopyRule rule = rule(JOB, restored);

        assertThat(rule(JOB, RELEASED).mayLackRelease(0)).isFalse();
        assertThat(rule.mayLackRelease(0)).isTrue();
        assertThat(rule.lostRelease(0, Digest.EMPTY)).isNull();
        assertThat(rule.lostRelease(0, LATE)).returns(Code.UNACCOUNTED, Refusal::code);
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "false, true, true", "true, false, true", "true, true, false"})
    void onlyTheBlankOfAReleasedShardWithRepeatingKeysFailsNoAudit(boolean repeat, boolean released, boolean fails) {
        Obligation owed =
                Owings.owed(JOB.withKeysRepeat(repeat), released ? Obligation.Kind.RELEASE : Obligation.Kind.CHECK, 0);
        Obligation blank = Obligation.blank("blank", "notes", 0, owed.terms(), "key");

        assertThat(AuditRule.ofBlank(Custody.of(List.of(owed, blank), List.of()), 0) != null)
                .isEqualTo(fails);
    }

    @Test
    void aTableLosesOnlyTheRowsThatWereCertifiedSinceItsLastRelease() {
        assertThat(SecondCopyRule.tableRefusal("notes", LATE, LATE)).isNull();
        assertThat(SecondCopyRule.tableRefusal("notes", LATE.plus(LATE), LATE))
                .returns(Code.DATABASE_DIFFERS, Refusal::code);
    }

    private static @Nullable Code code(Custody custody, Digest archive, Digest late, boolean erasing) {
        Refusal refusal = rule(JOB, custody).refusal(custody.open(), archive, late, erasing);
        return refusal == null ? null : refusal.code();
    }

    private static SecondCopyRule rule(Job job, Custody custody) {
        return new SecondCopyRule(custody, Terms.of(job, Column.names(job.columns())), "key");
    }
}
