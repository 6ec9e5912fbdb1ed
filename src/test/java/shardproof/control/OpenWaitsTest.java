package shardproof.control;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static shardproof.common.Given.given;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.ActRecord;
import shardproof.cli.Result;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.control.WatchedStore.Moment;
import shardproof.control.custody.erase.OnErasures;
import shardproof.job.Job;
import shardproof.store.StoreDownException;
import shardproof.store.WorkerFaultException;
import shardproof.worker.Worker;

/** Commands that hold each other up, or end each other. Each wait lasts until the test itself ends its cause. */
@Tag("slow")
class OpenWaitsTest extends OnErasures {
    private static final Duration A_WHILE = Duration.ofSeconds(3);
    private static final WatchedStore.Step OUTAGE = () -> {
        throw new StoreDownException("the store does not answer");
    };

    @Test
    @KnownBug("an audit cancels a verify that is looking whether a moved archive's old folder is empty")
    void aVerifyOfAMovedArchiveOutlastsAnAudit() throws Exception {
        Job before = site.job();
        given(() -> {
            releaseAll();
            site.move("archive", "moved");
            Files.createDirectory(site.path("archive"));
            site.write("job.yaml", Site.JOB.replace("path: archive/", "path: moved/"));
        });
        site.store.once(
                Moment.BEFORE_LISTING, "/archive/", 1, () -> site.call(new Request.Audit(before, null, null, false)));

        Throwable failure =
                catchThrowable(() -> site.call(new Request.Verify(site.job(), null, List.of(0), false, false)));

        if (failure != null && !(failure instanceof CancellationException)) {
            throw new IllegalStateException(failure);
        }
        assertThat(failure).isNull();
    }

    @Test
    @KnownBug("an audit ends a run that is waiting for keys which have worked before")
    void aPausedRunOutlastsAnAudit() throws Exception {
        var revoked = new AtomicBoolean();
        WatchedStore.Step askStore = () -> {
            if (revoked.get()) {
                throw new WorkerFaultException(Code.CREDENTIALS, "the store does not know this key");
            }
        };
        long run = given(() -> {
            site.verify(0);
            site.certificate(0);
            site.store.once(Moment.BEFORE_READ, "/source/shard=1/", 1, () -> revoked.set(true));
            site.store.always(Moment.BEFORE_READ, "", askStore);
            site.store.always(Moment.BEFORE_LISTING, "", askStore);
            return stalled(site.start(List.of(1), false, false));
        });

        site.call(new Request.Audit(site.job(), null, null, false));

        for (int look = 0; look < 600; look++) {
            assertThat(site.status().finishedRun())
                    .as("%s", site.status().note())
                    .isLessThan(run);
            Thread.sleep(50);
        }
    }

    @Test
    @KnownBug("the listing of a check that has given up fails the checks of shards in other stores")
    void anOutageStopsOnlyTheGatesThatNeedItsStore() throws Exception {
        given(() -> {
            site.move("source/shard=0", "first-wave/shard=0");
            site.verifyAs(Site.JOB.replace(
                    "path: source/shard={shard}/",
                    "shards: {0: {path: 'first-wave/shard={shard}/'}, 1-2: {path: 'source/shard={shard}/'}}"));
            site.store.always(Moment.BEFORE_LISTING, "/first-wave/", OUTAGE);
            site.certificate(1);
            assertThat(catchThrowable(() -> site.fetch(0))).isInstanceOf(UnavailableException.class);
        });

        assertThat(catchThrowable(() -> site.fetch(1))).isNull();
    }

    @Test
    @KnownBug("a recorded withdrawal gets no answer while a run waits for its source's store")
    void aWithdrawalIsAnsweredDuringAnOutageOfTheSource() throws Exception {
        CompletableFuture<Reply.Acted> withdrawal = given(() -> {
            site.verify();
            site.certificate(0);
            ActRecord mistake = erase(tenants(0));
            erase(tenants(3));
            site.store.always(Moment.BEFORE_LISTING, "/source/", OUTAGE);
            stalled(site.start(false, false));
            CompletableFuture<Reply.Acted> begun = begin(() -> withdraw(mistake));
            Site.await(() -> site.status().erasures().size() == 1);
            return begun;
        });

        try {
            assertThat(withdrawal).succeedsWithin(A_WHILE);
        } finally {
            site.store.behave();
            withdrawal.join();
        }
    }

    @Test
    @KnownBug("--timeout does not end the wait for another command's state folder")
    void aTimeoutEndsTheWaitForTheStateFolder() throws Exception {
        given(this::releaseAll);

        CompletableFuture<Result> audit =
                begin(() -> Result.run("audit", site.path("job.yaml"), "--timeout=1s", "--state", site.path("state")));

        try {
            assertThat(audit).succeedsWithin(A_WHILE);
        } finally {
            site.close();
            audit.join();
        }
    }

    @Test
    void anInterruptedGateHoldsUpNoOther() throws Exception {
        var reached = new CompletableFuture<Void>();
        var listed = new CompletableFuture<Void>();
        try (var leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start("worker", api, site.store, site.path("spool"), 6)) {
                try {
                    Job small = given(() -> {
                        Job first = table("first", 1);
                        Job second = table("second", 2);
                        Job last = table("small", 3);
                        Job slim = slimTable();
                        site.store.once(Moment.BEFORE_LISTING, "/slim-export/", 1, () -> {
                            site.call(gate(first));
                            site.store.once(Moment.BEFORE_LISTING, "/first-archive/", 1, () -> {
                                site.call(gate(second));
                                site.store.once(Moment.BEFORE_LISTING, "/second-archive/", 1, () -> {
                                    reached.complete(null);
                                    listed.join();
                                });
                            });
                        });
                        assertThat(leader.control.handle(new Caller("leaving", reached::isDone), gate(slim)))
                                .failsWithin(Duration.ofMinutes(2));
                        assertThat(reached).isDone();
                        return last;
                    });

                    CompletableFuture<Reply.Checked> other = leader.control.handle("test", gate(small));
                    given(() -> Site.await(() -> other.isDone()
                            || !site.call(new Request.Overview()).waits().isEmpty()));

                    assertThat(other).succeedsWithin(A_WHILE);
                } finally {
                    listed.complete(null);
                }
            }
        }
    }

    /** A verified job of one shard. */
    private Job table(String name, int tenant) throws IOException {
        return verified(name, tenant, "title: string, body: string", "");
    }

    /** Its gate must look at the other tables' archives, since it does not compare all of their columns. */
    private Job slimTable() throws IOException {
        return verified("slim", 4, "title: string", ", uncompared: [body]");
    }

    private Job verified(String name, int tenant, String columns, String settings) throws IOException {
        site.write(name + "-export/part", Row.all(tenant));
        site.write(name + "-archive/part", Row.all(tenant).reversed());
        site.verifyAs("""
                name: %1$s
                columns: {workspace: int, id: int, %2$s}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: %1$s-export/%3$s}
                archive: {path: %1$s-archive/%3$s}
                """.formatted(name, columns, settings));
        return site.job();
    }

    private static Request.Check gate(Job job) {
        return new Request.Check(job, List.of(new Request.Claim(0, null, null)), false, true);
    }

    /** Waits until the run stands still. */
    private long stalled(long run) {
        Site.await(() -> {
            JobStatus status = site.status();
            return status.progress() != null && status.progress().stalled() != null;
        });
        return run;
    }

    private static <T> CompletableFuture<T> begin(Supplier<T> command) {
        return supplyAsync(command, task -> Thread.ofPlatform().daemon().start(task));
    }
}
