package shardproof.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DispatcherWatchdogTest {
    private final DispatcherWatchdog watchdog = new DispatcherWatchdog();

    @Test
    void aPortOnWhichNothingIsDispatchedIsStuck() throws IOException {
        try (var deaf = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            var address = (InetSocketAddress) deaf.getLocalSocketAddress();

            assertThat(IntStream.rangeClosed(1, 20).filter(_ -> watchdog.tick(address)))
                    .containsExactly(13);
        }
    }

    @Test
    void anIdleServerDispatchesItsProbes() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Semaphore dispatches = new Semaphore(0);
        server.setExecutor(exchange -> {
            watchdog.dispatched();
            dispatches.release();
            exchange.run();
        });
        server.start();
        try {
            for (int tick = 1; tick <= 40; tick++) {
                assertThat(watchdog.tick(server.getAddress())).isFalse();
                if (tick % 4 == 3) {
                    dispatches.acquire();
                }
            }
        } finally {
            server.stop(0);
        }
    }
}
