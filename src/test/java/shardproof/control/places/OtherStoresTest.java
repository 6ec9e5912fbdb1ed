package shardproof.control.places;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.store.FaultyProxy;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.s3.BucketAdmin;

/** Jobs on real servers that hide and expire files without a sign, and so need a count or the operator's word. */
@Tag("slow")
@Tag("tools")
class OtherStoresTest extends OnSite {
    private static final Pattern LINE = Pattern.compile("under (source|archive), .*?`(assume: .*?)`");
    private static final Set<String> NEEDED = Set.of("content-length", "content-range", "etag", "last-modified");

    /** Leaves nothing by which the server could be recognised. */
    private static final FaultyProxy.Rule NAMELESS = (request, server) -> {
        FaultyProxy.Answer answer = server.ask(request);
        return answer.status() == 404
                ? FaultyProxy.Answer.error(404, "NoSuchKey")
                : new FaultyProxy.Answer(
                        answer.status(),
                        Maps.filterKeys(answer.headers(), NEEDED::contains),
                        answer.body(),
                        answer.delivery());
    };

    private static final String RULES = """
            <LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>archive/workspace=1/</Prefix></Filter>
            <Expiration><Days>7</Days></Expiration></Rule>%s</LifecycleConfiguration>""";

    private static S3Server minio;
    private static S3Server seaweedFs;

    private FaultyProxy proxy;
    private BucketAdmin admin;
    private Store direct;
    private Store proxied;
    private WatchedStore watched;
    private LocalService service;
    private String bucket;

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

    @AfterEach
    void disconnect() throws IOException {
        service.close();
        proxied.close();
        direct.close();
        admin.close();
        proxy.close();
    }

    @Test
    void aFirstUserOnMinioGetsToAReleaseByPastingWhatTheRefusalPrints() throws IOException, BadEvidenceException {
        upload(minio, FaultyProxy.Rule.PASS);
        put(Site.archive(2), Row.all(2).subList(1, Row.all(2).size()));

        JobStatus refused = site.verifyAs(job("", ""));
        assertThat(verdicts(refused)).containsExactly(REFUSED, REFUSED, MISMATCH);
        assertThat(code(refused, 0)).isEqualTo(Code.COUNT_NEEDED);
        assertThat(watched.takeReads()).isNotEmpty();
        long downloads = proxy.downloads();

        String pasted = Files.readString(site.path("job.yaml"));
        for (Matcher line = LINE.matcher(Site.reason(refused, 0)); line.find(); ) {
            pasted = pasted.replace(line.group(1) + ":\n", line.group(1) + ":\n  " + line.group(2) + "\n");
        }

        assertThat(verdicts(site.verifyAs(pasted))).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        Reply.Outcome released = site.release(0, site.certificate(0));
        assertThat(released.refusal()).isNull();
        assertThat(released.deletable()).isNotEmpty();
        assertThat(watched.takeReads()).isEmpty();
        assertThat(proxy.downloads()).isEqualTo(downloads);
        var terms = Certificate.parse(site.shardState(0).statement()).terms();
        assertThat(terms.path("source").path("assume")).hasToString("[\"complete-listing\"]");
        assertThat(terms.path("archive").path("assume")).hasToString("[\"visible-expiry\",\"separate-copy\"]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noArchiveIsReleasedUntilItsLifetimesAreAssumedToShow(boolean onSeaweedFs) throws IOException {
        upload(onSeaweedFs ? seaweedFs : minio, FaultyProxy.Rule.PASS);
        assertThat(verdicts(site.verifyAs(job(counts(0), "assume: separate-copy"))))
                .containsOnly(VERIFIED);
        String early = site.certificate(0);
        assertThat(site.check(0, early).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(site.release(0, early).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        watched.takeReads();

        assertThat(verdicts(site.verifyAs(job(counts(0), "assume: [separate-copy, visible-expiry]"))))
                .containsOnly(VERIFIED);

        assertThat(watched.takeReads()).isEmpty();
        assertThat(site.release(0, early).code()).as("it states too little").isEqualTo(Code.CERTIFICATE_VOID);
        assertThat(site.release(0, site.certificate(0)).refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCountShowsTheRowsOfAFolderThatMinioHides(boolean nameless) throws IOException {
        upload(minio, nameless ? NAMELESS : FaultyProxy.Rule.PASS);
        put(Site.source(0) + "/hidden.parquet", List.of(Row.of(0, 99)));
        put(Site.source(0), Row.all(0));

        assertOnlyACountShowsTheHiddenRow();
    }

    @Test
    void andOfAFolderThatIsNamedLikeSeaweedFsVersions() throws IOException {
        upload(seaweedFs, FaultyProxy.Rule.PASS);
        put("source/shard=0/a.versions/hidden.parquet", List.of(Row.of(0, 99)));

        assertOnlyACountShowsTheHiddenRow();
    }

    @Test
    void andOfAFileBehindDeletedKeysOnASeaweedFsThatIsNotRecognised() throws IOException {
        upload(seaweedFs, NAMELESS);
        admin.enableVersioning(bucket);
        for (int number = 0; number < 1010; number++) {
            direct.delete(bucket + "source/shard=0/z/m" + number);
        }
        put("source/shard=0/z/z.parquet", List.of(Row.of(0, 99)));

        assertOnlyACountShowsTheHiddenRow();
    }

    /** No reader of the archive sees that file either, and the source's rows are all in listed ones. */
    @Test
    void anArchiveFileThatMinioHidesVoidsTheVerdictWhenItSurfaces() throws IOException {
        upload(minio, FaultyProxy.Rule.PASS);
        String cover = "archive/workspace=0/2024-01";
        put(cover + "/hidden.parquet", Row.all(0));
        put(cover, Row.all(0));
        put(Site.archive(0), List.of());
        assertThat(verdicts(site.verifyAs(job(counts(0), "assume: [visible-expiry, separate-copy]"))))
                .containsOnly(VERIFIED);
        String certificate = site.certificate(0);

        direct.delete(bucket + cover);

        assertThat(site.release(0, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceFileThatSeaweedFsGoesOnListingVoidsItsShardOnceItIsDeleted(boolean nameless) throws IOException {
        upload(seaweedFs, nameless ? NAMELESS : FaultyProxy.Rule.PASS);
        site.verifyAs(job("assume: complete-listing", "assume: [visible-expiry, separate-copy]"));
        String certificate = site.certificate(0);
        admin.enableVersioning(bucket);

        direct.delete(bucket + Site.source(3));

        assertThat(verdicts(site.verify())).containsExactly(MISMATCH, VERIFIED, VERIFIED);
        assertThat(site.release(0, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @Test
    void theRulesThatSeaweedFsMayHaveHadHideNoneThatItShows() throws Exception {
        verifyAndCheckOn(seaweedFs);

        admin.configure(bucket, "lifecycle", RULES.formatted(""));

        assertTheKnownRuleCountsBesideTheDoubt();
    }

    @Test
    void anUnknownRuleHidesNoKnownOne() throws Exception {
        verifyAndCheckOn(minio);
        admin.configure(bucket, "lifecycle", RULES.formatted(""));

        proxy.apply((request, server) -> request.target().contains("?lifecycle")
                ? server.ask(request).withText(RULES.formatted("<Rule><Status>Enabled</Status><Shred/></Rule>"))
                : server.ask(request));

        assertTheKnownRuleCountsBesideTheDoubt();
    }

    @Test
    void theChecksumFilesOfAnExportAreExaminedSideBySide() throws IOException {
        CountDownLatch asked = new CountDownLatch(3);
        AtomicBoolean waitedAlone = new AtomicBoolean();
        upload(minio, (request, server) -> {
            if (request.isDownload() && request.target().contains(".crc")) {
                asked.countDown();
                if (!Uninterruptibles.awaitUninterruptibly(asked, Duration.ofSeconds(10))) {
                    waitedAlone.set(true);
                }
            }
            return server.ask(request);
        });
        for (String name : List.of(".a.crc", ".b.crc", ".c.crc")) {
            direct.write(
                    bucket + "source/shard=0/" + name, MemorySegment.ofArray(new byte[12]), Store.Durability.SYNCED);
        }

        assertThat(verdicts(site.verifyAs(job(counts(0), "assume: separate-copy"))))
                .containsOnly(VERIFIED);
        assertThat(asked.getCount()).isZero();
        assertThat(waitedAlone).isFalse();
    }

    private void verifyAndCheckOn(S3Server server) throws IOException {
        upload(server, FaultyProxy.Rule.PASS);
        // The watched store would answer for the bucket's rules itself.
        service.close();
        service = LocalService.open(site.path("state"), proxied, 2);
        site.use(service);
        site.verifyAs(job(counts(0), "assume: [visible-expiry, separate-copy]"));
        assertThat(site.check(1, null).code()).isNull();
        assertThat(site.check(2, null).code()).isNull();
    }

    private void assertTheKnownRuleCountsBesideTheDoubt() throws InterruptedException {
        assertThat(site.fetch(1).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(site.check(2, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        JobStatus audit = new Auditor(site).audit(null);
        assertThat(Auditor.findings(audit)).containsExactly("1 archive-expires", "2 VERIFIED");
        assertThat(audit.warnings()).anyMatch(warning -> warning.contains("lifecycle rule"));
    }

    private void assertOnlyACountShowsTheHiddenRow() throws IOException {
        assertThat(code(site.verifyAs(job("", "assume: separate-copy")), 0)).isEqualTo(Code.COUNT_NEEDED);

        JobStatus counted = site.verifyAs(job(counts(1), "assume: separate-copy"));

        assertThat(verdicts(counted)).containsExactly(REFUSED, VERIFIED, VERIFIED);
        assertThat(code(counted, 0)).isEqualTo(Code.ROW_COUNT);
    }

    /** Copies the site's files to a new bucket, and has a service reach that through a proxy. */
    private void upload(S3Server server, FaultyProxy.Rule rule) throws IOException {
        proxy = new FaultyProxy(server.environment());
        proxy.apply(rule);
        admin = new BucketAdmin(server);
        bucket = admin.create();
        direct = Stores.open(server.environment());
        proxied = Stores.open(proxy.environment());
        watched = new WatchedStore(proxied);
        service = LocalService.open(site.path("state"), watched, 2);
        site.use(service);
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            put(Site.source(workspace), Row.all(workspace));
            put(Site.archive(workspace), Row.all(workspace));
        }
    }

    private void put(String key, List<Row> rows) throws IOException {
        direct.write(bucket + key, MemorySegment.ofArray(Row.file(rows).bytes()), Store.Durability.SYNCED);
    }

    /** Writes the true counts, with some more rows in shard 0, and returns the line that names them. */
    private String counts(int more) throws IOException {
        int rows = 2 * Row.all(0).size();
        site.write("counts.csv", "shard,rows\n0,%d\n1,%d\n2,%d\n".formatted(rows + more, rows, rows));
        return "rows: counts.csv";
    }

    private String job(String ofSource, String ofArchive) {
        String job = Site.JOB.replace("path: ", "path: " + bucket);
        for (var side : Map.of("source:\n", ofSource, "archive:\n", ofArchive).entrySet()) {
            job = job.replace(side.getKey(), side.getKey() + "  " + side.getValue() + "\n");
        }
        return job;
    }
}
