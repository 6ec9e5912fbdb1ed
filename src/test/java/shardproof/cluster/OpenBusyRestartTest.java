package shardproof.cluster;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;

/** The {@code busy-restart} of {@code tools/faults}, counted in CPU time so that the test starves nothing else. */
@Tag("slow")
class OpenBusyRestartTest {
    @Test
    @KnownBug("control nodes that share a third of one core do not answer within 20 s of a restart")
    void aRestartFitsIntoTwentySecondsOfAThirdOfOneCore(@TempDir Path folder) throws Exception {
        try (var cluster = TestCluster.start(folder, Map.of(), "--workers", 6)) {
            checkState(cluster.down().exitCode() == 0 && cluster.up().exitCode() == 0);

            Duration used = cluster.file().nodes().stream()
                    .map(node -> ProcessHandle.of(node.pid())
                            .orElseThrow()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow())
                    .reduce(Duration.ZERO, Duration::plus);

            assertThat(used).isLessThan(Duration.ofSeconds(20).dividedBy(3));
        }
    }
}
