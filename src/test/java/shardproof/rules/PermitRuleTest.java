package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.Samples.FILES;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.OTHER_FILES;
import static shardproof.rules.Samples.ROWS;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.reconcile.Digest;

class PermitRuleTest {
    private static final List<Permit> PERMITS =
            List.of(new Permit(0, Samples.basis(ROWS), "statement", Samples.terms(JOB)));

    @Test
    void aCertifiedSourceThatHasChangedMayBeGone() {
        for (ShardState state : List.of(Samples.decided(VERIFIED), Samples.decided(MISMATCH))) {
            assertThat(rule(0, state, OTHER_FILES).unaccounted().code()).isEqualTo(Code.UNACCOUNTED);
            assertThat(rule(0, state, OTHER_FILES).whyKeepAltered()).contains("certified");
        }
    }

    @Test
    void oneThatIsInPlaceOrWasNeverCertifiedIsNot() {
        for (PermitRule rule :
                List.of(rule(0, Samples.decided(MISMATCH), FILES), rule(1, Samples.decided(MISMATCH), OTHER_FILES))) {
            assertThat(rule.unaccounted()).isNull();
            assertThat(rule.whyKeepAltered()).isNull();
        }
    }

    @Test
    void aReleaseOrAVerdictOnTodaysFilesAccountsForIt() {
        var source = new Decision.Source(Samples.EXPORT, List.of(), OTHER_FILES, ROWS, "encoding", 0);
        var basis = new Decision.Basis("next", "node", 1, ROWS.count(), source, null);
        ShardState later = Samples.pending().withDecision(Samples.decision(VERIFIED, basis, "next", Decision.READER));

        assertThat(rule(0, later, OTHER_FILES).unaccounted()).isNull();
        assertThat(rule(0, Samples.released(Samples.release(JOB)), OTHER_FILES).unaccounted())
                .isNull();
    }

    @Test
    void anArchiveThatEqualsItsReleaseLacksWhatWasCertifiedSince() {
        Digest more = new Digest(9, 7, 8);
        ShardState released = Samples.released(Samples.release(JOB));
        ShardState releasedAgain = Samples.released(Samples.release(JOB, more, "second"));
        ShardState lost = Samples.decided(MISMATCH);

        assertThat(after(released, ROWS, more).lostBeyondRelease(released).code())
                .isEqualTo(Code.UNACCOUNTED);
        assertThat(after(released, ROWS, more).lostBeyondRelease(lost)).isNull();
        assertThat(after(released, ROWS, ROWS).lostBeyondRelease(released)).isNull();
        assertThat(after(released, null, more).lostBeyondRelease(released)).isNull();
        assertThat(after(releasedAgain, ROWS, more).lostBeyondRelease(released)).isNull();
        assertThat(after(Samples.pending(), ROWS, more).lostBeyondRelease(released))
                .isNull();
    }

    private static PermitRule after(ShardState state, Digest releasedThen, Digest certified) {
        var permit = new Permit(0, Samples.basis(certified), "statement", Samples.terms(JOB), releasedThen);
        return new PermitRule(0, state, List.of(permit), null);
    }

    private static PermitRule rule(int shard, ShardState state, Digest listed) {
        return new PermitRule(shard, state, PERMITS, listed);
    }
}
