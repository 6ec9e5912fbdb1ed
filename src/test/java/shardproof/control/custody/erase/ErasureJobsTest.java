package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.ActRecord;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.Job;
import shardproof.job.Selection;
import shardproof.job.SideSettings;
import shardproof.ledger.Command;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.task.JobContext;

/** An erasure frees rows only in the jobs that read its files or were named, and each of those reads the selection as it reads its rows. */
class ErasureJobsTest extends OnErasures {
    private static final String MIGRATION = """
                name: migration
                columns: {WS: int, id: int, title: string, BODY: string}
                key: [WS, id]
                shards: {count: 1, column: WS, rule: modulo}
                source: {path: archive/, names: {WS: workspace, BODY: body}}
                archive: {path: 'new/{WS}/'}
                """;

    private static final List<String> FAILED = List.of("0 released-rows-differ");
    private static final Selection BEFORE_2020 =
            new Selection(List.of(), List.of(), new Selection.Value("created", "2020-01-01T00:00:00Z"), List.of());

    /** One instant of 2017, and two of 2023. */
    private static final List<Long> SECONDS = List.of(1_500_000_000L, 1_700_000_000L, 1_700_000_001L);

    @ParameterizedTest
    @ValueSource(strings = {"lake/", "lake/{*}/wave=WAVE/", "lake/wave=WAVE/{*}/"})
    void eachJobReadsTheBoundInItsOwnUnit(String path) throws Exception {
        Wave second = new Wave(2, path, "millis", "created").release();
        Wave first = new Wave(1, path, "micros", "created").release();
        ActRecord act = path.contains("WAVE") ? recorded(askAmong(BEFORE_2020, "wave-2")) : erase(BEFORE_2020);
        assertThat(Arrays.asList(act.rows(), act.exact(), act.jobs()))
                .containsExactly(2L, null, List.of("wave-1", "wave-2"));
        first.keepFrom(1);
        passes(0);
        second.keepFrom(2);
        assertThat(new Auditor(site).findings()).isEqualTo(FAILED);
        second.keepFrom(1);
        passes();
    }

    @Test
    void aCountOfSeveralJobsNamesThemAll() throws Exception {
        new Wave(2, "lake/", "micros", "created").release();
        new Wave(1, "lake/", "micros", "created").release();
        ActRecord planned = ask(BEFORE_2020, false, true).act();
        ActRecord act = erase(BEFORE_2020);

        assertThat(List.of(planned, act, recorded(withdraw(act))))
                .map(Text::act)
                .allSatisfy(line -> assertThat(line).endsWith(" 2 rows, in the jobs wave-1, wave-2"));
        assertThat(Text.act(recorded(ask(null, true, false, 0)))).endsWith(" in the job wave-1");
    }

    @Test
    void soDoesAJobWhoseArchiveWasRewrittenInAnotherUnit() throws Exception {
        new Wave(1, "lake/", "micros", "created").release();
        erase(BEFORE_2020);
        var moved = new Wave(1, "moved/", "millis", "created");
        moved.keepFrom(0);
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        passes(1);
        moved.keepFrom(3);
        assertThat(new Auditor(site).findings()).isEqualTo(FAILED);
        moved.keepFrom(1);
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobWithOtherNamesCountsAndFinishesItsOwnRows(boolean firstHasNone) throws Exception {
        Wave second = new Wave(2, "lake/", "micros", "born").release();
        Wave first = new Wave(1, "lake/", "micros", "created").release();
        Selection ids = firstHasNone ? matching("id", 20) : matching("id", 10, 20);
        assertThat(erase(new Selection(ids.columns(), ids.lines(), BEFORE_2020.before(), List.of()))
                        .rows())
                .isEqualTo(ids.lines().size());
        first.keepFrom(firstHasNone ? 0 : 1);
        passes(0);
        second.keepFrom(0);
        passes(1);
        second.keepFrom(1);
        passes();
    }

    @Test
    void anOptionalColumnIsFoundUnderItsNewName() throws Exception {
        var wave = new Wave(1, "lake/", "micros", "created");
        wave.write();
        site.write("job.yaml", wave.job() + "optional: [created]");
        site.verifyAndRelease();
        erase(BEFORE_2020);
        new Wave(1, "lake/", "micros", "born").keepFrom(0);
        site.verifyAs(wave.job().replace("[created]", "[created, born]") + "optional: [created]");
        passes(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lake/{*}/table=WAVE/", "lake/table=WAVE/{*}/"})
    void aSimilarJobHasToBeNamedOrLeftOut(String path) throws Exception {
        Wave other = new Wave(2, path, "micros", "created").release();
        new Wave(1, path, "micros", "created").release();
        Reply.Acted refused = askAmong(BEFORE_2020);
        assertThat(refused.code()).isEqualTo(Code.JOBS_NEEDED);
        assertThat(refused.refusal()).contains("wave-2");
        assertThatThrownBy(() -> askAmong(BEFORE_2020, "wave-3")).isInstanceOf(BadInputException.class);
        assertThat(recorded(askAmong(BEFORE_2020, "wave-1")).rows()).isEqualTo(1);
        other.keepFrom(0);
        passes();
        other.keepFrom(1);
        assertThat(new Auditor(site).findings()).isEqualTo(FAILED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soHasAJobThatDoesNotSayInWhichUnitItsFilesHoldTheColumn(boolean named) throws Exception {
        var other = new Wave(2, "lake/", named ? "micros" : "millis", "created");
        String narrow =
                other.job().replace(", created: timestamp", "").replaceAll("units: .*", "uncompared: [created]}");
        other.write();
        site.write("job.yaml", narrow);
        assertThat(site.verifyAndRelease().shards()).map(ShardStatus::released).containsOnly(true);
        new Wave(1, "lake/", "micros", "created").release();
        assertThat(askAmong(BEFORE_2020).code()).isEqualTo(Code.JOBS_NEEDED);
        recorded(askAmong(BEFORE_2020, named ? "wave-2" : "wave-1"));

        // Its digest does not cover the column, so the same selector may come to select other rows.
        new Wave(2, "lake/", "millis", "created").keepFrom(0);
        site.verifyAs(narrow);
        other.keepFrom(3);
        site.write("job.yaml", narrow);
        assertThat(new Auditor(site).findings()).isEqualTo(FAILED);
        other.keepFrom(named ? 1 : 0);
        site.write("job.yaml", narrow);
        assertThat(new Auditor(site).findings()).containsExactly("0 VERIFIED");
        var own = new Wave(1, "lake/", "micros", "created");
        own.keepFrom(1);
        site.verifyAs(narrow);
        site.write("job.yaml", own.job());
        passes();
    }

    @Test
    void aJobWhoseArchiveWasReleasedErasesNothingAtItsOldPath() throws Exception {
        migrate("workspace", "body");
        site.write("job.yaml", Site.JOB);
        assertThat(askAmong(tenants(3)).code()).isEqualTo(Code.ARCHIVE_ABSENT);
        site.delete("new/3");
        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.ARCHIVE_ABSENT);
        site.verifyAs(Site.JOB.replace("archive/workspace=", "new/"));
        assertThat(recorded(ask(null, true, false, 0)).rows()).isEqualTo(3);
        passes();
    }

    @ParameterizedTest
    @CsvSource({"workspace, body", "workspace, text", "tenant, text"})
    void theJobOfTheNewArchiveErasesForBoth(String workspace, String body) throws Exception {
        migrate(workspace, body);
        assertThat(erase(matching(workspace, 3)).obligations()).hasSize(2);
        site.delete("new/3");
        passes();
        site.write("job.yaml", Site.JOB);
        passes();
        site.delete("new/0");
        assertThat(new Auditor(site).findings()).startsWith("0 released-rows-differ");
    }

    @Test
    void twoTablesThatWereReleasedIntoSiblingFoldersStayApart() throws Exception {
        for (int number : List.of(2, 1)) {
            new Wave(number, "old-WAVE/", "micros", "created").release();
            var moved = new Wave(number, "lake/{*}/table=WAVE/", "millis", "created");
            moved.keepFrom(0);
            site.verifyAs(moved.job().replace("wave-", "migration-").replace("export-", "old-"));
            site.delete(site.deletable(0).getFirst());
        }
        assertThat(recorded(askAmong(BEFORE_2020, "migration-1")).obligations()).hasSize(2);
        for (int number : List.of(1, 2)) {
            new Wave(number, "lake/{*}/table=WAVE/", "millis", "created").keepFrom(1);
            site.write("job.yaml", new Wave(number, "old-WAVE/", "micros", "created").job());
            assertThat(audit().shards().getFirst().verdict())
                    .isEqualTo(number == 1 ? Verdict.VERIFIED : Verdict.MISMATCH);
        }
    }

    @Test
    void aRowThatTwoPatternsReachCountsOnce() throws Exception {
        Wave narrow = new Wave(1, "lake/{*}/year=1/month=1/", "micros", "created").release();
        narrow.write();
        String wide = narrow.job().replace("wave-1", "wide").replace("month=1", "month={*}");
        site.verifyAs(wide);
        site.deletable(0);
        ActRecord act = erase(BEFORE_2020);
        assertThat(Arrays.asList(act.rows(), act.exact(), act.jobs()))
                .containsExactly(1L, null, List.of("wide", "wave-1"));
        narrow.keepFrom(1);
        passes(0);
    }

    @Test
    void aVerifyBeforeTheOldFilesAreDeletedMovesNoHomeBack() throws Exception {
        List<String> released = releaseInto("workspace", "body");
        site.verifyAs(Site.JOB);
        for (String file : released) {
            site.delete(file);
        }
        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.ARCHIVE_ABSENT);
        passes();
    }

    @Test
    void aMigratedJobMayBeNamedWhileItsOldFilesAreThere() throws Exception {
        releaseInto("workspace", "body");
        assertThat(recorded(askAmong(tenants(3), "notes")).rows()).isEqualTo(3);
    }

    @Test
    void aCopyThatWasLeftDuringAnErasureKeepsNoHomeFromMoving() throws Exception {
        releaseAll();
        erase(matching("body", "body 0/1", "body 1/1", "body 2/1"));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(
                    Site.archive(workspace).replace("archive/", "moved/"),
                    Row.all(workspace).reversed());
        }
        String moved = Site.JOB.replace("archive/", "moved/");
        site.verifyAs(moved);
        copy("body");
        site.verifyAs(MIGRATION
                .replace("WS", "workspace")
                .replace("BODY", "body")
                .replace("archive/", "moved/")
                .replace("/'}", "/', keptUntil: 2099-01-01}"));
        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        site.verifyAs(
                MIGRATION.replace("WS", "workspace").replace("BODY", "body").replace("archive/", "moved/"));
        for (String file : site.deletable(0)) {
            site.delete(file);
        }
        passes(3);
        site.write("job.yaml", moved);
        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.ARCHIVE_ABSENT);
        passes(3);
    }

    @Test
    void aRepeatUnderAnotherOfItsJobsIsTheSameErasure() throws Exception {
        Wave second = new Wave(2, "lake/", "millis", "created").release();
        new Wave(1, "lake/", "micros", "created").release();
        ActRecord act = erase(BEFORE_2020);
        second.keepFrom(0);
        assertThat(erase(BEFORE_2020)).isEqualTo(act);
        recorded(site.call(new Request.Withdraw("wave-2", List.of(), List.of(act.id()), "a mistake", false)));
        second.keepFrom(1);
        assertThat(new Auditor(site).findings()).isEqualTo(FAILED);
    }

    @ParameterizedTest
    @CsvSource({"wave-1, wave-2", "wave-2, wave-1"})
    void aRepeatWithOtherJobsIsRefused(String first, String then) throws Exception {
        Wave second = new Wave(2, "lake/{*}/month=WAVE/", "micros", "created").release();
        new Wave(1, "lake/{*}/month=WAVE/", "micros", "created").release();
        ActRecord act = recorded(askAmong(BEFORE_2020, first));
        Reply.Acted refused = askAmong(BEFORE_2020, then);
        assertThat(refused.code()).isEqualTo(Code.ERASURE_OPEN);
        assertThat(refused.refusal()).contains(act.id());
        assertThat(askAmong(BEFORE_2020, first).act()).isEqualTo(act);
        if (then.equals("wave-1")) {
            recorded(withdraw(act));
        } else {
            second.keepFrom(0);
        }
        assertThat(recorded(askAmong(BEFORE_2020, then)).jobs()).containsExactly(then);
    }

    @ParameterizedTest
    @ValueSource(strings = {"optional: [body]", "defaults: {body: body 3/1}"})
    void aMigrationThatRenamesTheSelectedColumnFreesAndClosesNothing(String setting) throws Exception {
        site.write("job.yaml", Site.JOB + setting);
        releaseAll();
        ActRecord act = erase(matching("body", "body 3/1"));
        copy("text");
        site.verifyAs(MIGRATION.replace("WS", "workspace").replace("BODY", "text"));
        for (String file : site.deletable(0)) {
            site.delete(file);
        }
        passes();
        assertThat(ledger().state("notes").custody().erasure(act.id())).isNotNull();
        site.move("new/0", "aside");
        assertThat(new Auditor(site).findings()).isEqualTo(FAILED);
        site.move("aside", "new/0");
        erase(tenants(3));
        site.delete("new/3");
        passes();
    }

    @Test
    void aLossThatKeptAJobFromFollowingAMoveStopsTheErasure() throws Exception {
        new Wave(2, "lake/", "micros", "created").release();
        new Wave(1, "lake/", "micros", "created").release();
        new Wave(2, "moved/", "micros", "created").keepFrom(2);
        site.verify();
        new Wave(1, "moved/", "micros", "created").keepFrom(0);
        site.verify();
        assertThat(askAmong(BEFORE_2020).code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void butOneAfterTheRowsWereCopiedBackDoes() throws Exception {
        migrate("workspace", "body");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.archive(workspace) + "-back", Row.all(workspace).reversed());
        }
        site.delete("new");
        site.verifyAs(Site.JOB);
        passes();
    }

    @Test
    void aTrialThatAnEarlierVersionHasForgottenBlocksNothing() throws Exception {
        releaseAll();
        Obligation real = ledger().state("notes").custody().open().getFirst();
        var trial = new Obligation(
                "1".repeat(32),
                Obligation.Kind.CERTIFICATE,
                "trial",
                0,
                real.terms(),
                "",
                null,
                1,
                real.home(),
                null,
                null,
                null,
                null,
                Obligation.State.PROVED);
        Job elsewhere =
                site.job().withName("trial").withArchive(site.path("elsewhere") + "/", false, null, SideSettings.NONE);
        site.append(new Command.Restore(
                new JobContext(
                        "2".repeat(32), elsewhere, real.hashKey(), real.terms().slots()),
                Map.of(),
                false,
                new Command.Stamp("ana", "2027-01-05T10:00:00Z"),
                Custody.of(List.of(trial), List.of())));
        assertThat(erase(tenants(3)).rows()).isEqualTo(3);
    }

    @Test
    void aBundleFollowsOnlyAMoveByARelease() throws Exception {
        var auditor = new Auditor(site);
        migrate("workspace", "body");
        site.write("job.yaml", Site.JOB);
        assertThat(auditor.findings(auditor.bundle())).isEqualTo(PASSED);
    }

    @Test
    void andNotATrialAtACopy() throws Exception {
        var auditor = new Auditor(site);
        releaseAll();
        copy("body");
        assertThat(Site.verdicts(site.verifyAs(Site.JOB.replace("archive/workspace=", "new/"))))
                .containsOnly(Verdict.VERIFIED);
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            site.delete(Site.archive(shard));
        }
        site.verifyAs(Site.JOB);
        assertThat(auditor.findings()).startsWith("0 released-rows-differ");
        var bundle = auditor.bundle();
        assertThat(auditor.findings(bundle)).startsWith("0 released-rows-differ");
        auditor.restore(bundle);
        assertThat(auditor.findings()).startsWith("0 released-rows-differ");
    }

    @Test
    void anInfiniteDateIsSelectedLikeAnyOther() throws Exception {
        byte[] file = new TestFile(
                        TestColumn.longs("id", 1L, 2L, 3L),
                        TestColumn.ints("since", -Integer.MAX_VALUE, 17_000, 20_000)
                                .as(ConvertedType.DATE))
                .editFooter(footer -> footer.row_groups
                        .getFirst()
                        .columns
                        .getLast()
                        .meta_data
                        .setStatistics(new Statistics()
                                .setMin(littleEndian(-Integer.MAX_VALUE))
                                .setMax(littleEndian(20_000))))
                .bytes();
        site.write("in/part.parquet", file);
        site.write("out/part.parquet", file);
        site.verifyAs("""
                name: notes
                columns: {id: int, since: date}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: in/}
                archive: {path: out/}
                """);
        assertThat(erase(new Selection(List.of(), List.of(), new Selection.Value("since", "2020-01-01"), List.of()))
                        .rows())
                .isEqualTo(2);
    }

    private static byte[] littleEndian(int value) {
        return Ints.toByteArray(Integer.reverseBytes(value));
    }

    private void migrate(String workspace, String body) throws IOException {
        for (String file : releaseInto(workspace, body)) {
            site.delete(file);
        }
    }

    /** Releases the site's archive into another, under a job with these names for two of its columns. */
    private List<String> releaseInto(String workspace, String body) throws IOException {
        releaseAll();
        copy(body);
        site.write("job.yaml", MIGRATION.replace("WS", workspace).replace("BODY", body));
        site.verify();
        return site.deletable(0);
    }

    private void copy(String body) throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            List<Row> rows = Row.all(workspace);
            site.write(
                    "new/" + workspace + "/part.parquet",
                    new TestFile(
                                    TestColumn.longs(
                                            "id", rows.stream().map(Row::id).toArray()),
                                    TestColumn.text(
                                            "title",
                                            rows.stream().map(Row::title).toArray()),
                                    TestColumn.text(
                                            body, rows.stream().map(Row::body).toArray()))
                            .bytes());
        }
    }

    /** A job of three rows, whose archive stores their times as plain integers. */
    private final class Wave {
        private final int number;
        private final String path;
        private final String unit;
        private final String stored;

        Wave(int number, String path, String unit, String stored) {
            this.number = number;
            this.path = path.replace("WAVE", Integer.toString(number));
            this.unit = unit;
            this.stored = stored;
        }

        String job() {
            return """
                    name: wave-%d
                    columns: {id: int, created: timestamp}
                    key: [id]
                    shards: {count: 1, column: id, rule: modulo}
                    range: {column: id, from: %d, before: %d}
                    source: {path: export-%d/, units: {created: micros}}
                    archive: {path: '%s', units: {created: %s}, names: {created: [%s]}}
                    """.formatted(number, 10 * number, 10 * number + 10, number, path, unit, stored);
        }

        void write() throws IOException {
            site.write("export-" + number + "/part.parquet", file(List.of(2, 1, 0), "created", 1_000_000));
            keepFrom(0);
        }

        Wave release() throws IOException {
            write();
            site.verify();
            site.delete(site.deletable(0).getFirst());
            return this;
        }

        /** Leaves the archive its rows from this one on, and makes this the site's job. */
        void keepFrom(int first) throws IOException {
            site.write(
                    path.replace("{*}", "eu") + number + ".parquet",
                    file(List.of(0, 1, 2).subList(first, 3), stored, unit.equals("millis") ? 1_000 : 1_000_000));
            site.write("job.yaml", job());
        }

        private byte[] file(List<Integer> rows, String name, long perSecond) {
            return new TestFile(
                            TestColumn.longs(
                                    "id",
                                    rows.stream().map(row -> 10L * number + row).toArray()),
                            TestColumn.longs(
                                    name,
                                    rows.stream()
                                            .map(row -> SECONDS.get(row) * perSecond)
                                            .toArray()))
                    .bytes();
        }
    }
}
