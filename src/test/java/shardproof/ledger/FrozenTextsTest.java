package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.rules.MisplacedRule;
import shardproof.rules.custody.AdviceRule;

/** Ledgers of earlier formats hold these words in place of codes, so other words would change what their replay gives. */
class FrozenTextsTest {
    @Test
    void theWordsByWhichTheLedgerRecognisesItsOwnRecordsNeverChange() {
        assertThat(JobLedger.RECOVERED).isEqualTo("the ledger was recovered: ");
        assertThat(History.RESTORED).isEqualTo("restored from a bundle by ");
        assertThat(Restoration.CAUSE).isEqualTo("the job was restored from a bundle");
        assertThat(KeepAdvice.MANY_MISPLACED)
                .isEqualTo("many source rows have been reported as misplaced, and may have been purged");
        assertThat(KeepAdvice.KEEP_EXTRA_ROWS)
                .isEqualTo("an extra row may be the only copy of one that was once VERIFIED, so keep it");
        assertThat(KeepAdvice.KEEP_ALTERED_ROWS)
                .isEqualTo("an altered row in the archive may be the only copy of a released one, so keep it");
        assertThat(KeepAdvice.KEEP_LISTED_ROWS)
                .isEqualTo("a listed row in the archive may be the only copy of a released one, so keep it");
        assertThat(MisplacedRule.KEEP_COPY)
                .isEqualTo("an extra row with such a value may be their only copy, so keep it");
        assertThat(AdviceRule.KEEP_IN_A_COPY)
                .isEqualTo(
                        "if this archive is a rewritten copy of that job's, an extra row may be one of them, so keep it");
        assertThat(AdviceRule.ERASED)
                .isEqualTo(
                        "rows of this archive have been erased on purpose, so check that a missing or altered key is none of them before you copy its row");
    }
}
