package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.KnownBug;
import shardproof.worker.Worker;

/** The leader has the real input, and every worker the same older copy of it. */
@Tag("slow")
class OpenOlderCopiesTest extends OnSite {
    /** The leader would stand in for a second worker, so there are spare ones in case one lags. */
    private static final int WORKERS = 4;

    /** More than the first range of any listing holds. */
    private static final int EARLIER_FILES = 8100;

    private static final String LATE = "source/shard=2/z-late";

    private final WatchedStore copy = new WatchedStore();
    private final List<Worker> workers = new ArrayList<>();
    private final Set<String> polled = ConcurrentHashMap.newKeySet();
    private LoneLeader leader;
    private Api api;

    @BeforeEach
    void start() throws IOException {
        leader = new LoneLeader(site);
        api = new DirectApi(leader.control, request -> {
            if (request instanceof Request.Poll poll) {
                polled.add(poll.name());
            }
            return request;
        });
        site.use(api);
    }

    @AfterEach
    void stop() throws IOException {
        workers.forEach(Worker::close);
        leader.close();
    }

    @Test
    @KnownBug("workers on one older copy confirm each other's listings beyond a top folder's first range")
    void aLateSourceFileCountsBehindManyOthers() throws IOException {
        for (int file = 0; file < EARLIER_FILES; file++) {
            site.write("source/shard=0/.part-" + file + ".crc", "");
        }
        site.write(LATE, List.of(Row.of(2, 9)));
        copy.hides = path -> path.endsWith(LATE);
        join(WORKERS);

        assertThat(verdicts(site.verify(2)).get(2)).isNotEqualTo(VERIFIED);
    }

    @Test
    @KnownBug("workers on a copy that lists the same files verify its bytes, not the archive's")
    void rotInTheRealArchiveCounts() throws IOException {
        site.store.rot(
                site.path(archive(1)).toString(), Row.file(Row.altered(1)).bytes());
        join(WORKERS);

        assertThat(verdicts(site.verify()).get(1)).isNotEqualTo(VERIFIED);
    }

    @Test
    @KnownBug("workers on a copy that lists the same files go by its lifecycle rules, not the archive's")
    void anExpiryInTheRealArchiveStopsARelease() {
        join(WORKERS);
        JobStatus status = site.verify();
        checkState(verdicts(status).equals(Collections.nCopies(Site.SHARDS, VERIFIED)), status);
        site.store.expiries.put(site.path(archive(0)).toString(), Instant.parse("2020-01-01T00:00:00Z"));

        assertThat(site.release(0, null).refusal()).isNotNull();
    }

    @Test
    @KnownBug("a lone worker on an older copy is believed while the real store has never answered the leader")
    void aLateSourceFileCountsDuringAnOutage() throws IOException {
        site.write(LATE, List.of(Row.of(2, 9)));
        copy.hides = path -> path.endsWith(LATE);
        for (String side : List.of("/source/", "/archive/")) {
            site.store.always(WatchedStore.Moment.BEFORE_LISTING, side, () -> {
                throw new IOException("Connection refused");
            });
        }
        join(1);

        assertThat(verdicts(site.verify()).get(2)).isNotEqualTo(VERIFIED);
    }

    private void join(int count) {
        for (int worker = 0; worker < count; worker++) {
            workers.add(Worker.start("worker-" + worker, api, copy, site.path("spool-" + worker), 2));
        }
        Site.await(() -> polled.size() == count);
    }
}
