package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.ROWS;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

class ReleasedCopyTest {
    private static final Release SIX_ROWS = Samples.release(JOB);

    @Test
    void aCertifiedArchiveIsDamagedByAnyFailureButAnAbsentSource() {
        var permits = List.of(new Permit(1, Samples.basis(Samples.ROWS), "statement", Samples.terms(Samples.JOB)));
        ShardState failed = Samples.decided(Verdict.MISMATCH);
        ShardState sound = Samples.decided(Verdict.VERIFIED);
        ShardState deleted = sound.withDecision(Decision.refused(1, 1, new Refusal(Code.SOURCE_ABSENT, "a")));

        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(sound, failed), permits))
                .isTrue();
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(failed, sound), permits))
                .isFalse();
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(sound, deleted), permits))
                .isFalse();
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(failed), permits))
                .isFalse();

        ShardState rotten = sound.withDecision(Decision.refused(0, 1, new Refusal(Code.FILE_DAMAGED, "a")));
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(rotten, deleted), permits))
                .isTrue();
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(rotten, deleted), List.of()))
                .isFalse();
    }

    @Test
    void orABadFileOfTheSource() {
        var permits = List.of(new Permit(0, Samples.basis(Samples.ROWS), "statement", Samples.terms(JOB)));
        ShardState sound = Samples.decided(Verdict.VERIFIED);
        ShardState source = refused(Code.FILE_DAMAGED, "/source/1/a: cut short");
        ShardState both = refused(Code.FILE_DAMAGED, "/source/1/a: cut short; /archive/b: cut short");

        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(sound, source), permits))
                .isFalse();
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(source, sound), permits))
                .isFalse();
        assertThat(ReleasedCopy.certifiedIsDamaged(JOB, List.of(sound, both), permits))
                .isTrue();
        assertThat(ReleasedCopy.certifiedIsDamaged(
                        JOB, List.of(refused(Code.ROW_COUNT, "/source/0/ has too few")), permits))
                .isTrue();
    }

    private static ShardState refused(Code code, String reason) {
        return Samples.pending().withDecision(Decision.refused(0, 1, new Refusal(code, reason)));
    }

    @Test
    void theOriginalIsDamagedIfAReadHasFailedToShowReleasedRows() {
        ShardState sound = Samples.released(Samples.release(Samples.JOB));
        ShardState lost = Samples.decided(Verdict.MISMATCH).withReleases(sound.releases(), null);
        ShardState unread = sound.withDecision(Decision.refused(0, 1, new Refusal(Code.FILE_UNREADABLE, "a")));

        assertThat(ReleasedCopy.originalIsDamaged(List.of(sound, Samples.decided(Verdict.MISMATCH)), null))
                .isFalse();
        assertThat(ReleasedCopy.originalIsDamaged(List.of(sound), "a read failed"))
                .isTrue();
        assertThat(ReleasedCopy.originalIsDamaged(List.of(lost), null)).isTrue();
        assertThat(ReleasedCopy.originalIsDamaged(List.of(lost.raise("touched")), null))
                .isTrue();
        assertThat(ReleasedCopy.originalIsDamaged(List.of(sound.raise("touched")), null))
                .isFalse();
        assertThat(ReleasedCopy.originalIsDamaged(List.of(unread), null)).isTrue();
    }

    @Test
    void theCountsMustFit() {
        assertThat(ReleasedCopy.of(JOB, SIX_ROWS, 2, 6)).isEqualTo(ReleasedCopy.ALONE);
        assertThat(ReleasedCopy.of(JOB, SIX_ROWS, 2, 8)).isEqualTo(ReleasedCopy.BESIDE_SOURCE);
        assertThat(ReleasedCopy.of(JOB, SIX_ROWS, 2, 7)).isEqualTo(ReleasedCopy.NONE);
    }

    @Test
    void andTheJobMustHaveTheColumnsOfSomeReleasedRows() {
        Release unknown = new Release(SIX_ROWS.basis(), "statement", "receipt", null, null);

        assertThat(ReleasedCopy.of(JOB.withColumns(List.of(ID), List.of()), SIX_ROWS, 2, 6))
                .isEqualTo(ReleasedCopy.NONE);
        assertThat(ReleasedCopy.of(JOB, unknown, 2, 6)).isEqualTo(ReleasedCopy.NONE);
        assertThat(ReleasedCopy.of(JOB, Samples.release(JOB, Digest.EMPTY, "receipt"), 2, 2))
                .isEqualTo(ReleasedCopy.NONE);
    }

    @Test
    void onlyTheDigestProvesIt() {
        Digest source = new Digest(2, 5, 5);

        assertThat(ReleasedCopy.isProved(SIX_ROWS, source, ROWS.plus(source))).isTrue();
        assertThat(ReleasedCopy.isProved(SIX_ROWS, source, new Digest(8, 1, 1))).isFalse();
    }
}
