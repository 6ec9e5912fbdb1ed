package shardproof.cluster.http;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Has a leader make one export at a time, since each takes several times the size of its job's shard map. */
final class ExportTurns {
    private static final Duration MAX_WAIT = Duration.ofMinutes(3);

    /** A larger reply keeps its turn until it is sent. With a smaller one, a slow caller delays nobody. */
    private static final int SMALL_REPLY_BYTES = 16 << 20;

    private final Semaphore turn = new Semaphore(1, true);

    interface Maker {
        Content make() throws IOException;
    }

    interface Sender {
        void send(Content reply) throws IOException;
    }

    void answer(Maker export, Sender sender) throws IOException {
        if (!Uninterruptibles.tryAcquireUninterruptibly(turn, MAX_WAIT)) {
            throw new HttpFailure(HTTP_UNAVAILABLE, "the leader is still busy with other bundles; try again");
        }
        Content reply;
        try {
            reply = export.make();
            if (reply.bytes().length > SMALL_REPLY_BYTES) {
                sender.send(reply);
                return;
            }
        } finally {
            turn.release();
        }
        sender.send(reply);
    }
}
