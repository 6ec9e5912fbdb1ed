package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Code;

/** What {@code erase --gone} must not give up: rows that the source still has, and tenants that were not named. */
class AcceptedLossTest extends OnErasures {
    private static final String ADVICE = "stop deleting the source";

    @Test
    void aLossThatTheSourceCanRepairIsReportedSoAndNotAccepted() throws Exception {
        site.verifyAndRelease();
        passes();
        site.delete(source(0));
        site.delete(archive(3));

        assertThat(Site.reason(site.verify(), 0)).contains(ADVICE);
        assertThat(Site.reason(audit(), 0)).contains(ADVICE);

        assertThat(ask(null, true, true, 0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(damaged()).containsExactly("3 3 0");

        site.delete(source(3));
        assertThat(Site.reason(audit(), 0)).doesNotContain(ADVICE);
        site.write("source/shard=0/later.parquet", Row.range(0, 9, 9));
        recorded(ask(null, true, false, 0));
        passes();
    }

    @Test
    void aSourceThatHasComeBackSinceTheLastListingCounts() throws Exception {
        site.verifyAndRelease();
        site.move("source", "aside");
        passes();
        site.delete(archive(3));
        site.move("aside", "source");
        site.delete(source(0));
        site.write(source(3), Row.range(3, 1, 2));

        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        recorded(site.call(new Request.Erase(site.job(), "meant", null, true, List.of(0), false, Map.of(), true)));
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossThatLeavesNoFewerRowsCountsToo(boolean altered) throws Exception {
        site.verifyAndRelease();
        site.write(archive(3), altered ? Row.altered(3) : Row.range(3, 2, 5));

        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void soDoTheRowsThatAnOpenErasureHasTaken() throws Exception {
        site.verifyAndRelease();
        erase(tenants(3));
        site.write(archive(3), Row.range(3, 2, 3));
        site.write("archive/workspace=0/late.parquet", Row.range(0, 9, 9));

        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void surplusRowsAreAcceptedBesideTheSource() throws Exception {
        site.verifyAndRelease();
        site.write("archive/workspace=0/late.parquet", Row.range(0, 9, 9));

        recorded(ask(null, true, false, 0));

        passes();
    }

    @Test
    void aShardIsNotAcceptedForATenantThatHasLeftIt() throws Exception {
        certifyAndGoToTwoShards();
        site.delete(archive(3));

        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.TALLY_NEEDED);
        assertThat(audit().lastAudit().passed()).isFalse();

        recorded(ask(null, true, false, 0, 1));
        passes();
    }

    @Test
    void aTenantIsAcceptedInTheShardThatItHad() throws Exception {
        certifyAndGoToTwoShards();
        site.write(archive(3), Row.range(3, 1, 1));
        site.delete(archive(5));
        site.delete(archive(0));

        assertThat(gone(3, 5).rows()).isEqualTo(5);

        assertThat(audit().lastAudit().passed()).isFalse();
        site.write(archive(0), Row.all(0));
        passes();
        site.delete(archive(3));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    private void certifyAndGoToTwoShards() throws IOException, InterruptedException {
        site.verify();
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            assertThat(site.fetch(shard).refusal()).isNull();
        }
        passes();
        site.delete("source");
        site.verifyAs(Site.JOB.replace("count: 3", "count: 2"));
        passes();
    }
}
