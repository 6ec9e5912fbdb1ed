package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.local.LocalLog;
import shardproof.worker.Worker;

/** A leader that has been replaced without its knowledge, and still has a worker. */
class DeposedLeaderTest extends OnSite {
    private volatile boolean deposed;
    private volatile boolean told;

    @Test
    void itSweepsNoneOfItsSuccessorsScratch() throws IOException {
        site.store.always(Moment.BEFORE_LISTING, "/scratch/", () -> {
            // While there is no scratch, this is the search for an earlier leader's listing, and not the sweep.
            if (!deposed && Files.exists(site.path("work/scratch"))) {
                deposed = true;
                Path folder = site.filesBelow("work/scratch").getFirst().getParent();
                site.write(folder.resolve("successor").toString(), "an object that a later result stands on");
            }
        });
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("ledger"), ledger);
                ControlService control = ControlService.start(
                        ledger, untilDeposed(log), site.store, site.path("work") + "/", Duration.ZERO);
                Worker _ = Worker.start("test", api(control), site.store, site.path("spool"), 2)) {
            site.use(api(control));
            site.start(false, false);
            Site.await(() -> told);
        }

        assertThat(site.filesBelow("work/scratch")).anyMatch(file -> file.endsWith("successor"));
    }

    private Log untilDeposed(Log log) {
        return new Log() {
            @Override
            public CompletableFuture<byte[]> append(byte[] entry) {
                return deposed ? refuse() : log.append(entry);
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return deposed ? refuse() : log.barrier();
            }
        };
    }

    private <T> CompletableFuture<T> refuse() {
        told = true;
        return CompletableFuture.failedFuture(new NotLeaderException("deposed"));
    }

    private static Api api(ControlService control) {
        return new Api() {
            @Override
            public <R> R call(Request<R> request) {
                try {
                    return control.handle("test", request).join();
                } catch (RuntimeException e) {
                    throw new UnavailableException(e.toString());
                }
            }
        };
    }
}
