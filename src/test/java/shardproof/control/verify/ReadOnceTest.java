package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.reconcile.Offender;
import shardproof.task.Assignment;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.Report;
import shardproof.task.ScanResult;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

/** What is read, and how often: after a bad row, a repair, a new entry of the map, a bad read or a failed write. */
@Tag("slow")
class ReadOnceTest extends OnSite {
    private static final int FILE_ROWS = 500;
    private static final int FILES = 8;

    @Test
    void aBadRowCostsOnlyTheFilesThatHoldItsKey() throws IOException {
        List<List<Row>> files = writeMore();
        List<Row> damaged = new ArrayList<>(files.get(2));
        damaged.set(7, damaged.get(7).withBody("other"));
        damaged.remove(9);
        site.write(moreArchive(2), damaged);
        site.write("archive/workspace=1/again", List.of(files.get(5).getFirst(), Row.of(1, 9)));

        JobStatus status = site.verify();

        assertThat(offenders(status, 1))
                .containsExactly("duplicate 1/2600", "missing 1/1109", "extra 1/9", "altered 1/1107");
        assertThat(status.shards().get(1).offenders().getLast().columns()).containsExactly("body");
        assertThatAreRead(
                readTwice(), moreSource(2), moreArchive(2), moreSource(5), moreArchive(5), "archive/workspace=1/again");
    }

    @Test
    void ofALargeFileOnlyTheRowGroupOfTheBadRowIsReadAgain() throws IOException {
        List<Row> rows =
                new ArrayList<>(Lists.transform(Row.range(1, 1, 10_000), row -> row.withBody("x".repeat(400))));
        Integer[] groups = Collections.nCopies(20, 500).toArray(Integer[]::new);
        site.write(source(1), Row.file(rows).rowGroups(groups).bytes());
        rows.set(7777, rows.get(7777).withBody("other"));
        site.write(archive(1), Row.file(rows.reversed()).rowGroups(groups).bytes());

        assertThat(offenders(site.verify(), 1)).containsExactly("altered 1/7778");

        long stored = Files.size(site.path(source(1))) + Files.size(site.path(archive(1)));
        assertThat(site.counter("bytesRead")).isBetween(stored * 104 / 100, stored * 107 / 100);
    }

    @ParameterizedTest
    @CsvSource({"missing, 0", "duplicate, 0", "altered, 2"})
    void ofALargeRowGroupOnlyTheKeysAndAnAlteredRowsPagesAreReadAgain(String kind, int pages) throws IOException {
        List<Row> rows = new ArrayList<>(wideRows());
        site.write(source(1), inPages(rows));
        switch (kind) {
            case "missing" -> rows.remove(777);
            case "duplicate" -> rows.add(rows.get(777));
            default -> rows.set(777, rows.get(777).withBody("other"));
        }
        site.write(archive(1), inPages(rows));

        assertThat(offenders(site.verify(), 1)).containsExactly(kind + " 1/778");

        long stored = Files.size(site.path(source(1))) + Files.size(site.path(archive(1)));
        // Each side has four pages of bodies. Keys, footers and page headers take under a thirtieth.
        assertThat(site.counter("bytesRead") - stored).isBetween(stored * pages / 8, stored * pages / 8 + stored / 30);
    }

    @Test
    void aRowGroupIsReadAgainUpToItsLastWantedRow() throws IOException {
        List<Row> rows = new ArrayList<>(Row.range(1, 1, 60_000));
        site.write(source(1), inPages(rows));
        rows.add(6000, rows.get(7));
        site.write(archive(1), inPages(rows));

        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/8");

        // Two columns of 8 bytes a row, on two sides.
        long keyBytes = 32L * rows.size();
        long stored = Files.size(site.path(source(1))) + Files.size(site.path(archive(1)));
        assertThat(site.counter("bytesRead") - stored).isBetween(keyBytes / 20, keyBytes / 5);
    }

    @Test
    void oneBadReadOfAPageIsNotTakenForAnAlteredRow() throws IOException {
        List<Row> rows = new ArrayList<>(wideRows());
        site.write(source(1), inPages(rows));
        site.write(archive(1), inPages(rows));
        rows.set(777, rows.get(777).withBody("y" + rows.get(777).body().substring(1)));
        site.rot(archive(1), inPages(rows));
        site.store.once(Moment.AFTER_READ, archive(1), 1, site.store::behave);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.store.confirmations())
                .filteredOn(path -> path.endsWith(archive(1)))
                .hasSize(2);
    }

    @Test
    void norAreTwoBadReadsThatAgree() throws IOException {
        List<Row> rows = new ArrayList<>(wideRows());
        site.write(source(1), inPages(rows));
        site.write(archive(1), inPages(rows));
        rows.set(777, rows.get(777).withBody("y" + rows.get(777).body().substring(1)));
        site.rot(archive(1), inPages(rows));
        AtomicInteger reads = new AtomicInteger();
        site.store.always(Moment.AFTER_READ, archive(1), () -> {
            if (reads.incrementAndGet() == 2) {
                site.store.behave();
            }
        });

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.counter("extractTasks")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 1000})
    void whenEveryRowDiffersTheCapIsFilled(int cap) throws IOException {
        site.write("job.yaml", Site.JOB + "offenderCap: " + cap);
        List<List<Row>> files = writeMore();
        for (int file = 0; file < FILES; file++) {
            site.write(moreArchive(file), Lists.transform(files.get(file), row -> row.withBody("other")));
        }

        ShardStatus shard = site.verify().shards().get(1);

        assertThat(shard).returns(MISMATCH, ShardStatus::verdict).returns(true, ShardStatus::truncated);
        assertThat(shard.offenders())
                .hasSize(cap)
                .doesNotHaveDuplicates()
                .allMatch(each -> each.columns().equals(List.of("body")));
    }

    @Test
    void aClusterOfMoreKeysThanTheCapIsFoundWithoutReadingTheOtherSourceFilesAgain() throws IOException {
        List<List<Row>> files = Lists.partition(Row.range(1, 100, 30_099), 3000);
        for (int file = 0; file < files.size(); file++) {
            site.write(moreSource(file), files.get(file));
            site.write(moreArchive(file), file == 4 ? files.get(file).subList(0, 100) : files.get(file));
        }

        ShardStatus shard = site.verify().shards().get(1);

        assertThat(shard.offenders()).hasSize(1000).allMatch(each -> each.kind() == Offender.Kind.MISSING);
        assertThat(site.counter("joinTasks")).isOne();
        assertThat(readTwice()).filteredOn(path -> path.startsWith("source")).containsExactly(moreSource(4));
    }

    @Test
    void scatteredKeysThatAStaleTableLacksAreNamedByNewTablesAndNotByAJoinOfAllRows() throws IOException {
        List<Row> rows = Row.range(1, 1, 40_000);
        site.write(source(1), Row.file(rows).rowGroups(15_000, 25_000).bytes());
        site.write(archive(1), rows);
        site.verify();
        site.write(archive(1), Lists.transform(rows, row -> row.id() % 50 == 0 ? row.withBody("other") : row));

        ShardStatus shard = site.verify().shards().get(1);

        assertThat(shard).returns(false, ShardStatus::truncated).returns(true, ShardStatus::totalsExact);
        assertThat(shard.offenders())
                .hasSize(800)
                .allMatch(each -> Long.parseLong(each.key().get("id")) % 50 == 0);
        assertThat(site.counter("decodeTasks")).isOne();
        assertThat(site.counter("scratchBytes")).isLessThan(40 * 40_000);
    }

    @Test
    void aRepairReadsItsOwnFileAndThoseOfTheKeysThatStillOffend() throws IOException {
        List<List<Row>> files = writeMore();
        site.write(moreArchive(1), files.get(1).subList(1, FILE_ROWS));
        site.write(moreArchive(6), files.get(6).subList(1, FILE_ROWS));
        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/3100", "missing 1/600");
        site.takeReads();

        site.write("archive/workspace=1/more-1-repair", files.get(1).subList(0, 1));
        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/3100");
        assertThatAreRead(site.takeReads(), "archive/workspace=1/more-1-repair", moreSource(6));

        site.close();
        site.write(moreArchive(6), files.get(6));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).containsExactly(moreArchive(6));
    }

    @Test
    void damageThatARepairBringsIsFoundThoughTheTableIsStale() throws IOException {
        List<List<Row>> files = writeMore();
        site.write(moreArchive(1), files.get(1).subList(1, FILE_ROWS));
        site.verify();

        site.write(moreArchive(1), files.get(1).subList(0, FILE_ROWS - 1));
        site.delete(archive(4));

        JobStatus status = site.verify();
        assertThat(offenders(status, 1)).containsExactly("missing 1/1099", "missing 4/1", "missing 4/2", "missing 4/3");
        assertThat(status.shards().get(1).truncated()).isFalse();
    }

    @Test
    void aSourceKeyThatARepairRepeatsOrRemovesIsHeldAgainstTheInheritedFiles() throws IOException {
        site.writeBoth(7, Row.all(7));
        site.verify();
        site.takeReads();

        site.write(
                source(4),
                Stream.concat(Row.all(4).stream(), Stream.of(Row.of(1, 2))).toList());
        site.write("archive/workspace=1/again", List.of(Row.of(1, 2)));
        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/2");
        assertThat(site.takeReads()).doesNotContain(source(7), archive(7));

        site.write(source(4), Row.all(4));
        site.delete("archive/workspace=1/again");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).containsExactly(source(4));
    }

    @Test
    void aLateFileOfALiveArchiveAddsNoPageOfItsChunkToTheEvidence() throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive:\n", "archive:\n  live: true\n"));
        site.verify(0);
        List<Path> evidence = site.filesBelow("state/work/evidence");
        site.takeReads();

        site.write("archive/workspace=1/late", List.of(Row.of(1, 9)));

        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(VERIFIED);
        assertThat(site.takeReads()).containsExactly("archive/workspace=1/late");
        assertThat(site.filesBelow("state/work/evidence")).isEqualTo(evidence);
    }

    @Test
    void aFaultyFileCostsOnlyItselfAtTheNextTry() throws IOException {
        site.write(archive(2), "not Parquet");
        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
        site.takeReads();

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
        assertThat(site.takeReads()).containsOnly(archive(2));

        site.write(archive(2), Row.all(2));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).containsExactly(archive(2));
    }

    @Test
    void allUnmappedValuesAreCountedAndNewEntriesReadOnlyTheirFiles() throws IOException {
        String map = "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n";
        site.write(
                "job.yaml",
                Site.JOB.replace("rule: modulo", "rule: map, map: map.csv").replace("workspace={workspace}/", ""));
        site.write("map.csv", map);
        List<Row> mixed = List.of(Row.of(7, 1), Row.of(1, 9), Row.of(7, 2), Row.of(10, 1));
        site.write("archive/mixed", mixed);
        site.write("archive/other", List.of(Row.of(7, 3)));

        JobStatus status = site.verify();

        assertThat(status.shards()).map(ShardStatus::code).containsOnly(Code.UNMAPPED_VALUE);
        assertThat(status.faults())
                .satisfiesExactlyInAnyOrder(
                        fault -> assertThat(fault).contains("'7'", "3 rows"),
                        fault -> assertThat(fault).contains("'10'", "1 row "));

        site.write(
                "source/shard=1/new",
                Stream.concat(mixed.stream(), Stream.of(Row.of(7, 3))).toList());
        site.write("map.csv", map + "7,1\n10,1\n");
        site.takeReads();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).containsExactlyInAnyOrder("archive/mixed", "archive/other", "source/shard=1/new");

        site.write("map.csv", map + "7,1\n10,1\n11,0\n");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).isEmpty();
    }

    @Test
    void aMisplacedSourceRowSaysWhatTheArchiveHoldsUnderItsKey() throws IOException {
        site.write("source/shard=0/moved", List.of(Row.of(1, 1), Row.of(1, 2).withBody("newer"), Row.of(1, 9)));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(MISMATCH, VERIFIED, VERIFIED);
        assertThat(status.shards().getFirst().offenders())
                .extracting(Offender::kind, each -> each.key().get("id"), Offender::archiveCopy)
                .containsExactly(
                        tuple(Offender.Kind.MISPLACED, "1", Offender.Copy.EQUAL),
                        tuple(Offender.Kind.MISPLACED, "2", Offender.Copy.DIFFERENT),
                        tuple(Offender.Kind.MISPLACED, "9", Offender.Copy.ABSENT));
    }

    @Test
    void oneBadReadThatMovesRowsToAnotherShardIsNotBelieved() throws IOException {
        site.rot(archive(0), asWorkspace(0, 1));
        site.store.once(Moment.AFTER_READ, archive(0), 1, site.store::behave);

        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(VERIFIED);
    }

    @Test
    void oneBadReadThatMovesReleasedRowsOutOfSightIsNoLoss() throws IOException {
        site.write("job.yaml", Site.JOB.replace("workspace={workspace}/", "{*}/"));
        site.finish(site.start(List.of(0), false, true));
        site.rot(archive(0), asWorkspace(0, 1));
        site.store.once(Moment.AFTER_READ, archive(0), 1, site.store::behave);

        JobStatus status = site.finish(site.start(List.of(0), true, false));

        assertThat(status.shards().getFirst().verdict()).isNotEqualTo(MISMATCH);
        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatGivesTwoContentsInTurnIsNamed(boolean misplaced) throws IOException {
        byte[] first = misplaced ? asWorkspace(1, 2) : Row.file(Row.altered(1)).bytes();
        byte[] second = Files.readAllBytes(site.path(archive(1)));
        AtomicInteger reads = new AtomicInteger();
        site.store.always(
                Moment.BEFORE_READ,
                archive(1),
                () -> site.rot(archive(1), reads.getAndIncrement() % 2 == 0 ? first : second));

        ShardStatus shard = site.verify().shards().get(1);

        assertThat(shard).returns(REFUSED, ShardStatus::verdict).returns(Code.FILE_UNSTABLE, ShardStatus::code);
        assertThat(shard.reason()).contains(archive(1));
        assertThat(reads).hasValueLessThan(12);
    }

    @Test
    void aTaskThatCannotWriteWaitsBeforeItReadsAgain() {
        AtomicBoolean full = new AtomicBoolean();
        AtomicInteger refusedWrites = new AtomicInteger();
        site.store.once(Moment.AFTER_READ, archive(0), 1, () -> full.set(true));
        site.store.always(Moment.AFTER_WRITE, "/work/", () -> {
            if (full.get()) {
                refusedWrites.incrementAndGet();
                throw new IOException("No space left on device");
            }
        });
        long run = site.start(false, false);
        Site.await(full::get);
        int before = refusedWrites.get();
        Site.await(() -> refusedWrites.get() > before + 4);

        assertThat(site.takeReads()).containsOnlyOnce(archive(0));
        full.set(false);
        assertThat(verdicts(site.finish(run))).containsOnly(VERIFIED);
    }

    @Test
    void aRepeatedKeyInAHugeShardIsNotTakenForACollision() throws IOException {
        site.writeBoth(1, List.of(Row.of(1, 1), Row.of(1, 1)));
        AtomicLong collisions = new AtomicLong(-1);
        // The shard is far too small for the leader to ask, so the worker is asked here with what a comparison is
        // given.
        Map<Integer, Task.Stored> scans = new ConcurrentHashMap<>();
        Worker.Runner runner = (given, taskContext, beforeFile) -> {
            Report report = TaskRunner.run(given, taskContext, beforeFile);
            if (report.result() instanceof ScanResult.Scanned scan) {
                scans.put(scan.chunk().owner(), scan.stored());
            }
            if (given.task() instanceof CompareTask.Compare compare && compare.shard() == 1) {
                Task<?> task = new CompareTask.CountCollisions(1, List.of(scans.get(1)), compare.repeated());
                Report counted = TaskRunner.run(
                        new Assignment("", given.job(), given.revision(), task, false), taskContext, beforeFile);
                collisions.set(counted.filesRead() == 1 ? ((CompareResult.Counted) counted.result()).collisions() : -2);
            }
            return report;
        };
        try (LoneLeader leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test", api, site.store, site.path("spool"), 1, Executors.newCachedThreadPool(), runner)) {
                assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/1");
            }
        }

        assertThat(collisions).hasValue(0);
    }

    /** A workspace's archive file with another value in its shard column, and of the same size. */
    private static byte[] asWorkspace(int workspace, int other) {
        return Row.file(Lists.transform(Row.all(workspace), row -> new Row(other, row.id(), row.title(), row.body())))
                .bytes();
    }

    private static List<Row> wideRows() {
        return Lists.transform(Row.range(1, 1, 1000), row -> row.withBody("x".repeat(4000)));
    }

    /** A file of one row group, in pages of 250 rows. */
    private static byte[] inPages(List<Row> rows) {
        return new TestFile(Stream.of(
                                TestColumn.longs(
                                        "workspace",
                                        rows.stream().map(Row::workspace).toArray()),
                                TestColumn.longs(
                                        "id", rows.stream().map(Row::id).toArray()),
                                TestColumn.text(
                                        "title", rows.stream().map(Row::title).toArray()),
                                TestColumn.text(
                                        "body", rows.stream().map(Row::body).toArray()))
                        .map(column -> column.paged(250, false))
                        .toArray(TestColumn[]::new))
                .editHeaders(header -> header.unsetCrc())
                .bytes();
    }

    /** Gives workspace 1 more files on both sides. Each has rows in all of the workspace's buckets. */
    private List<List<Row>> writeMore() throws IOException {
        List<List<Row>> files = Lists.partition(Row.range(1, 100, 99 + FILES * FILE_ROWS), FILE_ROWS);
        for (int file = 0; file < FILES; file++) {
            site.write(moreSource(file), files.get(file));
            site.write(moreArchive(file), files.get(file));
        }
        return files;
    }

    private static String moreSource(int file) {
        return "source/shard=1/more-" + file;
    }

    private static String moreArchive(int file) {
        return "archive/workspace=1/more-" + file;
    }

    /** Each job draws its own hash key, under which an archive file's filter may now and then give a false hit. */
    private static void assertThatAreRead(List<String> reads, String... expected) {
        assertThat(reads).contains(expected).hasSizeLessThanOrEqualTo(expected.length + 1);
    }

    private List<String> readTwice() {
        List<String> reads = site.takeReads();
        return reads.stream()
                .distinct()
                .filter(path -> Collections.frequency(reads, path) > 1)
                .toList();
    }
}
