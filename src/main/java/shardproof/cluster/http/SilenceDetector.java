package shardproof.cluster.http;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slow answer from a connection that a firewall has forgotten. A check may take minutes, so no time limit could.
 * Instead the node is asked, on another connection, whether it still works on the request.
 */
public final class SilenceDetector {
    private static final long ASK_EVERY_NANOS = Duration.ofSeconds(4).toNanos();

    /** At the first, the reply may just be on its way. */
    private static final int DENIALS = 2;

    private final ControlTransport transport;
    private final URI server;
    private final Exchange exchange;
    private long quietSinceNanos = System.nanoTime();
    private long receivedBytes;
    private int denials;
    private @Nullable Future<Boolean> question;

    public SilenceDetector(ControlTransport transport, URI server, Exchange exchange) {
        this.transport = transport;
        this.server = server;
        this.exchange = exchange;
    }

    /** To be called several times a second. It never waits. */
    public boolean isSilent() {
        long now = System.nanoTime();
        if (exchange.receivedBytes != receivedBytes) {
            receivedBytes = exchange.receivedBytes;
            quietSinceNanos = now;
            denials = 0;
        } else if (question == null && now - quietSinceNanos >= ASK_EVERY_NANOS) {
            var asked = new FutureTask<>(() -> transport.hasDropped(server, exchange));
            ControlTransport.THREADS.execute(asked);
            question = asked;
        } else if (question != null && question.isDone()) {
            if (question.state() == Future.State.SUCCESS) {
                denials = question.resultNow() ? denials + 1 : 0;
            }
            question = null;
            quietSinceNanos = now;
        }
        return denials >= DENIALS;
    }
}
