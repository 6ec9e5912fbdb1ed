package shardproof.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.Role;

class LargeMapTest {
    @Test
    void theLargestMapFitsInARequest() {
        long inBase64 = (1L << 30) / 3 * 4;

        assertThat(RequestReader.excess(inBase64, Request.Verify.class, Role.OPERATOR))
                .isNull();
        assertThat(RequestReader.heapShortage(inBase64, 8L << 30)).isNull();
    }

    @Test
    void aNodeWithTooSmallAHeapSaysWhatItNeeds() {
        assertThat(RequestReader.heapShortage(256 << 20, 512 << 20)).isNull();
        assertThat(RequestReader.heapShortage(300 << 20, 1300 << 20)).contains("a heap of 1800 MiB", "-Xmx");
    }

    @Test
    void onlyAnOperatorMaySendSoMuch() {
        for (Role role : new Role[] {Role.READER, Role.WORKER}) {
            assertThat(RequestReader.excess(300 << 20, Request.Verify.class, role))
                    .isNotNull();
        }
        assertThat(RequestReader.excess(300 << 20, Request.Check.class, Role.OPERATOR))
                .isNotNull();
    }
}
