package shardproof.format.parquet;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.common.Jvm;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.MemoryBudget;
import shardproof.format.PathValues;
import shardproof.format.RowReader;
import shardproof.format.Tables;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.row.Column;
import shardproof.row.ColumnType;

@Tag("slow")
@Timeout(value = 2, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemoryTest {
    private static final int ROWS = 300_000;
    private static final int HEAP_BYTES = 16 << 20;

    @Test
    void readersThatAllOutgrowTheirEstimatesStayWithinTheBudgetAndFinish() throws Exception {
        MemoryBudget budget = new MemoryBudget(HEAP_BYTES);
        AtomicLong held = new AtomicLong();
        AtomicLong most = new AtomicLong();
        List<Callable<Object>> readers = new ArrayList<>();
        for (int seed = 0; seed < 16; seed++) {
            Random random = new Random(seed);
            readers.add(() -> {
                try (Memory memory = new Memory(budget)) {
                    for (int group = 0; group < 200; group++) {
                        memory.expect(random.nextInt(1 << 20));
                        long mine = 0;
                        for (int column = random.nextInt(16); column > 0; column--) {
                            int length = memory.new Buffer().take(random.nextInt(10_000, 400_000)).length;
                            mine += length;
                            most.accumulateAndGet(held.addAndGet(length), Math::max);
                            LockSupport.parkNanos(1000);
                        }
                        held.addAndGet(-mine);
                        memory.release();
                    }
                }
                return null;
            });
        }
        runAll(readers);
        assertThat(most.get()).isBetween(HEAP_BYTES / 8L, HEAP_BYTES * 7L / 8);
    }

    @Test
    void arraysServeTheNextRowGroupUntilAnotherReaderNeedsTheRoom() throws FileFault {
        MemoryBudget budget = new MemoryBudget(HEAP_BYTES);
        try (Memory memory = new Memory(budget);
                Memory other = new Memory(budget)) {
            byte[] first = memory.new Buffer().take(4 << 20);
            memory.release();
            assertThat(memory.new Buffer().take(3 << 20)).isSameAs(first);
            memory.release();
            other.new Buffer().take(4 << 20);
            other.release();
            assertThat(memory.new Buffer().take(3 << 20)).isNotSameAs(first);
            assertThatThrownBy(() -> memory.new Buffer().take(5 << 20))
                    .isInstanceOfSatisfying(
                            FileFault.class,
                            fault -> assertThat(fault.liesInFile()).isFalse());
        }
    }

    @Test
    void aFewBytesOfLevelsCannotTakeTheHeap(@TempDir Path folder) throws Exception {
        Path path = folder.resolve("nulls.parquet");
        try (Connection duckDb = Tables.duckDb();
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT list(NULL::INT) AS v FROM range(2000000)) TO '" + path + "'");
        }
        MemorySegment file = Tables.load(path);
        assertThat(file.byteSize()).isLessThan(1000);
        try (RowReader reader = new ParquetReader(Tables.columns(file), new MemoryBudget(HEAP_BYTES))) {
            assertThatThrownBy(() -> Tables.batches(reader, file, batch -> batch.column(0)))
                    .isInstanceOfSatisfying(
                            FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.FILE_OVER_LIMIT));
        }
    }

    @Test
    void aJsonbValueThatOutgrowsTheHeapIsRefusedBeforeItTakesTheMemory() throws Exception {
        MemorySegment file = new TestFile(TestColumn.text("v", "[" + "1,".repeat(2_000_000) + "1]")).segment();
        List<Column> columns = List.of(new Column("v", ColumnType.JSONB));
        try (RowReader ample = new ParquetReader(columns, new MemoryBudget(16L * HEAP_BYTES))) {
            Tables.batches(
                    ample,
                    file,
                    batch -> assertThat(batch.column(0).copiedBytes()).isGreaterThan(HEAP_BYTES));
        }
        assertRefusedBeforeItTakesTheMemory(file, columns);
    }

    /** A list's first element is read by itself, and the others many at a time. */
    @ParameterizedTest
    @ValueSource(strings = {"[huge]", "['1', '2', huge]"})
    void soIsOneInAList(String list, @TempDir Path folder) throws Exception {
        Path path = folder.resolve("list.parquet");
        try (Connection duckDb = Tables.duckDb();
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT %s AS v FROM (SELECT '[' || repeat('1,', 2000000) || '1]' AS huge)) TO '%s'"
                    .formatted(list, path));
        }
        MemorySegment file = Tables.load(path);
        List<Column> columns = List.of(Column.listOf("v", new Column("v", ColumnType.JSONB)));
        try (RowReader ample = new ParquetReader(columns, new MemoryBudget(64L * HEAP_BYTES))) {
            Tables.batches(
                    ample, file, batch -> assertThat(batch.column(0).size()).isOne());
        }
        assertRefusedBeforeItTakesTheMemory(file, columns);
    }

    private static void assertRefusedBeforeItTakesTheMemory(MemorySegment file, List<Column> columns) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (RowReader reader = new ParquetReader(columns, new MemoryBudget(HEAP_BYTES))) {
            long before = threads.getCurrentThreadAllocatedBytes();

            FileFault fault =
                    catchThrowableOfType(FileFault.class, () -> Tables.batches(reader, file, batch -> batch.column(0)));

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * HEAP_BYTES);
            assertThat(fault.code()).isEqualTo(Code.FILE_OVER_LIMIT);
            assertThat(fault.liesInFile()).isFalse();
        }
    }

    /** Every column has a dictionary of over a megabyte, as pyarrow gives distinct numbers. */
    @ParameterizedTest
    @CsvSource({"60,512m,4", "300,2g,2", "100,1g,8"})
    void wideDictionariesFitASmallHeap(int columns, String heap, int threads, @TempDir Path folder) throws Exception {
        TestColumn distinct =
                TestColumn.ints("c", IntStream.range(0, ROWS).boxed().toArray()).encoded(Encoding.RLE_DICTIONARY);
        // The columns share their pages, which keeps the file small.
        TestFile file = new TestFile(distinct).editFooter(footer -> {
            List<ColumnChunk> chunks = footer.row_groups.getFirst().columns;
            footer.schema.getFirst().setNum_children(columns);
            for (int column = 1; column < columns; column++) {
                footer.addToSchema(footer.schema.get(1).deepCopy().setName("c" + column));
                chunks.add(chunks.getFirst().deepCopy());
                chunks.getLast().meta_data.setPath_in_schema(List.of("c" + column));
            }
        });
        assertReadWithin(heap, threads, Files.write(folder.resolve("wide.parquet"), file.bytes()), ROWS);
    }

    /** Parsed whole, the footer's 7 MB would take 40 MB for each reader. */
    @Test
    void aLargeFooterTakesLittleMoreThanItsSize(@TempDir Path folder) throws Exception {
        int rows = 2000;
        Object[] values = IntStream.range(0, rows).boxed().toArray();
        TestFile file = new TestFile(IntStream.range(0, 100)
                        .mapToObj(index -> TestColumn.ints("c" + index, values))
                        .toArray(TestColumn[]::new))
                .rowGroups(Collections.nCopies(rows, 1).toArray(Integer[]::new));

        assertReadWithin("48m", 2, Files.write(folder.resolve("long.parquet"), file.bytes()), rows);
        assertThat(Tables.read(file.segment())).doesNotHaveDuplicates().hasSize(rows);
    }

    private static void assertReadWithin(String heap, int threads, Path path, int rows) throws Exception {
        Process process = Jvm.process(
                        List.of("-Xmx" + heap, "-XX:+UseG1GC", "-XX:+ExitOnOutOfMemoryError"),
                        Readers.class,
                        List.of(path.toString(), Integer.toString(threads)))
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(process.inputReader().lines())
                    .containsExactlyElementsOf(Collections.nCopies(threads, "rows: " + rows));
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void sharingDictionariesDoesNotMakeAWideFileTooLarge() throws Exception {
        Object[] values =
                LongStream.range(0, 4096).map(row -> row % 1024).boxed().toArray();
        MemorySegment file = new TestFile(IntStream.range(0, 500)
                        .mapToObj(index -> TestColumn.longs("c" + index, values).encoded(Encoding.RLE_DICTIONARY))
                        .toArray(TestColumn[]::new))
                .segment();
        List<Column> columns = Tables.columns(file);
        long[] sum = {0};
        try (RowReader reader = new ParquetReader(columns, new MemoryBudget(48 << 20))) {
            Tables.batches(reader, file, batch -> {
                for (int column = 0; column < columns.size(); column++) {
                    sum[0] += Arrays.stream(batch.column(column).firstWords(), 0, batch.size())
                            .sum();
                }
            });
        }
        assertThat(sum[0]).isEqualTo(500L * 4 * 1023 * 512);
    }

    static final class Readers {
        private Readers() {}

        static void main(String[] arguments) throws Exception {
            MemorySegment file = Tables.load(Path.of(arguments[0]));
            List<Column> columns = Tables.columns(file);
            runAll(Collections.nCopies(Integer.parseInt(arguments[1]), () -> {
                try (RowReader reader = new ParquetReader(columns)) {
                    RowReader.Result result = reader.read(
                            FileContent.of(file), Tables.ARCHIVE, PathValues.NONE, RowReader.RowGroups.ALL, batch -> {
                                for (int column = 0; column < columns.size(); column++) {
                                    batch.column(column);
                                }
                            });
                    System.out.println("rows: " + result.rows());
                    return null;
                }
            }));
        }
    }

    private static void runAll(List<Callable<Object>> tasks) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(tasks.size())) {
            for (Future<Object> task : threads.invokeAll(tasks)) {
                task.get();
            }
        }
    }
}
