package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Offender.Kind.ALTERED;
import static shardproof.reconcile.Offender.Kind.EXTRA;
import static shardproof.reconcile.Offender.Kind.MISSING;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

class DecisionTest {
    @Test
    void extraKeysEndangerTheArchivesRowsAndAlteredOnesSinceTheSecondReader() {
        assertThat(listing(EXTRA, 0).endangersArchiveRows()).isTrue();
        assertThat(listing(ALTERED, 1).endangersArchiveRows()).isFalse();
        assertThat(listing(ALTERED, 2).endangersArchiveRows()).isTrue();
        assertThat(listing(MISSING, 2).endangersArchiveRows()).isFalse();
        assertThat(listing(null, 2).endangersArchiveRows()).isFalse();
    }

    @Test
    void anObjectionComesAndGoesWithoutChangingTheRest() {
        Decision clear = Samples.decision(Verdict.VERIFIED, Samples.basis(Samples.ROWS), "statement", 3);
        Decision stopped = clear.withObjection(new Decision.Objection(Code.FILE_UNREADABLE, "no answer"));

        assertThat(stopped.code()).isEqualTo(Code.FILE_UNREADABLE);
        assertThat(stopped.reason()).isEqualTo("no answer");
        assertThat(stopped.withObjection(clear.objection())).isEqualTo(clear);
    }

    private static Decision listing(Offender.@Nullable Kind kind, int reader) {
        Decision.Offences offences = kind == null ? null : Samples.offences(kind);
        return new Decision(0, 1, Verdict.MISMATCH, null, null, Samples.basis(Samples.ROWS), offences, null, reader);
    }
}
