package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.control.LocalService;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.JobFile;
import shardproof.reconcile.Verdict;
import shardproof.store.FaultyProxy;
import shardproof.store.FaultyProxy.Answer;
import shardproof.store.FaultyProxy.Delivery;
import shardproof.store.FaultyProxy.Rule;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Store.Durability;
import shardproof.store.StoreDownException;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.WorkerFaultException;

/** A run waits for a store that is down, and not for a file that is bad. The time limit only turns a hang into a failure. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Tag("tools")
class OutageTest {
    private static final RetryPolicy BRIEF = new RetryPolicy(8, Duration.ofMillis(2), Duration.ofSeconds(15));
    private static final RetryPolicy IMPATIENT = new RetryPolicy(8, Duration.ofMillis(2), Duration.ofMillis(200));
    private static final String JOB = """
            name: notes
            columns: {workspace: int, id: int}
            key: [workspace, id]
            shards: {count: 2, column: workspace, rule: modulo}
            archive:
              path: s3://shardproof/archive/workspace={workspace}/
              assume: [visible-expiry, separate-copy]
            source:
              path: s3://shardproof/source/shard={shard}/
              assume: [complete-listing]
            """;

    @TempDir
    private Path folder;

    private S3Server server;
    private FaultyProxy proxy;

    /** Shard 0 is sound, and shard 1 lacks a row in the archive. */
    @BeforeEach
    void fill() throws IOException {
        server = S3Server.minio();
        proxy = new FaultyProxy(server.environment());
        Files.writeString(folder.resolve("job.yaml"), JOB);
        put("source/shard=0/a.parquet", 0, 1);
        put("source/shard=1/b.parquet", 1, 1);
        put("source/shard=1/c.parquet", 1, 2);
        put("archive/workspace=0/d.parquet", 0, 1);
        put("archive/workspace=1/e.parquet", 1, 1);
    }

    @AfterEach
    void stop() throws IOException {
        proxy.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunOutlastsAKilledServerAndSaysWhyItWaits(boolean whileListing) throws IOException {
        AtomicBoolean due = new AtomicBoolean();
        AtomicBoolean killed = new AtomicBoolean();
        proxy.apply((request, s3) -> {
            due.compareAndSet(false, request.isDownload());
            if (due.get() && request.isListing() == whileListing && !killed.getAndSet(true)) {
                server.stop();
            }
            return s3.ask(request);
        });
        try (LocalService service = open(BRIEF)) {
            start(service);
            JobStatus waiting = await(service, status -> stall(status) != null || status.finishedRun() > 0);
            assertThat(stall(waiting)).contains("s3://shardproof/", "the store is down");

            server.start();

            assertThat(finish(service).shards())
                    .extracting(ShardStatus::verdict)
                    .containsExactly(Verdict.VERIFIED, Verdict.MISMATCH);
        }
    }

    @Test
    void aThrottledRunSaysSoAndRefusesNothing() throws IOException {
        proxy.apply((request, s3) -> request.isDownload() ? Answer.error(503, "SlowDown") : s3.ask(request));
        try (LocalService service = open(BRIEF)) {
            start(service);
            JobStatus waiting = await(
                    service,
                    status -> status.finishedRun() > 0
                            || (status.warnings() != null && proxy.downloads() > 20L * BRIEF.attempts()));
            assertThat(waiting.warnings()).singleElement().asString().contains("s3://shardproof/", "SlowDown");

            proxy.apply(Rule.PASS);

            assertThat(finish(service).shards())
                    .extracting(ShardStatus::verdict)
                    .containsExactly(Verdict.VERIFIED, Verdict.MISMATCH);
        }
    }

    @ParameterizedTest
    @CsvSource({"400, ExpiredToken, CREDENTIALS", "403, RequestTimeTooSkewed, STORE_UNAVAILABLE"})
    void aFaultOfTheOnlyWorkerEndsTheRunAndBlamesNoFile(int status, String answer, Code code) throws IOException {
        failFromFirstDownload(Answer.error(status, answer));
        try (LocalService service = open(BRIEF)) {
            start(service);

            assertThat(finish(service).shards()).hasSize(2).allSatisfy(shard -> {
                assertThat(shard.code()).isEqualTo(code);
                assertThat(shard.reason()).contains(answer).doesNotContain(".parquet");
            });
        }
    }

    @Test
    void aRunOutlastsAServerThatFallsSilent() throws IOException {
        failFromFirstDownload(Answer.error(500, "Unsent").delivered(Delivery.SILENCE));
        try (LocalService service = open(new RetryPolicy(3, Duration.ofMillis(2), Duration.ofSeconds(2)))) {
            start(service);
            JobStatus waiting = await(service, status -> stall(status) != null || status.finishedRun() > 0);
            assertThat(stall(waiting)).contains("the store is down: S3 stopped answering");

            proxy.apply(Rule.PASS);

            assertThat(finish(service).shards())
                    .extracting(ShardStatus::verdict)
                    .containsExactly(Verdict.VERIFIED, Verdict.MISMATCH);
        }
    }

    @Test
    void aStoreThatStaysDownLeavesTheRunWaitingWithoutAVerdict() throws IOException {
        failFromFirstDownload(Answer.error(503, "ServiceUnavailable"));
        try (LocalService service = open(IMPATIENT)) {
            start(service);
            Instant pastEveryLimit =
                    Instant.now().plus(IMPATIENT.longestOutage().multipliedBy(2));
            JobStatus status =
                    await(service, now -> now.finishedRun() > 0 || Instant.now().isAfter(pastEveryLimit));

            assertThat(status.shards()).extracting(ShardStatus::verdict).containsOnly(Verdict.PENDING);
            assertThat(stall(status)).contains("the store is down: S3 answered 503");

            proxy.apply(Rule.PASS);

            assertThat(finish(service).shards())
                    .extracting(ShardStatus::verdict)
                    .containsExactly(Verdict.VERIFIED, Verdict.MISMATCH);
        }
    }

    @Test
    void theGateDoesNotWaitForTheStoreAndOpensOnceItIsBack() throws IOException {
        Request.Check check = new Request.Check(
                JobFile.load(folder.resolve("job.yaml")).job(), List.of(new Request.Claim(0, null, null)), false);
        try (LocalService service = open(BRIEF)) {
            start(service);
            finish(service);
            server.stop();

            assertThatThrownBy(() -> service.call(check))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("the store is down")
                    .hasMessageNotContaining("gave up");

            server.start();
            assertThat(service.call(check).outcomes().getFirst().refusal()).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 500, 503})
    void oneObjectThatAlwaysFailsIsRefusedByName(int code) throws IOException {
        proxy.apply((request, s3) -> request.isDownload() && request.target().endsWith("b.parquet")
                ? Answer.error(code, "No")
                : s3.ask(request));
        try (LocalService service = open(BRIEF)) {
            start(service);
            List<ShardStatus> shards = finish(service).shards();

            assertThat(shards).extracting(ShardStatus::verdict).containsExactly(Verdict.VERIFIED, Verdict.REFUSED);

            assertThat(shards.getLast().reason()).contains("b.parquet: S3 answered " + code);
        }
    }

    @Test
    void anEndpointIsWaitedForOnlyOnceItHasAnsweredOrAFileWasListedThere() throws IOException {
        StoredFile listedElsewhere = new StoredFile(server.root() + "file", 1, S3Version.of("tag", "time"), true);
        try (Store used = Stores.open(server.environment(), BRIEF);
                Store fresh = Stores.open(server.environment(), BRIEF)) {
            list(used);
            server.stop();

            assertThatThrownBy(() -> list(used)).isInstanceOf(StoreDownException.class);
            assertThatThrownBy(() -> list(fresh))
                    .isInstanceOf(WorkerFaultException.class)
                    .hasMessageContaining("tried 8 times");
            assertThatThrownBy(() -> fresh.read(listedElsewhere, MemorySegment.ofArray(new byte[1])))
                    .isInstanceOf(StoreDownException.class);
        }
    }

    private void failFromFirstDownload(Answer failure) {
        AtomicBoolean down = new AtomicBoolean();
        proxy.apply((request, s3) -> {
            down.compareAndSet(false, request.isDownload());
            return down.get() ? failure : s3.ask(request);
        });
    }

    private void list(Store store) throws IOException {
        store.listing().visit("s3://shardproof/source/", PathRange.ALL, _ -> true);
    }

    private void put(String name, long workspace, long id) throws IOException {
        byte[] file = new TestFile(TestColumn.longs("workspace", workspace), TestColumn.longs("id", id)).bytes();
        try (Store direct = Stores.open(server.environment())) {
            direct.write(server.root() + name, MemorySegment.ofArray(file), Durability.SYNCED);
        }
    }

    private LocalService open(RetryPolicy patience) throws IOException {
        return LocalService.open(folder.resolve("state"), Stores.open(proxy.environment(), patience), 2);
    }

    private void start(LocalService service) {
        JobFile file = JobFile.load(folder.resolve("job.yaml"));
        service.call(new Request.Verify(file.job(), file.map(), List.of(0, 1), false, false));
    }

    private static JobStatus finish(LocalService service) {
        return await(service, status -> status.finishedRun() > 0);
    }

    private static JobStatus await(LocalService service, Predicate<JobStatus> condition) {
        while (true) {
            JobStatus status = service.call(new Request.Status("notes", null, null, true));
            if (condition.test(status)) {
                return status;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    private static String stall(JobStatus status) {
        return status.progress() == null ? null : status.progress().stalled();
    }
}
