package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Offender.Kind.ALTERED;
import static shardproof.reconcile.Offender.Kind.EXTRA;
import static shardproof.reconcile.Offender.Kind.MISSING;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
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

    private static Decision listing(Offender.@Nullable Kind kind, int reader) {
        Decision.Offences offences = kind == null ? null : Samples.offences(kind);
        return new Decision(0, 1, Verdict.MISMATCH, null, null, Samples.basis(Samples.ROWS), offences, null, reader);
    }
}
