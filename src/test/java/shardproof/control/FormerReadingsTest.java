package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.FolderText;
import shardproof.reconcile.Verdict;
import shardproof.workstore.MemoryStore;

/**
 * Three releases of 0.3.0, of one row each. Shard 0 took the text of Hive's NULL folder from the path, shard 1 read an
 * infinite date as a finite one, and shard 2 was released while the job had its columns in another order.
 */
class FormerReadingsTest extends OnSite {
    private static final Path KEPT = Path.of("src/test/resources/format-2-0.3.0/terms");
    private static final String INPUT = "s3://example/";
    private static final List<String> KINDS = List.of(FolderText.NULL_FOLDER, "a", "a");

    private final MemoryStore store = new MemoryStore();
    private LocalService service;
    private String job;

    @BeforeEach
    void restoreTheReleases() throws IOException {
        job = Files.readString(KEPT.resolve("job.yaml"));
        site.write("job.yaml", job);
        archive(0, KINDS.get(0), 1);
        archive(1, KINDS.get(1), Integer.MAX_VALUE);
        archive(2, KINDS.get(2), 3);
        service = LocalService.open(site.path("state"), store, 2);
        site.use(service);
        site.call(new Request.Import(Files.readAllBytes(KEPT.resolve("export.json"))));
    }

    @AfterEach
    void closeTheState() throws IOException {
        service.close();
    }

    @Test
    void eachIsAuditedAsItWasRead() throws IOException {
        assertThat(audit()).containsExactly(VERIFIED, VERIFIED, VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aLossIsStillFound(int shard) throws IOException {
        archive(shard, KINDS.get(shard), 7);

        assertThat(audit()).containsOnlyOnce(MISMATCH).element(shard).isEqualTo(MISMATCH);
    }

    @Test
    void aLaterWaveIsReadAsToday() {
        TestColumn id = TestColumn.longs("id", 3L);
        store.objects.put(
                INPUT + "export/shard=3/part",
                new TestFile(id, TestColumn.text("kind", new Object[] {null}), TestColumn.text("day", "infinity"))
                        .bytes());
        archive(3, FolderText.NULL_FOLDER, Integer.MAX_VALUE);

        JobStatus status = site.finish(site.start(List.of(3), false, true));

        assertThat(status.shards().get(3).released()).isTrue();
        store.objects.remove(INPUT + "export/shard=3/part");
        assertThat(verdicts(site.finish(site.start(List.of(0, 1, 3), true, false))))
                .satisfies(all ->
                        assertThat(List.of(all.get(0), all.get(1), all.get(3))).containsOnly(VERIFIED));
    }

    /** A release of 0.3.0 has only a hash of its columns, so the ledger has to see their order once. */
    private List<Verdict> audit() throws IOException {
        site.verifyAs(job.replace("kind: string, day: date", "day: date, kind: string"));
        site.write("job.yaml", job);
        return verdicts(site.finish(site.start(List.of(0, 1, 2), true, false))).subList(0, 3);
    }

    private void archive(long id, String kind, int day) {
        store.objects.put(
                INPUT + "events/kind=" + kind + "/part-" + id,
                new TestFile(
                                TestColumn.longs("id", id),
                                TestColumn.ints("day", day).as(ConvertedType.DATE))
                        .bytes());
    }
}
