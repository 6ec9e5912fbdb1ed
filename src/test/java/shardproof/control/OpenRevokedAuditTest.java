package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.ledger.Command;

/** A stolen worker's credential can make an audit pass, as it can a verdict. */
class OpenRevokedAuditTest extends OnErasures {
    @Test
    @KnownBug("a passed audit outlives the revocation of a worker's credential")
    void aPassEndsWithTheCredentialOfAWorker() throws Exception {
        releaseAll();
        checkState(audit().lastAudit().passed());

        site.append(new Command.AdmitWorker("worker"));
        site.append(new Command.Revoke("worker", new Command.Stamp("operator", "2027-01-07T00:00:00Z")));

        assertThat(site.status().lastAudit().passed()).isFalse();
    }
}
