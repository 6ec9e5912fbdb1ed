package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.Auditor;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.custody.erase.OnErasures;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FileRecord;
import shardproof.reconcile.LeftOutRows;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Uniqueness;
import shardproof.row.ColumnVector;
import shardproof.scan.Extent;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.task.Assignment;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.CustodyTask;
import shardproof.task.ErasureTask;
import shardproof.task.JobContext;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.SelectedSums;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;
import tools.jackson.databind.node.ObjectNode;

/** One error in the only worker, at a step that the other side cannot vouch for. The worker runs one task at a time. */
class SingleErrorTest extends OnErasures {
    private static final Predicate<Task<?>> ARCHIVE_SCAN =
            task -> task instanceof ScanTask.Scan scan && scan.chunk().owner() == FileRole.ARCHIVE;

    private static final String LATER_WAVE = Site.JOB + "range: {column: id, from: 4}\n";

    private final AtomicInteger errorsLeft = new AtomicInteger();
    private volatile Predicate<Task<?>> erring = _ -> false;
    private volatile Fault fault = TaskRunner::run;
    private LoneLeader leader;
    private Api api;
    private Worker worker;

    private interface Fault {
        Report run(Assignment assignment, TaskContext context, Consumer<String> beforeFile) throws Exception;
    }

    @BeforeEach
    void start() throws IOException {
        leader = new LoneLeader(site);
        api = new DirectApi(leader.control, UnaryOperator.identity());
        site.use(api);
        worker =
                Worker.start("only", api, site.store, site.path("only"), 1, Executors.newCachedThreadPool(), this::run);
    }

    @AfterEach
    void stop() throws IOException {
        leader.close();
        worker.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrongKeyIndexPassesNoTopUpThatRepeatsAnOwedKey(boolean repeats) throws IOException {
        releaseAll();
        site.write(archive(1) + ".again", Row.all(1).reversed());
        site.delete(archive(1));
        addLate(repeats ? 1 : 4);
        err(1, ARCHIVE_SCAN, flippingFactorFor(archive(1) + ".again"));

        assertThat(code(site.verify(), 1)).isEqualTo(repeats ? Code.RELEASED_ROWS_AT_RISK : null);
        assertHasErred();
    }

    /** The scan of the owed rows has lost its index, has it twice, or has one wrong bit in each extent, row group or shard. */
    @ParameterizedTest
    @CsvSource({
        "lost, 1",
        "lost, 4",
        "doubled, 1",
        "doubled, 4",
        "extent, 1",
        "extent, 4",
        "group, 1",
        "group, 4",
        "shard, 1"
    })
    void aWrongCatalogChangesNoTopUp(String error, int lateId) throws IOException {
        releaseAll();
        addLate(lateId);
        err(1, ARCHIVE_SCAN, (assignment, context, beforeFile) -> {
            Report report = TaskRunner.run(assignment, context, beforeFile);
            var scanned = (ScanResult.Scanned) report.result();
            if (error.equals("extent")) {
                return withRecords(report, context, SingleErrorTest::withAnotherTenant);
            }
            if (error.equals("shard")) {
                return withRecords(report, context, SingleErrorTest::withAnotherShard);
            }
            ObjectNode scan = Json.MAPPER.valueToTree(scanned);
            Ref run = scanned.index().getFirst();
            scan.set(
                    "index",
                    Json.MAPPER.valueToTree(
                            error.equals("group")
                                    ? List.of(withOtherRowGroups(
                                            run, context.newStores().scratch()))
                                    : Collections.nCopies(error.equals("lost") ? 0 : 2, run)));
            return with(report, Json.MAPPER.treeToValue(scan, Result.class));
        });

        assertThat(code(site.verify(), 1)).isEqualTo(lateId == 1 ? Code.RELEASED_ROWS_AT_RISK : null);
        assertHasErred();
    }

    /** The archive's index drops that bit, so the later file still seems to have the key. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void norDoesTheLastBitOfALaterKeysFingerprint(int lateId) throws IOException {
        releaseAll();
        addLate(lateId);
        err(1, CompareTask.ListLater.class::isInstance, SingleErrorTest::withWrongFingerprint);

        assertThat(code(site.verify(), 1)).isEqualTo(lateId == 1 ? Code.RELEASED_ROWS_AT_RISK : null);
        assertHasErred();
    }

    /** The owed rows are compacted, so no source has vouched for this scan of them. */
    @ParameterizedTest
    @CsvSource({"fingerprint, 1", "fingerprint, 4", "word, 1", "word, 4"})
    void anErrorInTheVeryOwedRowHidesNoRepeatOfItsKey(String error, int lateId) throws IOException {
        releaseAll();
        site.write(archive(1), Row.all(1).reversed());
        addLate(lateId);
        err(1, ARCHIVE_SCAN, onceIdsAreHashed((rows, ids) -> {
            if (rows.size() == 3 && rows.keyWords(2)[0] == 1) {
                (error.equals("word") ? ids : rows.keyFingerprints())[2] ^= 1L << 62;
            }
        }));

        assertThat(code(site.verify(), 1)).isEqualTo(lateId == 1 ? Code.RELEASED_ROWS_AT_RISK : null);
        assertHasErred();
    }

    /** The id 1 becomes 5, which lies in the extent of the later file but not in that of the owed one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void norDoesAWordOfTheLaterKey(int lateId) throws IOException {
        releaseAll();
        addLate(lateId, 9);
        err(1, CompareTask.ListLater.class::isInstance, onceIdsAreHashed((_, ids) -> ids[0] ^= 4));

        assertThat(code(site.verify(), 1)).isEqualTo(lateId == 1 ? Code.RELEASED_ROWS_AT_RISK : null);
        assertHasErred();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 4", "true, 1", "true, 4"})
    void aSearchThatMissesTheRepeatPassesNoTopUp(boolean accepted, int lateId) throws IOException {
        releaseAll();
        if (accepted) {
            site.delete(archive(4));
            gone(4);
        }
        addLate(lateId);
        if (lateId == 4) {
            site.write("source/shard=1/twice", Row.range(1, 4, 4));
            site.write(archive(1) + ".twice", Row.range(1, 4, 4));
        }
        var reads = new AtomicInteger();
        // Every join of the first read's records finds each key once.
        err(
                100,
                task -> task instanceof CompareTask.Extract || task instanceof CompareTask.Join,
                (assignment, context, beforeFile) -> {
                    Report report = TaskRunner.run(assignment, context, beforeFile);
                    reads.addAndGet(report.result() instanceof CompareResult.Extracted ? 1 : 0);
                    return report.result() instanceof CompareResult.Joined joined && reads.get() == 1
                            ? with(
                                    report,
                                    new CompareResult.Joined(
                                            OffenderList.EMPTY, Map.of(Offender.Kind.EXTRA, 9L), joined.sums()))
                            : report;
                });

        assertThat(code(site.verify(), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    /** No side has just the source's keys, so only the source's own sum can vouch for their search. */
    @ParameterizedTest
    @CsvSource({"scan, 4", "scan, 5", "check, 4", "check, 5", "compare, 4"})
    void anErrorHidesNoRepeatAmongTheLaterRowsOfATopUp(String step, int secondId) throws IOException {
        releaseAll();
        addLate(4);
        site.write("source/shard=1/z-again", Row.range(1, secondId, secondId));
        site.write(archive(1) + ".z-again", Row.range(1, secondId, secondId));
        switch (step) {
            case "scan" ->
                err(
                        1,
                        task -> task instanceof ScanTask.Scan scan
                                && scan.chunk().owner() == 1,
                        flippingFactorFor("z-again"));
            case "check" -> err(1, CompareTask.CheckUnique.class::isInstance, SingleErrorTest::withARowInAnotherBin);
            default ->
                err(
                        1,
                        task -> task instanceof CompareTask.Compare it && it.repeats() > 0,
                        SingleErrorTest::withoutRepeats);
        }

        assertThat(code(site.verify(), 1)).isEqualTo(secondId == 4 ? Code.RELEASED_ROWS_AT_RISK : null);
        assertHasErred();
    }

    @Test
    void aSecondReadWithWrongFactorsCountsForNothing() throws IOException {
        site.write(archive(1), Row.altered(1));
        var crashed = new AtomicInteger();
        err(1, CompareTask.Extract.class::isInstance, (assignment, context, beforeFile) -> {
            Report report = flippingFactorFor("parquet").run(assignment, context, beforeFile);
            crashed.addAndGet(report.result() instanceof Result.Crashed ? 1 : 0);
            return report;
        });

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(crashed).hasValue(1);
    }

    /** Both sides have the same wrong fingerprints, so only the checksum of the factors differs. */
    @Test
    void factorsThatAreWrongForTheSameRowsOfBothSidesHideNoRepeat() throws IOException {
        site.write("source/shard=1/z-again", Row.range(1, 1, 1));
        site.write("archive/workspace=1/z-again", Row.range(1, 1, 1));
        err(
                2,
                ARCHIVE_SCAN.or(task ->
                        task instanceof ScanTask.Scan scan && scan.chunk().owner() == 1),
                flippingFactorFor("z-again"));

        assertThat(Site.offenders(site.verify(), 1)).containsExactly("duplicate 1/1");
        assertHasErred();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0", "1, 0, 1", "0, 1, 1"})
    void twoReadsMustPutARepeatDownToACollision(long first, long second, long repeatsLeft) {
        var counts = new ArrayList<>(List.of(first, second));
        var compared = new AtomicLong(-1);
        err(1000, CompareTask.class::isInstance, (assignment, context, beforeFile) -> {
            Report report = TaskRunner.run(assignment, context, beforeFile);
            if (assignment.task() instanceof CompareTask.Compare task) {
                compared.compareAndSet(-1, task.repeats());
            }
            return switch (report.result()) {
                case CompareResult.Checked _ ->
                    with(report, new CompareResult.Checked(new Uniqueness.Finding(1L << 30, 1, 0, null, null)));
                case CompareResult.Counted _
                when !counts.isEmpty() -> with(report, new CompareResult.Counted(counts.removeFirst()));
                default -> report;
            };
        });

        site.verify(1);

        assertThat(compared).hasValue(repeatsLeft);
    }

    @Test
    void aWrongExtentSkipsNoFile() throws IOException {
        site.write(archive(1), Row.range(1, 1, 4));
        err(
                1,
                ARCHIVE_SCAN,
                (assignment, context, beforeFile) -> withRecords(
                        TaskRunner.run(assignment, context, beforeFile), context, SingleErrorTest::endingAtItsLeast));
        verifyFirstWave();

        assertThat(verdicts(site.verifyAs(LATER_WAVE))).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertHasErred();
    }

    /** The skipping scan needs no new scanner, so each of the two has to check the range by itself. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeThatHasChangedInMemoryLeavesNoRowOut(boolean skips) throws IOException {
        site.write(archive(1), Row.range(1, 1, 4));
        if (skips) {
            verifyFirstWave();
        }
        err(1, ARCHIVE_SCAN, (assignment, context, beforeFile) -> {
            Job sound = context.job;
            context.clear();
            field(context, "job").set(context, sound.withRange(new Job.Range("id", "5", null)));
            try {
                return TaskRunner.run(assignment, context, beforeFile);
            } finally {
                field(context, "job").set(context, sound);
            }
        });

        assertThat(verdicts(site.verifyAs(LATER_WAVE))).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertHasErred();
    }

    @Test
    void aReleaseOfARangeReadsEachPageTwice() throws IOException {
        site.write("source/shard=1/outside", Row.range(1, 4, 4));
        site.verifyAs(Site.JOB + "range: {column: id, before: 4}\n");
        var reads = new AtomicInteger();
        err(
                1,
                task -> task instanceof CustodyTask.Covered covered && covered.deletable(),
                (assignment, context, beforeFile) -> {
                    String page = ((CustodyTask.Covered) assignment.task())
                            .pages()
                            .getFirst()
                            .sha256();
                    site.store.always(WatchedStore.Moment.BEFORE_EVIDENCE_READ, page, reads::incrementAndGet);
                    try {
                        return TaskRunner.run(assignment, context, beforeFile);
                    } finally {
                        site.store.behave();
                    }
                });

        assertThat(site.deletable(1)).containsExactly(source(1), source(4));
        // The first read is that of the files as they are listed now.
        assertThat(reads).hasValue(1 + 2);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aWrongHashInAnAuditsScanReportsNoLoss(boolean compacted, boolean live) throws Exception {
        site.write("job.yaml", Site.JOB.replace("archive:", "archive:\n  live: " + live));
        releaseAll();
        if (compacted) {
            site.write(archive(1), Row.all(1).reversed());
        }
        err(1, ARCHIVE_SCAN, this::withWrongHashes);

        passes();
        assertHasErred();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void norDoesItHideOne() throws Exception {
        releaseAll();
        site.write(archive(1), Row.altered(1));
        err(1, ARCHIVE_SCAN, this::withWrongHashes);

        assertThat(new Auditor(site).findings()).containsExactly("0 VERIFIED", "1 released-rows-differ", "2 VERIFIED");
    }

    @Test
    void aWrongHashInAVerificationsScanReportsNoLoss() throws Exception {
        releaseAll();
        site.write(archive(1), Row.all(1).reversed());
        err(1, ARCHIVE_SCAN, this::withWrongHashes);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertHasErred();
    }

    @Test
    void aWrongHashInAProofByReadingReportsNoLoss() throws Exception {
        site.verify();
        site.certificate(1);
        site.write(archive(1), Row.range(1, 1, 4));
        err(
                1,
                task -> task instanceof ProofTask.SumScanned sum && sum.pick().keys() != null,
                (assignment, context, beforeFile) -> {
                    Report report = TaskRunner.run(assignment, context, beforeFile);
                    return with(report, ProofSums.NONE);
                });

        assertThat(new Auditor(site).findings()).containsExactly("1 VERIFIED");
        assertHasErred();
    }

    @Test
    void aLastingErrorIsRefusedAndNotReportedAsALoss() throws Exception {
        releaseAll();
        err(1000, ARCHIVE_SCAN, this::withWrongHashes);

        assertThat(audit().shards()).allMatch(shard -> shard.code() == Code.RESULTS_INCONSISTENT);
    }

    @Test
    void aWrongHashClosesNoErasure() throws Exception {
        releaseAll();
        site.write(archive(1) + ".late", Row.range(1, 4, 4));
        site.write("source/shard=1/late", Row.range(1, 4, 4));
        erase(matching("id", 4));
        err(
                1,
                ErasureTask.SumSelected.class::isInstance,
                (assignment, context, beforeFile) ->
                        with(TaskRunner.run(assignment, context, beforeFile), SelectedSums.NONE));
        site.write(archive(2), Row.all(2).reversed());

        site.verify(2);

        assertHasErred();
        assertThat(site.status().erasures()).hasSize(1);
    }

    @Test
    void aWrongHashOfAnErasedRowIsNotSubtracted() throws Exception {
        releaseAll();
        err(1, ErasureTask.SumSelected.class::isInstance, (assignment, context, beforeFile) -> {
            Report report = TaskRunner.run(assignment, context, beforeFile);
            var off = new SelectedSums.Change(new Digest(0, 0, 1), Set.of(), Set.of(), 0);
            SelectedSums none = SelectedSums.NONE;
            return with(
                    report,
                    SelectedSums.of(List.of(
                            (SelectedSums) report.result(),
                            new SelectedSums(
                                    Map.of(1, off),
                                    none.selected(),
                                    none.left(),
                                    none.lost(),
                                    none.met(),
                                    none.exceeded(),
                                    none.tenants()))));
        });

        erase(tenants(1));
        site.delete(archive(1));

        assertHasErred();
        passes();
    }

    private void verifyFirstWave() throws IOException {
        site.verifyAs(Site.JOB.replace("notes", "first") + "range: {column: id, before: 4}\n");
    }

    private void addLate(int... ids) throws IOException {
        List<Row> late =
                IntStream.of(ids).mapToObj(id -> Row.of(1, id).withBody("late")).toList();
        site.write("source/shard=1/late", late);
        site.write(archive(1) + ".late", late);
    }

    private void err(int times, Predicate<Task<?>> tasks, Fault how) {
        errorsLeft.set(times);
        fault = how;
        erring = tasks;
    }

    private void assertHasErred() {
        assertThat(errorsLeft.get()).isNotPositive();
    }

    private synchronized Report run(Assignment assignment, TaskContext context, Consumer<String> beforeFile) {
        try {
            return erring.test(assignment.task()) && errorsLeft.getAndDecrement() > 0
                    ? fault.run(assignment, context, beforeFile)
                    : TaskRunner.run(assignment, context, beforeFile);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private Report withWrongHashes(Assignment assignment, TaskContext sound, Consumer<String> beforeFile) {
        Reply.Context told = api.call(new Request.Context(assignment.job()));
        JobContext job = told.context();
        var wrong =
                new JobContext(job.id(), job.job(), job.hashKey(), job.slots().reversed());
        return TaskRunner.run(
                assignment,
                new TaskContext(
                        new Reply.Context(wrong, sound.revision(), told.workFolder()),
                        site.store,
                        site.path("only"),
                        1,
                        1 << 30),
                beforeFile);
    }

    /** One bit of a factor of the fingerprints is wrong while a file with this ending is parsed. */
    private static Fault flippingFactorFor(String ending) {
        return (assignment, context, beforeFile) -> {
            RowScanner scanner = context.borrowScanner();
            context.giveBack(scanner);
            Object mix = field(scanner, "keyMix").get(scanner);
            Field factor = field(mix, "left");
            long sound = factor.getLong(mix);
            return TaskRunner.run(assignment, context, beforeFile.andThen(path -> {
                try {
                    factor.setLong(mix, path.endsWith(ending) ? sound ^ 1L << 40 : sound);
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException(e);
                }
            }));
        };
    }

    /** A scanner asks for a kernel once it has a batch's fingerprints. */
    private static Report withWrongFingerprint(Assignment assignment, TaskContext context, Consumer<String> beforeFile)
            throws ReflectiveOperationException, IOException {
        RowScanner scanner = context.borrowScanner();
        context.giveBack(scanner);
        var rows = (RowBatch) field(scanner, "rows").get(scanner);
        Field kernels = field(scanner, "kernels");
        var sound = (IntFunction<?>) kernels.get(scanner);
        kernels.set(scanner, (IntFunction<?>) size -> {
            rows.keyFingerprints()[0] ^= 1;
            return sound.apply(size);
        });
        try {
            return TaskRunner.run(assignment, context, beforeFile);
        } finally {
            kernels.set(scanner, sound);
        }
    }

    /** Hands over each batch and the words of its ids, when the kernel has had those and goes on to the next column. */
    private static Fault onceIdsAreHashed(BiConsumer<RowBatch, long[]> error) {
        return (assignment, context, beforeFile) -> {
            RowScanner scanner = context.borrowScanner();
            context.giveBack(scanner);
            var rows = (RowBatch) field(scanner, "rows").get(scanner);
            var laterKeys = (ColumnVector[]) field(rows, "laterKeys").get(rows);
            Field kernels = field(scanner, "kernels");
            var sound = (IntFunction<?>) kernels.get(scanner);
            Class<?>[] type = {Class.forName("shardproof.scan.NhKernel")};
            kernels.set(scanner, (IntFunction<?>) size -> {
                Object kernel = sound.apply(size);
                long[] ids = laterKeys[0].firstWords();
                var hadIds = new AtomicBoolean();
                return Proxy.newProxyInstance(type[0].getClassLoader(), type, (_, method, arguments) -> {
                    boolean hasIds =
                            arguments != null && Arrays.asList(arguments).contains(ids);
                    if (hadIds.getAndSet(hasIds) && !hasIds) {
                        error.accept(rows, ids);
                    }
                    method.setAccessible(true);
                    return method.invoke(kernel, arguments);
                });
            });
            try {
                return TaskRunner.run(assignment, context, beforeFile);
            } finally {
                kernels.set(scanner, sound);
            }
        };
    }

    private static Report withARowInAnotherBin(
            Assignment assignment, TaskContext context, Consumer<String> beforeFile) {
        Report report = TaskRunner.run(assignment, context, beforeFile);
        Uniqueness.Finding found = ((CompareResult.Checked) report.result()).finding();
        var wrong = new Uniqueness.Finding(found.rows(), 0, found.keySum() + (1L << 56), null, null);
        return with(report, new CompareResult.Checked(wrong));
    }

    private static Report withoutRepeats(Assignment assignment, TaskContext context, Consumer<String> beforeFile) {
        Report report = TaskRunner.run(assignment, context, beforeFile);
        ObjectNode result = Json.MAPPER.valueToTree(report.result());
        result.withObjectProperty("comparison").put("repeats", 0);
        return with(report, Json.MAPPER.treeToValue(result, Result.class));
    }

    private static Report withRecords(Report report, TaskContext context, UnaryOperator<FileRecord> change)
            throws IOException {
        Scratch scratch = context.newStores().scratch();
        Scratch.Index summary = scratch.open(((ScanResult.Scanned) report.result()).summary());
        List<Block> blocks = new ArrayList<>(summary.read(0, Integer.MAX_VALUE));
        blocks.addFirst(
                FileRecord.block(FileRecord.read(summary).stream().map(change).toList()));
        ObjectNode scan = Json.MAPPER.valueToTree(report.result());
        scan.set("summary", Json.MAPPER.valueToTree(scratch.put(blocks)));
        return with(report, Json.MAPPER.treeToValue(scan, Result.class));
    }

    /** The stored extent's second byte is its least tenant. A file of three rows has owed ones. */
    private static FileRecord withAnotherTenant(FileRecord file) {
        if (file.digests().orElseThrow().values().stream().anyMatch(rows -> rows.count() == 3)) {
            file.keyExtent().put(1, (byte) (file.keyExtent().get(1) ^ 64));
        }
        return file;
    }

    private static FileRecord withAnotherShard(FileRecord file) {
        if (file.digests().orElseThrow().getOrDefault(1, Digest.EMPTY).count() == 3) {
            file.shards().set(0, 0);
        }
        return file;
    }

    /** A small segment begins with a byte each for its shard, file, row group and length, and then the number of its rows. */
    private static Ref withOtherRowGroups(Ref run, Scratch scratch) throws IOException {
        List<Block> blocks = scratch.open(run).read(0, Integer.MAX_VALUE);
        for (Block block : blocks) {
            ByteBuffer segments = block.content();
            for (int at = segments.position(); at < segments.limit(); at += 4 + segments.get(at + 3)) {
                if (segments.getInt(at + 4) == 3) {
                    segments.put(at + 2, (byte) 1);
                }
            }
        }
        return scratch.put(blocks);
    }

    private static FileRecord endingAtItsLeast(FileRecord file) {
        Extent found = file.leftOut().extent();
        return file.with(new LeftOutRows(
                new Extent(found.rows(), found.nulls(), found.least(), found.least(), found.checksum()), 0, List.of()));
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static Report with(Report report, Result other) {
        return new Report(report.id(), report.job(), report.revision(), other, 0, 0, 0);
    }
}
