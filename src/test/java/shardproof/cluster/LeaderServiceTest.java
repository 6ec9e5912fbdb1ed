package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.Authenticator;
import shardproof.control.ControlService;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.local.LocalLog;
import shardproof.store.Store;
import shardproof.store.Stores;

@Timeout(60)
class LeaderServiceTest {
    private volatile boolean waiting;
    private volatile boolean stalled;

    @Test
    void aStalledLogFailsWritesWithItsCauseAndAnswersReads(@TempDir Path folder) throws Exception {
        var ledger = new Ledger();
        try (var controls = new FakeControls(folder.resolve("credentials"));
                LocalLog log = LocalLog.open(folder.resolve("ledger"), ledger);
                Store store = Stores.open(Map.of());
                var service = new LeaderService(
                        ledger,
                        stallable(log),
                        new Authenticator(controls.credential(Role.CONTROL)).revoked(),
                        own -> ControlService.start(ledger, own, store, folder + "/work/", Duration.ZERO))) {
            String id =
                    service.handle("operator", new Request.Overview()).join().id();
            waiting = true;
            var underWay = service.handle("operator", new Request.Cancel("job"));
            stalled = true;

            for (var write : List.of(underWay, service.handle("operator", new Request.Cancel("job")))) {
                assertThatThrownBy(write::join)
                        .hasCauseInstanceOf(UnavailableException.class)
                        .hasMessageContaining("no mark");
            }
            assertThat(service.handle("operator", new Request.Overview()).join().id())
                    .isEqualTo(id);
        }
    }

    private Log stallable(Log log) {
        return new Log() {
            @Override
            public CompletableFuture<byte[]> append(byte[] entry) {
                return log.append(entry);
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return waiting ? new CompletableFuture<>() : log.barrier();
            }

            @Override
            public CompletableFuture<Void> confirm() {
                return log.barrier();
            }

            @Override
            public Optional<String> stall() {
                return stalled ? Optional.of("no mark") : Optional.empty();
            }
        };
    }
}
