package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;
import static shardproof.store.Latency.Kind.LIST;
import static shardproof.store.Latency.Kind.READ;
import static shardproof.store.Latency.Kind.WRITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.store.Latency;

class StoreLatenciesTest {
    private static final String WORK = "s3://work/";

    private final StoreLatencies latencies = new StoreLatencies();

    @Test
    void oneSlowWorkerIsNoSlowStoreAndOneThatHasLeftIsForgotten() {
        latencies.report("a", List.of(new Latency(WORK, READ, 100, 20, 90, 1), new Latency(WORK, WRITE, 9, 40, 50, 0)));
        latencies.report("b", List.of(new Latency(WORK, READ, 100, 22, 70, 0)));
        latencies.report("odd", List.of(new Latency(WORK, READ, 10, 4000, 9000, 3)));

        assertThat(after(1))
                .containsExactly(new Latency(WORK, READ, 210, 22, 90, 4), new Latency(WORK, WRITE, 9, 40, 50, 0));
        assertThat(after(11)).isEmpty();
    }

    @Test
    void aStoreIsSlowByItsTypicalWaitOrByItsTail() {
        assertThat(StoreLatencies.warning(new Latency(WORK, WRITE, 30, 2048, 2253, 0)))
                .contains("The store is slow: s3://work/: writes typically wait 2.0 s, and the slowest 1% wait 2.3 s.");
        assertThat(StoreLatencies.warning(new Latency(WORK, READ, 300, 20, 15_000, 0)))
                .isPresent();
        assertThat(StoreLatencies.warning(new Latency(WORK, READ, 300, 20, 1200, 4)))
                .isEmpty();
        assertThat(StoreLatencies.warning(new Latency(WORK, LIST, 30, 2048, 2253, 0)))
                .isEmpty();
        assertThat(StoreLatencies.warning(new Latency(WORK, READ, 2, 2048, 2253, 0)))
                .isEmpty();
    }

    private List<Latency> after(int seconds) {
        for (int tick = 1; tick < seconds * TICKS_PER_SECOND; tick++) {
            latencies.tick();
        }
        return latencies.tick();
    }
}
