package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.store.Place;
import shardproof.workstore.MemoryStore;

/** Releases of earlier versions, which recorded less than today's do. */
class OpenOldReleasesTest extends OnSite {
    private static final Path KEPT = Path.of("src/test/resources");
    private static final String INPUT = "s3://example/";

    private final MemoryStore store = new MemoryStore();

    @Test
    @KnownBug("a release of ledger format 3 has no seals, so a wipe in mid-deletion stops the rest from being printed")
    void theRestOfAHalfDeletedSourceIsPrintedAfterAWipe() throws IOException {
        openFormat3(3);
        try (var service = LocalService.open(site.path("state"), store, 2)) {
            site.use(service);
            JobStatus status = site.verify(0);
            checkState(verdicts(status).getFirst() == VERIFIED, status);

            Reply.Outcome outcome = site.release(0, null);

            checkState(outcome.code() == null || outcome.code() == Code.MANIFEST_LOST, outcome);
            assertThat(outcome.refusal()).isNull();
        }
    }

    @Test
    void aDetachedAuditFindsAFormerColumnOrder() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(KEPT.resolve("releases-of-0.3.0.zip"))) {
            Path state = zip.getPath("column-order");
            copyLedger(state.resolve("ledger"));
            site.write("job.yaml", Files.readAllBytes(state.resolve("job.yaml")));
            copyObjects(state.resolve("input"), INPUT);
            copyObjects(state.resolve("work"), LocalService.workFolder(site.path("state")));
        }
        try (var service = LocalService.open(site.path("state"), store, 2)) {
            site.use(service);
            Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, null, true));

            var result = new Request.Status(audit.job().name(), null, audit.shards(), false);
            Site.await(() -> site.call(result).finishedRun() >= audit.run());
            assertThat(verdicts(site.call(result))).contains(VERIFIED).hasSameElementsAs(verdicts(site.audit()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAuditDoesNotPassWhatMayBeTheSourceOfAReleaseFromBeforePins(boolean deleted) throws Exception {
        openFormat3(0, 3);
        var elsewhere = new WatchedStore(store);
        elsewhere.place = new Place("https://gateway.example");
        try (var service = LocalService.open(site.path("state"), elsewhere, 2)) {
            site.use(service);
            site.verify(0);

            assertThat(Site.code(new Auditor(site).audit(List.of(0)), 0)).isEqualTo(Code.SIDES_OVERLAP);

            if (deleted) {
                store.objects.keySet().removeIf(path -> path.startsWith(INPUT + "source/"));
            } else {
                site.write(
                        "job.yaml",
                        Files.readString(site.path("job.yaml"))
                                .replace("source:", "  assume: [separate-copy]\nsource:"));
                site.verify(0);
            }
            assertThat(verdicts(new Auditor(site).audit(List.of(0)))).startsWith(VERIFIED);
        }
    }

    /** Of the source, only the files of these workspaces are left. */
    private void openFormat3(int... left) throws IOException {
        copyLedger(KEPT.resolve("format-3/ledger"));
        site.write("counts.csv", "shard,rows\n0,6\n1,6\n2,6\n");
        site.write(
                "job.yaml", Site.JOB.replace("path: ", "path: " + INPUT) + "  snapshot: first\n  rows: counts.csv\n");
        for (int workspace : left) {
            store.objects.put(
                    INPUT + Site.source(workspace), Row.file(Row.all(workspace)).bytes());
        }
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            // The kept state has a MISMATCH in shard 2.
            List<Row> rows = workspace == 2 ? Row.altered(2) : Row.all(workspace);
            store.objects.put(INPUT + Site.archive(workspace), Row.file(rows).bytes());
        }
    }

    private void copyLedger(Path folder) throws IOException {
        for (Path file : filesBelow(folder)) {
            site.write("state/ledger/" + file.getFileName(), Files.readAllBytes(file));
        }
    }

    private void copyObjects(Path folder, String prefix) throws IOException {
        for (Path file : filesBelow(folder)) {
            store.objects.put(prefix + folder.relativize(file), Files.readAllBytes(file));
        }
    }

    private static List<Path> filesBelow(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).toList();
        }
    }
}
