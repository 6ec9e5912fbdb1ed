package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.store.FaultyProxy;
import shardproof.store.FaultyProxy.Answer;
import shardproof.store.FaultyProxy.Delivery;
import shardproof.store.FaultyProxy.Request;
import shardproof.store.FaultyProxy.Rule;
import shardproof.store.FileChangedException;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Store.Durability;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/** What can pass is retried and gives the right result; the rest is refused by name. */
@Tag("slow")
@Tag("tools")
class S3FaultsTest {
    private static final RetryPolicy BRIEF = new RetryPolicy(4, Duration.ofMillis(2), Duration.ofSeconds(15));
    private static final RetryPolicy IMPATIENT = new RetryPolicy(10, Duration.ofMillis(2), Duration.ofMillis(200));
    private static final String FOLDER = "s3://" + S3Server.BUCKET + "/many/";
    private static final String FILE = "s3://" + S3Server.BUCKET + "/one/file";
    private static final List<String> PATHS =
            IntStream.range(10_000, 12_100).mapToObj(index -> FOLDER + index).toList();

    private static S3Server server;
    private static Store direct;

    private FaultyProxy proxy;
    private Store store;

    @BeforeAll
    static void fill() throws IOException {
        server = S3Server.minio();
        direct = Stores.open(server.environment());
        PATHS.parallelStream().forEach(path -> put(path, new byte[1]));
    }

    @AfterAll
    static void stop() throws IOException {
        direct.close();
        server.close();
    }

    @BeforeEach
    void connect() throws IOException {
        proxy = new FaultyProxy(server.environment());
        store = Stores.open(proxy.environment(), BRIEF);
    }

    @AfterEach
    void disconnect() throws IOException {
        store.close();
        proxy.close();
    }

    @Test
    void smallFileTakesOneRequestAndALargeOneEachByteOnce() throws IOException {
        byte[] small = content(4096, 1);
        assertThat(read(store, listed(small))).isEqualTo(small);
        assertThat(proxy.requests()).isOne();

        byte[] large = content(2 * WholeRead.PART_BYTES + 1, 2);
        assertThat(read(store, listed(large))).isEqualTo(large);
        assertThat(proxy.requests())
                .as("three parts, and one HEAD for the checksum")
                .isEqualTo(1 + 4);
        assertThat(proxy.downloadedBytes()).isEqualTo(small.length + large.length);
    }

    @Test
    void hundredsOfRequestsAreInFlightAtOnce() throws Exception {
        StoredFile file = listed(new byte[] {7});
        CountDownLatch arrived = new CountDownLatch(300);
        proxy.apply((request, s3) -> {
            arrived.countDown();
            return arrived.await(10, TimeUnit.SECONDS) ? s3.ask(request) : Answer.error(400, "Alone");
        });

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<byte[]> result :
                    threads.invokeAll(Collections.<Callable<byte[]>>nCopies(300, () -> read(store, file)))) {
                assertThat(result.get()).containsExactly(7);
            }
        }
    }

    @Test
    void everyOperationGetsOverErrorsResetsAndShortBodies() throws IOException {
        proxy.apply(FaultyProxy.passingFaults(2));

        for (int round = 0; round < 4; round++) {
            byte[] content = content(100_000, round);
            store.write(FILE, MemorySegment.ofArray(content), Durability.SYNCED);
            assertThat(store.read(FILE)).isEqualTo(content);
            assertThat(store.read(FILE, 99_000, 1000)).isEqualTo(Arrays.copyOfRange(content, 99_000, 100_000));
            assertThat(read(store, listed(content))).isEqualTo(content);
            store.delete(FILE);
        }
        assertThat(list(PathRange.ALL)).isEqualTo(PATHS);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENCE", "HALF_THEN_SILENCE", "TRICKLE"})
    void stalledAnswerIsAskedForAgain(Delivery stall) throws IOException {
        byte[] content = content(1_000_000, 1);
        StoredFile file = listed(content);
        proxy.apply(onRequest(1, (request, s3) -> s3.ask(request).delivered(stall)));

        try (Store impatient = Stores.open(proxy.environment(), IMPATIENT)) {
            assertThat(read(impatient, file)).isEqualTo(content);
        }
        assertThat(proxy.requests()).isGreaterThan(1);
    }

    @Test
    void shortBodyResumesWhereItEnded() throws IOException {
        byte[] content = content(4 << 20, 1);
        StoredFile file = listed(content);
        proxy.apply((request, s3) ->
                s3.ask(request).delivered(proxy.requests() <= 5 ? Delivery.HALF_THEN_CLOSE : Delivery.WHOLE));

        assertThat(read(store, file)).isEqualTo(content);
        assertThat(proxy.downloadedBytes()).isEqualTo(content.length);
    }

    @Test
    void objectReplacedBetweenTwoHalvesIsNeverMixed() throws IOException {
        byte[] replacement = content(100_000, 2);
        Rule replacing = (request, s3) -> {
            Answer old = s3.ask(request);
            put(FILE, replacement);
            return old.delivered(Delivery.HALF_THEN_CLOSE);
        };

        StoredFile file = listed(content(100_000, 1));
        proxy.apply(onRequest(1, replacing));
        assertThatThrownBy(() -> read(store, file)).isInstanceOf(FileChangedException.class);

        put(FILE, content(100_000, 1));
        proxy.apply(onRequest(1, replacing));
        assertThat(store.read(FILE, 0, 100_000)).isEqualTo(replacement);
    }

    @Test
    void objectReplacedBetweenPartsIsRefused() throws IOException {
        StoredFile file = listed(content(WholeRead.PART_BYTES + 1, 1));
        proxy.apply(onRequest(2, (request, s3) -> {
            put(FILE, new byte[1]);
            return s3.ask(request);
        }));

        assertThatThrownBy(() -> read(store, file)).isInstanceOf(FileChangedException.class);
    }

    @Test
    void storeThatIgnoresIfMatchIsCaughtByItsETag() throws IOException {
        StoredFile file = listed(content(10, 1));
        List<Answer> other = new ArrayList<>();
        proxy.apply((request, s3) -> {
            other.add(s3.ask(request));
            return request.isDownload() ? other.getFirst() : other.getLast();
        });
        read(store, listed(content(10, 2)));

        assertThatThrownBy(() -> read(store, file)).isInstanceOf(FileChangedException.class);
    }

    @Test
    void storeThatIgnoresRangesIsRefused() throws IOException {
        put(FILE, content(10, 1));
        proxy.apply((_, _) -> new Answer(200, Map.of(), content(10, 1), Delivery.WHOLE));

        assertThatThrownBy(() -> store.read(FILE, 5, 5)).hasMessageContainingAll(FILE, "other bytes");
    }

    @Test
    void lastingErrorIsRefusedAfterItsAttempts() throws IOException {
        StoredFile file = listed(new byte[1]);
        proxy.apply((request, s3) -> request.isDownload() ? Answer.error(500, "InternalError") : s3.ask(request));

        assertThatThrownBy(() -> read(store, file))
                .hasMessage(FILE + ": S3 answered 500 InternalError (tried 4 times)");
        assertThat(proxy.downloads()).isEqualTo(4);
    }

    @Test
    void refusalsSayWhatToDo() throws IOException {
        StoredFile file = listed(new byte[1]);

        proxy.apply((_, _) -> Answer.error(403, "InvalidObjectState"));
        assertThatThrownBy(() -> read(store, file)).hasMessageContainingAll(FILE, "restore");
        proxy.apply(onRequest(3, (_, _) -> Answer.error(403, "AccessDenied")));
        assertThatThrownBy(() -> list(PathRange.ALL)).hasMessage(FOLDER + ": S3 answered 403 AccessDenied");
        assertThat(proxy.listings()).isEqualTo(2);
        assertThat(proxy.requests()).isEqualTo(4);
    }

    @Test
    void damagedUploadIsSentAgain() throws IOException {
        proxy.apply(onRequest(
                1,
                (request, s3) ->
                        s3.ask(new Request(request.method(), request.target(), request.headers(), new byte[10]))));

        store.write(FILE, MemorySegment.ofArray(content(10, 1)), Durability.SYNCED);

        assertThat(direct.read(FILE)).isEqualTo(content(10, 1));
    }

    @Test
    void pageOutOfTurnIsAskedForAgain() throws IOException {
        List<Answer> pages = new CopyOnWriteArrayList<>();
        proxy.apply((request, s3) -> {
            pages.add(s3.ask(request));
            return pages.getLast();
        });
        assertThat(list(PathRange.ALL)).isEqualTo(PATHS);
        assertThat(pages).hasSize(5);

        for (int turn = 1; turn <= pages.size(); turn++) {
            for (Answer page : pages) {
                proxy.apply(onRequest(turn, (_, _) -> page));
                assertThat(list(PathRange.ALL)).isEqualTo(PATHS);
            }
        }
    }

    @Test
    void pageRepeatedForGoodIsRefused() {
        List<Answer> pages = new CopyOnWriteArrayList<>();
        proxy.apply((request, s3) -> {
            pages.add(s3.ask(request));
            return pages.getFirst();
        });

        assertThatThrownBy(() -> list(PathRange.ALL)).hasMessageContainingAll(FOLDER, "again or out of order");
    }

    static Stream<Named<UnaryOperator<String>>> damagedPages() {
        UnaryOperator<String> uncounted = page -> page.replaceFirst("<KeyCount>\\d+</KeyCount>", "");
        UnaryOperator<String> ended = page -> page.replace("<IsTruncated>true", "<IsTruncated>false");
        return Stream.of(
                Named.of("false end", ended),
                Named.of(
                        "empty",
                        page -> ended.apply(uncounted.apply(page)).replaceFirst("<Contents>.*</Contents>", "")),
                Named.of("key dropped", page -> page.replaceFirst("(</Contents>)<Contents>.*?</Contents>", "$1")),
                Named.of("key twice", page -> uncounted.apply(page).replaceFirst("<Contents>.*?</Contents>", "$0$0")),
                Named.of("other folder", page -> page.replaceFirst("(.*)<Key>many", "$1<Key>other")),
                Named.of("cut XML", page -> page.substring(0, page.lastIndexOf("<Contents>"))),
                Named.of("no ETag", page -> page.replaceFirst("<ETag>.*?</ETag>", "")),
                Named.of("web page", _ -> "<html></html>"));
    }

    @ParameterizedTest
    @MethodSource("damagedPages")
    void damagedPageCostsNoFile(UnaryOperator<String> damage) throws IOException {
        for (int turn = 1; turn <= 3; turn++) {
            proxy.apply(onRequest(turn, (request, s3) -> {
                Answer page = s3.ask(request);
                return page.withText(damage.apply(page.text()));
            }));
            assertThat(list(PathRange.ALL)).isEqualTo(PATHS);
        }
    }

    @Test
    void emptyPageWithATokenIsFollowed() throws IOException {
        // Stands in for a store that cannot get past deleted versions in one request.
        Map<String, Request> postponed = new ConcurrentHashMap<>();
        proxy.apply((request, s3) -> {
            if (!request.isListing()) {
                return s3.ask(request);
            }
            String token = Integer.toString(postponed.size());
            if (request.target().contains("continuation-token=" + token + "&")) {
                return s3.ask(postponed.get(token));
            }
            String next = Integer.toString(postponed.size() + 1);
            postponed.put(next, request);
            return new Answer(200, Map.of(), new byte[0], Delivery.WHOLE)
                    .withText("<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>" + next
                            + "</NextContinuationToken></ListBucketResult>");
        });

        assertThat(list(PathRange.ALL)).isEqualTo(PATHS);
    }

    @Test
    void gapBetweenRangesIsRefused() {
        // The store begins the next range one key late, so that key would be in neither.
        proxy.apply((request, s3) -> {
            Answer page = s3.ask(request);
            return request.target().contains("start-after=many%2F10004")
                    ? page.withText(page.text()
                            .replaceFirst("<KeyCount>\\d+</KeyCount>", "")
                            .replaceFirst("<Contents><Key>many/10006.*?</Contents>", ""))
                    : page;
        });

        assertThatThrownBy(() -> list(new PathRange(null, FOLDER + "10005")))
                .hasMessageContainingAll(FOLDER, "disagree");
    }

    @Test
    void filesDeletedAtASeamDoNotFailTheListing() throws IOException {
        for (PathRange range : List.of(PathRange.ALL, new PathRange(null, PATHS.get(499)))) {
            String doomed = PATHS.get(range.upTo() == null ? 999 : 500);
            proxy.apply(onRequest(2, (request, s3) -> {
                direct.delete(doomed);
                return s3.ask(request);
            }));
            try {
                assertThat(list(range))
                        .isEqualTo((range.upTo() == null ? PATHS : PATHS.subList(0, 500))
                                .stream().filter(path -> !path.equals(doomed)).toList());
            } finally {
                put(doomed, new byte[1]);
            }
        }
    }

    private static Rule onRequest(int number, Rule fault) {
        AtomicInteger count = new AtomicInteger();
        return (request, s3) -> (count.incrementAndGet() == number ? fault : Rule.PASS).answer(request, s3);
    }

    private List<String> list(PathRange range) throws IOException {
        List<String> paths = new ArrayList<>();
        store.listing().visit(FOLDER, range, file -> paths.add(file.path()));
        return paths;
    }

    private static StoredFile listed(byte[] content) throws IOException {
        put(FILE, content);
        List<StoredFile> files = new ArrayList<>();
        direct.listing().visit(server.root() + "one/", PathRange.ALL, files::add);
        return files.getFirst();
    }

    private static byte[] read(Store from, StoredFile file) throws IOException {
        byte[] content = new byte[(int) file.size()];
        from.read(file, MemorySegment.ofArray(content));
        return content;
    }

    private static void put(String path, byte[] content) {
        try {
            direct.write(path, MemorySegment.ofArray(content), Durability.CACHED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] content(int size, int seed) {
        byte[] content = new byte[size];
        new Random(seed).nextBytes(content);
        return content;
    }
}
