package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Request;
import shardproof.control.Site;
import shardproof.control.StoredFormatsTest;
import shardproof.control.custody.erase.OnErasures;
import shardproof.ledger.Command;

/** A stolen worker's credential can make an audit pass, as it can a verdict. */
class RevokedAuditTest extends OnErasures {
    @ParameterizedTest
    @CsvSource({"worker,11,false", "reader,11,true", "worker,10,true"})
    void aPassEndsWithTheCredentialOfAWorkerUntilTheNextAudit(String name, int format, boolean stands)
            throws Exception {
        releaseAll();
        passes();

        revoke(name, format);

        assertThat(site.status().lastAudit().passed()).isEqualTo(stands);
        assertThat(site.status().auditedAt() != null).isEqualTo(stands);
        passes();
        assertThat(site.status().lastAudit().passed()).isTrue();
        assertThat(site.status().auditedAt()).isNotNull();
    }

    @Test
    void aFailureStays() throws Exception {
        releaseAll();
        site.delete(Site.archive(3));
        audit();
        var alarms = site.status().shards().getFirst().alarms();

        revoke("worker", StoredFormatsTest.NEWEST);

        assertThat(site.status().shards().getFirst().alarms()).isNotEmpty().isEqualTo(alarms);
    }

    @Test
    void aFailureThatTheVoidedPassHadEndedStandsAgain() throws Exception {
        releaseAll();
        site.move(Site.archive(3), "aside");
        audit();
        site.move("aside", Site.archive(3));
        passes();
        assertThat(site.status().shards().getFirst().alarms()).isNullOrEmpty();

        revoke("worker", StoredFormatsTest.NEWEST);

        assertThat(site.status().shards().getFirst().alarms()).isNotEmpty();
        passes();
        assertThat(site.status().shards().getFirst().alarms()).isNullOrEmpty();
    }

    @Test
    void theRowsThatAnErasureHasLeftAreCountedAgain() throws Exception {
        releaseAll();
        erase(tenants(3));
        passes(3);

        revoke("worker", StoredFormatsTest.NEWEST);

        assertThat(site.status().erasures().getFirst().rowsLeft()).isNull();
        passes(3);
        assertThat(site.status().erasures().getFirst().rowsLeft()).isEqualTo(3);
    }

    @Test
    void aShardThatPassedAsRetiredIsAuditedAgainToo() throws Exception {
        releaseAll();
        recorded(site.call(new Request.Retire("notes", List.of(0, 1), List.of(), "expired", false)));
        assertThat(audit().lastAudit().passed()).isTrue();

        revoke("worker", StoredFormatsTest.NEWEST);

        assertThat(site.status().lastAudit().passed()).isFalse();
        assertThat(site.status().lastAudit().failures()).extracting("shard").containsExactly(0, 1, 2);
        assertThat(audit().lastAudit().passed()).isTrue();
    }

    private void revoke(String name, int format) throws IOException {
        site.append(new Command.AdmitWorker("worker"));
        site.append(new Command.Revoke(name, new Command.Stamp("operator", "2027-01-07T00:00:00Z")), format);
    }
}
