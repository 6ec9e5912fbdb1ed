package shardproof.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExchangeChannelsTest {
    @Test
    void theBuildsJdkHasTheFields() {
        assertThat(new ExchangeChannels().areReachable()).isTrue();
    }

    @Test
    void aJdkThatHasRenamedOrRetypedOneGivesNoChannel() {
        for (List<String> names : List.of(List.of("impl", "renamed", "chan"), List.of("impl", "connection"))) {
            var channels = new ExchangeChannels(names);

            assertThat(channels.areReachable()).isFalse();
            assertThat(channels.of(null)).isEmpty();
        }
    }
}
