package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.common.Json;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.ServedObject;

/** Real processes finish a run by themselves, although their workers are reclaimed and their store fails. */
@Tag("slow")
@Timeout(300)
class UnaidedRunTest {
    private static final int FILES = 400;
    private static final Bucket BUCKET = new Bucket();

    private static Path root;
    private static LoopbackS3 s3;
    private static TestCluster cluster;

    /** The store keeps no checksums, so a scan fetches each file twice. */
    private final Multiset<String> fetched = ConcurrentHashMultiset.create();

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        root = temporary;
        IntStream.range(0, FILES).forEach(id -> put(source(id), LongStream.of(id)));
        put("archive/all.parquet", LongStream.range(0, FILES));
        s3 = new LoopbackS3(ServerSocketFactory.getDefault(), 1, BUCKET);
        cluster = TestCluster.start(
                root.resolve("cluster"), s3.environment("http://127.0.0.1"), "--controls=1", "--workers=1");
    }

    @AfterAll
    static void stop() throws Exception {
        try (LoopbackS3 _ = s3;
                TestCluster _ = cluster) {
            // Both are closed.
        }
    }

    @Test
    void aWorkerThatGetsSigtermLeavesOnlyItsUnreadFilesToTheNext() throws Exception {
        Gate gate = holdUpAt(100);
        Future<Result> verify = verify("terminated");
        gate.reached.await();
        ClusterFile.Node worker = cluster.node("worker-0");

        cluster.signal("TERM", worker);
        TestCluster.awaitLog(worker, "takes no more tasks");
        gate.opened.countDown();
        awaitEnd(worker);
        assertThat(fetched).contains(source(100)).doesNotContain(source(FILES - 1));
        cluster.up().expect(0);

        verify.get().expect(0);
        assertThat(IntStream.range(0, FILES).map(id -> fetched.count(source(id))))
                .containsOnly(2);
    }

    @Test
    void aScanThatWasLostMakesCheckpointsSoThatTheNextKillCostsLess() throws Exception {
        Gate gate = holdUpAt(FILES - 1);
        Future<Result> verify = verify("killed");
        gate.reached.await();
        Gate again = holdUpAt(FILES - 1);
        replace(cluster.node("worker-0"));
        again.reached.await();
        fetched.clear();
        holdUpAt(FILES);
        replace(cluster.node("worker-0"));

        verify.get().expect(0);
        assertThat(fetched).contains(source(FILES - 1)).doesNotContain(source(0), source(FILES / 3));
    }

    @Test
    void aRunAndItsClientOutlastExpiredKeysAndTheLeader() throws Exception {
        s3.handle(request ->
                request.key().endsWith(".parquet") ? Answer.error(400, "ExpiredToken") : BUCKET.answer(request));
        Future<Result> patient = verify("expired");
        ClusterFile.Node leader = cluster.leader();
        TestCluster.awaitLog(leader, "The run of the job expired is paused");

        assertThat(verify("expired", "--timeout=1s").get().expect(3).err())
                .contains("--timeout has passed", "the S3 keys have expired");

        // The new leader meets keys that would have ended a new run at once.
        CountDownLatch rejected = new CountDownLatch(3);
        cluster.signal("KILL", leader);
        awaitEnd(leader);
        s3.handle(_ -> {
            rejected.countDown();
            return Answer.error(403, "InvalidAccessKeyId");
        });
        cluster.up().expect(0);
        rejected.await();
        s3.handle(BUCKET);

        patient.get().expect(0);
    }

    @Test
    void mistypedKeysStillEndARunAtOnce() throws Exception {
        s3.handle(_ -> Answer.error(403, "InvalidAccessKeyId"));

        assertThat(verify("mistyped", "--json").get().expect(3).out()).contains("REFUSED", "the keys are not accepted");
    }

    @Test
    void oneJobsOutageHoldsUpNoOtherJobsAudit() throws Exception {
        s3.handle(BUCKET);
        for (String name : List.of("audit-first", "audit-second")) {
            verify(name, "--release", "--shards=0").get().expect(0);
        }
        var secondIsRead = new CountDownLatch(1);
        s3.handle(request -> {
            if (request.bucket().equals("audit-second")) {
                secondIsRead.countDown();
            }
            return secondIsRead.getCount() > 0 && request.bucket().equals("audit-first")
                    ? Answer.error(503, "ServiceUnavailable")
                    : BUCKET.answer(request);
        });

        Result audits = cluster.run("audit", "--all", "--json").expect(0);

        assertThat(audits.err()).contains("The audit of the job audit-first waits");
        assertThat(audits.out().lines())
                .map(line -> Json.MAPPER.readTree(line).get("job").asString())
                .filteredOn(job -> job.startsWith("audit-"))
                .containsExactly("audit-second", "audit-first");
    }

    @Test
    void anAuditOfACopyShowsAsARunOfItsJob() throws Exception {
        s3.handle(BUCKET);
        verify("original", "--release", "--shards=0").get().expect(0);
        Path copy = Files.writeString(
                root.resolve("copy.yaml"),
                Files.readString(root.resolve("original.yaml")).replace("original/archive", "copy/archive"));
        var gate = new Gate(new CountDownLatch(1), new CountDownLatch(1));
        s3.handle(request -> {
            if (request.bucket().equals("copy") && request.key().endsWith(".parquet")) {
                gate.reached.countDown();
                gate.opened.await();
            }
            return BUCKET.answer(request);
        });
        var audit = new FutureTask<>(() -> cluster.run("audit", copy));
        Thread.startVirtualThread(audit);
        gate.reached.await();

        Result during = cluster.run("status", root.resolve("original.yaml"));
        gate.opened.countDown();

        audit.get().expect(0);
        assertThat(during.out()).contains("A run is under way", "an audit of s3://copy/archive/");
        assertThat(cluster.run("status", root.resolve("original.yaml")).out()).doesNotContain("under way");
    }

    private record Gate(CountDownLatch reached, CountDownLatch opened) {}

    private Gate holdUpAt(int file) {
        var gate = new Gate(new CountDownLatch(1), new CountDownLatch(1));
        s3.handle(request -> {
            if (request.key().equals(source(file))) {
                gate.reached.countDown();
                gate.opened.await();
            }
            fetched.add(request.key());
            return BUCKET.answer(request);
        });
        return gate;
    }

    private static void replace(ClusterFile.Node node) throws Exception {
        cluster.signal("KILL", node);
        while (!cluster.api(Role.READER).call(new Request.Overview()).workers().isEmpty()) {
            Thread.sleep(200);
        }
        cluster.up().expect(0);
    }

    private static void awaitEnd(ClusterFile.Node node) throws InterruptedException {
        while (ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().command())
                .isPresent()) {
            Thread.sleep(50);
        }
    }

    /** Each job has a bucket of its own, with the same objects. */
    private static Future<Result> verify(String name, String... options) throws IOException {
        Path file = root.resolve(name + ".yaml");
        if (!Files.exists(file)) {
            Files.writeString(file, """
                    name: %1$s
                    columns: {id: int}
                    key: [id]
                    shards: {count: 1, column: id, rule: modulo}
                    source: {path: 's3://%1$s/source/shard={shard}/', rows: %2$d, assume: [complete-listing, one-store]}
                    archive: {path: 's3://%1$s/archive/', assume: [separate-copy, visible-expiry, one-store]}
                    """.formatted(name, FILES));
        }
        var command = new FutureTask<>(() -> cluster.run(
                Stream.concat(Stream.of("verify", file), Stream.of(options)).toArray()));
        Thread.startVirtualThread(command);
        return command;
    }

    private static Future<Result> verify(String name) throws IOException {
        return verify(name, "--timeout=4m");
    }

    private static String source(int id) {
        return "source/shard=0/%04d.parquet".formatted(id);
    }

    private static void put(String key, LongStream ids) {
        var column = TestColumn.longs("id", ids.boxed().toArray());
        BUCKET.objects().put(key, ServedObject.of(new TestFile(column).bytes()));
    }
}
