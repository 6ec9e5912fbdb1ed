package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.reconcile.Verdict;

class ErasureTurnTest extends OnErasures {
    private static final int MOST_RUNS = 400;

    @Test
    void anErasureGetsItsTurnAlthoughAnotherRunAlwaysWaits() throws Exception {
        site.verifyAndRelease();
        var lastRun = new AtomicLong();
        site.store.always(WatchedStore.Moment.BEFORE_LISTING, "/archive/", () -> {
            if (lastRun.get() < MOST_RUNS) {
                lastRun.accumulateAndGet(site.start(false, false), Math::max);
            }
        });
        site.start(false, false);
        Site.await(() -> lastRun.get() > 0);

        assertThat(erase(tenants(3)).rows()).isEqualTo(3);

        assertThat(lastRun.get()).isLessThan(MOST_RUNS);
        site.store.behave();
        assertThat(Site.verdicts(site.finish(lastRun.get()))).containsOnly(Verdict.VERIFIED);
    }
}
