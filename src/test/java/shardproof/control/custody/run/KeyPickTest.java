package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** Owed rows of shard 1 are compacted with later ones, and their source files are replaced too. */
class KeyPickTest extends OnSite {

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theKeysOfACertifiedSourceOutlastItsFiles(boolean lost) throws Exception {
        site.verify();
        site.certificate(1);
        site.write(source(1), Row.range(1, 1, 5));
        assertThat(Site.verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        site.writeBoth(1, Row.range(1, lost ? 2 : 1, 5));
        String finding = lost ? "1 unaccounted" : "1 VERIFIED";
        assertThat(new Auditor(site).findings()).containsExactly(finding);

        assertThat(Site.verdicts(site.verify())).containsOnly(VERIFIED);
        site.delete("state/work/scratch");

        assertThat(new Auditor(site).findings()).containsExactly(finding);
    }

    @Test
    void aReleaseIsPickedWhileItsSourceWasThereAtTheLastRun() throws Exception {
        site.verifyAndRelease();
        site.writeBoth(1, Row.range(1, 1, 5));

        assertThat(Site.verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void afterThatTheWayOutIsATopUp() throws Exception {
        site.verifyAndRelease();
        site.delete("source/shard=1");
        site.verify();
        site.writeBoth(1, Row.range(1, 1, 5));
        site.writeBoth(4, Row.all(4));
        assertThat(Site.code(site.verify(), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        site.delete("source/shard=1");
        site.write(source(1), Row.range(1, 4, 5));

        assertThat(Site.verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aBaseIsPickedAsAllRowsButThoseOfAnUnreleasedTopUp() throws Exception {
        site.verifyAndRelease();
        site.delete("source/shard=1");
        site.write(source(1), Row.range(1, 4, 5));
        site.write(archive(1), Row.range(1, 1, 5));
        assertThat(Site.verdicts(site.verify())).containsOnly(VERIFIED);

        site.write(archive(1), Row.range(1, 1, 4));

        assertThat(new Auditor(site).audit(null).shards().get(1).obligations())
                .extracting(ShardStatus.Owed::state)
                .containsExactly("proved");
    }
}
