package shardproof.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.await;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.ListingCommand;
import shardproof.log.local.LocalLog;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.rules.Decision;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.workstore.MemoryStore;
import tools.jackson.databind.JsonNode;

/**
 * Opens a state folder, a snapshot, an export and a certificate from each format of the ledger. Operators keep these
 * for years after the source is gone, so a failure here means that the code must learn to read them, and not that they
 * be made again. A new format gets its folder from one run with {@code -Dformats.make=true}.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, StoredFormatsTest.NEWEST})
public class StoredFormatsTest {
    public static final int NEWEST = 13;

    private static final String DOUBT = "a file did not answer";
    private static final String INPUT = "s3://example/";
    private static final Job.Source SOURCE = new Job.Source(INPUT + "source/shard={shard}/", "first", 6L);
    private static final Job JOB = new Job(
            "notes",
            List.of(
                    new Column("workspace", ColumnType.INT),
                    new Column("id", ColumnType.INT),
                    new Column("title", ColumnType.STRING),
                    new Column("body", ColumnType.STRING)),
            List.of("workspace", "id"),
            "workspace",
            null,
            Collections.nCopies(Site.SHARDS, SOURCE),
            INPUT + "archive/workspace={workspace}/",
            10);

    private final MemoryStore store = new MemoryStore();

    private final int format;
    private final Path kept;

    @TempDir
    Path state;

    StoredFormatsTest(int format) {
        this.format = format;
        kept = Path.of("src/test/resources/format-" + format);
    }

    @BeforeEach
    void copyTheStateAndWriteTheArchive() throws IOException {
        if (Boolean.getBoolean("formats.make") && !Files.exists(kept)) {
            make();
        }
        for (Path file : filesIn(kept.resolve("ledger"))) {
            Files.copy(file, Files.createDirectories(state.resolve("ledger")).resolve(file.getFileName()));
        }
        for (Path file : filesIn(kept.resolve("evidence"))) {
            store.objects.put(
                    LocalService.workFolder(state.toRealPath()) + "evidence/" + file.getFileName(),
                    Files.readAllBytes(file));
        }
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            put(
                    archive(workspace) + ".compacted",
                    workspace == 1 ? Row.altered(1) : Row.all(workspace).reversed());
        }
    }

    @Test
    void theLedgerGivesTheSameVerdictsAndDocuments() throws Exception {
        Api api = LocalService.read(state);

        JobStatus status = api.call(new Request.Status("notes", JOB, null, true));

        assertThat(verdicts(status)).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        assertThat(status.shards()).map(ShardStatus::released).containsExactly(true, true, null);
        assertThat(offenders(status, 2)).containsExactly("altered 2/2");
        assertThat(api.call(new Request.Documents("notes", 0)))
                .isEqualTo(new Reply.Signed(text("certificate.json"), text("receipt.json")));
    }

    @Test
    void theCertificateLeadsToItsReceiptAndItsFiles() throws Exception {
        String statement = Envelope.open(text("certificate.json"), text("public-key.pem"));
        Receipt receipt = Receipt.parse(Envelope.open(text("receipt.json"), text("public-key.pem")));
        Manifest manifest = new Manifest(
                Certificate.parse(statement).manifestSha256(),
                name -> Files.readAllBytes(kept.resolve("evidence").resolve(name)));
        List<FileEntry> files = new ArrayList<>();
        manifest.forEachSourceFile(files::add);
        manifest.forEachArchiveFile(files::add);

        assertThat(receipt.certificateSha256()).isEqualTo(Sha256.hex(statement.getBytes(UTF_8)));
        assertThat(files)
                .map(FileEntry::path)
                .hasSize(8)
                .startsWith(INPUT + source(0), INPUT + source(3), INPUT + archive(0));
    }

    @Test
    void theSnapshotHoldsWhatTheLogDoes() throws IOException {
        Ledger replayed = new Ledger();
        LocalLog.read(state.resolve("ledger"), replayed);
        Ledger restored = new Ledger();
        restored.restore(new ByteArrayInputStream(Files.readAllBytes(kept.resolve("snapshot.json"))));

        assertThat(restored.state("notes").shards())
                .isEqualTo(replayed.state("notes").shards());
        assertThat(restored.custodies()).isEqualTo(replayed.custodies());
        assertThat(restored.history("notes")).isEqualTo(replayed.history("notes"));
        assertThat(rosters(restored)).isEqualTo(rosters(replayed)).hasSize(format == 1 ? 0 : 2);
        for (Ledger ledger : List.of(replayed, restored)) {
            assertThat(ledger.state("notes").doubt()).isEqualTo(format == 1 ? null : DOUBT);
            assertThat(ledger.state("notes").custody().open())
                    .filteredOn(owed -> owed.kind() == Obligation.Kind.RELEASE)
                    .map(Obligation::shard)
                    .containsExactly(0, 1);
        }
    }

    @Test
    void everyVerdictOfAnEarlierReaderNeedsAReview() throws IOException {
        Ledger ledger = new Ledger();
        LocalLog.read(state.resolve("ledger"), ledger);

        assertThat(ledger.state("notes").shards())
                .allMatch(shard ->
                        shard.needsReview() == (format < 8 || shard.decision().reader() < Decision.READER));
    }

    @Test
    void whatIsWrittenTodayIsInAFormatThatIsKeptHere() {
        assertThat(Json.MAPPER
                        .readTree(new Ledger().recoveryEntry(""))
                        .required("version")
                        .asInt())
                .isEqualTo(NEWEST);
    }

    @Test
    void aRosterTellsAReleasedFileFromALateOneWithoutTheManifest() throws IOException {
        assumeTrue(format > 1, "format 1 has no rosters");
        store.objects.keySet().removeIf(path -> !path.startsWith(INPUT));
        put(source(0), Row.all(0));
        put(source(1) + ".late", Row.all(1));
        try (LocalService service = LocalService.open(state, store, 2)) {
            JobStatus status = verify(service, false);

            assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, REFUSED);
            assertThat(reason(status, 1)).contains(source(1) + ".late was added or changed");
        }
    }

    @Test
    void releasedDigestsStillTellACompactionFromDamage() throws IOException {
        try (LocalService service = LocalService.open(state, store, 2)) {
            JobStatus status = verify(service, false);

            assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, REFUSED);
            assertThat(reason(status, 1)).contains(archive(1));
        }
    }

    @Test
    void soDoThoseOfTheExport(@TempDir Path elsewhere) throws IOException {
        try (LocalService service = LocalService.open(elsewhere, store, 2)) {
            service.call(new Request.Import(Files.readAllBytes(kept.resolve("export.json"))));

            assertThat(verdicts(verify(service, false))).containsExactly(VERIFIED, MISMATCH, REFUSED);
        }
    }

    @Test
    void aHalfDeletedReleaseOutlastsAWipeOnceItHasBeenVerified() throws IOException {
        put(source(0), Row.all(0));
        try (LocalService service = LocalService.open(state, store, 2)) {
            ShardStatus before = verify(service, false).shards().getFirst();
            store.objects.keySet().removeIf(path -> !path.startsWith(INPUT));

            assertThat(before.verdict()).isEqualTo(VERIFIED);
            assertThat(verify(service, false).shards().getFirst()).isEqualTo(before);
        }
    }

    @Test
    void whatFormat5AddedIsKept(@TempDir Path elsewhere) throws IOException {
        assumeTrue(format >= 5);
        Ledger replayed = new Ledger();
        LocalLog.read(state.resolve("ledger"), replayed);
        Ledger restored = new Ledger();
        restored.restore(new ByteArrayInputStream(Files.readAllBytes(kept.resolve("snapshot.json"))));

        assertThat(restored.state("notes").trails())
                .isEqualTo(replayed.state("notes").trails());
        try (LocalService service = LocalService.open(elsewhere, store, 2)) {
            byte[] export = Files.readAllBytes(kept.resolve("export-of-later-wave.json"));
            Job job = service.call(new Request.Import(export)).job();

            assertThat(Site.code(verify(service, job, false), 0)).isEqualTo(Code.UNACCOUNTED);
        }
    }

    @Test
    void whatFormat6AddedIsKept() throws IOException {
        assumeTrue(format >= 6);
        Ledger replayed = new Ledger();
        LocalLog.read(copyOf(kept.resolve("custody/ledger")), replayed);
        Ledger restored = new Ledger();
        restored.restore(new ByteArrayInputStream(Files.readAllBytes(kept.resolve("custody/snapshot.json"))));

        JobState notes = restored.state("notes");
        Custody custody = notes.custody();
        assertThat(replayed.state("notes")).isEqualTo(notes);
        assertThat(replayed.fence()).isEqualTo(restored.fence());
        assertThat(custody.obligations())
                .map(owed -> owed.shard() + " " + owed.kind().word() + " "
                        + owed.state().word())
                .containsExactly(
                        "0 release proved",
                        "1 release retired",
                        "0 check proved",
                        "0 certificate withdrawn",
                        "1 check blank",
                        "2 check blank");
        assertThat(custody.lineage(custody.open(0).getFirst()))
                .map(rows -> rows.digest().count())
                .containsExactly(6L, 7L);
        assertThat(custody.acts()).map(Act::type).containsExactly(Act.Type.WAIVE, Act.Type.WITHDRAW, Act.Type.RETIRE);
        assertThat(custody.shelvedReleases()).hasSize(1);
        assertThat(notes.pins()).containsOnlyKeys(INPUT + "source/", INPUT + "archive/");
        assertThat(notes.auditedAt()).isEqualTo(notes.audits().getLast().startedAt());
    }

    /** How the newest files came to be. Their keys protect nothing. */
    private void make() throws IOException {
        Path folder = state.toRealPath().resolve("first");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            put(source(workspace), Row.all(workspace));
            put(archive(workspace), workspace == 2 ? Row.altered(2) : Row.all(workspace));
        }
        Files.createDirectories(kept.resolve("evidence"));
        try (LocalService service = LocalService.open(folder, store, 2)) {
            verify(service, true);
            store.objects.put(INPUT + "archive/_SUCCESS", new byte[0]);
            verify(service, false);
            Reply.Signed documents = service.call(new Request.Documents("notes", 0));
            Files.writeString(kept.resolve("certificate.json"), requireNonNull(documents.certificate()));
            Files.writeString(kept.resolve("receipt.json"), requireNonNull(documents.receipt()));
            Files.writeString(
                    kept.resolve("public-key.pem"),
                    service.call(new Request.Overview()).publicKey());
            Files.write(
                    kept.resolve("export.json"),
                    service.call(new Request.Export("notes")).bytes());
        }
        try (LocalLog log = LocalLog.open(folder.resolve("ledger"), new Ledger())) {
            log.append(Ledger.encode(new ListingCommand.Doubt("notes", DOUBT))).join();
        }
        // With its mark, the copy would count as a backup. So it would with its branch, once another copy has grown.
        Files.delete(folder.resolve("ledger/mark"));
        Files.delete(folder.resolve("ledger/branch"));
        Files.deleteIfExists(folder.resolve("ledger/witnesses"));
        for (Path file : filesIn(folder.resolve("ledger"))) {
            Files.write(
                    Files.createDirectories(kept.resolve("ledger")).resolve(file.getFileName()),
                    Files.readAllBytes(file));
        }
        for (String path : store.objects.keySet()) {
            if (path.contains("/evidence/")) {
                Files.write(kept.resolve("evidence").resolve(Path.of(path).getFileName()), store.read(path));
            }
        }
        Ledger ledger = new Ledger();
        LocalLog.read(folder.resolve("ledger"), ledger);
        try (var out = Files.newOutputStream(kept.resolve("snapshot.json"))) {
            ledger.snapshot(out);
        }
        makeAnExportOfALaterWave(folder.resolveSibling("second"));
        makeEveryRecordOfCustody(folder.resolveSibling("second"));
        store.objects.clear();
    }

    /** Goes on from the state of the later wave. */
    private void makeEveryRecordOfCustody(Path folder) throws IOException {
        try (LocalService service = LocalService.open(folder, store, 2)) {
            service.call(new Request.Check(null, List.of(new Request.Claim(0, null, null)), false, true)
                    .withWaiver("nothing else counts", "stolen-key"));
            JobState notes = ledgerIn(folder).state("notes");
            String certificate = notes.custody().open(0).getLast().id();
            Reply.Auditing audit = service.call(new Request.Audit(notes.job(), null, null, false));
            await(() ->
                    service.call(new Request.Status("notes", null, null, false)).finishedRun() >= audit.run());
            service.call(new Request.Withdraw(null, List.of(), List.of(certificate), "it was not used", false));
            service.call(new Request.Retire("notes", List.of(1), List.of(), "its time is up", false));
        }
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(folder.resolve("ledger"), ledger)) {
            log.append(ledger.recoveryEntry("from a backup")).join();
        }
        Path into = Files.createDirectories(kept.resolve("custody/ledger"));
        for (String name : List.of("entries-0", "head")) {
            Files.write(
                    into.resolve(name),
                    Files.readAllBytes(folder.resolve("ledger").resolve(name)));
        }
        try (var out = Files.newOutputStream(kept.resolve("custody/snapshot.json"))) {
            ledger.snapshot(out);
        }
    }

    private static Ledger ledgerIn(Path folder) throws IOException {
        Ledger ledger = new Ledger();
        LocalLog.read(folder.resolve("ledger"), ledger);
        return ledger;
    }

    private Path copyOf(Path folder) throws IOException {
        Path copy = Files.createTempDirectory(state, "copy");
        for (Path file : filesIn(folder)) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        return copy;
    }

    private void makeAnExportOfALaterWave(Path folder) throws IOException {
        Job job = JOB.withSources(Collections.nCopies(Site.SHARDS, new Job.Source(SOURCE.path(), null, null)));
        try (LocalService service = LocalService.open(folder, store, 2)) {
            verify(service, job, true);
            put(source(0) + ".late", Row.range(0, 4, 4));
            put(archive(0) + ".late", Row.range(0, 4, 4));
            verify(service, job, false);
            service.call(new Request.Check(job, List.of(new Request.Claim(0, null, null)), false));
            Files.write(
                    kept.resolve("export-of-later-wave.json"),
                    service.call(new Request.Export("notes")).bytes());
        }
    }

    private static JsonNode rosters(Ledger ledger) {
        var snapshot = new ByteArrayOutputStream();
        ledger.snapshot(snapshot);
        return Json.MAPPER.readTree(snapshot.toByteArray()).requiredAt("/jobs/notes/rosters");
    }

    private void put(String name, List<Row> rows) {
        store.objects.put(INPUT + name, Row.file(rows).bytes());
    }

    private static JobStatus verify(Api api, boolean release) {
        return verify(api, JOB, release);
    }

    private static JobStatus verify(Api api, Job job, boolean release) {
        long run = api.call(new Request.Verify(job, null, List.of(0, 1, 2), false, release))
                .run();
        Request.Status status = new Request.Status("notes", job, null, true);
        await(() -> api.call(status).finishedRun() >= run);
        return api.call(status);
    }

    private String text(String name) throws IOException {
        return Files.readString(kept.resolve(name));
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }
}
