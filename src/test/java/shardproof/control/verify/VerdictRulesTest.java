package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.FileRole;
import shardproof.job.ShardRule;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;
import shardproof.scan.RowScanner;

/** What each verdict means, and that nothing is skipped in silence. */
class VerdictRulesTest extends OnSite {
    @Test
    void aSoundArchiveIsVerifiedWithEachFileReadOnce() {
        JobStatus status = site.verify();

        assertThat(status.shards())
                .extracting(ShardStatus::verdict, ShardStatus::sourceRows, ShardStatus::archiveRows)
                .containsOnly(tuple(VERIFIED, 6L, 6L));
        assertThat(status.shards()).extracting(ShardStatus::manifest).doesNotHaveDuplicates();
        assertThat(status.comparedAt()).isNotNull();
        assertThat(site.takeReads()).hasSize(2 * Site.WORKSPACES).doesNotHaveDuplicates();

        assertThat(site.verify().shards()).isEqualTo(status.shards());
        assertThat(site.takeReads()).isEmpty();
    }

    @Test
    void aJobThatWasNeverVerifiedIsPendingAndHasNoCertificate() {
        assertThat(verdicts(site.status())).containsExactly(PENDING, PENDING, PENDING);
        assertThat(site.check(0, null).refusal()).contains("has not been verified");
    }

    @Test
    void eachKeyIsListedOnceUnderTheFirstKindThatApplies() throws IOException {
        // Key 0/1 is duplicated and altered, and 3/1 is misplaced and duplicated.
        site.write(
                archive(0),
                List.of(
                        Row.of(0, 1),
                        Row.of(0, 1).withBody("other"),
                        Row.of(0, 2).withBody("other"),
                        Row.of(0, 4),
                        Row.of(3, 1)));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(MISMATCH, VERIFIED, VERIFIED);
        assertThat(offenders(status, 0))
                .containsExactly("misplaced 3/1", "duplicate 0/1", "missing 0/3", "extra 0/4", "altered 0/2");
        ShardStatus shard = status.shards().getFirst();
        assertThat(shard.truncated()).isFalse();
        assertThat(shard.totalsExact()).isTrue();
        assertThat(shard.offenders().getFirst().sourceFiles())
                .containsExactly(site.path(source(3)).toString());
        assertThat(shard.offenders().getFirst().archiveFiles())
                .containsExactly(
                        site.path(archive(0)).toString(), site.path(archive(3)).toString());
        assertThat(site.check(0, null).refusal()).isEqualTo("shard 0 is MISMATCH");
    }

    @Test
    void aDuplicateOnBothSidesIsAMismatch() throws IOException {
        site.write("source/shard=1/again", List.of(Row.of(1, 2)));
        site.write("archive/workspace=1/again", List.of(Row.of(1, 2)));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(offenders(status, 1)).containsExactly("duplicate 1/2");
    }

    @Test
    void aDuplicateHidesNoMissingRow() throws Exception {
        List<Row> pair = twoRowsOfOneBucket();
        site.write(source(1), pair);
        site.write(archive(1), List.of(pair.getFirst(), pair.getFirst()));

        assertThat(offenders(site.verify(), 1))
                .containsExactly(
                        "duplicate 1/" + pair.getFirst().id(),
                        "missing 1/" + pair.getLast().id());
    }

    /** With these, not even a bucket's count gives a change away. */
    private List<Row> twoRowsOfOneBucket() throws FileFault {
        List<Row> rows = Row.range(1, 1, BUCKETS + 1);
        List<Integer> cells = new ArrayList<>();
        try (var scanner = new RowScanner(site.job(), ShardRule.of(site.job(), null), new byte[32])) {
            scanner.scan(
                    FileContent.of(Row.file(rows).segment()),
                    new FileRole.Data(1, 1, Map.of()),
                    RowReader.RowGroups.ALL,
                    null,
                    batch -> Arrays.stream(batch.cells(), 0, batch.size()).forEach(cells::add));
        }
        int second = IntStream.range(0, cells.size())
                .filter(row -> cells.indexOf(cells.get(row)) < row)
                .findFirst()
                .orElseThrow();
        return List.of(rows.get(cells.indexOf(cells.get(second))), rows.get(second));
    }

    @Test
    void aPairOfCopiesDoesNotCancel() throws IOException {
        site.write(archive(1), List.of(Row.of(1, 1), Row.of(1, 1), Row.of(1, 1)));

        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/1", "missing 1/2", "missing 1/3");
    }

    @Test
    void valuesSwappedBetweenRowsOrColumnsAreAltered() throws IOException {
        Row first = Row.of(0, 1);
        Row second = Row.of(0, 2);
        site.write(archive(0), List.of(first.withBody(second.body()), second.withBody(first.body()), Row.of(0, 3)));
        Row third = Row.of(1, 3);
        site.write(archive(1), List.of(Row.of(1, 1), Row.of(1, 2), new Row(1, 3, third.body(), third.title())));

        JobStatus status = site.verify();

        assertThat(offenders(status, 0)).containsExactly("altered 0/1", "altered 0/2");
        assertThat(offenders(status, 1)).containsExactly("altered 1/3");
    }

    @Test
    void nullAgainstEmptyAndAShiftedBoundaryAreAltered() throws IOException {
        site.write(source(0), List.of(new Row(0, 1, "a", null), new Row(0, 2, "ab", "c")));
        site.write(archive(0), List.of(new Row(0, 1, "a", ""), new Row(0, 2, "a", "bc")));

        assertThat(offenders(site.verify(), 0)).containsExactly("altered 0/1", "altered 0/2");
    }

    @Test
    void oneKeySpeltTwoWaysIsADuplicate() throws IOException {
        byte[] narrow = new TestFile(
                        TestColumn.ints("workspace", 1),
                        TestColumn.longs("id", 200L).decimal(18, 2),
                        TestColumn.text("title", "title 2"),
                        TestColumn.text("body", "body 1/2"))
                .bytes();
        site.write("source/shard=1/again", narrow);
        site.write("archive/workspace=1/again", narrow);

        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/2");
    }

    @Test
    void aSourceRowBelongsToTheShardWhoseFolderHoldsIt() throws IOException {
        site.write(source(1), Row.range(1, 1, 2));
        site.write("source/shard=0/astray", List.of(Row.of(1, 3)));

        JobStatus status = site.verify();

        assertThat(offenders(status, 0)).containsExactly("misplaced 1/3");
        assertThat(offenders(status, 1)).containsExactly("extra 1/3");
        assertThat(status.shards()).extracting(ShardStatus::sourceRows).containsExactly(7L, 5L, 6L);
    }

    @Test
    void anArchiveRowInAnotherDirectoryIsMisplacedThoughTheDigestsAreEqual() throws IOException {
        site.move(archive(1), "archive/workspace=2/moved");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(offenders(status, 1)).containsExactly("misplaced 1/1", "misplaced 1/2", "misplaced 1/3");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, true", "39, 39, true", "40, 40, false"})
    void truncatedSaysWhetherMoreKeysOffendThanAreListed(int cap, int listed, boolean truncated) throws IOException {
        site.write("job.yaml", Site.JOB + "offenderCap: " + cap);
        site.write(source(0), Row.range(0, 1, 43));

        ShardStatus shard = site.verify().shards().getFirst();

        assertThat(shard.verdict()).isEqualTo(MISMATCH);
        assertThat(shard.offenders()).hasSize(listed).doesNotHaveDuplicates();
        assertThat(shard.truncated()).isEqualTo(truncated);
    }

    enum BadFile {
        CUT_SHORT(Arrays.copyOf(Row.file(Row.range(1, 8, 9)).bytes(), 60), Code.FILE_DAMAGED, "cut short"),
        EMPTY(new byte[0], Code.FILE_DAMAGED, "empty"),
        UNLISTED_COLUMN(file(key(9L), text("title"), text("body"), text("secret")), Code.COLUMNS_DIFFER, "secret"),
        LACKING_COLUMN(file(key(9L), text("title")), Code.COLUMNS_DIFFER, "body"),
        COLUMN_TWICE(file(key(9L), text("title"), text("body"), text("body")), Code.FILE_DAMAGED, "body"),
        NULL_KEY(file(key(null), text("title"), text("body")), Code.NULL_KEY, "NULL");

        @SuppressWarnings("ImmutableEnumChecker")
        final byte[] content;

        final Code code;
        final String cause;

        BadFile(byte[] content, Code code, String cause) {
            this.code = code;
            this.content = content;
            this.cause = cause;
        }

        private static byte[] file(TestColumn... columns) {
            return new TestFile(Lists.asList(TestColumn.longs("workspace", 1L), columns)
                            .toArray(TestColumn[]::new))
                    .bytes();
        }

        private static TestColumn key(@Nullable Long id) {
            return TestColumn.longs("id", new Object[] {id});
        }

        private static TestColumn text(String name) {
            return TestColumn.text(name, "text");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aBadFileRefusesItsShardInTheSourceAndEveryShardInTheArchive(BadFile bad) throws IOException {
        site.write("source/shard=1/bad", bad.content);
        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        site.assertRefusedFor(status, 1, bad.code, "source/shard=1/bad");
        assertThat(reason(status, 1)).contains("source/shard=1/bad: ", bad.cause);
        assertThat(site.check(1, null).refusal()).contains("REFUSED", bad.cause);

        site.move("source/shard=1/bad", "archive/workspace=1/bad");
        status = site.verify();
        assertThat(verdicts(status)).containsOnly(REFUSED);
        site.assertRefusedFor(status, 2, bad.code, "archive/workspace=1/bad");
        assertThat(reason(status, 2)).contains(bad.cause);

        site.delete("archive/workspace=1/bad");
        status = site.verify();
        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.faults()).isEmpty();
    }

    @Test
    void aRefusedReadIsTriedAgainThoughNoFileHasChanged() {
        site.store.always(Moment.BEFORE_READ, source(1), () -> {
            throw new IOException(source(1) + ": access is denied");
        });
        assertThat(reason(site.verify(), 1)).contains(source(1), "denied");

        site.store.behave();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void oneRunReportsEveryBadFile() throws IOException {
        List<String> bad = new ArrayList<>(List.of("source/shard=0/a", "source/shard=0/z", "source/shard=2/a"));
        IntStream.range(0, 70).forEach(workspace -> bad.add("archive/workspace=" + workspace + "/bad"));
        bad.addAll(List.of("archive/loose", "archive/workspace=1/_temporary/part"));
        for (String name : bad) {
            site.write(name, "no Parquet");
        }
        // A large file cuts the archive into several tasks.
        site.write("archive/workspace=3/large", List.of(Row.of(3, 9).withBody("x".repeat(5 << 20))));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(REFUSED);
        assertThat(status.faults())
                .map(fault -> fault.substring(0, fault.indexOf(": ")))
                .containsExactlyInAnyOrderElementsOf(
                        Lists.transform(bad, name -> site.path(name).toString()));
        assertThat(reason(status, 1)).contains("and 52 more");
    }

    @Test
    void aShardFolderThatIsAbsentOrHoldsNoDataIsRefusedThoughTheArchiveIsEmptyToo() throws IOException {
        site.delete("archive");
        Files.createDirectories(site.path("archive"));
        site.delete("source");
        site.write("source/shard=1/_SUCCESS", "");
        Files.createDirectories(site.path("source/shard=2"));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(REFUSED);
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            site.assertRefusedFor(status, shard, Code.SOURCE_ABSENT, "source/shard=" + shard + "/");
        }
    }

    @Test
    void anExportOfNoRowsIsVerifiedOnlyIfTheArchiveHasNoneEither() throws IOException {
        for (int workspace : List.of(0, 1, 3, 4)) {
            site.write(source(workspace), List.of());
        }
        site.delete("archive/workspace=0");
        site.delete("archive/workspace=3");

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void anAbsentArchiveFolderIsRefusedByName() throws IOException {
        site.verify(0);
        site.move("archive", "elsewhere");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(REFUSED);
        site.assertRefusedFor(status, 2, Code.ARCHIVE_ABSENT, "archive/");
        assertThat(site.history(0).get(1).what()).isEqualTo("VOID");
    }

    @Test
    void anEmptyArchiveLacksEveryRow() throws IOException {
        site.delete("archive");
        Files.createDirectories(site.path("archive"));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(MISMATCH);
        assertThat(offenders(status, 2)).hasSize(6).allMatch(offender -> offender.startsWith("missing"));
    }

    @Test
    void anotherNumberOfRowsThanTheDatabaseCountedIsRefused() throws IOException {
        site.write("job.yaml", Site.JOB + "  rows: counts.csv");
        site.write("counts.csv", "shard,rows\n0,7\n1,6\n2,5\n");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(REFUSED, VERIFIED, REFUSED);
        site.assertRefusedFor(status, 0, Code.ROW_COUNT, "source/shard=0/");
        assertThat(reason(status, 0)).contains("holds 6 rows", "gives 7");
    }

    @Test
    void anArchiveRowThatTheMapCannotPlaceLeavesNoShardVerified() throws IOException {
        site.write("job.yaml", Site.JOB.replace("rule: modulo", "rule: map, map: map.csv"));
        site.write("map.csv", "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n");
        site.write(archive(6), Row.all(6));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(REFUSED);
        site.assertRefusedFor(status, 1, Code.UNMAPPED_VALUE, archive(6));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "archive/part.parquet",
                "archive/workspace=01/part.parquet",
                "archive/workspace=1/_temporary/0/part.parquet",
                "archive/workspace=1/.part.parquet"
            })
    void rowsWhereTheApplicationWouldNotFindThemLeaveNoShardVerified(String name) throws IOException {
        site.move(archive(1), name);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(REFUSED);
        assertThat(reason(status, 0)).contains(name);
    }

    @Test
    void hiddenAndDeepFilesOfTheSourceAreRead() throws IOException {
        site.write("source/shard=0/_hidden/0/.part", List.of(Row.of(0, 4)));
        site.write("source/shard=001/a/b/c", List.of(Row.of(1, 4)));

        JobStatus status = site.verify();

        assertThat(offenders(status, 0)).containsExactly("missing 0/4");
        assertThat(offenders(status, 1)).containsExactly("missing 1/4");
    }

    @Test
    void sourceFilesOfNoShardAreReportedByName() throws IOException {
        site.write("source/shard=3/part", Row.all(3));
        site.write("source/readme", "text");
        site.write("source/_SUCCESS", "");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.strayCount()).isEqualTo(2);
        assertThat(status.strays())
                .containsExactly(
                        site.path("source/readme").toString(),
                        site.path("source/shard=3/part").toString());
    }

    @Test
    void aLinkIsRefusedAndNotFollowed() throws IOException {
        site.move(source(1), "elsewhere");
        Files.createSymbolicLink(site.path(source(1)), site.path("elsewhere"));
        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        site.assertRefusedFor(status, 1, Code.NOT_A_REGULAR_FILE, source(1));

        site.delete("archive/workspace=0");
        Files.createSymbolicLink(site.path("archive/workspace=0"), site.path("source/shard=0"));
        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void theSourceIsNeverComparedWithItself() throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive/workspace={workspace}/", "source/"));

        assertThatThrownBy(site::verify).isInstanceOf(BadInputException.class).hasMessageContaining("overlap");
    }

    @Test
    void inputMayNotHoldTheState() throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive/workspace={workspace}/", "state/"));

        assertThatThrownBy(site::verify).isInstanceOf(BadInputException.class).hasMessageContaining("work store");
    }

    @Test
    void theManifestListsEveryFileWithItsChecksumOrAsPassedOver() throws IOException {
        List<String> passedOver =
                List.of("source/shard=0/_SUCCESS", "archive/workspace=0/.part.parquet.crc", "archive/a_$folder$");
        for (String name : passedOver) {
            site.write(name, "");
        }

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        Manifest manifest = new Manifest(
                status.shards().getFirst().manifest(),
                node -> site.call(new Request.ManifestNode(node)).bytes());
        List<FileEntry> entries = new ArrayList<>();
        manifest.forEachSourceFile(entries::add);
        manifest.forEachArchiveFile(entries::add);
        List<Path> files = new ArrayList<>(site.filesBelow("source/shard=0"));
        files.addAll(site.filesBelow("archive"));
        assertThat(entries).map(entry -> Path.of(entry.path())).containsExactlyInAnyOrderElementsOf(files);
        for (FileEntry entry : entries) {
            boolean passed = passedOver.stream().anyMatch(entry.path()::endsWith);
            assertThat(entry.sha256()).isEqualTo(passed ? null : Sha256.hex(Files.readAllBytes(Path.of(entry.path()))));
            assertThat(entry.rows()).isEqualTo(passed ? 0 : 3);
        }
    }

    @Test
    void aListingThatFailsGivesNoVerdictAndPassesNoCheck() {
        site.verify(0);
        String certificate = site.certificate(0);
        site.store.always(Moment.AFTER_LISTING, "/archive/", () -> {
            throw new IOException("archive/: the last page is denied");
        });

        JobStatus status = site.verifyAndRelease();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, REFUSED);
        assertThat(status.note()).contains("denied");
        assertThat(status.shards().getFirst().released()).isNull();
        assertThatThrownBy(() -> site.check(0, certificate)).isInstanceOf(UnavailableException.class);

        site.store.behave();
        assertThat(site.check(0, certificate).refusal()).isNull();
        assertThat(site.verify().note()).isNull();
    }
}
