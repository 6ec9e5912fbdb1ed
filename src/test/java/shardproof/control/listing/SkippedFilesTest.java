package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.Connection;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.custody.erase.OnErasures;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;
import shardproof.store.Place;
import shardproof.task.ScanResult;

/** Three waves of one table. Wave n has the ids 10n + 1 to 10n + 3, and one archive file for each workspace. */
class SkippedFilesTest extends OnErasures {
    private static final int WAVES = 3;

    private String template = Site.JOB.replace("source:", "  live: true\nsource:");

    @BeforeEach
    void writeWaves() throws IOException {
        site.delete("source");
        site.delete("archive");
        for (int wave = 0; wave < WAVES; wave++) {
            for (int workspace = 0; workspace < Site.SHARDS; workspace++) {
                site.write("wave" + wave + "/shard=" + workspace + "/part", rows(wave, workspace));
                site.write(file(wave, workspace), rows(wave, workspace));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterWaveReadsOnlyItsOwnFilesAndHasTheManifestOfAFullRead(boolean live) throws IOException {
        template = live ? template : Site.JOB;
        verify(0);
        assertThat(archiveReads()).hasSize(WAVES * Site.SHARDS);
        site.close();

        assertThat(verdicts(verify(1))).containsOnly(VERIFIED);
        assertThat(archiveReads()).isEqualTo(files(1));
        List<FileEntry> skipping = manifest();

        site.call(new Request.Forget("wave0"));
        assertThat(verdicts(verify(2))).containsOnly(VERIFIED);
        assertThat(archiveReads()).isEqualTo(files(2));

        site.call(new Request.Forget("wave1"));
        site.call(new Request.Forget("wave2"));
        verify(1);
        assertThat(archiveReads()).hasSize(WAVES * Site.SHARDS);
        assertThat(manifest()).isEqualTo(skipping);
    }

    @Test
    void soDoesAJobWhoseRangeIsEdited() throws IOException {
        verify(0);
        archiveReads();

        assertThat(verdicts(site.verifyAs(job(1).replace("name: wave1", "name: wave0"))))
                .containsOnly(VERIFIED);
        assertThat(archiveReads()).isEqualTo(files(1));
    }

    @ParameterizedTest
    @CsvSource({"0, 9, false", "0, 10, true", "2, 19, true", "2, 20, false"})
    void oneRowAtTheRangesEdgeIsFoundInAnotherWavesFile(int wave, int id, boolean inside) throws IOException {
        List<Row> rows = new ArrayList<>(rows(wave, 1));
        rows.add(1, Row.of(1, id));
        site.write(file(wave, 1), rows);
        verify(0);
        archiveReads();

        assertThat(verdicts(verify(1))).containsExactly(VERIFIED, inside ? MISMATCH : VERIFIED, VERIFIED);
        assertThat(archiveReads().contains(file(wave, 1))).isEqualTo(inside);
    }

    @Test
    void aSkippedFileThatChangesIsReadAndVoids() throws IOException {
        verify(0);
        verify(1);
        site.write(file(0, 1), List.of(Row.of(1, 1), Row.of(1, 12)));

        assertThat(site.release(1, null).refusal()).isNotNull();
        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/12");
    }

    @Test
    void aCompactedFileIsReadOnceByTheWavesThatItCannotTouch() throws IOException {
        verify(0);
        verify(1);
        verify(2);
        site.delete(file(0, 1));
        site.write("archive/workspace=1/compacted", rows(0, 1));
        archiveReads();

        assertThat(verdicts(verify(2))).containsOnly(VERIFIED);
        assertThat(verdicts(verify(1))).containsOnly(VERIFIED);
        assertThat(archiveReads()).containsExactly("archive/workspace=1/compacted");
        assertThat(site.counter("crossCheckTasks")).as("that of its first run").isOne();
    }

    @Test
    void aJobThatTakesTheColumnFromAnotherNameSkipsNothing() throws IOException {
        template = template.replace("workspace={workspace}/", "");
        site.write("archive/swapped", List.of(Row.of(15, 1)));
        verify(0);
        archiveReads();

        JobStatus status = site.verifyAs(job(1).replace("  live:", "  names: {id: workspace, workspace: id}\n  live:"));

        assertThat(offenders(status, 1)).contains("extra 1/15");
        assertThat(archiveReads()).containsAll(files(2));
    }

    @Test
    void norDoesOneWithAnotherRangeColumn() throws IOException {
        verify(1);

        JobStatus status = site.verifyAs(job(0).replace("column: id", "column: workspace"));

        assertThat(offenders(status, 1)).contains("extra 1/11", "extra 1/23");
    }

    @Test
    void norOneWithAnotherKeyInWhichTheFileHasANull() throws IOException {
        site.write(file(2, 1), List.of(Row.of(1, 21).withBody(null)));
        verify(0);

        assertThat(code(site.verifyAs(job(1).replace("[workspace, id]", "[workspace, id, body]")), 0))
                .isEqualTo(Code.NULL_KEY);
    }

    @Test
    void norOneThatFindsThePathAtAnotherPlace() throws IOException {
        site.store.place = new Place("/ (ext4) on db7");
        verify(0);
        site.close();
        site.store.place = new Place("/ (ext4) on db8");
        site.rot(file(2, 1), Row.file(rows(1, 1)).bytes());

        assertThat(offenders(verify(1), 1)).contains("duplicate 1/11");
    }

    @Test
    void aJobWithAFurtherColumnDoesSkip() throws IOException {
        verify(0);
        archiveReads();

        String wider = job(1).replace("body: string", "body: string, tag: string") + "\noptional: [tag]";

        assertThat(verdicts(site.verifyAs(wider))).containsOnly(VERIFIED);
        assertThat(archiveReads()).isEqualTo(files(1));
    }

    @Test
    void aFileWithAFaultStopsEveryWave() throws IOException {
        site.write("archive/workspace=1/broken", "no Parquet");

        assertThat(verdicts(verify(0))).containsOnly(REFUSED);
        assertThat(verdicts(verify(1))).containsOnly(REFUSED);
    }

    @Test
    void aFileThatAnAuditFoundRottenIsSkippedByNoWave() throws Exception {
        release(0);
        verify(1);
        site.rot(file(0, 1), new byte[(int) Files.size(site.path(file(0, 1)))]);
        site.write("job.yaml", job(0));
        assertThat(audit().lastAudit().passed()).isFalse();

        assertThat(verdicts(verify(2))).containsOnly(REFUSED);
        assertThat(verdicts(verify(1))).containsOnly(REFUSED);
    }

    @Test
    void anAuditSkipsNothingByWhatWasReadBeforeIt() throws Exception {
        release(0);
        passes();
        release(1);
        site.rot(file(2, 1), Row.file(rows(1, 1)).bytes());

        assertThat(verdicts(audit())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void butByWhatItsOwnCommandHasRead() throws Exception {
        release(0);
        release(1);
        site.rot(file(2, 1), Row.file(rows(1, 1)).bytes());
        site.write("job.yaml", job(0));
        String first = audit().lastAudit().id();

        assertThat(verdicts(auditAfter(first, 1))).containsExactly(VERIFIED, MISMATCH, VERIFIED);

        site.store.behave();
        site.write(file(2, 1), rows(2, 1));
        site.write("job.yaml", job(0));
        first = audit().lastAudit().id();
        archiveReads();
        assertThat(verdicts(auditAfter(first, 1))).containsOnly(VERIFIED);
        assertThat(archiveReads()).isEqualTo(files(1));
    }

    @Test
    void aScanThatSkippedAFileWhileAnotherJobFoundItRottenRunsAgain() throws Exception {
        release(0);
        var scanning = new CountDownLatch(1);
        var found = new CountDownLatch(1);
        site.store.once(WatchedStore.Moment.BEFORE_READ, file(1, 0), 1, () -> {
            scanning.countDown();
            Uninterruptibles.awaitUninterruptibly(found);
        });
        site.write("job.yaml", job(1));
        long run = site.start(false, false);
        scanning.await();

        site.rot(file(2, 1), new byte[(int) Files.size(site.path(file(2, 1)))]);
        site.write("job.yaml", job(0));
        audit();
        found.countDown();

        site.write("job.yaml", job(1));
        assertThat(verdicts(site.finish(run))).containsOnly(REFUSED);
        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void lostScratchCostsOnlyReads() throws IOException {
        verify(0);
        site.delete("state/work/scratch");
        archiveReads();

        assertThat(verdicts(verify(1))).containsOnly(VERIFIED);
        assertThat(archiveReads()).hasSize(WAVES * Site.SHARDS);
    }

    @Test
    void anErasureThroughOneWaveReachesTheFilesThatItSkipped() throws Exception {
        release(0);
        release(1);

        assertThat(erase(tenants(1)).rows()).isEqualTo(WAVES * 3);
        site.delete("archive/workspace=1");
        passes(0);
        site.write("job.yaml", job(0));
        passes();
        site.delete(file(0, 2));
        assertThat(damaged()).containsExactly("2 3 0");
    }

    @Test
    void aLateFileThatAnotherWaveHasReadTopsUpItsOwn() throws Exception {
        release(0);
        site.write("archive/workspace=1/late", Row.range(1, 4, 5));
        release(1);
        site.write("wave0/shard=1/late", Row.range(1, 4, 5));
        archiveReads();

        assertThat(verify(0).shards().get(1).topUp().baseRows()).isEqualTo(3);
        assertThat(site.deletable(1)).containsExactly("wave0/shard=1/late");
        assertThat(archiveReads()).doesNotContainAnyElementsOf(files(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg", "delta"})
    void aTablesFileIsSkippedOnlyWhileItsDeletesStay(String format) throws Exception {
        EditableTable table = format.equals("iceberg")
                ? new EditableIceberg(site.path("table"))
                : new EditableDelta(site.path("table"));
        Path early = table.append(List.of(1L, 2L, 13L));
        Path own = table.append(List.of(11L, 12L));
        table.delete(13);
        Inputs.writeParquet(site.path("wave1/export/part"), EditableTable.query(List.of(11L, 12L)), "");
        Inputs.writeParquet(site.path("wave0/export/part"), EditableTable.query(List.of(1L, 2L)), "");
        template = """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/export/}
                archive: {path: table/, format: %s, live: true}
                """.formatted(format);
        verify(0);
        site.takeReads();

        assertThat(verdicts(verify(1))).containsOnly(VERIFIED);
        assertThat(site.store.takeReads()).contains(own.toString()).doesNotContain(early.toString());

        table.rollBack();
        assertThat(verdicts(verify(1))).containsOnly(MISMATCH);
    }

    @Test
    void anotherWavesOldScanMakesNoReadLookOlder() throws Exception {
        verify(0);
        release(1);
        long audited = System.currentTimeMillis();
        audit();

        site.write(file(2, 0) + "-late", rows(5, 0));
        verify(1);

        assertThat(ledger().results("wave1").values())
                .filteredOn(kept -> kept.owner() == FileRole.ARCHIVE && kept.result() instanceof ScanResult.Scanned)
                .singleElement()
                .matches(kept -> kept.readAtMillis() >= audited);
    }

    private JobStatus verify(int wave) throws IOException {
        return site.verifyAs(job(wave));
    }

    private JobStatus auditAfter(String first, int wave) throws IOException, InterruptedException {
        site.write("job.yaml", job(wave));
        var request = new Request.Audit(site.job(), null, null, false, Map.of(), first, null);
        var service = new Connection(new Auditor(site), () -> {});
        return AuditRun.start(service, request)
                .await(service, new PrintWriter(Writer.nullWriter()))
                .ended()
                .status();
    }

    private void release(int wave) throws IOException {
        site.write("job.yaml", job(wave));
        assertThat(site.verifyAndRelease().shards()).allMatch(shard -> shard.released());
        site.delete("wave" + wave);
    }

    private String job(int wave) {
        return template.replace("notes", "wave" + wave).replace("source/", "wave" + wave + "/")
                + "range: {column: id, from: %d, before: %d}".formatted(10 * wave, 10 * wave + 10);
    }

    private List<FileEntry> manifest() throws IOException {
        List<FileEntry> entries = new ArrayList<>();
        new Manifest(
                        site.status().shards().getFirst().manifest(),
                        node -> site.call(new Request.ManifestNode(node)).bytes())
                .forEachArchiveFile(entries::add);
        return entries;
    }

    private List<String> archiveReads() {
        return site.takeReads().stream()
                .filter(path -> path.startsWith("archive/"))
                .sorted()
                .toList();
    }

    private static List<Row> rows(int wave, int workspace) {
        return Row.range(workspace, 10 * wave + 1, 10 * wave + 3);
    }

    private static List<String> files(int wave) {
        return IntStream.range(0, Site.SHARDS)
                .mapToObj(workspace -> file(wave, workspace))
                .toList();
    }

    private static String file(int wave, int workspace) {
        return "archive/workspace=" + workspace + "/wave" + wave;
    }
}
