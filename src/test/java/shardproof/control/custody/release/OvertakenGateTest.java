package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.custody.erase.OnErasures;
import shardproof.job.Job;

/** Other commands come while a gate is under way. */
class OvertakenGateTest extends OnErasures {
    private static final int MOST_AUDITS = 12;

    private final AtomicInteger audits = new AtomicInteger();
    private CompletableFuture<Void> audit = CompletableFuture.completedFuture(null);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatAWithdrawalOwesAgainStopIt(boolean withdrawn) throws IOException {
        releaseAll();
        ActRecord mistaken = erase(tenants(3));
        site.delete(Site.archive(3));
        site.write("copy/all", Row.all(3));
        site.write("slim/all", Row.all(3).reversed());
        site.verifyAs("""
                name: slim
                columns: {workspace: int, id: int, title: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: copy/, uncompared: [body]}
                archive: {path: slim/, uncompared: [body]}
                """);
        site.store.once(
                WatchedStore.Moment.BEFORE_LISTING,
                "/slim/",
                1,
                () -> recorded(site.call(new Request.Withdraw(
                        "notes", List.of(), List.of(mistaken.id()), "the wrong tenant", !withdrawn))));
        assertThat(site.release(0, null).code()).isEqualTo(withdrawn ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void itEndsAlthoughEachOfItsAttemptsOutlastsTheAuditsTimer() throws IOException {
        site.verify();
        site.certificate(0);
        Job job = site.job();
        site.store.always(
                WatchedStore.Moment.BEFORE_READ,
                "/source/shard=0/",
                () -> beginAudit(job).join());

        assertThat(site.release(0, null).code()).isNull();
        assertThat(audits).hasValueBetween(2, MOST_AUDITS - 1);
        site.store.behave();
        synchronized (this) {
            audit.join();
        }
        assertThat(site.status().lastAudit().passed()).isTrue();
    }

    @Test
    void soDoesAnErasureWhileAJobThatSharesItsArchiveIsAudited() throws IOException {
        site.write("job.yaml", Site.JOB.replace("name: notes", "name: sharer"));
        site.verifyAndRelease();
        Job sharer = site.job();
        site.write("job.yaml", Site.JOB);
        site.verify();
        site.store.always(
                WatchedStore.Moment.BEFORE_READ,
                Site.archive(3),
                () -> (isAuditing() ? CompletableFuture.completedFuture(null) : beginAudit(sharer)).join());

        assertThat(erase(tenants(3)).rows()).isEqualTo(3);
        assertThat(audits).hasValueBetween(2, MOST_AUDITS - 1);
        site.store.behave();
        Site.await(() -> !isAuditing());
    }

    private synchronized boolean isAuditing() {
        return !audit.isDone();
    }

    private void runAudit(Job job) {
        long run = site.call(new Request.Audit(job, null, null, false)).run();
        Site.await(() -> site.call(new Request.Status(job.name(), null, List.of(), false))
                        .finishedRun()
                >= run);
    }

    /** Completes once the audit has ended, or has been made to wait. The first has no reason to. */
    private synchronized CompletableFuture<Void> beginAudit(Job job) {
        if (audits.get() == MOST_AUDITS) {
            return audit;
        }
        audit = audit.thenRunAsync(() -> runAudit(job), Thread::startVirtualThread);
        return audit.copy().completeOnTimeout(null, audits.incrementAndGet() == 1 ? 60 : 1, TimeUnit.SECONDS);
    }
}
