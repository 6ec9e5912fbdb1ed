package shardproof.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.cli.output.ProgressDisplay;
import shardproof.common.KnownBug;

class OpenWatchingTest {
    private static final long RUN = 7;
    private static final int MOST_POLLS = 50;

    /** The ledger comes back from a disk that is two runs behind, and has no run. Only the last poll ends an endless wait. */
    @Test
    @KnownBug(
            "a command polls for ever for a run that a recovery has forgotten, if its job already counted as restored")
    void aSecondRecoveryEndsTheWaitForARunThatItHasForgotten() {
        var polls = new AtomicInteger();
        Api recovering = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                long finishedRun = switch (polls.incrementAndGet()) {
                    case 1 -> RUN - 1;
                    case 2 -> throw new UnavailableException("no leader");
                    case MOST_POLLS -> RUN;
                    default -> RUN - 2;
                };
                return request.replyType().cast(restored(finishedRun));
            }
        };
        var cluster = new Connection(recovering, () -> {}, true, _ -> {}, Instant.MAX);

        try (var display = new ProgressDisplay(new PrintWriter(Writer.nullWriter()), false)) {
            assertThatThrownBy(() -> RunWatcher.follow(cluster, "job", RUN, display))
                    .isInstanceOf(UnavailableException.class);
        }
    }

    private static JobStatus restored(long finishedRun) {
        return new JobStatus(
                "job",
                List.of(),
                null,
                finishedRun,
                0,
                null,
                null,
                null,
                true,
                null,
                List.of(),
                List.of(),
                0,
                Map.of(),
                null,
                null,
                null,
                null,
                null);
    }
}
