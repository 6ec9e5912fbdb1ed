package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.EXPORT;
import static shardproof.rules.Samples.ROWS;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;

class RereadingTest {
    private static final Decision.Source RELEASED = Samples.source(EXPORT, ROWS);
    private static final Job.Source EDITED = new Job.Source(
            EXPORT.path(), null, null, new SideSettings(null, Map.of("id", "key"), List.of(), List.of()));

    @Test
    void filesThatReadAsBeforeContradictNothing() {
        assertThat(new Rereading(null, List.of(), ROWS).contradiction(RELEASED, EXPORT))
                .isNull();
        assertThat(new Rereading(null, List.of(), null).contradiction(RELEASED, EXPORT))
                .isNull();
    }

    @Test
    void otherBytesOrOtherRowsDo() {
        assertThat(new Rereading(null, List.of("a was changed"), null).contradiction(RELEASED, EXPORT))
                .extracting(Refusal::code)
                .isEqualTo(Code.FILE_UNSTABLE);
        assertThat(new Rereading(null, List.of(), new Digest(6, 3, 5)).contradiction(RELEASED, EXPORT))
                .extracting(Refusal::code)
                .isEqualTo(Code.RELEASED_TERMS_DIFFER);
    }

    @Test
    void soDoesAFaultUnlessEditedSettingsExplainIt() {
        Rereading columns = new Rereading(new Refusal(Code.COLUMNS_DIFFER, "a"), List.of(), null);
        Rereading damaged = new Rereading(new Refusal(Code.FILE_DAMAGED, "a"), List.of(), null);

        assertThat(columns.contradiction(RELEASED, EXPORT))
                .extracting(Refusal::code)
                .isEqualTo(Code.COLUMNS_DIFFER);
        assertThat(columns.contradiction(RELEASED, EDITED)).isNull();
        assertThat(damaged.contradiction(RELEASED, EDITED))
                .extracting(Refusal::code)
                .isEqualTo(Code.FILE_DAMAGED);
    }
}
