package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ServerSocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Sha256;
import shardproof.job.Surroundings;
import shardproof.store.ExpiredCredentialsException;
import shardproof.store.FileChangedException;
import shardproof.store.PathRange;
import shardproof.store.Storage;
import shardproof.store.Store;
import shardproof.store.Store.Durability;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.ThrottledException;
import shardproof.store.WorkerFaultException;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.LoopbackS3.Request;
import shardproof.store.server.ServedObject;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;

/** S3 as Amazon documents it, on eight addresses of one name. Times are scaled down with the retry policy. */
@Tag("slow")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AmazonTest {
    private static final RetryPolicy BRIEF = new RetryPolicy(4, Duration.ofMillis(2), Duration.ofSeconds(15));
    private static final RetryPolicy IMPATIENT = new RetryPolicy(4, Duration.ofMillis(2), Duration.ofMillis(200));
    private static final byte[] CONTENT = "123456789".getBytes(UTF_8);

    private final Bucket bucket = new Bucket();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final List<Store> opened = new ArrayList<>();

    @TempDir
    private Path folder;

    private LoopbackS3 server;
    private Store store;
    private StoredFile file;

    @BeforeEach
    void start() throws IOException {
        server = new LoopbackS3(ServerSocketFactory.getDefault(), 8, bucket);
        store = open(server.environment("http://s3.test"), BRIEF);
        file = put(ServedObject.of(CONTENT));
    }

    @AfterEach
    void stop() throws IOException {
        opened.forEach(Store::close);
        server.close();
    }

    /** The check values of the CRC catalogue and the standards' digests, for the text 123456789. */
    @ParameterizedTest
    @CsvSource({
        "crc64nvme, ae8b14860a799888",
        "crc32c, e3069283",
        "crc32, cbf43926",
        "sha1, f7c3bc1d808e04732adf679965ccc34ca7ae3441",
        "md5, 25f9e794323b453885f5181f1b624d0b",
        "xxhash64, 8cb841db40e6ae83",
        "xxhash3, 72dcb18b67a17dff",
        "xxhash128, 33119477ede5dcd5e9716427681d5860",
        "sha512, d9e6762dd1c8eaf6d61b3c6192fc408d4d6d5f1176d0c29169bc24e71c3f274a"
                + "d27fcd5811b313d681f7e55ec02d73d499c95455b6b5bb503acf574fba8ffe85",
        "sha256, 15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225"
    })
    void oneFlippedBitIsReadAgainAndALastingOneNamesTheFile(String algorithm, String hex) throws IOException {
        ServedObject sound = ServedObject.of(CONTENT)
                .withHeader(
                        "x-amz-checksum-" + algorithm,
                        Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex)));

        assertThat(read(put(flipping(sound, 1)))).isEqualTo(CONTENT);
        assertThat(store.read(put(flipping(sound, 1)).path())).isEqualTo(CONTENT);
        assertThatThrownBy(() -> read(put(flipping(sound, Integer.MAX_VALUE))))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContainingAll(file.path(), "checksum");
    }

    @Test
    void everyChecksumThatTheSdkKnowsIsChecked() throws Exception {
        List<Field> algorithms = Stream.of(DefaultChecksumAlgorithm.class.getFields())
                .filter(field -> field.getType() == ChecksumAlgorithm.class)
                .toList();
        assertThat(algorithms).hasSizeGreaterThanOrEqualTo(10);

        for (Field algorithm : algorithms) {
            for (List<Long> parts : List.of(List.<Long>of(), List.of(4L, 5L))) {
                ServedObject object =
                        ServedObject.of(CONTENT).withChecksum((ChecksumAlgorithm) algorithm.get(null), parts);
                assertThat(read(put(flipping(object, 1))))
                        .as(algorithm.getName())
                        .isEqualTo(CONTENT);
            }
        }
    }

    @Test
    void aCopyThatKeepsTheChecksumOfItsOriginalsPartsCountsAsUnchecked() throws IOException {
        ServedObject original = ServedObject.of(CONTENT).withChecksum(DefaultChecksumAlgorithm.CRC32, List.of(4L, 5L));
        ServedObject copy = new ServedObject(9, original.eTag(), original.content(), original.headers(), List.of(9L));
        byte[] into = new byte[CONTENT.length];

        assertThat(store.readChecked(put(copy), MemorySegment.ofArray(into), _ -> {}))
                .isEmpty();
        assertThat(into).isEqualTo(CONTENT);
        assertThat(store.readChecked(put(original), MemorySegment.ofArray(into), _ -> {}))
                .isPresent();
    }

    static Stream<List<Long>> parts() {
        long large = WholeRead.PART_BYTES;
        return Stream.of(List.of(9L), List.of(4L, 4L, 1L), List.of(2L, 5L, 1L, 3L), List.of(large / 2, large, 7L));
    }

    @ParameterizedTest
    @MethodSource("parts")
    void aChecksumHoldsByItsPartsAndAcrossRangedReads(List<Long> parts) throws IOException {
        byte[] content = new byte[parts.stream().mapToInt(Long::intValue).sum()];
        new Random(1).nextBytes(content);
        ServedObject plain = ServedObject.of(content);

        for (ServedObject object : List.of(
                plain.withChecksum(DefaultChecksumAlgorithm.CRC32, parts),
                plain.withChecksum(DefaultChecksumAlgorithm.SHA256, parts),
                plain.withChecksum(DefaultChecksumAlgorithm.CRC64NVME, List.of()))) {
            assertThat(read(put(flipping(object, 2)))).isEqualTo(content);
            assertThatThrownBy(() -> read(put(flipping(object, Integer.MAX_VALUE))))
                    .hasMessageContaining("checksum");
        }
    }

    @ParameterizedTest
    @MethodSource("parts")
    void aCallersCopyIsHeldToTheChecksumAndFilledAgain(List<Long> parts) throws IOException {
        byte[] content = new byte[parts.stream().mapToInt(Long::intValue).sum()];
        new Random(1).nextBytes(content);
        ServedObject plain = ServedObject.of(content);

        assertThat(store.copyChecked(put(plain), new FlippedCopy(content, 0))).isEmpty();
        for (ServedObject object : List.of(
                plain.withChecksum(DefaultChecksumAlgorithm.CRC32, parts),
                plain.withChecksum(DefaultChecksumAlgorithm.SHA256, List.of()))) {
            StoredFile listed = put(object);
            var copy = new FlippedCopy(content, 2);
            assertThat(store.copyChecked(listed, copy)).isPresent();
            assertThat(copy.bytes).isEqualTo(content);
            assertThatThrownBy(() -> store.copyChecked(listed, new FlippedCopy(content, Integer.MAX_VALUE)))
                    .hasMessageContaining("checksum");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, WholeRead.PART_BYTES + 1})
    void aReadTellsTheFilesKey(int size) throws IOException {
        StoredFile file =
                put(ServedObject.of(new byte[size]).withHeader("x-amz-server-side-encryption-aws-kms-key-id", "arn"));
        List<String> keys = new ArrayList<>();

        var _ = store.readChecked(file, MemorySegment.ofArray(new byte[size]), new Store.ReadListener() {
            @Override
            public void fetched(long bytes) {}

            @Override
            public void encryptedWith(String key) {
                keys.add(key);
            }
        });

        assertThat(keys).containsExactly("arn");
    }

    /** Its last byte is wrong after the first few fills. */
    private static final class FlippedCopy implements Store.Copy {
        final byte[] bytes;
        private final byte last;
        private int wrongFills;

        FlippedCopy(byte[] content, int wrongFills) {
            bytes = content.clone();
            last = content[content.length - 1];
            this.wrongFills = wrongFills;
        }

        @Override
        public void fill() {
            bytes[bytes.length - 1] = (byte) (wrongFills-- > 0 ? last ^ 1 : last);
        }

        @Override
        public MemorySegment slice(long offset, long length) {
            return MemorySegment.ofArray(bytes).asSlice(offset, length);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 200_000})
    void aReadThatIsRepeatedCountsTwice(int size) throws IOException {
        ServedObject summed = ServedObject.of(new byte[size]).withChecksum(DefaultChecksumAlgorithm.SHA256, List.of());
        AtomicLong fetched = new AtomicLong();

        assertThat(store.readChecked(
                        put(flipping(summed, 1)), MemorySegment.ofArray(new byte[size]), fetched::addAndGet))
                .isPresent();
        assertThat(fetched).hasValue(2L * size);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, WholeRead.PART_BYTES + 1})
    void onlyAWholeObjectsSha256IsHandedOn(int size) throws IOException {
        byte[] content = new byte[size];
        new Random(1).nextBytes(content);
        ServedObject plain = ServedObject.of(content);
        MemorySegment into = MemorySegment.ofArray(new byte[size]);

        StoredFile summed = put(flipping(plain.withChecksum(DefaultChecksumAlgorithm.SHA256, List.of()), 1));
        assertThat(store.readChecked(summed, into, _ -> {}).orElseThrow().sha256())
                .contains(Sha256.hex(content));
        assertThat(store.readChecked(put(plain), into, _ -> {})).isEmpty();
        for (ServedObject other : List.of(
                plain.withChecksum(DefaultChecksumAlgorithm.SHA256, List.of((long) size)),
                plain.withChecksum(DefaultChecksumAlgorithm.SHA1, List.of()))) {
            assertThat(store.readChecked(put(other), into, _ -> {})
                            .orElseThrow()
                            .sha256())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "9, 0, STANDARD, true",
        "200000, 0, STANDARD, false",
        "200000, 0, GLACIER_IR, true",
        "200000, 150000, STANDARD_IA, true",
        "16777217, 9000000, GLACIER_IR, true"
    })
    void anETagThatIsTheMd5ConfirmsAReadWhereASecondCostsMore(int size, long firstPart, String storage, boolean used)
            throws IOException {
        byte[] content = new byte[size];
        new Random(1).nextBytes(content);
        List<Long> parts = firstPart == 0 ? List.of() : List.of(firstPart, size - firstPart);
        ServedObject otherTag = ServedObject.of(content).withHeader("x-amz-storage-class", storage);
        String md5 = otherTag.withChecksum(DefaultChecksumAlgorithm.MD5, parts)
                .headers()
                .get("x-amz-checksum-md5");
        String eTag = HexFormat.of().formatHex(Base64.getDecoder().decode(md5.substring(0, 24))) + md5.substring(24);
        ServedObject tagged = new ServedObject(size, eTag, otherTag.content(), otherTag.headers(), parts);
        MemorySegment into = MemorySegment.ofArray(new byte[size]);

        assertThat(store.readChecked(put(tagged), into, _ -> {}).isPresent()).isEqualTo(used);
        assertThat(store.readChecked(put(flipping(tagged, 1000)), into, _ -> {}))
                .isEmpty();
        assertThat(store.readChecked(put(otherTag), into, _ -> {})).isEmpty();
        assertThat(into.mismatch(MemorySegment.ofArray(content))).isEqualTo(-1);
    }

    @Test
    void theFoldersAboveATopFolderAreSearchedAtOnce() throws IOException {
        String log = "lake/table/_delta_log/00000000000000000000.json";
        bucket.objects().put(log, ServedObject.of(CONTENT));
        CountDownLatch levels = new CountDownLatch(3);
        serve(request -> {
            if (request.query().getOrDefault("prefix", "").endsWith("_delta_log/")) {
                levels.countDown();
            }
            return levels.await(10, TimeUnit.SECONDS) ? bucket.answer(request) : Answer.error(400, "Alone");
        });

        assertThat(new Surroundings(store, Map.of(), "s3://data/lake/table/day=1/").tableFiles())
                .containsExactly("s3://data/" + log);
    }

    @Test
    void partsOfOneSizeCostOneMoreRequest() throws IOException {
        StoredFile inParts = put(
                ServedObject.of(CONTENT).withChecksum(DefaultChecksumAlgorithm.CRC32C, List.of(2L, 2L, 2L, 2L, 1L)));
        serve(bucket);

        assertThat(read(inParts)).isEqualTo(CONTENT);
        assertThat(requests).extracting(Request::method).containsExactly("GET", "HEAD");
    }

    @ParameterizedTest
    @CsvSource({"412, PreconditionFailed", "404, NoSuchKey", "416, InvalidRange"})
    void aFileHasChangedOnlyIfTheListingShowsIt(int status, String code) throws IOException {
        failFirst(1, Answer.error(status, code));
        assertThat(read(file)).isEqualTo(CONTENT);

        serve(request -> request.isListing() ? bucket.answer(request) : Answer.error(status, code));
        assertThatThrownBy(() -> read(file))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("same version");

        bucket.objects().clear();
        assertThatThrownBy(() -> read(file)).isInstanceOf(FileChangedException.class);
    }

    @ParameterizedTest
    @CsvSource({"503, SlowDown", "429, TooManyRequests", "400, KMS.ThrottlingException", "400, ThrottlingException"})
    void throttlingNeverCountsAgainstAFile(int status, String code) throws IOException {
        assertThat(store.throttling()).isEmpty();
        failFirst(10 * BRIEF.attempts(), Answer.error(status, code));

        assertThat(read(file)).isEqualTo(CONTENT);
        assertThat(store.throttling().get("s3://data/")).contains("s3://data/", code);
    }

    @Test
    void aSilenceIsReportedWhileTheRequestIsStillTried() throws IOException {
        Store impatient = open(
                server.environment("http://s3.test"), new RetryPolicy(10, Duration.ofMillis(2), Duration.ofSeconds(1)));
        var reported = new CompletableFuture<String>();
        server.handle(request -> {
            if (impatient.throttling().values().stream()
                    .findFirst()
                    .map(reported::complete)
                    .isEmpty()) {
                Thread.sleep(Duration.ofSeconds(3));
            }
            return bucket.answer(request);
        });

        assertThat(impatient.read(file.path())).isEqualTo(CONTENT);
        assertThat(reported.getNow("")).contains("s3://data/", "unanswered");
    }

    @Test
    void throttlingWithoutEndIsNoFaultOfTheFile() {
        serve(_ -> Answer.error(503, "SlowDown"));

        assertThatThrownBy(() ->
                        open(server.environment("http://s3.test"), IMPATIENT).read(file.path()))
                .isInstanceOf(ThrottledException.class);
    }

    /** The store saves up a tenth of a second's requests, so a client that sleeps too long loses the rest. */
    @Test
    void mostOfTheAllowedRateIsUsed() throws Exception {
        Semaphore allowed = new Semaphore(0);
        AtomicInteger granted = new AtomicInteger();
        AtomicInteger lost = new AtomicInteger();
        Store patient = open(server.environment("http://s3.test"), RetryPolicy.STANDARD);
        try (ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
                ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            server.handle(request -> {
                Thread.sleep(30);
                return allowed.tryAcquire() ? bucket.answer(request) : Answer.error(503, "SlowDown");
            });
            List<Future<byte[]>> reads = IntStream.range(0, 300)
                    .mapToObj(_ -> readers.submit(() -> patient.read(file.path())))
                    .toList();
            while (patient.throttling().isEmpty()) {
                Thread.sleep(1);
            }
            Runnable grant = () -> {
                if (allowed.availablePermits() < 10) {
                    granted.incrementAndGet();
                    allowed.release();
                } else {
                    lost.incrementAndGet();
                }
            };
            var _ = clock.scheduleWithFixedDelay(grant, 0, 10, TimeUnit.MILLISECONDS);
            for (Future<byte[]> read : reads) {
                assertThat(read.get()).isEqualTo(CONTENT);
            }
        }
        assertThat(granted.get()).isGreaterThanOrEqualTo(4 * lost.get());
    }

    @Test
    void aKeyThatOnlyTheNextPageShowsIsDeliveredInItsPlace() throws IOException {
        IntStream.range(1000, 2500).forEach(name -> bucket.objects().put("in/" + name, ServedObject.of(CONTENT)));
        serve(request -> {
            Answer page = bucket.answer(request);
            bucket.objects().put("in/1998late", ServedObject.of(CONTENT));
            return page;
        });
        List<String> keys = new ArrayList<>();

        store.listing()
                .visit(
                        "s3://data/in/",
                        PathRange.ALL,
                        found -> keys.add(found.path().substring("s3://data/".length())));

        assertThat(keys).isEqualTo(List.copyOf(bucket.objects().keySet()));
    }

    @Test
    void aPageMayTakeManyStallsToBegin() throws IOException {
        serve(request -> {
            Thread.sleep(
                    "in/".equals(request.query().get("prefix"))
                            ? IMPATIENT.stall().multipliedBy(9)
                            : Duration.ZERO);
            return bucket.answer(request);
        });
        List<StoredFile> files = new ArrayList<>();

        open(server.environment("http://s3.test"), IMPATIENT)
                .listing()
                .visit("s3://data/in/", PathRange.ALL, found -> !files.add(found));

        assertThat(files).containsExactly(file);
    }

    @Test
    void errorsAmongHundredsOfEmptyPagesKeepTheToken() throws IOException {
        Set<String> failed = ConcurrentHashMap.newKeySet();
        serve(request -> {
            String token = request.query().getOrDefault("continuation-token", "0");
            int page = Integer.parseInt(token);
            if (page % 50 == 25 && failed.add(token)) {
                return Answer.error(500, "InternalError");
            }
            return page == 300
                    ? bucket.answer(request)
                    : Answer.text(
                            200,
                            "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>" + (page + 1)
                                    + "</NextContinuationToken></ListBucketResult>");
        });

        assertThat(first(store)).isEqualTo(file);
        assertThat(requests).filteredOn(Request::isListing).hasSize(301 + failed.size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"error", "reset", "silence"})
    void requestsSpreadOverAllAddressesAndAvoidAnIllOne(String illness) throws IOException {
        InetAddress ill = server.addresses().getFirst();
        serve(request -> !request.address().equals(ill)
                ? bucket.answer(request)
                : switch (illness) {
                    case "error" -> Answer.error(500, "InternalError");
                    case "reset" -> throw new IOException();
                    default -> {
                        Thread.sleep(Duration.ofMinutes(1));
                        throw new IOException();
                    }
                });
        Store impatient = open(
                server.environment("http://s3.test"),
                new RetryPolicy(3, Duration.ofMillis(100), Duration.ofSeconds(1)));

        for (int read = 0; read < 160; read++) {
            assertThat(impatient.read(file.path())).isEqualTo(CONTENT);
        }

        assertThat(requests).extracting(Request::address).containsAll(server.addresses());
        assertThat(requests)
                .filteredOn(request -> request.address().equals(ill))
                .hasSizeLessThan(160 / 8 / 3);
    }

    @Test
    void aTemporaryRedirectIsFollowedEachTime() throws IOException {
        String other = "other.test:" + server.port();
        serve(request -> request.headers().get("host").equals(other)
                ? bucket.answer(request)
                : Answer.error(307, "TemporaryRedirect")
                        .withHeader("location", "http://" + other + "/data/" + request.key() + "?a=b"));

        store.write("s3://data/out/a", MemorySegment.ofArray(CONTENT), Durability.SYNCED);

        assertThat(store.read("s3://data/out/a")).isEqualTo(CONTENT);
        assertThat(requests).hasSize(4);
        assertThat(first(store)).isEqualTo(file);
    }

    @ParameterizedTest
    @CsvSource({"301, PermanentRedirect", "400, AuthorizationHeaderMalformed"})
    void eachBucketsRegionIsLearntOnce(int status, String code) throws IOException {
        serve(request -> request.scope().contains("/eu-" + request.bucket() + "-1/")
                ? bucket.answer(request)
                : Answer.error(status, code).withHeader("x-amz-bucket-region", "eu-" + request.bucket() + "-1"));

        for (String name : List.of("west", "north", "west", "north")) {
            assertThat(store.read("s3://" + name + "/in/file")).isEqualTo(CONTENT);
        }
        assertThat(requests).hasSize(4 + 2);
    }

    @Test
    void aTokenThatNeedsRefreshingIsRetried() throws IOException {
        failFirst(2, Answer.error(400, "TokenRefreshRequired"));

        assertThat(read(file)).isEqualTo(CONTENT);
    }

    @Test
    void keysThatHaveExpiredForGoodStopAtOnce() {
        serve(_ -> Answer.error(400, "ExpiredToken"));

        assertThatThrownBy(() -> read(file)).isInstanceOf(ExpiredCredentialsException.class);
        assertThat(requests).hasSize(2);
        assertThatThrownBy(this::expiry).isInstanceOf(ExpiredCredentialsException.class);
    }

    @Test
    void aFailingHelperIsWaitedForAndExpiredKeysAreRenewed() throws IOException {
        Path helper = Files.writeString(folder.resolve("helper"), """
                echo >>"$0.calls"
                calls=$(($(wc -l <"$0.calls")))
                [ $calls -gt 12 ] && echo '{"Version": 1, "AccessKeyId": "key'$calls'", "SecretAccessKey": "s"}'
                """);
        serve(request ->
                request.scope().startsWith("key13/") ? Answer.error(400, "ExpiredToken") : bucket.answer(request));

        Store helped = withConfig("[profile helped]\ncredential_process = sh " + helper)
                .withProfiles(Map.of("s3://data/", "helped"));

        assertThat(helped.read(file.path())).isEqualTo(CONTENT);
        assertThat(requests)
                .extracting(request -> request.scope().substring(0, 5))
                .containsExactly("key13", "key14");
    }

    @Test
    void aHelperThatNeverAnswersIsGivenUp() throws IOException {
        Path config = Files.writeString(folder.resolve("config"), "[default]\ncredential_process = sleep 20");
        Map<String, String> variables = new HashMap<>(server.environment("http://s3.test"));
        variables.remove("AWS_ACCESS_KEY_ID");
        variables.put("AWS_CONFIG_FILE", config.toString());
        Store helped = open(variables, IMPATIENT);

        assertTimeoutPreemptively(
                Duration.ofSeconds(19),
                () -> assertThatThrownBy(() -> helped.read(file.path())).isInstanceOf(WorkerFaultException.class));
    }

    @ParameterizedTest
    @CsvSource({"403, InvalidAccessKeyId", "401, Unauthorized", "403, InvalidSecurity"})
    void correctedKeysAreReadWithoutARestart(int status, String code) throws IOException {
        String profile = "[profile cold]\naws_secret_access_key = s\naws_access_key_id = ";
        serve(request -> request.scope().startsWith("new/") ? bucket.answer(request) : Answer.error(status, code));
        Store cold = withConfig(profile + "old").withProfiles(Map.of("s3://data/", "cold"));
        assertThatThrownBy(() -> cold.read(file.path())).isInstanceOf(WorkerFaultException.class);
        assertThat(requests).hasSize(1);

        Files.writeString(folder.resolve("config"), profile + "new");

        assertThat(cold.read(file.path())).isEqualTo(CONTENT);
    }

    @Test
    void aProfilesRoleIsAskedOfItsOwnEndpoint() throws IOException {
        serve(request -> request.method().equals("POST") ? Answer.text(200, """
                <AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>role</AccessKeyId>
                <SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>
                <Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>
                """) : bucket.answer(request));
        Store cold = withConfig("""
                [profile base]
                aws_access_key_id = base
                aws_secret_access_key = s
                [profile cold]
                role_arn = arn:aws:iam::123456789012:role/reader
                source_profile = base
                region = us-east-1
                endpoint_url = http://127.0.0.2:%d
                """.formatted(server.port())).withProfiles(Map.of("s3://data/", "cold"));

        // The process's own endpoint, which is this server too, so that no mistake sends a request elsewhere.
        System.setProperty("aws.endpointUrlSts", "http://127.0.0.1:" + server.port());
        try {
            assertThat(cold.read(file.path())).isEqualTo(CONTENT);
        } finally {
            System.clearProperty("aws.endpointUrlSts");
        }

        assertThat(requests)
                .extracting(request -> request.address().getHostAddress() + " "
                        + request.scope().substring(0, 4))
                .containsExactly("127.0.0.2 base", "127.0.0.2 role");
    }

    @Test
    void eachLocationHasItsOwnKeysRegionAndEndpoint() throws IOException {
        Store both = withConfig("""
                [profile cold]
                aws_access_key_id = cold
                aws_secret_access_key = s
                region = eu-north-1
                endpoint_url = http://127.0.0.2:%d
                [profile colder]
                aws_access_key_id = colder
                aws_secret_access_key = s
                """.formatted(server.port()))
                .withProfiles(Map.of("s3://archive/", "cold"))
                .withProfiles(Map.of("s3://archive/in/old/", "colder", "s3://typo/", "absent"));
        serve(_ -> Answer.text(200, ""));

        for (String path : List.of("s3://source/in/file", "s3://archive/in/older", "s3://archive/in/old/file")) {
            both.read(path);
        }

        assertThat(requests)
                .extracting(request -> request.address().getHostAddress() + " "
                        + request.scope().replaceFirst("/\\d+", ""))
                .containsExactly(
                        "127.0.0.1 test/us-east-1/s3/aws4_request",
                        "127.0.0.2 cold/eu-north-1/s3/aws4_request",
                        "127.0.0.1 colder/us-east-1/s3/aws4_request");
        assertThatThrownBy(() -> both.read("s3://typo/a")).isInstanceOf(WorkerFaultException.class);
    }

    @Test
    void profilesOfAwsLoginHaveTheirModule() throws ClassNotFoundException {
        assertThat(Class.forName("software.amazon.awssdk.services.signin.auth.LoginProfileCredentialsProviderFactory"))
                .isAssignableTo(software.amazon.awssdk.auth.credentials.ProfileCredentialsProviderFactory.class);
    }

    /** The first three are Amazon's, and the others those of R2, Google and Ceph. */
    @ParameterizedTest
    @CsvSource({
        "403, RequestTimeTooSkewed",
        "403, InvalidAccessKeyId",
        "403, AccessDenied",
        "401, Unauthorized",
        "400, ExpiredRequest",
        "401, AuthenticationRequired",
        "403, InvalidSecurity",
        "403, UserSuspended"
    })
    void aWrongClockOrIdentityIsThisWorkersFault(int status, String code) {
        serve(request ->
                request.query().containsKey("lifecycle") ? bucket.answer(request) : Answer.error(status, code));

        assertThatThrownBy(() -> read(file)).isInstanceOf(WorkerFaultException.class);
        assertThatThrownBy(this::expiry).isInstanceOf(WorkerFaultException.class);
    }

    @Test
    void anObjectThatIsUnavailableInAStoreThatIsUpIsWaitedFor() throws IOException {
        AtomicInteger reads = new AtomicInteger();
        serve(request -> !request.isListing() && reads.incrementAndGet() <= 3 * BRIEF.attempts()
                ? Answer.error(503, "ServiceUnavailable")
                : bucket.answer(request));

        assertThat(read(file)).isEqualTo(CONTENT);
    }

    @Test
    void googlesChecksumCountsOnEitherLineOfItsHeader() throws IOException {
        for (String lines :
                List.of("crc32c=4waSgw==", "md5=JfnnlDI7RTiF9RgfG2JNCw==\r\nx-goog-hash: crc32c=4waSgw==")) {
            ServedObject sound = ServedObject.of(CONTENT).withHeader("x-goog-hash", lines);

            assertThat(read(put(flipping(sound, 1)))).isEqualTo(CONTENT);
        }
    }

    @Test
    void aWorkerThatStartsDuringAnOutageBlamesNoFile() throws IOException {
        serve(_ -> Answer.error(503, "ServiceUnavailable"));
        Store fresh = open(server.environment("http://s3.test"), BRIEF);

        assertThatThrownBy(() -> first(fresh)).isInstanceOf(WorkerFaultException.class);

        serve(bucket);
        assertThat(first(fresh)).isEqualTo(file);
    }

    @ParameterizedTest
    @CsvSource({"403, AccessDenied, true", "404, NoSuchBucket, true", "500, InternalError, false"})
    void aListingThatIsNotAllowedIsToldFromOneThatFails(int status, String code, boolean offLimits) {
        serve(_ -> Answer.error(status, code));

        assertThatThrownBy(() -> first(store))
                .matches(failure -> Stores.isOffLimits((IOException) failure) == offLimits);
    }

    @Test
    void aSingleWriteIsNeverRepeated() throws IOException {
        MemorySegment content = MemorySegment.ofArray(new byte[] {7});
        failFirst(1, Answer.error(500, "InternalError"));
        assertThatThrownBy(() -> store.writeOnce(file.path(), content)).hasMessageContaining(file.path());
        assertThat(requests).hasSize(1);

        serve(bucket);
        store.writeOnce(file.path(), content);
        assertThat(store.read(file.path())).containsExactly(7);
    }

    /** A proxy also gives this answer when it has lost touch with the server that is still working on the request. */
    @Test
    void norAfterServiceUnavailable() throws IOException {
        serve(request -> request.isListing() || requests.size() > 1
                ? bucket.answer(request)
                : Answer.error(503, "ServiceUnavailable"));

        assertThatThrownBy(() -> store.writeOnce(file.path(), MemorySegment.ofArray(new byte[] {7})))
                .hasMessageContaining("ServiceUnavailable");
        assertThat(requests).hasSize(1);
    }

    @Test
    void aSingleDeletionIsNeverRepeated() throws IOException {
        failFirst(1, Answer.error(500, "InternalError"));
        assertThatThrownBy(() -> store.deleteOnce(file.path())).hasMessageContaining(file.path());
        assertThat(requests).hasSize(1);

        serve(_ -> {
            throw new IOException("closes the kept connection");
        });
        assertThatThrownBy(() -> store.deleteOnce(file.path())).hasMessageContaining(file.path());
        assertThat(requests).hasSize(1);

        serve(bucket);
        store.deleteOnce(file.path());
        assertThat(bucket.objects()).isEmpty();
    }

    @Test
    void expiryIsAskedForAfresh() throws IOException {
        assertThat(expiry()).isNull();

        put(ServedObject.of(CONTENT)
                .withHeader("x-amz-expiration", "expiry-date=\"Sun, 01 Jan 2034 00:00:00 GMT\", rule-id=\"old\""));
        assertThat(expiry()).isEqualTo(Instant.parse("2034-01-01T00:00:00Z"));

        put(ServedObject.of(CONTENT).withHeader("x-amz-expiration", "soon"));
        assertThatThrownBy(this::expiry).hasMessageContainingAll(file.path(), "expire");

        bucket.objects().clear();
        assertThatThrownBy(this::expiry).isInstanceOf(FileChangedException.class);
    }

    @ParameterizedTest
    @CsvSource({"GLACIER_IR, , false", "GLACIER, , true", "DEEP_ARCHIVE, true, true", "DEEP_ARCHIVE, false, false"})
    void theListingTellsWhichFilesNeedARestore(String storageClass, String restoring, boolean needsRestore)
            throws IOException {
        ServedObject object = ServedObject.of(CONTENT).withHeader("x-amz-storage-class", storageClass);
        put(restoring == null ? object : object.withHeader("x-amz-restore", "ongoing-request=\"" + restoring + "\""));
        List<Storage> listed = new ArrayList<>();

        store.listing().visitWithStorage("s3://data/in/", PathRange.ALL, (_, storage) -> listed.add(storage));

        assertThat(listed).containsExactly(new Storage(storageClass, needsRestore));
    }

    private @Nullable Instant expiry() throws IOException {
        return store.retention("s3://data/").expires(file);
    }

    private Store open(Map<String, String> variables, RetryPolicy policy) throws IOException {
        opened.add(new S3Store(S3Settings.fromVariables(variables), policy, _ -> server.addresses()));
        return opened.getLast();
    }

    private Store withConfig(String config) throws IOException {
        Map<String, String> variables = new HashMap<>(server.environment("http://127.0.0.1"));
        variables.put(
                "AWS_CONFIG_FILE",
                Files.writeString(folder.resolve("config"), config).toString());
        opened.add(Stores.open(variables, BRIEF));
        return opened.getLast();
    }

    private void serve(LoopbackS3.Handler handler) {
        requests.clear();
        server.handle(request -> {
            requests.add(request);
            return handler.answer(request);
        });
    }

    private void failFirst(int count, Answer failure) {
        serve(request -> requests.size() <= count ? failure : bucket.answer(request));
    }

    /** Flips one bit in each of the first answers. */
    private static ServedObject flipping(ServedObject object, int answers) {
        byte[] wrong = object.content().get().toArray(ValueLayout.JAVA_BYTE);
        wrong[wrong.length / 2] ^= 1;
        AtomicInteger count = new AtomicInteger();
        return object.withContent(() -> count.incrementAndGet() <= answers
                ? MemorySegment.ofArray(wrong)
                : object.content().get());
    }

    private StoredFile put(ServedObject object) throws IOException {
        bucket.objects().put("in/file", object);
        return first(store);
    }

    private static StoredFile first(Store from) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        from.listing().visit("s3://data/in/", PathRange.ALL, found -> !files.add(found));
        return files.getFirst();
    }

    private byte[] read(StoredFile listed) throws IOException {
        byte[] content = new byte[(int) listed.size()];
        store.read(listed, MemorySegment.ofArray(content));
        return content;
    }
}
