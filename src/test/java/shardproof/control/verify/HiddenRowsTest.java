package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Offender;

/** One wrong bit can take a row out of a shard's comparison, and no key may be listed on the word of that read. */
class HiddenRowsTest extends OnSite {
    private static final String MIXED = "archive/mixed";
    private static final String STRAY = "archive/workspace=0/stray";
    private static final String RANGED = Site.JOB + "range: {column: id, before: 100}\n";
    private static final String UNBOUND = Site.JOB.replace("workspace={workspace}/", "");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatIsMisreadOutOfTheRangeIsNeitherExtraNorMissing(boolean inArchive) throws IOException {
        site.write("job.yaml", RANGED);
        misreadOnce(inArchive ? archive(1) : source(1), Row.all(1), 1, 129);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.shards().get(1).sourceRows()).isEqualTo(6);
    }

    @Test
    void norDoesItContradictTheDatabasesCount() throws IOException {
        site.write("job.yaml", Site.JOB + "  rows: counts.csv\nrange: {column: id, before: 100}\n");
        site.write("counts.csv", "shard,rows\n0,6\n1,6\n2,6\n");
        misreadOnce(source(1), Row.all(1), 1, 129);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aRowThatIsMisreadIntoAShardThatNobodyAskedAboutIsNotMissing() throws IOException {
        site.write("job.yaml", UNBOUND);
        site.move(archive(1), MIXED);
        misreadOnce(MIXED, Row.all(1), 3, 1);

        assertThat(site.verify(1).shards().get(1).verdict()).isEqualTo(VERIFIED);
    }

    @Test
    void norOneThatIsMisreadIntoAShardWithMoreOffendersThanAreListed() throws IOException {
        site.write("job.yaml", UNBOUND + "offenderCap: 1");
        site.write(source(0), Row.range(0, 1, 20_000));
        site.move(archive(1), MIXED);
        misreadOnce(MIXED, Row.all(1), 9, 1);

        assertThat(verdicts(site.verify())).containsExactly(MISMATCH, VERIFIED, VERIFIED);
        assertThat(site.history(1)).noneMatch(event -> event.what().equals("MISMATCH"));
    }

    @ParameterizedTest
    @CsvSource({"0, 9", "1, 129"})
    void norAMisplacedRowThatIsMisreadAsItsFoldersOrOutOfTheRange(long workspace, long id) throws IOException {
        site.write("job.yaml", RANGED);
        site.write(source(1), Row.range(1, 1, 9));
        site.write(archive(1), Row.range(1, 1, 8));
        site.write(STRAY, List.of(Row.of(1, 9)));
        misreadOnce(STRAY, List.of(Row.of(1, 9)), workspace, id);

        assertThat(offenders(site.verify(1), 1)).containsExactly("misplaced 1/9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTruncatedListNamesNoKeyThatWasMisreadAsAnother(boolean inArchive) throws IOException {
        site.write("job.yaml", Site.JOB + "offenderCap: 1");
        site.write(inArchive ? source(4) : archive(4), Row.range(4, 1, 20_000));
        site.writeBoth(7, Row.all(7));
        String file = inArchive ? archive(7) : source(7);
        misreadOnce(file, Row.all(7), 7, 129);

        assertThat(site.verify().shards().get(1).truncated()).isTrue();

        // The list is a sample, so only the corrected scan shows that it could not have named the key.
        site.writeBoth(4, Row.all(4));
        site.takeReads();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).doesNotContain(file);
    }

    @Test
    void aMisplacedRowIsNotSaidToBeTheOnlyCopy() throws IOException {
        site.write("job.yaml", RANGED);
        site.write("source/shard=0/moved", List.of(Row.of(1, 1)));
        misreadOnce(archive(1), Row.all(1), 1, 129);

        assertThat(site.verify(0).shards().getFirst().offenders())
                .map(Offender::archiveCopy)
                .containsExactly(Offender.Copy.EQUAL);
    }

    @Test
    void aCleanJobReadsEachFileOnce() throws IOException {
        site.write("job.yaml", UNBOUND + "range: {column: id, before: 3}");

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).doesNotHaveDuplicates();
    }

    @Test
    void damageCostsNoFurtherReadOfFilesThatHoldNoOffender() throws IOException {
        site.write("job.yaml", RANGED);
        site.writeBoth(5, Row.range(5, 98, 101));
        site.write(archive(1), Row.range(1, 1, 2));

        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/3");
        assertThat(site.takeReads()).containsOnlyOnce(archive(0), archive(5), source(2), source(5));
        assertThat(site.store.confirmations()).containsOnlyOnce(stored(archive(0), archive(5), source(2), source(5)));

        site.write(source(1), Row.all(1));
        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/3");
        assertThat(site.takeReads()).doesNotContain(archive(5));
        assertThat(site.store.confirmations()).containsOnlyOnce(stored(archive(5)));
    }

    @Test
    void whatOneWaveHasConfirmedServesTheNext() throws IOException {
        site.write("job.yaml", Site.JOB.replace("count: 3", "count: 6"));
        for (int workspace = 0; workspace < 6; workspace++) {
            site.delete(source(workspace));
            site.write("source/shard=" + workspace + "/part", Row.range(workspace, 1, 4));
        }
        assertThat(offenders(site.verify(0), 0)).containsExactly("missing 0/4");
        site.takeReads();

        assertThat(offenders(site.verify(1), 1)).containsExactly("missing 1/4");
        assertThat(site.takeReads()).doesNotContain(archive(2), archive(3), archive(4), archive(5));
    }

    private String[] stored(String... files) {
        return Stream.of(files).map(file -> site.path(file).toString()).toArray(String[]::new);
    }

    /** Has the file's next read give its first row another key. */
    private void misreadOnce(String file, List<Row> rows, long workspace, long id) throws IOException {
        List<Row> wrong = new ArrayList<>(rows);
        wrong.set(
                0,
                new Row(workspace, id, rows.getFirst().title(), rows.getFirst().body()));
        site.rot(file, Row.file(wrong).bytes());
        site.store.once(Moment.AFTER_READ, file, 1, site.store::behave);
    }
}
