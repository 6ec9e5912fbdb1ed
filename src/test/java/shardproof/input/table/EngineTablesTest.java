package shardproof.input.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.common.Code;
import shardproof.format.RowReader;
import shardproof.format.Tables;
import shardproof.input.Input;
import shardproof.input.Inputs;
import shardproof.input.Split;
import shardproof.input.delta.DeltaInput;
import shardproof.input.folder.FolderInput;
import shardproof.input.iceberg.IcebergInput;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.QueryEngine;
import shardproof.job.ShardRule;
import shardproof.job.TableSettings;
import shardproof.scan.RowScanner;

/** Tables that Spark and deltalake write now, each held to Spark's own reading of it, and Delta's to Kernel's. Spark starts once for all. */
@Tag("slow")
@Tag("tools")
class EngineTablesTest {
    @TempDir
    private static Path folder;

    @BeforeAll
    static void write() throws Exception {
        Engines.run(folder, "deltalake", "deltalake_tables.py", Map.of(), folder);
        Engines.run(folder, "spark", "spark_tables.py", Map.of(), folder);
    }

    static List<String> tables() throws IOException {
        return names(folder.resolve("tables"));
    }

    @ParameterizedTest
    @MethodSource("tables")
    void readsAsSparkDoes(String name) throws Exception {
        assertReadsAs(answer("answers", name), name);
    }

    static Stream<String> deltaTables() throws IOException {
        return tables().stream().filter(name -> name.startsWith("delta"));
    }

    @ParameterizedTest
    @MethodSource("deltaTables")
    void readsAsDeltaKernelDoes(String name) throws Exception {
        assertReadsAs(answer("kernel", name), name);
    }

    private static void assertReadsAs(Job answer, String name) throws Exception {
        Job job = Inputs.job(folder.resolve("tables").resolve(name).toString(), answer.columns());
        // These have a negative decimal as a partition or a changed struct in a list, which delta-rs misreads.
        if (Set.of("delta_names", "delta_partitions").contains(name)) {
            assertThat(new Inputs(job, Inputs.LOCAL).refusal(input(name, job))).isEqualTo(Code.READ_BACK);
            job = Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS));
        }
        // These have a NaN or narrow bounds, which mislead only another engine's filters.
        if (Set.of("delta_ids", "delta_types", "iceberg_promotions").contains(name)) {
            assertThat(new Inputs(job, Inputs.LOCAL).warnings(input(name, job))).isNotEmpty();
        }
        Input<?> plain = new FolderInput(new Layout(answer), Inputs.LOCAL::listing);
        assertThat(new Inputs(job, Inputs.LOCAL)
                        .rows(input(name, job)).stream().sorted().toList())
                .isNotEmpty()
                .isEqualTo(new Inputs(answer, Inputs.LOCAL)
                        .rows(plain).stream().sorted().toList());
        assertThat(hashes(job, input(name, job))).isEqualTo(hashes(answer, plain));
    }

    /** A writer that stopped using a feature would leave its table passing, and the feature untested. */
    @Test
    void theTablesHaveWhatTheirNamesSay() throws IOException {
        assertThat(tables()).hasSizeGreaterThanOrEqualTo(24);
        Map.of(
                        "iceberg_types",
                        ".gz.metadata.json",
                        "iceberg_positions",
                        "-deletes.parquet",
                        "iceberg_shared_positions",
                        "-deletes.parquet",
                        "iceberg_vectors",
                        ".puffin",
                        "iceberg_upgraded",
                        ".puffin",
                        "delta_partitions",
                        ".checkpoint.0000000002.",
                        "delta_vectors",
                        "/deletion_vector_",
                        "delta_v2_checkpoint",
                        "/_sidecars/",
                        "delta_rs_plain",
                        ".compacted.json",
                        "delta_rs_checkpoint",
                        ".checkpoint.parquet")
                .forEach((table, part) -> assertThat(folder.resolve("tables").resolve(table))
                        .isDirectoryRecursivelyContaining(
                                file -> file.toString().contains(part)));
    }

    private static Input<?> input(String name, Job job) {
        return name.startsWith("iceberg")
                ? new IcebergInput(TableProjection.of(job), Inputs.LOCAL, null, 1)
                : new DeltaInput(TableProjection.of(job), Inputs.LOCAL, 10_000);
    }

    /** A job for an oracle's answer, with the types that its file declares. */
    private static Job answer(String oracle, String name) throws Exception {
        Path answer = folder.resolve(oracle).resolve(name);
        String file = names(answer).stream()
                .filter(each -> each.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        MemorySegment content = Tables.load(answer.resolve(file));
        return Inputs.job(answer.toString(), Tables.columns(content));
    }

    /** The scanner takes values in the shapes that files give them, which a reading of rows does not. */
    private static List<Long> hashes(Job job, Input<?> input) throws Exception {
        List<Long> hashes = new ArrayList<>();
        try (RowScanner scanner = new RowScanner(job, ShardRule.of(job, null), new byte[RowScanner.HASH_KEY_BYTES])) {
            for (Split split : Inputs.splits(input)) {
                if (input.roleOf(split) instanceof FileRole.Data role) {
                    var source = input.open(split, role, new Inputs(job, Inputs.LOCAL).content(split));
                    RowScanner.Result result = scanner.scan(source, role, RowReader.RowGroups.ALL, null, batch -> {
                        for (int row = 0; row < batch.size(); row++) {
                            hashes.add(batch.hashes()[2 * row]);
                        }
                    });
                    assertThat(result.deferredFault()).isNull();
                }
            }
        }
        return hashes.stream().sorted().toList();
    }

    private static List<String> names(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }
}
