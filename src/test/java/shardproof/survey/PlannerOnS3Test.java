package shardproof.survey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.SideSettings;
import shardproof.oracle.DuckDb;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.s3.AsAmazon;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.ServedObject;
import shardproof.survey.Plan.Figure;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;

@Tag("slow")
class PlannerOnS3Test {
    private final Bucket bucket = new Bucket();
    private LoopbackS3 server;
    private JobFile job;
    private ServedObject rows;

    @BeforeEach
    void serve(@TempDir Path folder) throws IOException, SQLException {
        try (DuckDb duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT 1 AS id) TO " + DuckDb.quote(folder.resolve("rows.parquet")));
        }
        rows = ServedObject.of(Files.readAllBytes(folder.resolve("rows.parquet")));
        bucket.objects().put("export/0/part", rows);
        bucket.objects().put("lake/data/a", rows);
        job = JobFile.load(Files.writeString(folder.resolve("job.yaml"), """
                name: j
                columns: {id: int}
                key: id
                shards: {count: 1, column: id, rule: modulo}
                source: {path: 's3://bucket/export/{shard}', rows: 1}
                archive: {path: s3://bucket/lake/data}
                """));
        server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, bucket);
    }

    @AfterEach
    void stop() throws IOException {
        server.close();
    }

    @Test
    void countsBytesByStorageClassAndReadsNothingThatNeedsRestoring() throws IOException {
        bucket.objects().put("lake/data/b", rows.withHeader("x-amz-storage-class", "DEEP_ARCHIVE"));
        bucket.objects().put("lake/data/c", rows.withHeader("x-amz-storage-class", "DEEP_ARCHIVE"));
        Plan plan = plan();
        assertThat(plan.archive().bytesByClass())
                .isEqualTo(Map.of(
                        "STANDARD", new Figure(rows.size(), true), "DEEP_ARCHIVE", new Figure(2 * rows.size(), true)));
        assertThat(plan.archive().sampledFiles()).isEqualTo(1);
        assertThat(plan.problems()).singleElement().asString().contains("restored", "lake/data/b");
    }

    @Test
    void tellsWhatAmazonWillCharge() throws IOException {
        ServedObject encrypted = rows.withHeader("x-amz-server-side-encryption", "aws:kms");
        bucket.objects()
                .put(
                        "export/0/part",
                        encrypted
                                .withChecksum(DefaultChecksumAlgorithm.CRC32C, List.of())
                                .withHeader("x-amz-server-side-encryption-bucket-key-enabled", "true")
                                .withHeader("x-amz-storage-class", "INTELLIGENT_TIERING"));
        bucket.objects().remove("lake/data/a");
        for (int file = 0; file < 900; file++) {
            bucket.objects().put("lake/data/" + file, encrypted.withHeader("x-amz-storage-class", "GLACIER_IR"));
        }

        List<String> notes;
        try (Store amazon = AsAmazon.open(server.environment("http://127.0.0.1"))) {
            notes = Planner.plan(job, List.of(0), Set.of(), amazon).notes();
        }

        assertThat(notes)
                .anyMatch(note -> note.contains("100% of the archive's bytes are downloaded twice"))
                .anyMatch(note -> note.contains("archive takes about 1,800 requests to KMS"))
                .anyMatch(note ->
                        note.contains("archive costs about $0.02: $0.02 for requests, $0.00 for retrieval and $0.01"))
                .anyMatch(note -> note.contains("read of the source") && note.contains("dearest tier"))
                .noneMatch(note -> note.contains("source's bytes") || note.contains("source takes"));
        assertThat(plan().notes()).anyMatch(note -> note.contains("twice")).noneMatch(note -> note.contains("$"));
    }

    @Test
    void findsAnArchiveTierThatNoListingShows() throws IOException {
        bucket.objects().put("lake/data/b", rows.withHeader("x-amz-archive-status", "ARCHIVE_ACCESS"));

        assertThat(plan().problems()).singleElement().asString().contains("restored", "lake/data/b");
    }

    @Test
    void saysWhatTheJobMustStateAboutItsStores() throws IOException {
        assertThat(plan().problems()).isEmpty();
        assertThat(plan().notes()).anyMatch(note -> note.contains("assume: [visible-expiry, separate-copy]"));

        Job.Source counted = job.job().sources().getFirst();
        job = new JobFile(job.job().withSources(List.of(new Job.Source(counted.path(), null, null))), null);

        assertThat(plan().problems())
                .singleElement()
                .asString()
                .contains("count-needed", "assume: [complete-listing]", "assume: [visible-expiry, separate-copy]");
    }

    @Test
    void aDraftProposesThoseLinesAndAssumesNothingByItself(@TempDir Path folder) throws IOException {
        String draft;
        try (Store store = Stores.open(server.environment("http://127.0.0.1"))) {
            draft = Drafter.draft("s3://bucket/export/", "s3://bucket/lake/data/", null, Map.of(), store)
                    .yaml("j", "/", null, null);
        }
        job = JobFile.load(Files.writeString(folder.resolve("draft.yaml"), draft));
        assertThat(plan().problems()).singleElement().asString().contains("count-needed");

        job = JobFile.load(Files.writeString(folder.resolve("draft.yaml"), draft.replace("# assume", "assume")));

        assertThat(plan().problems()).isEmpty();
        assertThat(plan().notes())
                .filteredOn(note -> note.contains("assume"))
                .singleElement()
                .asString()
                .contains("one worker would release no shard", "a second worker", "one-store");

        job = JobFile.load(
                Files.writeString(folder.resolve("draft.yaml"), draft.replace("# assume: [", "assume: [one-store, ")));

        assertThat(plan().notes()).noneMatch(note -> note.contains("assume"));
    }

    @Test
    void findsATableAboveTheTopFolder() throws IOException {
        bucket.objects().put("lake/_delta_log/0.json", ServedObject.of(new byte[1]));
        assertThat(plan().problems()).singleElement().asString().contains("Delta");
    }

    @Test
    void needsNoPermissionBeyondTheTopFolders() throws IOException {
        server.handle(request -> request.isListing()
                        && !request.query().getOrDefault("prefix", "").matches("(export|lake/data)/.*")
                ? Answer.error(403, "AccessDenied")
                : bucket.answer(request));
        assertThat(plan().problems()).isEmpty();
    }

    @Test
    void takesNoOtherFailureAboveForAnEmptyFolder() {
        server.handle(request -> request.query().getOrDefault("prefix", "").equals("lake/_delta_log/")
                ? Answer.error(400, "InvalidRequest")
                : bucket.answer(request));
        assertThatIOException().isThrownBy(this::plan).withMessageContaining("_delta_log");
    }

    @Test
    void findsAnEmptyNameInAPath() throws IOException {
        bucket.objects().put("lake/data/x//b", rows);
        assertThat(plan().problems()).singleElement().asString().contains("x//b");
    }

    @Test
    void looksAboveASideThroughThatSidesProfile(@TempDir Path folder) throws IOException {
        Bucket other = new Bucket();
        other.objects().put("export/0/part", rows);
        other.objects().put("export_info_x.json", ServedObject.of("{\"status\": \"FAILED\"}".getBytes(UTF_8)));
        bucket.objects().put("export_info_y.json", ServedObject.of(new byte[1]));
        Job.Source source = job.job().sources().getFirst();
        var settings = new SideSettings("other", Map.of(), List.of(), List.of());
        job = new JobFile(job.job().withSources(List.of(new Job.Source(source.path(), null, 1L, settings))), null);
        try (var second = new LoopbackS3(ServerSocketFactory.getDefault(), 1, other)) {
            Path config = Files.writeString(folder.resolve("config"), """
                    [profile other]
                    region = us-east-1
                    aws_access_key_id = other
                    aws_secret_access_key = other
                    endpoint_url = http://127.0.0.1:""" + second.port());
            Map<String, String> variables = new HashMap<>(server.environment("http://127.0.0.1"));
            variables.put("AWS_CONFIG_FILE", config.toString());
            variables.put(
                    "AWS_SHARED_CREDENTIALS_FILE",
                    Files.createFile(folder.resolve("credentials")).toString());
            try (Store store = Stores.open(variables)) {
                assertThat(Planner.plan(job, List.of(0), Set.of(), store).problems())
                        .singleElement()
                        .asString()
                        .contains("export_info_x.json", "FAILED");
            }
        }
    }

    private Plan plan() throws IOException {
        try (Store store = Stores.open(server.environment("http://127.0.0.1"))) {
            return Planner.plan(job, List.of(0), Set.of(), store);
        }
    }
}
