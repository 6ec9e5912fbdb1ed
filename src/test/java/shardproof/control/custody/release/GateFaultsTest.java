package shardproof.control.custody.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.Event;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Envelope;
import shardproof.certificate.License;
import shardproof.certificate.Receipt;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.ControlService;
import shardproof.control.DirectApi;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.control.custody.erase.Erasing;
import shardproof.control.runtime.Procedures;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.store.Store;
import shardproof.store.StoreDownException;
import shardproof.worker.Worker;

/** The gate while the ledger, a store or the workers fail it. */
class GateFaultsTest extends OnSite {
    private final Ledger ledger = new Ledger();

    /** The leader's threads inherit it, which tells them from those of other tests. */
    private final ThreadGroup leaders = new ThreadGroup("leader");

    private volatile boolean dropsListings;
    private volatile boolean licensesByCounts;
    private volatile @Nullable String failingCall;
    private ControlService control;
    private Api api;
    private Worker worker;

    @BeforeEach
    void leadAndVerify() {
        Log log = new Log() {
            @Override
            public CompletableFuture<byte[]> append(byte[] proposed) {
                byte[] entry = licensesByCounts
                        ? new String(proposed, UTF_8)
                                .replace("export-files", "database-rows")
                                .getBytes(UTF_8)
                        : proposed;
                boolean dropped = dropsListings && new String(entry, UTF_8).contains("\"command\":\"Observe\"");
                return CompletableFuture.completedFuture(
                        ledger.apply(dropped ? Ledger.encode(new Command.AdmitWorker("nobody")) : entry));
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return CompletableFuture.completedFuture(null);
            }
        };
        control = CompletableFuture.supplyAsync(
                        () -> ControlService.start(ledger, log, site.store, site.path("work") + "/", Duration.ZERO),
                        Thread.ofPlatform().group(leaders)::start)
                .join();
        api = new DirectApi(control, request -> request);
        startWorker();
        site.use(api);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @AfterEach
    void stop() {
        control.close();
        worker.close();
    }

    @Test
    void itsOwnListingDecidesEvenIfTheLedgerHasDroppedIt() throws IOException {
        dropsListings = true;
        assertThat(site.release(1, null).code()).isNull();

        site.delete(archive(0));

        assertThat(site.release(0, null).code()).isEqualTo(Code.FILE_CHANGED);
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");
    }

    @Test
    void aWorkStoreThatIsDownGivesNoAnswerAndNoLateRelease() {
        site.store.always(Moment.BEFORE_EVIDENCE_READ, "evidence", () -> {
            throw new StoreDownException("the store is down");
        });

        assertNoAnswerAndNoLateRelease("the store is down", site.store::behave);
    }

    @Test
    void norDoesAStoreThatIsBackInTimeForTheListing() {
        failingCall = "sync";

        assertNoAnswerAndNoLateRelease("sync failed", () -> failingCall = null);
    }

    @Test
    @Tag("slow")
    void norAClusterWithoutWorkers() {
        worker.close();

        assertNoAnswerAndNoLateRelease("no worker is connected", this::startWorker);
    }

    @Test
    @Tag("slow")
    void norAWorkStoreThatOnlyGivesErrors() {
        site.store.always(Moment.BEFORE_EVIDENCE_READ, "evidence", () -> {
            throw new IOException("Input/output error");
        });

        assertNoAnswerAndNoLateRelease("Input/output error", site.store::behave);
    }

    @Test
    @Tag("slow")
    void norAnInputThatHangs() {
        CountDownLatch mended = new CountDownLatch(1);
        site.store.always(Moment.BEFORE_LISTING, "/source/", () -> Uninterruptibles.awaitUninterruptibly(mended));
        try {
            assertNoAnswerAndNoLateRelease("does not answer the worker", mended::countDown);
        } finally {
            mended.countDown();
        }
    }

    @Test
    void aGateThatIsGivenUpKeepsNoThread() throws InterruptedException {
        worker.close();
        var left = new AtomicBoolean();
        var check = new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), true);
        var answer = control.handle(new Caller("operator", left::get), check);
        awaitProcedures(true);

        left.set(true);

        assertThatThrownBy(answer::join).hasCauseInstanceOf(UnavailableException.class);
        awaitProcedures(false);
        startWorker();
        assertThat(site.release(1, null).code()).isNull();
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");
    }

    @Test
    void erasuresThatAreGivenUpDoNotWaitForTheirTurn() {
        site.release(0, null);
        worker.close();
        long run = site.start(true, false);
        var left = new AtomicBoolean();
        var answer = control.handle(new Caller("operator", left::get), acceptance());
        Site.await(() -> threadsIn(Erasing.class) > 0);

        left.set(true);

        Site.await(answer::isDone);
        assertThatThrownBy(answer::join).hasCauseInstanceOf(UnavailableException.class);
        startWorker();
        site.finish(run);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aForgottenJobEndsACommandThatWaitedBehindAListing() throws InterruptedException {
        var listing = new CountDownLatch(1);
        var forgotten = new CountDownLatch(1);
        site.store.once(Moment.BEFORE_LISTING, "source", 1, () -> {
            listing.countDown();
            var _ = Uninterruptibles.awaitUninterruptibly(forgotten, Duration.ofMinutes(1));
        });
        var check = new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), true);
        var _ = control.handle(Caller.staying("operator"), check);
        listing.await();
        var answer = control.handle(Caller.staying("operator"), acceptance());
        Site.await(() -> threadsIn(Erasing.class) == 2);

        api.call(new Request.Forget(site.job().name()));
        forgotten.countDown();

        awaitProcedures(false);
        assertThatThrownBy(answer::join).hasCauseInstanceOf(BadInputException.class);
    }

    @Test
    void aLaterReleaseWithTheDatabasesCountGetsAReceiptThatSaysSo() throws BadEvidenceException {
        site.release(0, null);

        String receipt =
                site.claim(new Request.Claim(0, null, 6L), true).signed().receipt();

        assertThat(Receipt.parse(Envelope.open(
                                receipt, site.call(new Request.Overview()).publicKey()))
                        .liveRows())
                .isEqualTo(6);
        assertThat(site.release(0, null).signed().receipt()).isEqualTo(receipt);
        assertThat(ledger.state("notes").shard(0).releases()).hasSize(1);
    }

    @Test
    void aReceiptThatCountsLicensedGivesWayAtTheNextRelease() throws BadEvidenceException {
        licensesByCounts = true;
        assertThat(site.claim(new Request.Claim(0, null, 6L), true).refusal()).isNotNull();
        licensesByCounts = false;
        String key = site.call(new Request.Overview()).publicKey();
        String earlier = site.call(new Request.Documents("notes", 0)).receipt();
        assertThat(Receipt.parse(Envelope.open(earlier, key)).licensedByCounts())
                .isTrue();

        String receipt = site.release(0, null).signed().receipt();

        assertThat(Receipt.parse(Envelope.open(receipt, key)))
                .returns(License.EXPORT_FILES, Receipt::licenses)
                .returns(6L, Receipt::liveRows);
        assertThat(site.release(0, null).signed().receipt()).isEqualTo(receipt);
        assertThat(ledger.state("notes").shard(0).releases()).hasSize(1);
    }

    private void assertNoAnswerAndNoLateRelease(String cause, Runnable mend) {
        assertThatThrownBy(() -> site.release(0, null))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining(cause);

        mend.run();

        assertThat(site.release(1, null).code()).isNull();
        assertThat(site.check(0, null).code()).isNull();
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");
    }

    private Request.Erase acceptance() {
        return new Request.Erase(site.job(), "lost", null, true, List.of(0), false, Map.of(), List.of());
    }

    private void awaitProcedures(boolean any) throws InterruptedException {
        for (int looks = 0; looks < 600 && hasProcedures() != any; looks++) {
            Thread.sleep(50);
        }
        assertThat(hasProcedures()).as("a procedure holds a thread").isEqualTo(any);
    }

    private boolean hasProcedures() {
        return threadsIn(Procedures.class) > 0;
    }

    private long threadsIn(Class<?> code) {
        Thread[] threads = new Thread[100];
        return Arrays.stream(threads, 0, leaders.enumerate(threads))
                .filter(thread -> Arrays.stream(thread.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().startsWith(code.getName())))
                .count();
    }

    private void startWorker() {
        Store store = Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
            if (method.getName().equals(failingCall)) {
                throw new IOException(failingCall + " failed");
            }
            try {
                return method.getName().equals("withProfiles") ? proxy : method.invoke(site.store, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        worker = Worker.start("test", api, store, site.path("spool"), 2);
    }
}
