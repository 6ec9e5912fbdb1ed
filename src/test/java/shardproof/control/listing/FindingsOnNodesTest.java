package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.OnNodes;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.WatchedStore.Moment;
import shardproof.job.FileRole;
import shardproof.reconcile.Verdict;
import shardproof.store.Place;
import shardproof.task.Chunk;
import shardproof.workstore.MemoryStore;

/** A bad read stops the gate, whatever becomes of the task that made it. */
class FindingsOnNodesTest extends OnNodes {
    private final CountDownLatch goOn = new CountDownLatch(1);
    private final AtomicBoolean cutOff = new AtomicBoolean();
    private final CountDownLatch reportRefused = new CountDownLatch(1);

    @AfterEach
    void endStalls() {
        goOn.countDown();
    }

    @BeforeEach
    void letOneWorkerRelease() throws IOException {
        site.write("job.yaml", ONE_STORE_JOB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFileThatIsFetchedAheadDoesNotWaitForASlowOne(boolean readable) throws IOException {
        MemoryStore objects = new MemoryStore();
        Place place = new Place("http://store:9000/input");
        moveToBucket(objects, place);
        site.write("job.yaml", Files.readString(site.path("job.yaml")).replace("assume: [", "assume: [one-store, "));
        WatchedStore store = through(objects, place);
        join("worker", store);
        site.verify();
        String certificate = site.certificate(1);
        String path = "s3://input/" + Site.archive(1);
        if (readable) {
            store.rot(path, new byte[objects.objects.get(path).length]);
        } else {
            store.always(Moment.BEFORE_READ, path, () -> {
                throw new IOException(path + ": 403 Forbidden");
            });
        }
        store.always(Moment.BEFORE_READ, Site.archive(0), () -> Uninterruptibles.awaitUninterruptibly(goOn));

        site.start(true, false);

        assertThat(awaitDoubt()).contains(path);
        assertThat(site.check(1, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        site.call(new Request.Cancel("notes"));
        goOn.countDown();
        assertOnlyAGoodReadOpensTheGate(store, 1, certificate);
    }

    @Test
    void aFindingThatNoLeaderTookOutlivesItsAudit() throws IOException {
        join("worker", sound);
        site.verify();
        String certificate = site.certificate(1);
        failWhileCutOff(Site.archive(1));

        site.start(true, false);
        cancelAndReconnect();

        assertThat(awaitDoubt()).contains("Connection refused");
        assertOnlyAGoodReadOpensTheGate(sound, 1, certificate);
    }

    @Test
    void itOutlivesItsWorkerToo() throws IOException {
        join("worker", sound);
        site.verify();
        String certificate = site.certificate(1);
        failWhileCutOff(Site.archive(1));
        site.start(true, false);
        Site.await(() -> reportRefused.getCount() == 0);
        site.call(new Request.Cancel("notes"));

        restart();
        beforeWorkersRequest = _ -> {};
        join("another", sound);

        assertThat(site.fetch(1).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);

        assertOnlyAGoodReadOpensTheGate(sound, 1, certificate);
    }

    @Test
    void andItsJob() throws IOException {
        join("worker", sound);
        site.verify();
        String path = site.path(Site.archive(1)).toString();

        site.call(new Request.Finding(
                "forgotten",
                "1",
                Chunk.ofFile(FileRole.ARCHIVE, path),
                Refusal.at(Code.FILE_DAMAGED, path, "is rotten")));

        assertThat(site.release(1, null).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        site.verify();
        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void aFailedSecondReadOutlivesItsRun() throws IOException {
        site.write("job.yaml", ONE_STORE_JOB.replace("archive/workspace={workspace}/", "archive/"));
        site.delete(Site.archive(0));
        site.write(
                "archive/mixed",
                Stream.concat(Row.all(0).stream(), Stream.of(Row.of(1, 4))).toList());
        join("worker", sound);
        site.verify(0);
        String certificate = site.certificate(0);
        failWhileCutOff("archive/mixed");

        site.start(List.of(1), false, false);
        cancelAndReconnect();

        assertThat(awaitDoubt()).contains("Connection refused");
        assertOnlyAGoodReadOpensTheGate(sound, 0, certificate);
    }

    @Test
    void aFailedSecondReadOfASourceStopsNoWorker() throws IOException {
        site.delete(Site.archive(1));
        join("worker", sound);
        site.verify();
        sound.always(Moment.BEFORE_READ, Site.source(1), DENY);
        site.write(Site.archive(1), List.of(Row.of(1, 4)));
        Queue<Request.Finding> sent = new ConcurrentLinkedQueue<>();
        beforeWorkersRequest = request -> {
            if (request instanceof Request.Finding finding) {
                sent.add(finding);
            }
        };

        var run = site.start(false, false);
        Site.await(() -> !sent.isEmpty());

        assertThat(site.call(sent.element()))
                .as("the worker polls only once this is answered")
                .isNotNull();
        site.finish(run);
        assertThat(site.status().doubt()).isNull();
        sound.behave();
        site.write(Site.archive(1), Row.all(1));
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
    }

    private void failWhileCutOff(String file) {
        beforeWorkersRequest = request -> {
            if (cutOff.get() && (request instanceof Request.Finding || request instanceof Request.Finish)) {
                if (request instanceof Request.Finish) {
                    reportRefused.countDown();
                }
                throw new UnavailableException("no leader");
            }
        };
        sound.always(Moment.BEFORE_READ, file, () -> {
            cutOff.set(reportRefused.getCount() > 0);
            REFUSE_CONNECTION.run();
        });
    }

    private void cancelAndReconnect() {
        Site.await(() -> reportRefused.getCount() == 0);
        site.call(new Request.Cancel("notes"));
        beforeWorkersRequest = _ -> {};
    }

    private String awaitDoubt() {
        for (int look = 0; look < 3000 && site.status().doubt() == null; look++) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
        return site.status().doubt();
    }

    private void assertOnlyAGoodReadOpensTheGate(WatchedStore store, int shard, String certificate) {
        assertThat(site.release(shard, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        site.verify(shard);
        assertThat(site.release(shard, null).refusal()).isNotNull();
        store.behave();
        site.verify(shard);
        assertThat(site.release(shard, null).refusal()).isNull();
    }
}
