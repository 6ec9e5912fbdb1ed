package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
    private volatile boolean leased = true;
    private final AtomicInteger readingsLeft = new AtomicInteger(Integer.MAX_VALUE);

    @Test
    void aStalledLogFailsWritesWithItsCauseAndAnswersReads(@TempDir Path folder) throws Exception {
        serve(folder, service -> {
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
        });
    }

    @Test
    void aRecoveryIsRuledOutBeforeARequestAndAgainBeforeItsReply(@TempDir Path folder) throws Exception {
        serve(folder, service -> {
            var check = new Request.Check(null, List.of(), false);
            var withdrawal =
                    new Request.Named<>("once", new Request.Withdraw("job", List.of(0), List.of(), "a trial", false));
            service.handle("operator", check).join();

            for (Request<?> request : List.of(check, withdrawal)) {
                readingsLeft.set(0);
                assertUnavailable(service, request);
            }
            service.handle("operator", new Request.Overview()).join();
            readingsLeft.set(1);
            assertUnavailable(service, check);
            leased = false;
            assertUnavailable(service, new Request.Overview());
        });
    }

    private static void assertUnavailable(LeaderService service, Request<?> request) {
        assertThatThrownBy(service.handle("operator", request)::join)
                .hasCauseInstanceOf(UnavailableException.class)
                .hasMessageContaining("no store");
    }

    private void serve(Path folder, Consumer<LeaderService> test) throws Exception {
        var ledger = new Ledger();
        try (var controls = new FakeControls(folder.resolve("credentials"));
                LocalLog log = LocalLog.open(folder.resolve("ledger"), ledger);
                Store store = Stores.open(Map.of());
                var service = new LeaderService(
                        ledger,
                        stallable(log),
                        new Authenticator(controls.credential(Role.CONTROL)).revoked(),
                        own -> ControlService.start(ledger, own, store, folder + "/work/", Duration.ZERO))) {
            test.accept(service);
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
            public CompletableFuture<Optional<String>> ruleOutRecovery(Stake stake) {
                boolean shown = stake == Stake.ANSWER ? leased : readingsLeft.getAndDecrement() > 0;
                return CompletableFuture.completedFuture(shown ? Optional.empty() : Optional.of("no store"));
            }

            @Override
            public Optional<String> stall() {
                return stalled ? Optional.of("no mark") : Optional.empty();
            }
        };
    }
}
