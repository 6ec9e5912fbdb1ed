package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.store.BlindSpot;
import shardproof.store.FaultyProxy;
import shardproof.store.FaultyProxy.Answer;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/** Real servers behind a proxy that passes on only the headers which a client needs. */
@Tag("slow")
@Tag("tools")
class NamelessServerTest {
    private static final Set<String> NEEDED = Set.of("content-length", "content-range", "etag", "last-modified");

    private static final FaultyProxy.Rule DROPS_HEADERS = (request, server) -> {
        Answer answer = server.ask(request);
        return new Answer(
                answer.status(), Maps.filterKeys(answer.headers(), NEEDED::contains), answer.body(), answer.delivery());
    };

    private static final FaultyProxy.Rule REPLACES_ERRORS_TOO = (request, server) -> {
        Answer answer = DROPS_HEADERS.answer(request, server);
        return answer.status() == 404 ? Answer.error(404, "NoSuchKey") : answer;
    };

    private static S3Server minio;
    private static S3Server seaweedFs;

    @BeforeAll
    static void start() throws IOException {
        minio = S3Server.minio();
        seaweedFs = S3Server.seaweedFs();
    }

    @AfterAll
    static void stop() throws IOException {
        minio.close();
        seaweedFs.close();
    }

    @Test
    void seaweedFsListsTheKeysBehindDeletedOnes() throws IOException {
        assertListsBehindDeletedKeys(DROPS_HEADERS);
    }

    @Test
    void minioNamesTheFolderBehindAnObject() throws IOException {
        assertNamesAHiddenFolder(DROPS_HEADERS);
    }

    @Test
    void theQuestionIsRepeatedAfterAPassingFault() throws IOException {
        AtomicInteger questions = new AtomicInteger();

        assertNamesAHiddenFolder(
                (request, server) -> request.target().contains("/shardproof-probe/") && questions.incrementAndGet() == 1
                        ? Answer.error(502, "")
                        : DROPS_HEADERS.answer(request, server));

        assertThat(questions).hasValue(2);
    }

    @Test
    void aServerThatStaysUnknownIsAskedOnceAndOneThatNamesItselfNever() throws IOException {
        String bucket = bucketWith(minio, "a");
        for (FaultyProxy.Rule rule : List.of(REPLACES_ERRORS_TOO, FaultyProxy.Rule.PASS)) {
            try (var proxy = new FaultyProxy(minio.environment());
                    Store store = Stores.open(proxy.environment())) {
                proxy.apply(rule);

                assertThat(list(store, bucket)).hasSize(1).isEqualTo(list(store, bucket));
                assertThat(proxy.downloads()).isEqualTo(rule.equals(REPLACES_ERRORS_TOO) ? 1 : 0);
            }
        }
    }

    /** A bare 404 is a proxy's, and like a denial it says nothing about the store behind it. */
    @ParameterizedTest
    @CsvSource({"404, NoSuchKey, 0", "501, NotImplemented, 0", "404, '', 3", "403, AccessDenied, 3"})
    void eachFileIsAskedForOnlyIfTheStoreMayKeepVersions(int status, String code, int expected) throws IOException {
        String bucket = bucketWith(minio, "a", "b", "c");
        AtomicInteger heads = new AtomicInteger();
        try (var proxy = new FaultyProxy(minio.environment());
                Store store = Stores.open(proxy.environment())) {
            proxy.apply((request, server) -> {
                heads.addAndGet(request.method().equals("HEAD") ? 1 : 0);
                return request.target().contains("version") ? Answer.error(status, code) : server.ask(request);
            });

            assertThat(list(store, bucket)).hasSize(3);
            assertThat(heads).hasValue(expected);
        }
    }

    /** The proxy drops the header in which MinIO announces the date, so its silence says nothing. */
    @Test
    void aRuleOfMinioThatSelectsByTagsStillCounts() throws IOException {
        String bucket = bucketWith(minio, "a");
        String tag = "<Tag><Key>tidy</Key><Value>yes</Value></Tag>";
        try (var admin = new BucketAdmin(minio);
                var proxy = new FaultyProxy(minio.environment());
                Store store = Stores.open(proxy.environment())) {
            proxy.apply(DROPS_HEADERS);
            admin.configure(bucket + "a", "tagging", "<Tagging><TagSet>" + tag + "</TagSet></Tagging>");
            admin.configure(
                    bucket,
                    "lifecycle",
                    "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + tag
                            + "</Filter><Expiration><Days>10</Days></Expiration></Rule></LifecycleConfiguration>");
            StoredFile file = list(store, bucket).getFirst();

            assertThat(store.retention(bucket).expires(file)).isNotNull();
        }
    }

    private static void assertListsBehindDeletedKeys(FaultyProxy.Rule rule) throws IOException {
        try (var admin = new BucketAdmin(seaweedFs);
                var proxy = new FaultyProxy(seaweedFs.environment());
                Store direct = Stores.open(seaweedFs.environment());
                Store store = Stores.open(proxy.environment())) {
            proxy.apply(rule);
            String bucket = admin.create();
            admin.enableVersioning(bucket);
            for (int number = 0; number < S3Pager.PAGE_KEYS + 10; number++) {
                direct.delete(bucket + "t/m" + number);
            }
            write(direct, bucket + "t/z");

            assertThat(list(store, bucket)).map(StoredFile::path).containsExactly(bucket + "t/z");
        }
    }

    private static void assertNamesAHiddenFolder(FaultyProxy.Rule rule) throws IOException {
        String bucket = bucketWith(minio, "a/_SUCCESS", "a");
        try (var proxy = new FaultyProxy(minio.environment());
                Store store = Stores.open(proxy.environment())) {
            proxy.apply(rule);
            List<String> shown =
                    list(store, bucket).stream().map(StoredFile::path).toList();

            assertThat(store.listing().blindSpots(bucket, PathRange.ALL, shown, _ -> true, _ -> false))
                    .map(BlindSpot::folder)
                    .containsExactly(bucket + "a/");
        }
    }

    private static String bucketWith(S3Server server, String... keys) throws IOException {
        try (var admin = new BucketAdmin(server);
                Store store = Stores.open(server.environment())) {
            String bucket = admin.create();
            for (String key : keys) {
                write(store, bucket + key);
            }
            return bucket;
        }
    }

    private static void write(Store store, String path) throws IOException {
        store.write(path, MemorySegment.ofArray(new byte[1]), Store.Durability.SYNCED);
    }

    private static List<StoredFile> list(Store store, String folder) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit(folder, PathRange.ALL, files::add);
        return files;
    }
}
