package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.workstore.MemoryStore;

/**
 * A state as 0.4.0 left it, with its scratch and its input. In the job {@code notes}, shard 0 is released, shard 1 lacks
 * a row, and shard 2 has an extra key that is none: one read had moved its source row out of the range. The job {@code
 * half} lacks the same row, and was stopped once its sources were scanned.
 */
class UpgradeTest extends OnSite {
    private static final Path KEPT = Path.of("src/test/resources/format-3-0.4.0");
    private static final String INPUT = "s3://example/";

    private final MemoryStore store = new MemoryStore();
    private LocalService service;

    @BeforeEach
    void openTheState() throws IOException {
        site.write("job.yaml", Files.readAllBytes(KEPT.resolve("job.yaml")));
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(KEPT.resolve("state.zip")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                String name = entry.getName();
                if (name.startsWith("ledger/")) {
                    site.write("state/" + name, zip.readAllBytes());
                } else {
                    store.objects.put(
                            name.replaceFirst("^input/", INPUT)
                                    .replaceFirst("^work/", LocalService.workFolder(site.path("state"))),
                            zip.readAllBytes());
                }
            }
        }
        service = LocalService.open(site.path("state"), store, 2);
        site.use(service);
    }

    @AfterEach
    void closeTheState() throws IOException {
        service.close();
    }

    @Test
    void itsListsOfKeysAreMadeAgainAndItsCertificateStands() throws IOException {
        String certificate = Files.readString(KEPT.resolve("certificate.json"));
        assertThat(verdicts(site.status())).containsExactly(VERIFIED, MISMATCH, MISMATCH);
        assertThat(site.status().shards().getFirst().released()).isTrue();
        assertThat(offenders(site.status(), 2)).containsExactly("extra 2/1");
        assertThat(reason(site.status(), 2)).contains("keep");
        assertThat(site.check(0, certificate).code()).isEqualTo(Code.VERIFY_AGAIN);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(offenders(status, 1)).containsExactly("missing 1/3");
        assertThat(status.restored()).isNull();
        assertThat(site.release(0, certificate).refusal()).isNull();
    }

    @Test
    void aRightRepairPassesAndAWrongOneDoesNot() {
        store.objects.keySet().removeIf(path -> path.startsWith(INPUT + "source/shard=0/"));
        put("archive/workspace=1/repair", Row.range(1, 3, 3));
        put(archive(2), Row.range(2, 2, 3));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        assertThat(offenders(status, 2)).containsExactly("missing 2/1");
    }

    @Test
    void itsReleaseStillShowsALoss() {
        store.objects.keySet().removeIf(path -> path.startsWith(INPUT + "source/shard=0/"));
        put(archive(3), Row.altered(3));

        assertThat(Site.code(site.audit(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void theHalfFinishedJobGoesOnToTheRightAnswer() throws IOException {
        JobStatus status = site.verifyAs(Files.readString(KEPT.resolve("half.yaml")));

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(status.shards().get(1).offenders())
                .map(offender -> offender.key().get("title"))
                .containsExactly("title 3");
        put("half/" + archive(1), Row.all(1));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    private void put(String name, List<Row> rows) {
        store.objects.put(INPUT + name, Row.file(rows).bytes());
    }
}
