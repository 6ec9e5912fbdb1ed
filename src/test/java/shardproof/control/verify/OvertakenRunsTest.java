package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Json;
import shardproof.control.ControlService;
import shardproof.control.DirectApi;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.Ledger;
import shardproof.ledger.TaskCommand;
import shardproof.ledger.VerdictCommand;
import shardproof.log.Log;
import shardproof.log.local.LocalLog;
import shardproof.worker.Worker;

/** Whoever waits on a run gets its verdicts, or learns why they are gone. */
class OvertakenRunsTest extends OnSite {
    private final Closer parts = Closer.create();

    @AfterEach
    void stop() throws IOException {
        parts.close();
    }

    @Test
    void aRestoreThatReplacesTheJobEndsItsRunsWithANote() {
        site.verify();

        long run = restoreDuringARun();

        JobStatus ended = site.finish(run);
        assertThat(verdicts(ended)).containsOnly(PENDING);
        assertThat(ended.notedRun()).isGreaterThanOrEqualTo(run);
        assertThat(ended.note()).contains("restored");
        assertEndsWell(site.start(false, false));
    }

    @Test
    void aRunGoesOnAfterARestoreIntoAJobWithReleases() {
        site.verifyAndRelease();

        assertEndsWell(restoreDuringARun());
    }

    @Test
    void aRunDoesNotEndOnVerdictsThatARestoreHasVoidedJustBefore() throws IOException {
        SlowLog log = leadAndRelease();
        byte[] bundle = export();
        log.holdNext(Command.Finish.class);
        long run = site.start(false, false);

        log.overtake(() -> site.call(new Request.Import(bundle)));

        assertEndsWell(run);
    }

    @Test
    void norOnOneThatIsVoidedWhileTheJobStaysTheSame() throws IOException {
        SlowLog log = leadAndRelease();
        log.holdNext(Command.Finish.class);
        long run = site.start(false, false);

        log.overtake(() -> log.voidShard(1));

        assertEndsWell(run);
    }

    @Test
    void norOnOneThatIsVoidedAfterItsLastRound() throws IOException {
        SlowLog log = lead();
        site.verify();
        site.writeBoth(6, Row.all(6));
        // The run forgets the outdated results as it tidies up.
        log.holdNext(TaskCommand.Forget.class);
        long run = site.start(false, false);

        log.overtake(() -> log.voidShard(1));

        assertEndsWell(run);
    }

    @Test
    void aRunThatIsServedAgainReleasesOnlyTheNewVerdictAgain() throws IOException {
        SlowLog log = lead();
        log.holdNext(Command.Finish.class);
        long run = site.start(false, true);

        log.overtake(() -> log.voidShard(1));

        assertEndsWell(run);
        assertThat(site.status().shards()).map(ShardStatus::releases).containsExactly(1, 2, 1);
    }

    @Test
    void aRunEndsAlthoughEachOfItsEndsIsOvertaken() throws IOException {
        SlowLog log = leadAndRelease();
        log.voidsBeforeEachEnd = true;

        JobStatus ended = site.verify();

        assertThat(verdicts(ended)).containsExactly(VERIFIED, VOID, VERIFIED);
        assertThat(site.history(1).stream().filter(event -> event.what().equals("VOID")))
                .hasSize(4);
    }

    @Test
    void aRestoreAfterTheRunVoidsItsVerdictsAndSaysSo() {
        long run = site.verifyAndRelease().finishedRun();

        site.call(new Request.Import(export()));

        JobStatus late = site.finish(run);
        assertThat(verdicts(late)).containsOnly(VOID);
        assertThat(late.shards()).map(ShardStatus::reason).allMatch(reason -> reason.contains("restored"));
        assertEndsWell(site.start(false, false));
    }

    @Test
    void aNewJobOfTheSameNameDoesNotAnswerForAForgottenJobsRun() {
        long run = site.verify().finishedRun();
        site.call(new Request.Forget("notes"));

        JobStatus late = site.verify(0);

        assertThat(verdicts(late)).containsExactly(VERIFIED, PENDING, PENDING);
        assertThat(late.notedRun()).isGreaterThanOrEqualTo(run).isLessThan(late.finishedRun());
        assertEndsWell(site.start(false, false));
    }

    private long restoreDuringARun() {
        byte[] bundle = export();
        var restored = new CountDownLatch(1);
        site.store.always(Moment.BEFORE_LISTING, "/archive/", () -> Uninterruptibles.awaitUninterruptibly(restored));
        long run = site.start(false, false);
        try {
            site.call(new Request.Import(bundle));
        } finally {
            restored.countDown();
        }
        return run;
    }

    private byte[] export() {
        return site.call(new Request.Export("notes")).bytes();
    }

    private void assertEndsWell(long run) {
        JobStatus ended = site.finish(run);
        assertThat(verdicts(ended)).containsOnly(VERIFIED);
        assertThat(ended.note()).isNull();
        assertThat(ended.notedRun()).isLessThan(run);
    }

    private SlowLog leadAndRelease() throws IOException {
        SlowLog log = lead();
        site.verifyAndRelease();
        return log;
    }

    private SlowLog lead() throws IOException {
        var ledger = new Ledger();
        LocalLog local = LocalLog.open(site.path("ledger"), ledger);
        parts.register(local::close);
        var log = new SlowLog(local);
        var control = ControlService.start(ledger, log, site.store, site.path("work") + "/", Duration.ZERO);
        parts.register(control::close);
        Api api = new DirectApi(control, request -> request);
        site.use(api);
        parts.register(Worker.start("worker", api, site.store, site.path("spool"), 2)::close);
        return log;
    }

    /** Lets other entries overtake one of the leader's. */
    private static final class SlowLog implements Log {
        volatile boolean voidsBeforeEachEnd;

        private final Log log;
        private final CompletableFuture<Void> resumed = new CompletableFuture<>();
        private volatile @Nullable Class<?> awaited;

        SlowLog(Log log) {
            this.log = log;
        }

        void holdNext(Class<?> command) {
            awaited = command;
        }

        void overtake(Runnable step) {
            Site.await(() -> awaited == null);
            step.run();
            resumed.complete(null);
        }

        void voidShard(int shard) {
            var stamp = new Command.Stamp("ann", "2027-01-03T00:00:00Z");
            log.append(Ledger.encode(new VerdictCommand.Invalidate("notes", List.of(shard), "an act", stamp)))
                    .join();
        }

        @Override
        public CompletableFuture<byte[]> append(byte[] entry) {
            Command command = Json.parse(entry, Entry.class).command();
            if (voidsBeforeEachEnd && command instanceof Command.Finish) {
                voidShard(1);
            }
            if (command.getClass() != awaited) {
                return log.append(entry);
            }
            awaited = null;
            return resumed.thenCompose(_ -> log.append(entry));
        }

        @Override
        public CompletableFuture<Void> barrier() {
            return log.barrier();
        }
    }
}
