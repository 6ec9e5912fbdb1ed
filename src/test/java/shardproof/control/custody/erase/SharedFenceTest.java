package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;

/** One counter fences all jobs, so each gate of an unrelated job throws a command's work away. */
class SharedFenceTest extends OnErasures {
    private final AtomicInteger passed = new AtomicInteger();
    private CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

    /** The command has been overtaken, and the gate that then waited for it passes too. */
    @AfterEach
    void awaitTheLastGate() {
        site.store.behave();
        synchronized (this) {
            gate.join();
        }
        assertThat(passed).hasValueGreaterThan(1);
    }

    @Test
    void anErasureEndsWhileAnotherJobKeepsPassingTheGate() throws IOException {
        Job other = verifyAnotherJob();
        site.verifyAndRelease();
        passTheGate(other, WatchedStore.Moment.BEFORE_READ, "/archive/workspace=3/");

        assertThatCode(() -> erase(tenants(3))).doesNotThrowAnyException();
    }

    @Test
    void soDoesARun() throws IOException {
        Job other = verifyAnotherJob();
        site.write(Site.archive(0) + "-9", Row.range(0, 9, 9));
        passTheGate(other, WatchedStore.Moment.BEFORE_LISTING, "/archive/");

        assertThat(Site.verdicts(site.verify())).startsWith(Verdict.MISMATCH);
    }

    /** It must prove each new obligation of the other table. */
    @Test
    void andTheGateOfAnotherTable() throws IOException {
        Job other = verifyAnotherJob();
        site.verifyAs("""
                name: slim
                columns: {workspace: int, id: int, title: string}
                key: [workspace, id]
                shards: {count: 3, column: workspace, rule: modulo}
                source: {path: "source/shard={shard}/", uncompared: [body]}
                archive: {path: archive/, uncompared: [body]}
                """);
        site.call(new Request.Check(other, List.of(new Request.Claim(0, null, null)), false));
        site.store.always(WatchedStore.Moment.BEFORE_LISTING, "/second/", () -> {
            if (passed.get() < 20) {
                beginGate(other).join();
            }
        });
        assertThat(site.release(0, null).code()).isNull();
        assertThat(passed).hasValueLessThan(20);
    }

    private Job verifyAnotherJob() throws IOException {
        site.write("export/shard=0/part.parquet", Row.range(30, 1, 2));
        site.write("second/workspace=30/part.parquet", Row.range(30, 1, 2).reversed());
        site.verifyAs(Site.JOB
                .replace("notes", "other")
                .replace("count: 3", "count: 1")
                .replace("source/", "export/")
                .replace("archive/", "second/"));
        Job other = site.job();
        site.write("job.yaml", Site.JOB);
        return other;
    }

    /** The other job's gate overtakes each such moment, unless it is made to wait. The first has no reason to. */
    private void passTheGate(Job other, WatchedStore.Moment each, String path) {
        site.store.always(each, path, () -> beginGate(other).join());
    }

    private synchronized CompletableFuture<Void> beginGate(Job other) {
        if (gate.state() != Future.State.SUCCESS) {
            return CompletableFuture.completedFuture(null);
        }
        long seconds = passed.get() == 0 ? 60 : 1;
        gate = CompletableFuture.runAsync(() -> checkAnew(other), Thread::startVirtualThread);
        return gate.copy().completeOnTimeout(null, seconds, TimeUnit.SECONDS);
    }

    private void checkAnew(Job other) {
        site.call(new Request.Withdraw(other.name(), List.of(0), List.of(), "to pass again", false));
        Reply.Checked checked = site.call(new Request.Check(other, List.of(new Request.Claim(0, null, null)), false));
        assertThat(checked.outcomes().getFirst().refusal()).isNull();
        passed.incrementAndGet();
    }
}
