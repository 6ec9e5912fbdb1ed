package shardproof.log.raft.ratis;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.apache.ratis.server.RaftServer;

/** Closes a running Ratis server, around two places where that can hang. */
final class RatisCloser {
    private static final Duration APPLY_WAIT = Duration.ofSeconds(2);

    private RatisCloser() {}

    static void close(RaftServer server, RaftServer.Division division, Evictor evictor) throws IOException {
        evictor.end();

        // Ratis waits until all that is committed has been applied, even if its thread can apply nothing more. The next
        // run applies those entries anyway, and the close still waits for that thread to end.
        Object applier = RatisInternals.call(RatisInternals.get(division, "state"), "getStateMachineUpdater");
        var closed = new CountDownLatch(1);
        Thread.ofPlatform().name("log-closer").daemon().start(() -> {
            while (!Uninterruptibles.awaitUninterruptibly(closed, APPLY_WAIT)) {
                RatisInternals.call(applier, "stop");
            }
        });
        try {
            server.close();
        } finally {
            closed.countDown();
        }
    }
}
