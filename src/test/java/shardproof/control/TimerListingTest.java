package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.worker.Worker;

class TimerListingTest extends OnSite {
    @Test
    void theStatusSaysSoWhileTheTimerCannotList() throws IOException {
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("ledger"), ledger);
                ControlService control = ControlService.start(
                        ledger, log, site.store, site.path("work") + "/", Duration.ofMillis(200))) {
            Api api = new DirectApi(control, request -> request);
            site.use(api);
            try (var _ = Worker.start("test", api, site.store, site.path("spool"), 2)) {
                site.verify();
                assertThat(isWarned()).isFalse();

                site.store.always(Moment.BEFORE_LISTING, "/archive/", () -> {
                    throw new IOException("Permission denied");
                });
                Site.await(this::isWarned);
                assertThat(verdicts(site.status())).containsOnly(VERIFIED);

                site.store.behave();
                Site.await(() -> !isWarned());
            }
        }
    }

    private boolean isWarned() {
        return String.valueOf(site.status().warnings()).contains("Permission denied");
    }
}
