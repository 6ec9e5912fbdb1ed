package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.WatchedStore.Moment;

/** A work object that gives an error for good is lost, but a work store that gives only errors is waited for. */
class UnreadableWorkTest extends OnSite {
    @ParameterizedTest
    @ValueSource(strings = {"scratch", "evidence"})
    void objectsOnBadSectorsAreMadeAgain(String area) throws IOException {
        site.verify();
        for (Path object : site.filesBelow("state/work/" + area)) {
            Set<Path> bad = ConcurrentHashMap.newKeySet();
            bad.add(object);
            site.store.always(Moment.AFTER_WRITE, object.toString(), bad::clear);
            site.store.always(Moment.BEFORE_WORK_READ, object.toString(), () -> {
                if (!bad.isEmpty()) {
                    throw new IOException(object + ": Input/output error");
                }
            });
        }
        site.write("source/shard=1/late", List.of(Row.of(1, 9)));
        site.write("archive/workspace=1/late", List.of(Row.of(1, 9)));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void anOutageLosesNothing() {
        site.verify();
        site.takeReads();
        AtomicInteger failuresLeft = new AtomicInteger(12);
        site.store.always(Moment.BEFORE_WORK_READ, "/work/", () -> {
            if (failuresLeft.getAndDecrement() > 0) {
                throw new IOException("Input/output error");
            }
        });

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).isEmpty();
    }
}
