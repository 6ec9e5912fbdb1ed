package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
import shardproof.store.Retention;
import shardproof.store.Retention.Outlook;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.UnknownExpiryException;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.LoopbackS3.Request;
import shardproof.store.server.ServedObject;

/** When a file of 9 bytes, written on 1 January 2027, expires. No header spares a store any question. */
class RetentionTest {
    private static final Answer DENIED = Answer.error(403, "AccessDenied");
    private static final String TEN_DAYS = "<Expiration><Days>10</Days></Expiration>";
    private static final Instant TENTH_DAY = Instant.parse("2027-01-11T00:00:00Z");
    private static final String TAGGED = "<Filter><Tag><Key>tidy</Key><Value>yes</Value></Tag></Filter>" + TEN_DAYS;

    private final Bucket bucket = new Bucket();
    private final AtomicInteger heads = new AtomicInteger();

    private LoopbackS3 server;
    private Store store;
    private boolean amazon;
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
        "<Filter><Not><Prefix>logs/</Prefix></Not></Filter>, true",
        "<Filter><Not><Tag><Key>keep</Key><Value>yes</Value></Tag></Not></Filter>, true",
        "<Filter><Prefix>logs/</Prefix><Or><Prefix>arc/</Prefix></Or></Filter>, true",
        "<Prefix>logs/</Prefix><Filter><Prefix>arc/</Prefix></Filter>, true",
        "<Prefix>logs/</Prefix><Filter><ObjectSizeGreaterThan>1</ObjectSizeGreaterThan></Filter>, true",
        "<Prefix>logs/</Prefix><Filter><Prefix>logs/</Prefix></Filter>, false",
        "<Prefix>logs/</Prefix><Filter/>, false",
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
    @ValueSource(strings = {"AmazonS3", "MinIO", "SeaweedFS 30GB 4.18", "nginx"})
    void anyStoreButAmazonsIsAskedEverythingWhateverItCallsItself(String name) throws IOException {
        vendor = name;
        assertThat(expiry()).isNull();
        announce(2034, "unlisted");
        assertThat(expiry()).as("a date without a rule").isEqualTo("2034-01-01T00:00:00Z");

        enable(TAGGED);
        assertThatThrownBy(this::expiry)
                .hasMessageContaining(
                        name.startsWith("SeaweedFS") ? "has or had a lifecycle rule" : "s3:GetObjectTagging");
        lifecycle = DENIED;
        assertThatThrownBy(this::expiry)
                .isInstanceOf(UnknownExpiryException.class)
                .hasMessageContainingAll("s3://data/", "s3:GetLifecycleConfiguration");
    }

    @Test
    void aStoreThatHasNoSuchThingAsRulesIsKnownByItsFilesAlone() throws IOException {
        lifecycle = Answer.error(501, "NotImplemented");
        assertThat(expiry()).isNull();

        announce(2034, "own");
        assertThat(expiry()).isEqualTo("2034-01-01T00:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<ListBucketResult/>",
                "<LifecycleConfiguration><Policy>delete</Policy></LifecycleConfiguration>",
                "<LifecycleConfiguration><Rule><Status>Enabled</Status><Shred/></Rule></LifecycleConfiguration>",
                "<LifecycleConfiguration><Rule><Status>Enabled</Status><Expiration><CreatedBeforeDate>2030-01-01</CreatedBeforeDate></Expiration></Rule></LifecycleConfiguration>",
                "<LifecycleConfiguration><Rule><Action><SetStorageClass>COLD</SetStorageClass><Shred/></Action></Rule></LifecycleConfiguration>",
                "<LifecycleConfiguration><Rule><Action><Delete/></Action><Condition><Not><IsLive>false</IsLive></Not></Condition></Rule></LifecycleConfiguration>",
                "<LifecycleConfiguration><Rule>",
                "<LifecycleConfiguration><Rule><Action><Shred/></Action></Rule></LifecycleConfiguration>",
                "<LifecycleConfiguration><Rule><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
            })
    void anAnswerThatIsNotUnderstoodIsNoLackOfRules(String xml) {
        lifecycle = Answer.text(200, xml);

        assertThatThrownBy(this::expiry).isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<Rule><Status>Disabled</Status>" + TEN_DAYS + "</Rule>",
                "<Rule><Status>Enabled</Status><Prefix>logs/</Prefix>" + TEN_DAYS + "</Rule>",
                "<Rule><Status>Enabled</Status><Expiration><Days>36500</Days></Expiration></Rule>"
            })
    void anyRulePastOrPresentLeavesTheLifetimeUnknownOnSeaweedFs(String rule) throws IOException {
        lifecycle = Answer.text(200, "<LifecycleConfiguration>" + rule + "</LifecycleConfiguration>");
        assertThat(expiry()).isIn(null, TENTH_DAY.plus(Duration.ofDays(36_490)));

        vendor = "SeaweedFS 30GB 4.18";
        assertThatThrownBy(this::expiry).isInstanceOf(UnknownExpiryException.class);
    }

    @ParameterizedTest
    @CsvSource({"255, 255", "2555, 2555", "2557, 2550", "9000, 8760"})
    void seaweedFsRoundsALifetimeDown(int days, int kept) {
        vendor = "SeaweedFS 30GB 4.18";
        enable("<Expiration><Days>" + days + "</Days></Expiration>");

        assertThatThrownBy(this::expiry)
                .isInstanceOfSatisfying(
                        UnknownExpiryException.class,
                        unknown ->
                                assertThat(unknown.atLatest()).isEqualTo(TENTH_DAY.plus(Duration.ofDays(kept - 10L))));
    }

    @ParameterizedTest
    @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
    void onlyAmazonsRuleWithoutTagsSuggestsADateWithoutARequest(boolean onAmazon, boolean tagged, boolean presumed)
            throws IOException {
        amazon = onAmazon;
        tagging = Answer.text(200, "<Tagging><TagSet><Tag><Key>tidy</Key><Value>yes</Value></Tag></TagSet></Tagging>");
        enable(tagged ? TAGGED : TEN_DAYS);

        assertThat(presumed())
                .isEqualTo(Optional.of(new Outlook(TENTH_DAY, "key")).filter(_ -> presumed));
        assertThat(heads).hasValue(0);
        assertThat(expiry()).isEqualTo(TENTH_DAY);
        assertThat(heads).hasValue(1);
    }

    @Test
    void amazonNeedsNoFurtherRight() throws IOException {
        amazon = true;
        assertThat(presumed()).contains(new Outlook(null, "key"));
        assertThat(heads).as("no rule covers the file").hasValue(0);
        assertThat(expiry()).isNull();

        enable(TAGGED);
        assertThat(expiry()).isNull();
        enable(TEN_DAYS);
        assertThat(expiry()).as("a rule that is not announced yet").isEqualTo(TENTH_DAY);

        lifecycle = DENIED;
        assertThat(expiry()).isNull();
        announce(2034, "old");
        assertThat(expiry()).isEqualTo("2034-01-01T00:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whileAChangedRuleSpreadsTheEarlierDateCounts(boolean onAmazon) throws IOException {
        amazon = onAmazon;
        announce(2067, "r");
        enable("<ID>r</ID>" + TEN_DAYS);
        assertThat(expiry()).as("shortened").isEqualTo(TENTH_DAY);

        tagging = Answer.text(200, "<Tagging><TagSet><Tag><Key>tidy</Key><Value>yes</Value></Tag></TagSet></Tagging>");
        enable("<ID>r</ID>" + TAGGED);
        assertThat(expiry()).as("shortened for a tag").isEqualTo(TENTH_DAY);

        enable("<ID>r</ID><Expiration><Days>36500</Days></Expiration>");
        assertThat(expiry()).as("lengthened").isEqualTo("2067-01-01T00:00:00Z");
    }

    @Test
    void aStoreThatSaysItWaitsForMidnightIsGivenThatDay() throws IOException {
        enable("<Expiration><Date>2033-12-31T10:00:00Z</Date></Expiration>");
        assertThat(expiry()).isEqualTo("2033-12-31T10:00:00Z");

        announce(2034, "r");
        assertThat(expiry()).isEqualTo("2034-01-01T00:00:00Z");
    }

    @Test
    void theDayThatCephAnnouncesForOldVersionsIsNotTheFiles() throws IOException {
        String old = "<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration>";
        announce(2034, "r");
        enable("<ID>r</ID>" + old);
        assertThat(expiry()).isNull();
        enable("<ID>other</ID>" + old);
        assertThat(expiry()).as("of a rule that is not shown").isEqualTo("2034-01-01T00:00:00Z");
        enable("<ID>r</ID>" + old, "<ID>r</ID><Expiration><Days>36500</Days></Expiration>");
        assertThat(expiry()).as("of either of two rules").isEqualTo("2034-01-01T00:00:00Z");

        announce("x-amz-expiration", "expiry-date=\"Sat, 09 Jan 2027 00:00:00 UTC\", rule-id=\"r\"");
        enable("<ID>r</ID>" + old + TEN_DAYS);
        assertThat(expiry()).as("of a rule that does both").isEqualTo(TENTH_DAY);
        enable("<ID>r</ID>" + old, "<Expiration><Date>2027-02-01</Date></Expiration>");
        assertThat(expiry()).as("beside a rule that it hides").isEqualTo("2027-02-01T00:00:00Z");
    }

    /** The file is in the standard class, and has the custom time 2027-03-01. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <Age>10</Age> | 2027-01-11
            <Age>0</Age> | 2027-01-01
            <Age>10</Age><IsLive>true</IsLive><Unheard>of</Unheard> | 2027-01-11
            <Age>10</Age><IsLive>false</IsLive> |
            <NumberOfNewerVersions>2</NumberOfNewerVersions> |
            <NumberOfNewerVersions>0</NumberOfNewerVersions> | 2027-01-01
            <DaysSinceNoncurrentTime>7</DaysSinceNoncurrentTime> |
            <NoncurrentTimeBefore>2030-01-01</NoncurrentTimeBefore> |
            <CreatedBefore>2027-01-01</CreatedBefore> |
            <CreatedBefore>2027-01-02</CreatedBefore><Age>10</Age> | 2027-01-11
            <MatchesPrefix>logs/</MatchesPrefix> |
            <MatchesPrefix>logs/</MatchesPrefix><MatchesPrefix>arc/</MatchesPrefix> | 2027-01-01
            <MatchesPrefix><Prefix>logs/</Prefix><Prefix>arc/</Prefix></MatchesPrefix> | 2027-01-01
            <MatchesSuffix>.tmp</MatchesSuffix> |
            <MatchesSuffix>file</MatchesSuffix> | 2027-01-01
            <SizeAboveBytes>9</SizeAboveBytes> |
            <SizeAboveBytes>8</SizeAboveBytes><SizeBelowBytes>10</SizeBelowBytes> | 2027-01-01
            <MatchesStorageClass>REGIONAL</MatchesStorageClass> | 2027-01-01
            <MatchesStorageClass>NEARLINE</MatchesStorageClass> |
            <MatchesStorageClass>COLDLINE</MatchesStorageClass><Age>365</Age> | 2028-01-01
            <DaysSinceCustomTime>10</DaysSinceCustomTime> | 2027-03-11
            <CustomTimeBefore>2027-03-01</CustomTimeBefore> |
            <CustomTimeBefore>2027-03-02</CustomTimeBefore> | 2027-01-01
            """)
    void aRuleOfGooglesDeletesOnceAllItsConditionsHold(String conditions, @Nullable String day) throws IOException {
        bucket.objects()
                .put(
                        "arc/file",
                        ServedObject.of(new byte[9])
                                .withHeader("x-goog-storage-class", "STANDARD")
                                .withHeader("x-goog-custom-time", "2027-03-01T00:00:00Z"));
        enableGoogles("<Action><Delete/></Action><Condition>" + conditions + "</Condition>");

        assertThat(expiry()).isEqualTo(day == null ? null : Instant.parse(day + "T00:00:00Z"));
    }

    @Test
    void googlesOtherActionsDeleteNothingAndItsOwnHeaderCounts() throws IOException {
        enableGoogles("<Action><AbortIncompleteMultipartUpload/></Action><Condition><Age>1</Age></Condition>");
        assertThat(expiry()).isNull();
        enableGoogles("<Action><Delete/></Action><Condition><DaysSinceCustomTime>1</DaysSinceCustomTime></Condition>");
        assertThat(expiry()).as("without a custom time").isNull();

        announce("x-goog-expiration", "Sun, 01 Jan 2034 00:00:00 GMT");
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

    /** Beside a rule that moves files to a colder class. */
    private void enableGoogles(String rule) {
        lifecycle = Answer.text(
                200,
                "<LifecycleConfiguration><Rule><Action><SetStorageClass>COLDLINE</SetStorageClass></Action>"
                        + "<Condition><Age>90</Age></Condition></Rule><Rule>" + rule
                        + "</Rule></LifecycleConfiguration>");
    }

    private void announce(int year, String rule) {
        announce("x-amz-expiration", "expiry-date=\"01 Jan " + year + " 00:00:00 GMT\", rule-id=\"" + rule + '"');
    }

    private void announce(String header, String value) {
        bucket.objects().put("arc/file", ServedObject.of(new byte[9]).withHeader(header, value));
    }

    private @Nullable Instant expiry() throws IOException {
        return look(Retention::ask).expires();
    }

    private Optional<Outlook> presumed() throws IOException {
        return look((retention, file) -> retention.presume(file, "key"));
    }

    private interface Question<T> {
        T about(Retention retention, StoredFile file) throws IOException;
    }

    private <T> T look(Question<T> question) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit("s3://data/arc/", PathRange.ALL, files::add);
        if (!amazon) {
            return question.about(store.retention("s3://data/arc/"), files.getFirst());
        }
        var settings = S3Settings.fromVariables(server.environment("http://127.0.0.1"));
        try (var client = new S3Client(settings.resolve(), RetryPolicy.STANDARD, Addresses.Resolver.system())) {
            return question.about(new S3Retention(client, S3Path.parse("s3://data/arc/"), true), files.getFirst());
        }
    }
}
