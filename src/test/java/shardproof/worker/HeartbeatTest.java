package shardproof.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.store.local.LocalStore;

class HeartbeatTest {
    /** That of a large fleet. */
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);

    /** A worker that counted from the answer would always wait a whole heartbeat, so one shorter gap is proof on any machine. */
    @Test
    void theTimeForWhichTheLeaderHoldsAPollCountsTowardsTheNextHeartbeat(@TempDir Path folder) {
        var polledSooner = new CompletableFuture<Boolean>();
        Stopwatch sinceAnswer = Stopwatch.createUnstarted();
        Api leader = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                if (!polledSooner.isDone()) {
                    if (sinceAnswer.isRunning() && sinceAnswer.elapsed().compareTo(HEARTBEAT) < 0) {
                        polledSooner.complete(true);
                    } else {
                        Uninterruptibles.sleepUninterruptibly(HEARTBEAT);
                        sinceAnswer.reset().start();
                    }
                }
                return request.replyType().cast(new Reply.Assigned(List.of(), List.of(), List.of(), 1000));
            }
        };

        try (Worker _ = Worker.start("without-room", leader, new LocalStore(), folder, 0)) {
            assertThat(polledSooner).succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
