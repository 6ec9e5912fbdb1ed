package shardproof.input.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import shardproof.common.Sha256;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.RowReader;
import shardproof.input.Inputs;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.folder.FileRows;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardRule;
import shardproof.scan.RowScanner;

/** Times a table's first files on one thread, in turn as a table's and as a folder's. Usage: {@code ScanBenchmark JOB} */
public final class ScanBenchmark {
    private static final int FILES = 2;
    private static final int WARM_UP_ROUNDS = 6;
    private static final int ROUNDS = 10;

    private ScanBenchmark() {}

    public static void main(String[] arguments) throws IOException, FileFault {
        Job job = JobFile.load(Path.of(arguments[0])).job();
        ArchiveTable table = ArchiveTable.of(job, Inputs.LOCAL).orElseThrow();
        FileRole.Data role = FileRole.Data.inTable();
        double[] seconds = new double[2];
        try (var scanner = new RowScanner(job, ShardRule.of(job, null), new byte[RowScanner.HASH_KEY_BYTES])) {
            for (int round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
                for (Split split : Inputs.splits(table).subList(0, FILES)) {
                    MemorySegment bytes = MemorySegment.ofArray(
                            Files.readAllBytes(Path.of(split.file().path())));
                    List<RowSource> ways = List.of(
                            new FileRows(role, FileFormat.PARQUET, () -> FileContent.of(bytes)),
                            table.open(split, role, () -> FileContent.of(bytes)));
                    for (int way = 0; way < ways.size(); way++) {
                        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                        Sha256.hex(bytes);
                        assertThat(scanner.scan(ways.get(way), role, RowReader.RowGroups.ALL, null, _ -> {})
                                        .deferredFault())
                                .isNull();
                        seconds[way] += round < 0
                                ? 0
                                : (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e9;
                    }
                }
            }
        }
        System.out.printf(
                "folder %.2f CPU s, table %.2f CPU s, ratio %.3f%n", seconds[0], seconds[1], seconds[1] / seconds[0]);
    }
}
