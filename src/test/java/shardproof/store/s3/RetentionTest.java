package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ServerSocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.ListedButAbsentException;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.UnknownExpiryException;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.LoopbackS3.Request;
import shardproof.store.server.ServedObject;

/** When a file of 9 bytes, written on 1 January 2027, expires. Silence counts only from a store that would speak. */
class RetentionTest {
    private static final Answer DENIED = Answer.error(403, "AccessDenied");
    private static final String TEN_DAYS = "<Expiration><Days>10</Days></Expiration>";
    private static final Instant TENTH_DAY = Instant.parse("2027-01-11T00:00:00Z");
    private static final String TAGGED = "<Filter><Tag><Key>tidy</Key><Value>yes</Value></Tag></Filter>" + TEN_DAYS;

    private final Bucket bucket = new Bucket();
    private final AtomicInteger heads = new AtomicInteger();

    private LoopbackS3 server;
    private Store store;
    private volatile String vendor = "Other";
    private volatile Answer lifecycle = Answer.error(404, "NoSuchLifecycleConfiguration");
    private volatile Answer tagging = DENIED;
    private volatile @Nullable Answer head;

    @BeforeEach
    void start() throws IOException {
        bucket.objects().put("arc/file", ServedObject.of(new byte[9]));
        server = new LoopbackS3(
                ServerSocketFactory.getDefault(), 1, request -> answer(request).withHeader("server", vendor));
        store = Stores.open(
                server.environment("http://127.0.0.1"),
                new RetryPolicy(3, Duration.ofMillis(2), Duration.ofSeconds(15)));
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
        server.close();
    }

    @ParameterizedTest
    @CsvSource({
        "'', true",
        "<Filter/>, true",
        "<Prefix>arc/</Prefix>, true",
        "<Filter><Prefix>arc/fi</Prefix></Filter>, true",
        "<Filter><Prefix>arc/files</Prefix></Filter>, false",
        "<Prefix/><Filter><And><Prefix>logs/</Prefix></And></Filter>, false",
        "<Filter><ObjectSizeGreaterThan>8</ObjectSizeGreaterThan></Filter>, true",
        "<Filter><ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></Filter>, false",
        "<Filter><And><ObjectSizeLessThan>10</ObjectSizeLessThan></And></Filter>, true",
        "<Filter><And><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>, false",
        "<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan><Unheard>of</Unheard></Filter>, true"
    })
    void aRuleCountsForTheFilesThatItsFilterCovers(String filter, boolean covers) throws IOException {
        enable(filter + TEN_DAYS);

        assertThat(expiry()).isEqualTo(covers ? TENTH_DAY : null);
    }

    @Test
    void theEarliestRuleCountsAndOnlyOneThatDeletesCurrentFiles() throws IOException {
        assertThat(expiry()).isNull();
        enable(
                "<Transition><Days>1</Days><StorageClass>COLD</StorageClass></Transition>",
                "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
                "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>");
        assertThat(expiry()).isNull();

        lifecycle = Answer.text(
                200,
                "<LifecycleConfiguration><Rule><Status>Disabled</Status>" + TEN_DAYS
                        + "</Rule></LifecycleConfiguration>");
        assertThat(expiry()).isNull();

        enable(TEN_DAYS, "<Expiration><Date>2027-01-05T00:00:00.000Z</Date></Expiration>");
        assertThat(expiry()).isEqualTo("2027-01-05T00:00:00Z");
    }

    @Test
    void aRuleByTagsNeedsTheTags() throws IOException {
        enable(TAGGED);
        assertThatThrownBy(this::expiry).hasMessageContainingAll("arc/file", "s3:GetObjectTagging");

        tagging = Answer.text(200, "<Tagging><TagSet><Tag><Key>tidy</Key><Value>no</Value></Tag></TagSet></Tagging>");
        assertThat(expiry()).isNull();
        tagging = Answer.text(200, "<Tagging><TagSet><Tag><Key>tidy</Key><Value>yes</Value></Tag></TagSet></Tagging>");
        assertThat(expiry()).isEqualTo(TENTH_DAY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SeaweedFS 30GB 4.18", "nginx"})
    void aStoreThatMayKeepSilentMustShowItsRules(String name) {
        vendor = name;
        for (Answer refusal : List.of(DENIED, Answer.error(501, "NotImplemented"))) {
            lifecycle = refusal;
            assertThatThrownBy(this::expiry)
                    .isInstanceOf(UnknownExpiryException.class)
                    .hasMessageContainingAll("arc/file", "s3:GetLifecycleConfiguration");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<ListBucketResult/>",
                "<LifecycleConfiguration><Rule>",
                "<LifecycleConfiguration><Rule><Action><Delete/></Action></Rule></LifecycleConfiguration>"
            })
    void anAnswerThatIsNotUnderstoodIsNoLackOfRules(String xml) {
        lifecycle = Answer.text(200, xml);

        assertThatThrownBy(this::expiry).isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AmazonS3", "MinIO"})
    void aStoreThatAnnouncesExpiriesNeedsNoFurtherRight(String name) throws IOException {
        vendor = name;
        assertThat(expiry()).isNull();
        assertThat(heads).as("no rule covers the file").hasValue(0);

        enable(TAGGED);
        assertThat(expiry()).isNull();
        enable(TEN_DAYS);
        assertThat(expiry()).as("a rule that is not announced yet").isEqualTo(TENTH_DAY);

        lifecycle = DENIED;
        assertThat(expiry()).isNull();
        announce("x-amz-expiration", "expiry-date=\"Sun, 01 Jan 2034 00:00:00 GMT\", rule-id=\"old\"");
        assertThat(expiry()).isEqualTo("2034-01-01T00:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x-minio-transition", "x-amz-restore"})
    void anEarlierEventOnMinioHidesNoExpiry(String header) throws IOException {
        vendor = "MinIO";
        announce(header, "soon");
        assertThat(expiry()).isNull();

        enable("<Transition><Days>1</Days><StorageClass>COLD</StorageClass></Transition>" + TEN_DAYS);
        assertThat(expiry()).isEqualTo(TENTH_DAY);

        lifecycle = DENIED;
        assertThatThrownBy(this::expiry).hasMessageContaining("s3:GetLifecycleConfiguration");
    }

    /** The lifetimes are those that SeaweedFS 4.18 records for its files. */
    @ParameterizedTest
    @CsvSource({"255, 255", "256, 252", "270, 270", "400, 399", "2555, 2555", "2557, 2550", "7300, 7300", "9000, 8760"})
    void seaweedFsBehindAProxyRoundsALifetimeDown(int days, int kept) throws IOException {
        Instant written = TENTH_DAY.minus(Duration.ofDays(10));
        enable("<Expiration><Days>" + days + "</Days></Expiration>");
        vendor = "nginx";
        assertThat(expiry()).isEqualTo(written.plus(Duration.ofDays(kept)));
    }

    @ParameterizedTest
    @ValueSource(ints = {2557, 36_500})
    void minioKeepsALifetimeAsItIs(int days) throws IOException {
        vendor = "MinIO";
        enable("<Expiration><Days>" + days + "</Days></Expiration>");
        assertThat(expiry()).isEqualTo(TENTH_DAY.plus(Duration.ofDays(days - 10L)));
    }

    @Test
    void aLifetimeThatOverflowsOnSeaweedFsIsUnknown() {
        vendor = "nginx";
        enable("<Expiration><Days>36500</Days></Expiration>");
        assertThatThrownBy(this::expiry).isInstanceOf(UnknownExpiryException.class);
    }

    @Test
    void aRemovedRuleStillCountsOnSeaweedFs() throws IOException {
        enable();
        assertThat(expiry()).isNull();

        vendor = "SeaweedFS 30GB 4.18";
        assertThatThrownBy(this::expiry).hasMessageContainingAll("s3://data/", "had a lifecycle rule");
    }

    @Test
    void seaweedFsBehindAProxyIsKnownByItsFilesHeaders() throws IOException {
        vendor = "nginx";
        bucket.objects().put("arc/file", ServedObject.of(new byte[9]).withHeader("Seaweed-X-Amz-Etag", "0"));
        assertThat(expiry()).isNull();

        enable(TEN_DAYS);
        assertThatThrownBy(this::expiry).hasMessageContaining("had a lifecycle rule");
    }

    @ParameterizedTest
    @ValueSource(strings = {"18F88A5C2E4B7D10A1B2C3D4", "1799345160123456789"})
    void orByTheIdsOfItsRequests(String id) {
        vendor = "nginx";
        enable(TEN_DAYS);
        lifecycle = lifecycle.withHeader("x-amz-request-id", id);

        assertThatThrownBy(this::expiry).hasMessageContaining("had a lifecycle rule");
    }

    @Test
    void aRuleForAllVersionsCounts() throws IOException {
        enable("<AllVersionsExpiration><Days>10</Days></AllVersionsExpiration>");

        assertThat(expiry()).isEqualTo(TENTH_DAY);
    }

    @Test
    void aFileThatIsListedButGoneIsToldFromAFailingRequest() {
        head = Answer.error(412, "PreconditionFailed");
        assertThatThrownBy(this::expiry).isInstanceOf(ListedButAbsentException.class);

        head = Answer.error(500, "InternalError");
        assertThatThrownBy(this::expiry).isExactlyInstanceOf(IOException.class);
    }

    private Answer answer(Request request) {
        if (request.query().containsKey("lifecycle")) {
            return lifecycle;
        }
        if (request.method().equals("HEAD")) {
            heads.incrementAndGet();
            Answer instead = head;
            return instead == null ? bucket.answer(request) : instead;
        }
        return request.query().containsKey("tagging") ? tagging : bucket.answer(request);
    }

    private void enable(String... rules) {
        StringBuilder xml =
                new StringBuilder("<LifecycleConfiguration xmlns='http://s3.amazonaws.com/doc/2006-03-01/'>");
        for (String rule : rules) {
            xml.append("<Rule><Status>Enabled</Status>").append(rule).append("</Rule>");
        }
        lifecycle = Answer.text(200, xml + "</LifecycleConfiguration>");
    }

    private void announce(String header, String value) {
        bucket.objects().put("arc/file", ServedObject.of(new byte[9]).withHeader(header, value));
    }

    private @Nullable Instant expiry() throws IOException {
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit("s3://data/arc/", PathRange.ALL, files::add);
        return store.retention("s3://data/arc/").expires(files.getFirst());
    }
}
