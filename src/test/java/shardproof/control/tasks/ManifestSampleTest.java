package shardproof.control.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;

/** A job with too many manifests for each run to read them all. */
class ManifestSampleTest extends OnSite {
    private static final int SHARDS = 60;

    @BeforeEach
    void verify() throws IOException {
        site.delete("source");
        for (int shard = 0; shard < SHARDS; shard++) {
            site.write("source/shard=" + shard + "/part", Row.all(shard));
            site.write(archive(shard), Row.all(shard));
        }
        assertThat(verdicts(site.verifyAs(Site.JOB.replace("count: 3", "count: " + SHARDS))))
                .containsOnly(VERIFIED);
    }

    @Test
    void anUnchangedVerifyReadsOnlyASample() {
        var reads = new AtomicInteger();
        site.store.always(Moment.BEFORE_EVIDENCE_READ, "/evidence/", reads::incrementAndGet);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        assertThat(reads).hasValueBetween(1, 64);
    }

    @Test
    void theSampleShowsAWipe() throws IOException {
        site.delete("state/work/evidence");

        site.verify();

        assertThat(site.check(7, null).code()).isNull();
    }

    @Test
    void aGateFindsOneLostPageAndTheNextVerifyMendsIt() throws IOException {
        site.delete("state/work/evidence/"
                + site.shardState(7).standing().source().pages().getFirst().sha256());

        assertThat(site.check(7, null).code()).isEqualTo(Code.MANIFEST_LOST);
        site.verify(0);
        site.verify(7);

        assertThat(site.check(7, null).code()).isNull();
    }

    @Test
    void soDoesTheNextVerifyAfterAClientHasMissedIt() throws IOException {
        for (int shard = 0; shard < 5; shard++) {
            var page = new Request.ManifestNode(site.shardState(shard)
                    .standing()
                    .source()
                    .pages()
                    .getFirst()
                    .sha256());
            site.delete("state/work/evidence/" + page.sha256());
            assertThatThrownBy(() -> site.call(page)).isInstanceOf(BadInputException.class);

            site.verify();

            assertThat(site.call(page).bytes()).isNotEmpty();
            site.verify();
        }
    }
}
