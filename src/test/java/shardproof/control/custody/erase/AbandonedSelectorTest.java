package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;

/** A leader deletes the selected values of an erasure that an earlier one had begun to announce. */
@Tag("slow")
class AbandonedSelectorTest extends OnSite {
    private static final String FOLDER = "5".repeat(32);
    private static final String SELECTOR = "work/scratch/" + FOLDER + "/0/values";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evenIfItsFirstSweepFailsOrComesBeforeTheyAreWritten(boolean fails) throws Exception {
        try (LocalLog log = LocalLog.open(site.path("ledger"), new Ledger())) {
            Ledger.decodeReply(log.append(Ledger.encode(new ErasureCommand.StageSelector(FOLDER)))
                    .join());
        }
        var swept = new CountDownLatch(1);
        site.store.once(WatchedStore.Moment.AFTER_LISTING, FOLDER, 1, () -> {
            site.write(SELECTOR, "ana@example.org");
            swept.countDown();
            if (fails) {
                throw new IOException("no answer");
            }
        });

        try (var _ = new LoneLeader(site)) {
            assertThat(swept.await(2, TimeUnit.MINUTES)).isTrue();
            Site.await(() -> !Files.exists(site.path(SELECTOR)));
        }

        assertThat(site.filesBelow("work/scratch")).isEmpty();
    }
}
