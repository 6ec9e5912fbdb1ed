package shardproof.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.common.KnownBug;

class LargeMapTest {
    @Test
    @KnownBug("a cluster takes no shard map of more than 190 MiB, though a job file may name one of 1 GiB")
    void theLargestMapFitsInARequest() {
        long inBase64 = (1L << 30) / 3 * 4;

        assertThat(RequestReader.excess(inBase64, Request.Verify.class, Role.OPERATOR))
                .isNull();
    }
}
