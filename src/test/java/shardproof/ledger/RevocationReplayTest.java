package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.OldLedger.replay;
import static shardproof.ledger.OldLedger.upgraded;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.rules.custody.AuditReport;

/** The last code that wrote format 10 has released three shards, opened an erasure, passed an audit and revoked a worker. */
class RevocationReplayTest {
    private static final OldLedger KEPT = new OldLedger("revocation-of-format-10.zip", "revoked");

    @TempDir
    Path folder;

    @Test
    void aReplicaThatReplaysAgreesWithOneThatHasTheSnapshot() throws IOException {
        assertThat(upgraded(replay(new Ledger(), KEPT.entries(folder)))).isEqualTo(upgraded(KEPT.fromSnapshot()));
    }

    @Test
    void theNextRevocationVoidsTheAuditAndLeavesWhatIsOwed() throws IOException {
        for (Ledger ledger : List.of(KEPT.fromSnapshot(), replay(new Ledger(), KEPT.entries(folder)))) {
            upgraded(ledger);
            JobState before = ledger.state("notes");
            assertThat(before.audits()).map(AuditReport::passed).containsExactly(true);

            ledger.apply(Ledger.encode(new Command.Revoke("worker", new Command.Stamp("ann", "2027-02-01T00:00:00Z"))));

            JobState after = OldLedger.restore(OldLedger.snapshot(ledger)).state("notes");
            assertThat(after.audits()).map(AuditReport::passed).containsExactly(false);
            assertThat(after.auditedAt()).isNull();
            assertThat(after.lastReleases()).containsOnlyKeys(0, 1, 2);
            assertThat(after.custody()).isEqualTo(before.custody());
        }
    }
}
