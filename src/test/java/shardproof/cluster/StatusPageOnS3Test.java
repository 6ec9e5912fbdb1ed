package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.JobFile;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.ServedObject;

/** What the page says while a real cluster's store misbehaves. Each test has a job and a bucket of its own. */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageOnS3Test {
    private static final Bucket BUCKET = new Bucket();

    private static Path root;
    private static LoopbackS3 s3;
    private static TestCluster cluster;
    private static Browser browser;

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        root = temporary;
        var file = ServedObject.of(new TestFile(TestColumn.longs("id", 1L, 2L)).bytes());
        BUCKET.objects().put("source/shard=0/a.parquet", file);
        BUCKET.objects().put("archive/a.parquet", file);
        s3 = new LoopbackS3(ServerSocketFactory.getDefault(), 1, BUCKET);
        cluster = TestCluster.start(
                root.resolve("cluster"), s3.environment("http://127.0.0.1"), "--controls=1", "--workers=1");
        browser = new Browser(root.resolve("profile"), cluster.credential(Role.READER));
        // An endpoint that has never answered is not waited for.
        verifyWhile("sound", BUCKET);
        browser.find("#grid .VERIFIED");
    }

    @AfterAll
    static void stop() throws Exception {
        try (LoopbackS3 _ = s3;
                TestCluster _ = cluster;
                Browser _ = browser) {
            // All are closed.
        }
    }

    @Test
    void throttlingIsNamedForTheJobAndTheWorker() throws Exception {
        verifyWhile("throttled", _ -> Answer.error(503, "SlowDown"));
        browser.awaitText("#notes", "The store is throttling requests");
        // The page fetches the workers before the job, so their table can be one refresh behind.
        browser.awaitText("#workers", "s3://throttled");
        browser.awaitText("#workers", "SlowDown");
        recover();
    }

    @Test
    void anOutageIsNamedWhileTheRunWaits() throws Exception {
        verifyWhile("down", _ -> {
            throw new IOException("the store is down");
        });
        // A request's own retries take up to half a minute.
        browser.awaitText("#notes", "Stalled: ", Duration.ofMinutes(2));
        assertThat(browser.find("#notes").getText()).contains("s3://down");
        recover();
    }

    /** It comes last, since it sets the only worker aside. */
    @Test
    @Order(Integer.MAX_VALUE)
    void expiredKeysAreNamedForTheRunAndTheWorker() throws Exception {
        verifyWhile("expired", _ -> Answer.error(400, "ExpiredToken"));
        browser.awaitText("#notes", "Stalled: s3://expired/: the S3 keys have expired");
        browser.awaitText("#workers", "Set aside: s3://expired/: the S3 keys have expired");
        recover();
    }

    private static void verifyWhile(String name, LoopbackS3.Handler fault) throws Exception {
        s3.handle(request -> request.bucket().equals(name) ? fault.answer(request) : BUCKET.answer(request));
        JobFile file = JobFile.load(Files.writeString(root.resolve(name + ".yaml"), """
                name: %1$s
                columns: {id: int}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: 's3://%1$s/source/shard={shard}/', rows: 2}
                archive: {path: 's3://%1$s/archive/', assume: separate-copy}
                """.formatted(name)));
        cluster.api(Role.OPERATOR).call(new Request.Verify(file.job(), null, List.of(0), false, false));
        browser.newTab(1440, 1000);
        browser.driver.get(cluster.leader().url() + "/#job=" + name);
        browser.logIn(Files.readString(cluster.credential(Role.READER).folder().resolve("token"))
                .strip());
    }

    private static void recover() {
        assertThat(browser.count("#grid .PENDING")).isOne();
        s3.handle(BUCKET);
        browser.find("#grid .VERIFIED");
        browser.awaitText("#phase", "No run under way");
        assertThat(browser.find("#notes").getText()).doesNotContain("Stalled");
    }
}
