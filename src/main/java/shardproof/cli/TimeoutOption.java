package shardproof.cli;

import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Option;

/** Bounds a command that waits for a run, which itself waits out any outage. */
final class TimeoutOption {
    private final Instant began = Instant.now();

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = NodeCommand.Time.class,
            description =
                    "Exit with 3 if the run has not ended after this long, such as 90s, 15m or 2h (default: 0, no limit).")
    private Duration limit = Duration.ZERO;

    Instant deadline() {
        return limit.isZero() ? Instant.MAX : began.plus(limit);
    }
}
