package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import javax.net.ServerSocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.Connection;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.common.Refusal;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.ShownRisks;
import shardproof.control.tasks.ManifestInspector;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Pages;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.s3.AsAmazon;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.ServedObject;

/** What can take an archive away although every listing stays the same: its encryption key, and replication from its source. */
class KeysAndReplicasTest {
    private static final String SILENT_SOURCE = "silent-source:s3://src/export/";
    private static final String KEY = "x-amz-server-side-encryption-aws-kms-key-id";
    private static final int RARE = 1301;
    private static final String MARKERS = "<DeleteMarkerReplication><Status>%s</Status></DeleteMarkerReplication>";
    private static final Answer NO_RULES = Answer.error(404, "ReplicationConfigurationNotFoundError");

    private final Map<String, Bucket> buckets = new ConcurrentHashMap<>();
    private final Set<String> disabledKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> undecryptable = ConcurrentHashMap.newKeySet();
    private final Queue<LoopbackS3.Request> requests = new ConcurrentLinkedQueue<>();
    private volatile Answer rulesOfSource = NO_RULES;
    private volatile @Nullable Answer lifecycle;
    private volatile boolean sourceRejectsKeys;
    private volatile @Nullable Answer failureOfSource;

    @TempDir
    private Path folder;

    private LoopbackS3 server;
    private LocalService service;

    @BeforeEach
    void start() throws IOException {
        server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, this::answer);
        service = LocalService.open(folder.resolve("state"), Stores.open(server.environment("http://127.0.0.1")), 2);
    }

    /** Only there does the question about expiry not ask about each file. */
    private void onAmazon() throws IOException {
        service.close();
        service = LocalService.open(folder.resolve("amazon"), AsAmazon.open(server.environment("http://127.0.0.1")), 2);
    }

    @AfterEach
    void stop() throws IOException {
        service.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"common", "rare"})
    void onAmazonEachKeyIsTriedOnceAndOneThatFailsStopsTheGate(String disabled) throws IOException {
        onAmazon();
        for (int id = 0; id < 20; id++) {
            put("src/export/" + id, row(id));
            put("arc/rows/" + id, row(id).withHeader(KEY, id == 13 ? "rare" : "common"));
        }
        Job job = verify("notes", "src/export/", "arc/rows/");

        disabledKeys.add(disabled);
        Refusal refusal = requireNonNull(check(job));
        assertThat(refusal.code()).isEqualTo(Code.FILE_UNREADABLE);
        assertThat(refusal.reason()).contains("the key " + disabled);

        disabledKeys.clear();
        requests.clear();
        assertThat(check(job)).isNull();
        assertThat(requests)
                .filteredOn(request ->
                        request.method().equals("GET") && request.key().startsWith("rows/"))
                .hasSize(2);
    }

    /** MinIO seals each object with the master key of its day, and calls them all AES256. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 19})
    void elsewhereNoFileVouchesForAnother(int lost) throws IOException {
        for (int id = 0; id < 20; id++) {
            put("src/export/" + id, row(id));
            put("arc/rows/" + id, row(id).withHeader("x-amz-server-side-encryption", "AES256"));
        }
        Job job = verify("notes", "src/export/", "arc/rows/");
        assertThat(check(job)).isNull();

        undecryptable.add("rows/" + lost + ".parquet");

        assertThat(check(job)).extracting(Refusal::code).isEqualTo(Code.FILE_UNREADABLE);
    }

    @Test
    void aReplicaFarDownTheListingIsFoundOnAStoreThatShowsNoRules() throws IOException {
        for (int id = 10; id < 50; id++) {
            put("src/export/" + id, row(id));
            put("arc/export/" + id, id == 49 ? replica(id) : row(id));
        }
        rulesOfSource = Answer.error(501, "NotImplemented");

        assertRefused(verify("notes", "src/export/", "arc/export/"), "holds replicas");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void onAmazonTheScanHasRecordedEvenARareKey(boolean live, boolean inherited) throws IOException {
        onAmazon();
        putMany("arc/rows/", "common");
        Job job = verify("notes", "src/export/", "arc/rows/", ", live: " + live);
        if (inherited) {
            bucket("arc").objects().remove("rows/1007.parquet");
            put("arc/rows/1007-again", row(1007).withHeader(KEY, "common"));
            requests.clear();
            verify("notes", "src/export/", "arc/rows/", ", live: " + live);
            assertThat(requestsFor("GET", "rows/" + RARE)).isEmpty();
        }

        requests.clear();
        assertThat(certify(job)).isNull();
        assertThat(requestsFor("HEAD", "rows/")).hasSizeLessThan(10);
        disabledKeys.add("rare");
        assertThat(requireNonNull(certify(job)).reason()).contains("the key rare");
        assertStoppedBy(job, "rare");
    }

    /** The second archive is not kept for good, so the first must still hold its rows: in the same files, or in new ones. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theKeysOfAnotherJobsHomeAreTriedToo(boolean rewritten) throws IOException {
        onAmazon();
        putMany("arc/rows/", "common");
        assertThat(check(verify("owing", "src/export/", "arc/rows/"))).isNull();
        if (rewritten) {
            bucket("arc").objects().clear();
            putMany("arc/rows/new-", "common");
        }
        put("other/dump/1", row(1));
        put("lake/copy/1", row(1));
        Job job = verify("notes", "other/dump/", "lake/copy/", ", keptUntil: 2999-01-01");

        requests.clear();
        assertThat(certify(job)).isNull();
        assertThat(requestsFor("HEAD", "rows/")).hasSizeBetween(1, 9);
        assertThat(check(job)).isNull();
        disabledKeys.add("rare");
        assertThat(requireNonNull(check(job)).reason()).contains(rewritten ? "owing" : "the key rare");
    }

    /** The second job keeps its archive for a shorter time, or leaves out a column of its source. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatDestroysValuesAsksEachFileOfAnotherJobsHome(boolean uncompared) throws IOException {
        Job job = uncompared ? otherTable(", uncompared: [note]", "") : otherTable("", ", keptUntil: 2999-01-01");
        put("arc/rows/1200", row(1200).withHeader(KEY, "stray"));

        requests.clear();
        assertThat(check(job)).isNull();
        assertEachIsAskedOnce(400);
        assertStoppedBy(job, "stray");
    }

    @Test
    void soDoesOneOfATableThatIsKeptWhole() throws IOException {
        Job job = otherTable("", "");

        requests.clear();
        assertThat(check(job)).isNull();
        assertEachIsAskedOnce(400);
    }

    /** The extra row may be the last copy of the one in the file with the dead key. */
    @ParameterizedTest
    @CsvSource({"none, MISMATCH", "stray, REFUSED"})
    void aListThatLetsARepairRemoveRowsAsksEachFileThereToo(String disabled, String verdict) throws IOException {
        onAmazon();
        putMany("arc/rows/", "common");
        Job owing = verify("owing", "src/export/", "arc/rows/");
        var _ = service.call(new Request.Check(owing, List.of(new Request.Claim(0, null, null)), true));
        put("arc/rows/1200", row(1200).withHeader(KEY, "stray"));
        disabledKeys.add(disabled);
        put("other/dump/1", row(1));
        put("lake/copy/1", ServedObject.of(new TestFile(TestColumn.longs("id", 1L, 1200L)).bytes()));

        verify("notes", "other/dump/", "lake/copy/");

        JobStatus status = service.call(new Request.Status("notes", null, null, false));
        assertThat(status.shards().getFirst().verdict()).hasToString(verdict);
    }

    /** The manual advises a verify just before a repair, since a list may have been made while the other copy was sound. */
    @Test
    void soDoesTheReviewOfAStandingList() throws IOException {
        aListThatLetsARepairRemoveRowsAsksEachFileThereToo("none", "MISMATCH");
        disabledKeys.add("stray");

        verify("notes", "other/dump/", "lake/copy/");

        JobStatus status = service.call(new Request.Status("notes", null, null, false));
        assertThat(status.shards().getFirst().verdict()).hasToString("REFUSED");
    }

    /** The second archive may be a copy of the first one's file, and then the only one for two equal rows. */
    @Test
    void aGateOfEqualRowsAsksEachFileOfTheirOtherHome() throws IOException {
        onAmazon();
        putMany("arc/rows/", "common");
        assertThat(check(verifyRepeating("owing", "src/export/", 400, "arc/rows/")))
                .isNull();
        put("other/dump/1", row(1200));
        put("lake/copy/1", row(1200));
        Job job = verifyRepeating("notes", "other/dump/", 1, "lake/copy/");
        put("arc/rows/1200", row(1200).withHeader(KEY, "stray"));
        requests.clear();
        assertThat(certify(job)).isNull();
        assertThat(requestsFor("HEAD", "rows/")).hasSizeLessThan(10);
        assertThat(check(job)).isNull();

        disabledKeys.add("stray");

        assertThat(check(job)).extracting(Refusal::code).isEqualTo(Code.UNACCOUNTED);
    }

    /** A migration's release moves the obligation, so later gates rely on the new archive's files. */
    @Test
    void anObligationMovesOnlyToFilesThatAreEachAsked() throws IOException {
        Job later = otherTable(", uncompared: [note]", "");
        putMany("cold/rows/", "common");
        var release = new Request.Check(
                verify("migration", "arc/rows/", "cold/rows/"), List.of(new Request.Claim(0, null, null)), true);
        put("cold/rows/1200", row(1200).withHeader(KEY, "stray"));
        disabledKeys.add("stray");
        assertThat(service.call(release).outcomes().getFirst().refusal()).contains("cold/rows/1200");

        disabledKeys.clear();
        verify("migration", "arc/rows/", "cold/rows/");
        assertThat(service.call(release).outcomes().getFirst().refusal()).isNull();
        bucket("arc").objects().clear();

        assertThat(check(later)).isNull();
        disabledKeys.add("stray");
        assertThat(requireNonNull(check(later)).reason()).contains("cold/rows/1200", "KMS.DisabledException");
    }

    /** So a worker that lives for minutes can finish each task. A date that one task has found outlasts the next. */
    @Test
    @Tag("slow")
    void aTaskHandsOnItsLaterPagesAfterTenThousandRequests() throws Exception {
        int files = 12_500;
        onAmazon();
        ServedObject file = row(1).withHeader(KEY, "common");
        for (int id = 0; id < files; id++) {
            put("arc/rows/" + (1_000_000 + id), file);
        }
        put(
                "src/export/all",
                ServedObject.of(new TestFile(TestColumn.longs(
                                "id", Collections.nCopies(files, 1L).toArray()))
                        .bytes()));
        Job job = verifyRepeating("notes", "src/export/", files, "arc/rows/");
        assertThat(check(job)).isNull();
        String last = "rows/" + (1_000_000 + files - 1);
        put("arc/" + last, file.withHeader("x-amz-expiration", "expiry-date=\"01 Jan 2100 00:00:00 GMT\""));

        requests.clear();
        assertRefused(job, last);
        assertEachIsAskedOnce(files);
        assertThat(requests.stream().filter(request -> request.query().containsKey("lifecycle")))
                .as("each task reads the rules")
                .hasSize(2);

        put("arc/rows/1000007", file.withHeader("x-amz-expiration", "expiry-date=\"01 Jan 2099 00:00:00 GMT\""));
        assertRefused(job, "rows/1000007");

        // To an audit, a date that cannot be read is only a warning. It must not hide the last file's.
        put("arc/rows/1000007", file.withHeader("x-amz-expiration", "soon"));
        assertThat(Auditor.findings(audit("notes"))).containsExactly("0 archive-expires");
    }

    /** The source's only file has an owed id for its name. */
    @Test
    void aLastCopyInAFileNameIsKeptFromADeadKey() throws IOException {
        Job job = otherTable("", "");
        put("other/dump/1200", requireNonNull(bucket("other").objects().remove("dump/1.parquet")));
        verify("notes", "number", "other/dump/", "", "lake/copy/", "");
        checkState(check(job) == null);
        put("arc/rows/1200", row(1200).withHeader(KEY, "stray"));
        disabledKeys.add("stray");

        assertThat(check(job)).isNotNull();
    }

    /** Verifies a job with other columns, after one of 400 files has passed its gate. */
    private Job otherTable(String ofSource, String ofArchive) throws IOException {
        onAmazon();
        putMany("arc/rows/", "common");
        assertThat(check(verify("owing", "src/export/", "arc/rows/"))).isNull();
        ServedObject file = ServedObject.of(new TestFile(TestColumn.longs("number", 1L)).bytes());
        put("other/dump/1", file);
        put("lake/copy/1", file);
        return verify("notes", "number", "other/dump/", ofSource, "lake/copy/", ofArchive);
    }

    /** A rule was lengthened or removed a moment ago, and one file in the middle still answers by the old one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onAmazonAnAnnouncedDateCountsWhateverTheRulesSay(boolean removed) throws IOException {
        Job job = verifyUnderAHarmlessRule();
        lifecycle = removed ? null : lifecycle;
        requests.clear();
        assertThat(check(job)).isNull();
        assertEachIsAskedOnce(400);

        announceExpiry(1200, 2100);

        assertRefused(job, "rows/1200");
    }

    /** The first file of the page is a witness, and its own date would do. */
    @Test
    void aWitnessThatContradictsTheRulesHasEachFileAskedForACertificateToo() throws IOException {
        Job job = verifyUnderAHarmlessRule();
        announceExpiry(1000, 2121);
        announceExpiry(1200, 2100);

        requests.clear();
        assertThat(requireNonNull(certify(job)).reason()).contains("rows/1200");
        assertEachIsAskedOnce(400);
    }

    @ParameterizedTest
    @CsvSource({"2100, archive-expires", "2120, VERIFIED"})
    void anAuditHeedsTheDateThatItsReadOfAFileAnnounces(int year, String finding) throws Exception {
        Job job = verifyUnderAHarmlessRule();
        var _ = service.call(new Request.Check(job, List.of(new Request.Claim(0, null, null)), true));
        announceExpiry(1200, year);

        requests.clear();
        assertThat(Auditor.findings(audit("notes"))).containsExactly("0 " + finding);
        assertThat(requestsFor("HEAD", "rows/")).hasSizeLessThan(finding.equals("VERIFIED") ? 10 : 410);
    }

    /** Every file expires in 2126, and is needed until 2120. */
    private Job verifyUnderAHarmlessRule() throws IOException {
        onAmazon();
        lifecycle = Answer.text(
                200,
                "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>36500</Days></Expiration></Rule></LifecycleConfiguration>");
        putMany("arc/rows/", "common");
        return verify("notes", "src/export/", "arc/rows/", ", keptUntil: 2120-01-01");
    }

    private void announceExpiry(int id, int year) throws IOException {
        put(
                "arc/rows/" + id,
                row(id).withHeader(KEY, "common")
                        .withHeader("x-amz-expiration", "expiry-date=\"01 Jan " + year + " 00:00:00 GMT\""));
    }

    /** Each of these files ends a page, so they are as many pages as a live archive of 25,000 files has. */
    @Test
    void manyPagesAreSharedAmongTasksAndANewKeyIsFoundInTheLast() throws IOException {
        onAmazon();
        FileEntry after = FileEntry.unread(new StoredFile("s3://arc/z", 1, "v", false));
        List<Long> ids = LongStream.iterate(100_000, id -> id + 1)
                .filter(id -> Pages.cut(List.of(
                                        FileEntry.unread(
                                                new StoredFile("s3://arc/rows/" + id + ".parquet", 1, "v", false)),
                                        after))
                                .size()
                        == 2)
                .limit(48)
                .boxed()
                .toList();
        for (long id : ids) {
            put("arc/rows/" + id, row(id).withHeader(KEY, "common"));
        }
        put("src/export/all", ServedObject.of(new TestFile(TestColumn.longs("id", ids.toArray())).bytes()));
        Job job = verify("notes", "src/export/", "arc/rows/", ", live: true");
        put("arc/rows/" + ids.getLast(), row(ids.getLast()).withHeader(KEY, "stray"));

        requests.clear();
        assertThat(check(job)).isNull();
        assertThat(requests)
                .as("each task reads the rules")
                .filteredOn(request -> request.query().containsKey("lifecycle"))
                .hasSize(3);
        assertEachIsAskedOnce(48);
        assertStoppedBy(job, "stray");
        assertThat(ManifestInspector.parts(Integer.MAX_VALUE))
                .as("the most tasks that the leader holds")
                .isEqualTo(64);
    }

    /** Every file expires on 2126-12-08, and one that a second rule covers a day sooner. */
    @ParameterizedTest
    @CsvSource({"2126-12-08, none, ", "2126-12-09, none, 2126-12-08", "2126-12-08, rows/1200, 1200"})
    void onAmazonOnlyARuleThatActsBeforeKeptUntilCostsRequests(String keptUntil, String sooner, @Nullable String reason)
            throws IOException {
        onAmazon();
        String rule =
                "<Rule><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter><Expiration><Days>%d</Days></Expiration></Rule>";
        lifecycle = Answer.text(
                200,
                "<LifecycleConfiguration>" + rule.formatted("rows/", 36_500) + rule.formatted(sooner, 36_499)
                        + "</LifecycleConfiguration>");
        putMany("arc/rows/", "common");
        Job job = verify("notes", "src/export/", "arc/rows/", ", keptUntil: " + keptUntil);

        assertRefused(job, reason);
        if (reason == null) {
            requests.clear();
            assertThat(certify(job)).isNull();
            assertThat(requestsFor("HEAD", "rows/")).hasSizeLessThan(10);
        }
    }

    /** UpdateObjectEncryption leaves the ETag and the time as they were. */
    @Test
    void filesThatAreEncryptedAnewAreAllAskedAndNothingIsVoided() throws Exception {
        onAmazon();
        putMany("arc/rows/", "common");
        Job job = verify("notes", "src/export/", "arc/rows/");
        putMany("arc/rows/", "new");
        put("arc/rows/1200", row(1200).withHeader(KEY, "stray"));

        disabledKeys.add("common");
        assertThat(check(job)).isNull();
        assertStoppedBy(job, "stray");
        assertThat(Auditor.findings(audit("notes"))).containsExactly("0 VERIFIED");
        assertThat(check(job)).isNull();
    }

    @Test
    void onAmazonOneFileThatIsEncryptedAnewIsFound() throws IOException {
        onAmazon();
        putMany("arc/rows/", "common");
        Job job = verify("notes", "src/export/", "arc/rows/");
        put("arc/rows/1200", row(1200).withHeader(KEY, "stray"));
        requests.clear();
        assertThat(check(job)).isNull();
        assertThat(requestsFor("HEAD", "rows/")).hasSizeBetween(400, 409);

        assertStoppedBy(job, "stray");
    }

    @Test
    @KnownBug("a lost manifest is rebuilt with today's keys, which voids its certificate")
    void aWipeAfterNewEncryptionVoidsNothing() throws IOException {
        put("src/export/1", row(1));
        put("arc/rows/1", row(1).withHeader(KEY, "old"));
        verify("notes", "src/export/", "arc/rows/");
        String certified = manifest();
        checkState(manifestAfterAWipe().equals(certified));

        put("arc/rows/1", row(1).withHeader(KEY, "new"));
        assertThat(manifestAfterAWipe()).isEqualTo(certified);
    }

    private String manifestAfterAWipe() throws IOException {
        service.close();
        MoreFiles.deleteRecursively(folder.resolve("state/work"));
        service = LocalService.open(folder.resolve("state"), Stores.open(server.environment("http://127.0.0.1")), 2);
        checkState(check(verify("notes", "src/export/", "arc/rows/")) == null);
        return manifest();
    }

    private String manifest() {
        JobStatus status = service.call(new Request.Status("notes", null, null, false));
        return requireNonNull(status.shards().getFirst().manifest());
    }

    @Test
    void aTablesLogHasAKeyOfItsOwn() throws IOException {
        onAmazon();
        put("src/export/1", row(1));
        put("arc/rows/1", row(1).withHeader(KEY, "common"));
        String log = """
                {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
                {"metaData":{"id":"a","format":{"provider":"parquet","options":{}},"partitionColumns":[],"configuration":{},\
                "schemaString":"{\\"type\\":\\"struct\\",\\"fields\\":[{\\"name\\":\\"id\\",\\"type\\":\\"long\\",\\"nullable\\":true,\\"metadata\\":{}}]}"}}
                {"add":{"path":"1.parquet","partitionValues":{},"size":%d,"modificationTime":1,"dataChange":true}}
                """.formatted(row(1).size());
        bucket("arc")
                .objects()
                .put(
                        "rows/_delta_log/00000000000000000000.json",
                        ServedObject.of(log.getBytes(UTF_8)).withHeader(KEY, "log"));
        Job job = verify("notes", "src/export/", "arc/rows/", ", format: delta");
        assertThat(check(job)).isNull();

        disabledKeys.add("log");
        assertThatThrownBy(() -> check(job)).hasMessageContaining("KMS.DisabledException");
    }

    @Test
    void anAuditWarnsOfReplicatedDeletions() throws Exception {
        put("src/export/1", row(1));
        put("arc/export/1", replica(1));
        assertRefused(verify("notes", "src/export/", "arc/export/"), null);
        rulesOfSource = rule("Enabled", "<Filter/>" + MARKERS.formatted("Enabled"), "arc");

        assertThat(audit("notes").warnings()).singleElement().asString().contains("replicates deletions");
    }

    @Test
    void anAuditFindsAnExpiringFileAlthoughTheKeysOfTheSourceAreRevoked() throws Exception {
        put("src/export/1", row(1));
        put("arc/export/1", row(1));
        Job job = verify("notes", "src/export/", "arc/export/");
        var _ = service.call(new Request.Check(job, List.of(new Request.Claim(0, null, null)), true));
        sourceRejectsKeys = true;
        assertThat(Auditor.findings(audit("notes"))).containsExactly("0 VERIFIED");

        put("arc/export/1", row(1).withHeader("x-amz-expiration", "expiry-date=\"Fri, 01 Jan 2100 00:00:00 GMT\""));

        assertThat(audit("notes").shards().getFirst().code()).isEqualTo(Code.ARCHIVE_EXPIRES);
    }

    @Test
    void anArchiveThatHasMovedToAColdTierPassesWhileItsKeyWorks() throws IOException {
        put("src/export/1", row(1));
        ServedObject encrypted = row(1).withHeader(KEY, "common");
        put("arc/rows/1", encrypted);
        Job job = verify("notes", "src/export/", "arc/rows/");
        put("arc/rows/1", encrypted.withHeader("x-amz-storage-class", "DEEP_ARCHIVE"));

        disabledKeys.add("common");
        assertThat(check(job)).extracting(Refusal::code).isEqualTo(Code.FILE_UNREADABLE);
        disabledKeys.clear();
        assertThat(check(job)).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "Enabled, <Filter/>, Enabled, arc, true",
        "Enabled, <Prefix>exp</Prefix>, , arc, true",
        "Enabled, <Filter><Prefix>export/1</Prefix></Filter>, Enabled, arc, true",
        "Enabled, <Filter/><DeleteReplication><Status>Enabled</Status></DeleteReplication>, Disabled, arc, true",
        "Enabled, <Filter/>, Disabled, arc, false",
        "Disabled, <Filter/>, Enabled, arc, false",
        "Enabled, <Filter><And><Prefix>logs/</Prefix></And></Filter>, Enabled, arc, false",
        "Enabled, <Filter/>, Enabled, other-arc, false"
    })
    void aReplicaPassesOnlyIfNoRuleCarriesDeletionsToIt(
            String status, String filter, @Nullable String markers, String destination, boolean refused)
            throws IOException {
        put("src/export/1", row(1));
        put("arc/export/1", replica(1));
        Job job = verify("notes", "src/export/", "arc/export/");
        rulesOfSource = rule(status, filter + (markers == null ? "" : MARKERS.formatted(markers)), destination);

        assertRefused(job, refused ? "replicates deletions" : null);
    }

    @ParameterizedTest
    @CsvSource({
        "403, AccessDenied, false, s3:GetReplicationConfiguration",
        "501, NotImplemented, true, holds replicas",
        "501, NotImplemented, false,",
        "404, ReplicationConfigurationNotFoundError, true,"
    })
    void aStoreThatShowsNoRules(int status, String code, boolean isReplica, @Nullable String reason)
            throws IOException {
        put("src/export/1", row(1));
        put("arc/export/1", isReplica ? replica(1) : row(1));
        rulesOfSource = Answer.error(status, code);

        assertRefused(verify("notes", "src/export/", "arc/export/"), reason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"arc/rows/", "arc/"})
    void anArchiveUnderOtherNamesNeedsNoRightToTheRules(String archive) throws IOException {
        put("src/export/1", row(1));
        put("arc/rows/1", row(1));
        rulesOfSource = Answer.error(403, "AccessDenied");

        assertRefused(verify("notes", "src/export/", archive), null);
    }

    /** One job's source is replicated to the other's archive. Whichever comes second is stopped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicationBetweenTwoJobsStopsTheSecondGate(boolean sourceFirst) throws IOException {
        put("src/export/1", row(1));
        put("lake/rows/1", row(1));
        put("other/dump/1", row(1));
        put("arc/export/1", replica(1));
        Job ofSource = verify("source", "src/export/", "lake/rows/");
        Job ofReplica = verify("replica", "other/dump/", "arc/export/");
        rulesOfSource = rule("Enabled", "<Filter/>" + MARKERS.formatted("Enabled"), "arc");

        assertRefused(sourceFirst ? ofSource : ofReplica, null);
        assertRefused(sourceFirst ? ofReplica : ofSource, "replicates deletions");

        rulesOfSource = NO_RULES;
        assertRefused(sourceFirst ? ofReplica : ofSource, null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsAGateWhoseOwnArchiveHasTheReplicasPathInAnotherStore(boolean isReplica) throws IOException {
        var west = new Bucket();
        west.objects().put("export/1.parquet", row(1));
        try (var second = new LoopbackS3(
                ServerSocketFactory.getDefault(),
                1,
                request -> request.query().containsKey("replication") ? NO_RULES : west.answer(request))) {
            Map<String, String> environment = new HashMap<>(server.environment("http://127.0.0.1"));
            String endpoint = environment.remove("AWS_ENDPOINT_URL");
            String profile =
                    "[%s]\nregion=us-east-1\nendpoint_url=%s\naws_access_key_id=id\naws_secret_access_key=secret\n";
            Path config = Files.writeString(
                    folder.resolve("aws"),
                    profile.formatted("default", endpoint)
                            + profile.formatted("profile west", "http://127.0.0.1:" + second.port()));
            environment.put("AWS_CONFIG_FILE", config.toString());
            service.close();
            service = LocalService.open(folder.resolve("two stores"), Stores.open(environment), 2);
            put("src/export/1", row(1));
            put("other/dump/1", row(1));
            put("arc/export/1", isReplica ? replica(1) : row(1));
            assertRefused(verify("replica", "other/dump/", "arc/export/"), null);
            rulesOfSource = Answer.error(501, "NotImplemented");

            assertRefused(
                    verify("source", "src/export/", "arc/export/", ", profile: west"),
                    isReplica ? "holds replicas" : null);
        }
    }

    /** One worker's listing has shown it empty, perhaps in an older copy, and its list may still be used. */
    @ParameterizedTest
    @CsvSource({"410, Gone", "403, AccessDenied", "403, InvalidAccessKeyId"})
    void soDoesASourceThatWasListedAsEmptyAndHasFilesOrDoesNotAnswer(int status, String code) throws IOException {
        put("src/export/1", row(1));
        put("lake/rows/1", row(1));
        put("other/dump/1", row(1));
        put("arc/export/1", replica(1));
        Job ofSource = verify("source", "src/export/", "lake/rows/");
        assertThat(service.call(new Request.Check(ofSource, List.of(new Request.Claim(0, null, null)), true))
                        .outcomes()
                        .getFirst()
                        .refusal())
                .isNull();
        bucket("src").objects().clear();
        verify("source", "src/export/", "lake/rows/");
        Job ofReplica = verify("replica", "other/dump/", "arc/export/");
        rulesOfSource = rule("Enabled", "<Filter/>" + MARKERS.formatted("Enabled"), "arc");
        assertRefused(ofReplica, null);

        put("src/export/1", row(1));
        assertRefused(ofReplica, "replicates deletions");

        put("arc/export/1", row(1));
        failureOfSource = Answer.error(status, code);
        assertRefused(ofReplica, "s3://src/export/ does not answer");

        var waiving = new Request.Check(ofReplica, List.of(new Request.Claim(0, null, null)), false);
        assertThat(ShownRisks.waive(service::call, waiving, "shut down").waivers())
                .hasSize(1);
        assertRefused(ofReplica, null);
        failureOfSource = null;
        assertRefused(ofReplica, "replicates deletions");
    }

    @Test
    void aSourceThatWasShutDownBeforeAnyListingShowedItEmptyCanBeWaivedToo() throws IOException {
        put("src/export/1", row(1));
        put("lake/rows/1", row(1));
        put("other/dump/1", row(1));
        put("arc/export/1", row(1));
        assertRefused(verify("source", "src/export/", "lake/rows/"), null);
        Job later = verify("later", "other/dump/", "arc/export/");
        failureOfSource = Answer.error(403, "InvalidAccessKeyId");

        assertRefused(later, "s3://src/export/ does not answer");

        var waiving = new Request.Check(later, List.of(new Request.Claim(0, null, null)), false);
        for (Request.Check other :
                List.of(waiving.withWaiver("another table"), waiving.withWaiver("another table", "last-copy:source"))) {
            var checked = service.call(other);
            assertThat(checked.outcomes().getFirst().refusal())
                    .contains(SILENT_SOURCE)
                    .doesNotContain("--waive");
            assertThat(checked.waivers()).isEmpty();
        }
        assertThat(ShownRisks.waive(service::call, waiving, "shut down").waivers())
                .hasSize(1);
        assertRefused(later, null);
    }

    @Test
    void rowsThatAWaiverNamesForASilentSourceStillHaveALastCopy() throws IOException {
        for (int id = 1; id <= 2; id++) {
            put("src/export/" + id, row(id));
            put("lake/rows/" + id, row(id));
            checkState(check(verify("source", "src/export/", "lake/rows/")) == null);
        }
        put("other/dump/7", row(7));
        put("arc/export/7", row(7));
        Job later = verify("later", "other/dump/", "arc/export/", ", keptUntil: 2120-01-01");
        failureOfSource = Answer.error(403, "InvalidAccessKeyId");
        bucket("lake").objects().remove("rows/2.parquet");
        var waiving = new Request.Check(later, List.of(new Request.Claim(0, null, null)), false);
        String[] silent = ShownRisks.in(service.call(waiving));
        String[] both = ShownRisks.in(service.call(waiving.withWaiver("shut down", silent)));
        Map<String, List<String>> givenUp = service.call(
                        waiving.withWaiver("shut down, and the second row may go", both))
                .waivers()
                .getFirst()
                .act()
                .obligationsByRisk();
        assertThat(givenUp.get(SILENT_SOURCE)).hasSize(2);
        assertThat(givenUp.get("last-copy:source")).hasSize(1);
        assertThat(check(later)).isNull();

        bucket("lake").objects().remove("rows/1.parquet");

        assertThat(check(later)).isNotNull();
    }

    private Answer answer(LoopbackS3.Request request) {
        requests.add(request);
        Answer rules = lifecycle;
        if (rules != null && request.query().containsKey("lifecycle")) {
            return rules;
        }
        if (sourceRejectsKeys && request.bucket().equals("src")) {
            return Answer.error(403, "InvalidAccessKeyId");
        }
        Answer failure = failureOfSource;
        if (failure != null && request.bucket().equals("src")) {
            return failure;
        }
        if (request.query().containsKey("replication")) {
            return request.bucket().equals("src") ? rulesOfSource : NO_RULES;
        }
        Bucket bucket = bucket(request.bucket());
        ServedObject object = bucket.objects().get(request.key());
        boolean reads = request.method().equals("GET");
        if (object != null && (reads || request.headers().containsKey("x-amz-checksum-mode"))) {
            if (reads && object.headers().containsKey("x-amz-storage-class")) {
                return Answer.error(403, "InvalidObjectState");
            }
            if (disabledKeys.contains(object.headers().getOrDefault(KEY, ""))
                    || undecryptable.contains(request.key())) {
                return Answer.error(400, "KMS.DisabledException");
            }
        }
        return bucket.answer(request);
    }

    private static Answer rule(String status, String settings, String destination) {
        return Answer.text(
                200,
                "<ReplicationConfiguration><Rule>" + settings + "<Status>" + status + "</Status><Destination><Bucket>"
                        + "arn:aws:s3:::" + destination + "</Bucket></Destination></Rule></ReplicationConfiguration>");
    }

    private static ServedObject row(long id) throws IOException {
        return ServedObject.of(new TestFile(TestColumn.longs("id", id)).bytes());
    }

    private static ServedObject replica(long id) throws IOException {
        return row(id).withHeader("x-amz-replication-status", "REPLICA");
    }

    private void put(String path, ServedObject object) {
        int slash = path.indexOf('/');
        bucket(path.substring(0, slash)).objects().put(path.substring(slash + 1) + ".parquet", object);
    }

    private Bucket bucket(String name) {
        return buckets.computeIfAbsent(name, _ -> new Bucket());
    }

    /** A source, and an archive in which one file in the middle has the key {@code rare}. */
    private void putMany(String archive, String key) throws IOException {
        for (int id = 1000; id < 1400; id++) {
            put(archive + id, row(id).withHeader(KEY, id == RARE ? "rare" : key));
        }
        put(
                "src/export/all",
                ServedObject.of(new TestFile(TestColumn.longs(
                                "id", LongStream.range(1000, 1400).boxed().toArray()))
                        .bytes()));
    }

    private List<LoopbackS3.Request> requestsFor(String method, String prefix) {
        return requests.stream()
                .filter(request ->
                        request.method().equals(method) && request.key().startsWith(prefix))
                .toList();
    }

    private void assertEachIsAskedOnce(int files) {
        assertThat(requestsFor("HEAD", "rows/"))
                .extracting(LoopbackS3.Request::key)
                .filteredOn(key -> key.endsWith(".parquet"))
                .doesNotHaveDuplicates()
                .hasSize(files);
    }

    private void assertStoppedBy(Job job, String key) {
        disabledKeys.add(key);
        assertThat(requireNonNull(check(job), "the gate has passed").reason()).contains("the key " + key);
        disabledKeys.remove(key);
    }

    private JobStatus audit(String name) throws IOException, InterruptedException {
        JobFile file = JobFile.load(folder.resolve(name + ".yaml"));
        return AuditRun.complete(
                        new Connection(service, () -> {}), file, null, false, new PrintWriter(Writer.nullWriter()))
                .ended()
                .status();
    }

    private Job verify(String name, String source, String archive) throws IOException {
        return verify(name, source, archive, "");
    }

    private Job verify(String name, String source, String archive, String settings) throws IOException {
        return verify(name, "id", source, "", archive, settings);
    }

    /** A job whose source is counted here has {@code unique: false}. */
    private Job verifyRepeating(String name, String source, int rows, String archive) throws IOException {
        return verify(name, "id", source, ", rows: " + rows, archive, "");
    }

    private Job verify(String name, String column, String source, String ofSource, String archive, String ofArchive)
            throws IOException {
        JobFile file = JobFile.load(Files.writeString(folder.resolve(name + ".yaml"), """
                name: %1$s
                columns: {%2$s: int}
                key: %2$s
                unique: %7$b
                shards: {count: 1, column: %2$s, rule: modulo}
                source: {path: 's3://%3$s', assume: [complete-listing]%4$s}
                archive: {path: 's3://%5$s', assume: [visible-expiry, separate-copy]%6$s}
                """.formatted(
                        name, column, source, ofSource, archive, ofArchive, !ofSource.contains("rows:"))));
        long run = service.call(new Request.Verify(file.job(), file.map(), List.of(0), false, false))
                .run();
        while (service.call(new Request.Status(name, null, null, true)).finishedRun() < run) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
        return file.job();
    }

    private @Nullable Refusal check(Job job) {
        return gate(job, false);
    }

    /** It permits no deletion, and so takes the recorded keys. */
    private @Nullable Refusal certify(Job job) {
        return gate(job, true);
    }

    private @Nullable Refusal gate(Job job, boolean certificateOnly) {
        var outcome = service.call(
                        new Request.Check(job, List.of(new Request.Claim(0, null, null)), false, certificateOnly))
                .outcomes()
                .getFirst();
        return outcome.refusal() == null ? null : new Refusal(requireNonNull(outcome.code()), outcome.refusal());
    }

    /** Takes some words of the reason, or null if the gate is to pass. */
    private void assertRefused(Job job, @Nullable String reason) {
        Refusal refusal = check(job);
        if (reason == null) {
            assertThat(refusal).isNull();
        } else {
            assertThat(refusal).extracting(Refusal::code).isEqualTo(Code.ARCHIVE_EXPIRES);
            assertThat(requireNonNull(refusal).reason()).contains(reason);
        }
    }
}
