package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;
import tools.jackson.databind.JsonNode;

/** A table's life as an archive. Shard 0 has the even ids, and shard 1 the odd ones, each in a file of its own. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "delta"})
class TableStoriesTest {
    private static final List<Long> EVEN = List.of(0L, 2L, 4L, 6L);
    private static final List<Long> ODD = List.of(1L, 3L, 5L, 7L);
    private static final String JOB = """
            name: notes
            columns: {id: int, body: string}
            key: [id]
            shards: {count: 2, column: id, rule: modulo}
            source: {path: "source/shard={shard}/"}
            archive: {path: table/, format: FORMAT}
            """;

    /** It leaves a column out, so its gate must prove every other job's obligations at their homes. */
    private static final String OTHER_JOB = """
            name: other
            columns: {number: int}
            key: [number]
            shards: {count: 1, column: number, rule: modulo}
            source: {path: other-source/, uncompared: [note]}
            archive: {path: other-archive/}
            """;

    @Parameter
    private String format;

    private Site site;
    private EditableTable table;
    private Path oddFile;

    @BeforeEach
    void create(@TempDir Path root) throws IOException {
        site = new Site(root.toRealPath());
        Path folder = site.data().resolve("table");
        table = format.equals("iceberg") ? new EditableIceberg(folder) : new EditableDelta(folder);
        table.append(EVEN);
        oddFile = table.append(ODD);
        write("source/shard=0/part.parquet", EditableTable.query(EVEN.reversed()));
        write("source/shard=1/part.parquet", EditableTable.query(ODD.reversed()));
        setJob(JOB);
    }

    @Test
    void verifiesCertifiesReleasesAndAudits() throws Exception {
        write("table/data/uncommitted.parquet", EditableTable.query(ODD));
        verify(0);
        Path certificate = site.saveCertificate(0);
        check(0, certificate).expect(0);
        JsonNode terms = Certificate.parse(Envelope.claimed(Files.readString(certificate)))
                .terms();
        assertThat(terms.at("/archive/format").asString()).isEqualTo(format);
        assertThat(terms.path("archiveSnapshot").asString()).matches("[0-9]+");
        assertThat(site.run("release", "--shard", 0, certificate).expect(0).out())
                .contains("source/shard=0/part.parquet");
        release();

        site.onJob("audit").expect(0);
        Path bundle = bundle();
        auditWith(bundle).expect(0);
        table.delete(4);
        auditWith(bundle).expect(1);
    }

    @Test
    void initAndPlanSeeOnlyTheTablesRows() throws IOException {
        table.append(List.of(9L));
        table.compact();
        table.delete(9);
        Files.delete(site.job());

        Result.run("init", site.data().resolve("source"), site.data().resolve("table"), "--out", site.job())
                .expect(0);

        assertThat(site.job()).content().contains("format: " + format);
        assertThat(Result.run("plan", site.job()).expect(0).out()).containsPattern("Rows +8 +8");
        verify(0);
    }

    @Test
    void aDeleteThatChangesNoDataFileVoidsTheVerdictAndNamesItsKey() throws IOException {
        verify(0);
        table.delete(5);

        site.onJob("certificate", "--shard", 1).expect(1);
        JsonNode status = verify(1);
        assertThat(each(status, "verdict")).containsExactly("VERIFIED", "MISMATCH");
        assertThat(status.at("/shards/1/offenders")).singleElement().satisfies(offender -> {
            assertThat(offender.path("kind").asString()).isEqualTo("missing");
            assertThat(offender.at("/key/id").asString()).isEqualTo("5");
        });

        table.append(List.of(5L));
        verify(0);
    }

    @Test
    void explainNumbersRowsAsTheirFileStoresThem() throws IOException {
        table.append(List.of(9L, 11L, 5L));
        table.delete(9);
        verify(1);

        assertThat(site.onJob("explain", "id=11").expect(0).out()).containsPattern("archive +2 ");
        assertThat(site.onJob("offenders").out()).contains("extra", "duplicate");
    }

    @Test
    void upkeepCostsOnlyNewFiles() throws IOException {
        verify(0);
        Path certificate = site.saveCertificate(0);
        table.vacuum();
        check(0, certificate).expect(0);
        assertThat(filesReadByVerify()).isZero();

        table.append(List.of(9L));
        write("source/shard=1/late.parquet", EditableTable.query(List.of(9L)));
        check(0, certificate).expect(1);
        assertThat(filesReadByVerify()).isEqualTo(2);

        table.compact();
        table.vacuum();
        assertThat(filesReadByVerify()).isEqualTo(1);
    }

    @Test
    void aLiveTableVoidsOnlyTheShardsWhoseFilesChange() throws IOException {
        setJob(JOB.replace("FORMAT", "FORMAT, live: true"));
        verify(0);
        Path even = site.saveCertificate(0);
        Path odd = site.saveCertificate(1);

        table.delete(3);
        check(0, even).expect(0);
        check(1, odd).expect(1);
        table.append(List.of(2L));
        check(0, even).expect(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "rollback", "column"})
    void aLossAfterAReleaseStopsOtherJobsAndFailsTheAudit(String loss) throws IOException {
        verify(0);
        release();
        Path other = verifyOtherJob();
        site.run("certificate", other, "--shard", 0).expect(0);

        switch (loss) {
            case "delete" -> table.delete(5);
            case "rollback" -> table.rollBack();
            default -> table.replaceBody();
        }

        assertThat(site.run("certificate", other, "--shard", 0).expect(1).err()).contains("released-rows-at-risk");
        assertThat(each(verify(1), "verdict")).last().isEqualTo("MISMATCH");
        assertThat(each(site.onJob("audit", "--json").expect(1).json(), "code"))
                .last()
                .isEqualTo("released-rows-differ");
    }

    @Test
    void anAnnouncedDeletePassesTheAuditAndNoOther() throws IOException {
        verify(0);
        release();
        erase(5);
        site.onJob("audit").expect(0);

        table.delete(5);
        assertThat(site.onJob("audit", "--json").expect(0).json().path("erasures"))
                .isEmpty();
        site.run("certificate", verifyOtherJob(), "--shard", 0).expect(0);

        table.delete(3);
        JsonNode damaged = site.onJob("audit", "--json").expect(1).json().at("/shards/1/damaged");
        assertThat(damaged.findValuesAsString("value")).containsExactly("3");
    }

    @Test
    void anErasureCoversAColumnThatTheJobNoLongerCompares() throws IOException {
        verify(0);
        site.saveCertificate(1);
        setJob(JOB.replace(", body: string", "").replace("{path:", "{uncompared: [body], path:"));
        verify(0);

        erase(5);
        table.delete(5);

        site.onJob("audit", "--shards", 1).expect(0);
    }

    @Test
    void lateRowsAreReleasedAsATopUpEvenAfterACompaction() throws IOException {
        verify(0);
        release();
        table.append(List.of(9L, 11L));
        table.compact();
        write("source/shard=1/late.parquet", EditableTable.query(List.of(11L, 9L)));

        assertThat(verify(0).at("/shards/1/topUp/baseRows").asLong()).isEqualTo(4);
        table.delete(3);
        assertThat(each(verify(3), "code")).last().isEqualTo("released-rows-at-risk");
        table.rollBack();
        release();
        site.onJob("audit").expect(0);
    }

    @Test
    void anotherJobFindsReleasedRowsInACompactedTable() throws IOException {
        verify(0);
        release();
        table.append(List.of(9L));
        table.compact();
        table.delete(9);

        site.run("certificate", verifyOtherJob(), "--shard", 0).expect(0);
    }

    @Test
    void aFolderThatBecameATableProvesNothingUntilItsJobKnows() throws IOException {
        Path log = site.data().resolve(format.equals("iceberg") ? "table/metadata" : "table/_delta_log");
        Path aside = Files.move(log, site.root().resolve("aside"));
        setJob(JOB.replace(", format: FORMAT", ""));
        verify(0);
        release();
        Files.move(aside, log);
        table.delete(5);
        Path other = verifyOtherJob();

        assertThat(site.run("certificate", other, "--shard", 0).expect(1).err()).contains("released-rows-at-risk");
        table.rollBack();
        setJob(JOB);
        verify(0);
        site.run("certificate", other, "--shard", 0).expect(0);
    }

    @Test
    void aCertifiedColumnIsStillOwedOnceTheJobLeavesItOut() throws IOException {
        verify(0);
        site.saveCertificate(0);
        setJob(JOB.replace(", body: string", "").replace("{path:", "{uncompared: [body], path:"));
        verify(0);
        site.onJob("audit", "--shards", 0).expect(0);

        table.replaceBody();

        assertThat(each(site.onJob("audit", "--shards", 0, "--json").expect(3).json(), "code"))
                .containsExactly("unaccounted");
    }

    @Test
    void aMissingFileVoidsEveryVerdict() throws IOException {
        verify(0);
        Path aside = Files.move(oddFile, site.root().resolve("aside"));

        site.onJob("certificate", "--shard", 0).expect(1);
        assertThat(each(verify(3), "code")).containsOnly("table-damaged");
        Files.move(aside, oddFile);
        verify(0);
    }

    @Test
    void noFileIsReachedThroughASymbolicLink() throws IOException {
        Path elsewhere = Files.move(oddFile.getParent(), site.root().resolve("elsewhere"));
        Files.createSymbolicLink(oddFile.getParent(), elsewhere);
        assertThat(each(verify(3), "code")).containsOnly("table-unsupported");

        Files.delete(oddFile.getParent());
        assertThat(each(verify(3), "code")).containsOnly("table-damaged");

        Files.move(elsewhere, oddFile.getParent());
        verify(0);
    }

    @Test
    void anAbsentTableIsRefusedAndAnEmptyOneLacksEveryRow() throws IOException {
        Path folder = site.data().resolve("table");
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        assertThat(each(verify(3), "code")).containsOnly("archive-absent");

        table = format.equals("iceberg") ? new EditableIceberg(folder) : new EditableDelta(folder);
        assertThat(each(verify(1), "verdict")).containsOnly("MISMATCH");
    }

    @Test
    void aFileThatIsNamedTwiceIsRefused() throws IOException {
        verify(0);
        table.nameAFileTwice();

        assertThat(each(verify(3), "code")).containsOnly("table-damaged");
    }

    @Test
    void aCutCommitIsRefusedByItsTotals() throws IOException {
        assumeTrue(table instanceof EditableDelta, "Iceberg's totals are held to its manifest list");
        verify(0);
        ((EditableDelta) table).cutACommit();

        site.onJob("certificate", "--shard", 1).expect(1);
        assertThat(each(verify(3), "code")).containsOnly("table-damaged");
    }

    @Test
    void aTableNeedsItsFormatAndTakesNoSettingOfFolders() throws IOException {
        setJob(JOB.replace(", format: FORMAT", ""));
        assertThat(each(verify(3), "code")).containsOnly("table-format");
        for (String wrong : List.of(
                "hudi", "FORMAT, skip: [old]", "FORMAT, signAs: glue", "delta, catalog: 'https://catalog.invalid/t'")) {
            setJob(JOB.replace("FORMAT", wrong));
            site.onJob("verify").expect(2);
        }
        setJob(JOB.replace("table/", "'table/id={id}/'"));
        site.onJob("verify").expect(2);
    }

    @Test
    void noFileIsReleasedThatATagStillNeeds() throws IOException {
        assumeTrue(table instanceof EditableIceberg, "Delta has no branches or tags");
        ((EditableIceberg) table).tagWith(site.data().resolve("source/shard=0/part.parquet"));
        verify(0);
        Result refused =
                site.run("release", "--shard", 0, site.saveCertificate(0)).expect(1);
        assertThat(refused.out()).isEmpty();
        assertThat(refused.err()).contains("'hold'");

        write("table/data/own.parquet", EditableTable.query(List.of(8L)));
        ((EditableIceberg) table).tagWith(site.data().resolve("table/data/own.parquet"));
        release();
    }

    @Test
    void aDataFileOfPyicebergIsNoPlainSource() throws IOException {
        Path plain = site.data().resolve("source/shard=0/part.parquet");
        Path named = Files.move(plain, plain.resolveSibling("00000-0-7a1c3f52-90de-4b6a-8c11-5e2f0d9b7c44.parquet"));
        assertThat(each(verify(3), "code")).containsExactly("table-format", "");
        Files.move(named, plain);
        verify(0);
    }

    @Test
    void aColumnInAnotherCaseIsNotTakenForAbsent() throws IOException {
        write("source/shard=0/part.parquet", "SELECT unnest(" + EVEN + ") AS id");
        write("source/shard=1/part.parquet", "SELECT unnest(" + ODD + ") AS id");
        String ranged = JOB + "optional: [body]\nrange: {column: id, before: 100}\n";
        setJob(ranged.replace("body", "Body"));
        assertThat(each(verify(3), "code")).containsOnly("columns-differ");
        setJob(ranged.replace("body", "other"));
        verify(0);
    }

    @Test
    void theCertificateStatesWhichEngineDoesNotReadTheTable() throws Exception {
        for (String wrong : List.of("[trino]", "[delta-rs, pyiceberg]", "[spark, delta-rs]", "[spark, pyiceberg]")) {
            setJob(JOB.replace("FORMAT", "FORMAT, notReadBy: " + wrong));
            site.onJob("verify").expect(2);
        }
        setJob(JOB.replace("FORMAT", "FORMAT, notReadBy: [spark]"));
        verify(0);
        Path certificate = site.saveCertificate(0);
        assertThat(Certificate.parse(Envelope.claimed(Files.readString(certificate)))
                        .terms()
                        .at("/archive/notReadBy/0")
                        .asString())
                .isEqualTo("spark");

        setJob(JOB);
        assertThat(filesReadByVerify()).isEqualTo(2);
        check(0, certificate).expect(1);
    }

    private JsonNode verify(int exitCode) {
        return site.onJob("verify", "--json").expect(exitCode).json();
    }

    private Result check(int shard, Path certificate) {
        return site.run("check", "--shard", shard, certificate);
    }

    private Result auditWith(Path bundle) throws IOException {
        Path key = Files.writeString(
                site.root().resolve("key.pem"), site.run("public-key").expect(0).out());
        return Result.run("audit", "--bundle", bundle, "--key", key, "--passphrase-file", passphrase());
    }

    private void erase(long id) throws IOException {
        Path match = Files.writeString(site.root().resolve("match.csv"), "id\n" + id + "\n");
        site.onJob("erase", "--reason", "a customer has left", "--match", match).expect(0);
    }

    private void release() throws IOException {
        site.onJob("verify", "--release", "--shards", "0-1").expect(0);
        MoreFiles.deleteRecursively(site.data().resolve("source"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private Path verifyOtherJob() throws IOException {
        write("other-source/part.parquet", "SELECT 1 AS number, 'left out' AS note");
        write("other-archive/part.parquet", "SELECT 1 AS number");
        Path job = Files.writeString(site.data().resolve("other.yaml"), OTHER_JOB);
        site.run("verify", job).expect(0);
        return job;
    }

    private Path bundle() throws IOException {
        Path bundle = site.root().resolve("bundle");
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase()).expect(0);
        return bundle;
    }

    private Path passphrase() throws IOException {
        return Files.writeString(site.root().resolve("passphrase"), "several words that nobody guesses");
    }

    private void setJob(String text) throws IOException {
        Files.writeString(site.job(), text.replace("FORMAT", format));
    }

    private void write(String name, String query) throws IOException {
        Inputs.writeParquet(site.data().resolve(name), query, "");
    }

    private long filesReadByVerify() {
        long before =
                site.onJob("status", "--json").json().at("/counters/filesRead").asLong();
        return verify(0).at("/counters/filesRead").asLong() - before;
    }

    private static List<String> each(JsonNode status, String field) {
        return status.path("shards")
                .valueStream()
                .map(shard -> shard.path(field).asString(""))
                .toList();
    }
}
