package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.control.WatchedStore;

/** The gates of a verdict read its source's footers once. */
class KeptFootersTest extends OnSite {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void footersAreReadAgainOnlyIfOneCouldNotBeRead(boolean fails) throws IOException {
        site.verifyAs(Site.JOB + "optional: [body]");
        assertThat(site.release(0, null).code()).isNull();
        AtomicInteger reads = new AtomicInteger();
        site.store.always(WatchedStore.Moment.BEFORE_READ, Site.source(1), () -> {
            if (reads.incrementAndGet() == 1 && fails) {
                throw new IOException("Input/output error");
            }
        });
        assertThat(site.fetch(1).code()).isNull();
        int first = reads.get();

        assertThat(site.fetch(1).code()).isNull();

        assertThat(first).isPositive();
        assertThat(reads.get() > first).isEqualTo(fails);
    }
}
