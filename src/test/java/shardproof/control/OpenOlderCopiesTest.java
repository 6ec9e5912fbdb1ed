package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.KnownBug;
import shardproof.worker.Worker;

/** The leader has the real input, and every worker the same older copy of it. Or the cluster is sound, and looks just so. */
@Tag("slow")
class OpenOlderCopiesTest extends OnSite {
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
    @KnownBug("workers on a copy that lists the same files verify its bytes, not the archive's")
    void rotInTheRealArchiveCounts() throws IOException {
        site.store.rot(
                site.path(archive(1)).toString(), Row.file(Row.altered(1)).bytes());
        join(2);

        assertThat(verdicts(site.verify()).get(1)).isNotEqualTo(VERIFIED);
    }

    @Test
    @KnownBug("a lone worker on an older copy is believed while the real store has never answered the leader")
    void aLateSourceFileCountsDuringAnOutage() throws IOException {
        addLateFileAndStopTheRealStore();
        join(1);

        assertThat(verdicts(site.verify()).get(2)).isNotEqualTo(VERIFIED);
    }

    @Test
    void aLateSourceFileCountsDuringALaterOutage() throws IOException {
        join(2);
        checkState(verdicts(site.verify()).get(2) == VERIFIED);
        addLateFileAndStopTheRealStore();

        assertThatThrownBy(() -> site.release(2, null)).isInstanceOf(UnavailableException.class);
    }

    @Test
    @KnownBug("control nodes that have all restarted during an outage no longer know that they saw the real store")
    void aLateSourceFileCountsAfterARestartDuringAnOutage() throws IOException {
        join(2);
        checkState(verdicts(site.verify()).get(2) == VERIFIED);
        addLateFileAndStopTheRealStore();
        stop();
        workers.clear();
        polled.clear();
        start();
        join(2);

        assertThatThrownBy(() -> site.release(2, null)).isInstanceOf(UnavailableException.class);
    }

    @Test
    @KnownBug("workers on a replica are believed about expiry if the real store does not tell the leader")
    void anExpiryCountsThoughTheLeaderMayNotAsk() {
        join(2);
        checkState(verdicts(site.verify()).get(0) == VERIFIED);
        site.store.expiries.put(site.path(archive(0)).toString(), Instant.EPOCH);
        denyTheLeaderExpiryDates();

        assertThat(site.release(0, null).refusal()).isNotNull();
    }

    @Test
    @KnownBug("a sound lone worker looks like one on a replica if the leader may not ask about expiry")
    void aSoundLoneWorkerReleasesThoughTheLeaderMayNotAskAboutExpiry() {
        join(1);
        checkState(verdicts(site.verify()).get(0) == VERIFIED);
        denyTheLeaderExpiryDates();

        assertThatCode(() -> site.release(0, null)).doesNotThrowAnyException();
    }

    @Test
    @KnownBug("two sound workers look like two on a copy if neither a third nor the leader gets an answer")
    void twoSoundWorkersGoOnBesideOneThatGetsNoAnswer() {
        cutOff(site.store);
        join(2);
        checkState(verdicts(site.verify()).get(0) == VERIFIED);
        WatchedStore third = new WatchedStore();
        cutOff(third);
        workers.add(Worker.start("third", api, third, site.path("third"), 2));
        Site.await(() -> api.call(new Request.Overview()).workers().size() == 3);

        assertThatCode(() -> site.release(0, null)).doesNotThrowAnyException();
    }

    private void denyTheLeaderExpiryDates() {
        site.store.always(WatchedStore.Moment.BEFORE_STATUS, "/archive/", () -> {
            throw new IOException("permission denied", new AccessDeniedException(null));
        });
    }

    private void addLateFileAndStopTheRealStore() throws IOException {
        site.write(LATE, List.of(Row.of(2, 9)));
        copy.hides = path -> path.endsWith(LATE);
        cutOff(site.store);
    }

    private static void cutOff(WatchedStore store) {
        for (String side : List.of("/source/", "/archive/")) {
            store.always(WatchedStore.Moment.BEFORE_LISTING, side, () -> {
                throw new IOException("Connection refused");
            });
        }
    }

    private void join(int count) {
        for (int worker = 0; worker < count; worker++) {
            workers.add(Worker.start("worker-" + worker, api, copy, site.path("spool-" + worker), 2));
        }
        Site.await(() -> polled.size() == count);
    }
}
