package shardproof.input.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.format.FileFault;
import shardproof.format.Tables;
import shardproof.input.InputException;
import shardproof.input.Inputs;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.folder.FolderInput;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings;

/**
 * Holds what passes to what the engines read, on the tables of {@code read_back_cases.py}. Spark takes ten minutes for them all,
 * so the engines' answers are on record, and a run asks them again for a sample. {@code -Dengines.every=1} asks for all.
 */
@Tag("slow")
@Tag("tools")
class EnginesReadBackTest {
    private static final int EVERY = Integer.getInteger("engines.every", 23);
    private static final List<String> TOOLS = List.of("spark", "deltalake", "pyiceberg");

    @TempDir
    private static Path folder;

    private static List<String> tables;

    /** Each is an engine, and a table that it misreads. */
    private static List<String> misread;

    @BeforeAll
    static void write() throws Exception {
        for (String tool : TOOLS) {
            run(tool, "write");
        }
        try (Stream<Path> written = Files.list(folder.resolve("tables"))) {
            tables = written.map(table -> table.getFileName().toString())
                    .sorted()
                    .toList();
        }
        misread = Files.readAllLines(Path.of("src/test/resources/misread-tables.txt"));
    }

    @Test
    void theEnginesStillReadAsRecorded() throws Exception {
        List<String> warned = misread.stream()
                .map(EnginesReadBackTest::tableOf)
                .distinct()
                .filter(name -> outcome(name, _ -> true) == Outcome.WARNED)
                .toList();
        List<String> sample = Stream.concat(
                        Lists.partition(tables, EVERY).stream().map(List::getFirst), warned.stream())
                .distinct()
                .toList();
        for (QueryEngine engine : QueryEngine.values()) {
            Files.write(folder.resolve(engine + ".txt"), sample);
        }
        Set<String> found = new TreeSet<>();
        for (String tool : TOOLS) {
            for (String line : run(tool, "read").lines().toList()) {
                String misreading = line.replaceFirst(" \".*", "");
                found.add(misreading);
                // A filter is tried only once a scan has given every value.
                if (warned.contains(tableOf(misreading))) {
                    assertThat(line).contains("a filter misses");
                }
            }
        }
        assertThat(found)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(misread.stream()
                        .filter(line -> sample.contains(tableOf(line)))
                        .toList());
    }

    @Test
    void noTablePassesSilentlyForAnEngineThatMisreadsIt() {
        assertThat(tables).containsAll(Lists.transform(misread, EnginesReadBackTest::tableOf));
        assertThat(misread)
                // Spark has no type for a time of day, whatever the files hold.
                .filteredOn(line -> !line.matches("spark iceberg__\\w*(time_us_as|everyday)_time_us\\w*"))
                .filteredOn(line -> passes(tableOf(line), engine -> line.startsWith(engine + " ")))
                .isEmpty();
    }

    @Test
    void everydayTablesPassAndSoDoCuredOnes() {
        assertThat(tables)
                .filteredOn(
                        name -> name.matches(
                                ".*__(everyday_.*|cured_.*|(?<same>.*)_as_\\k<same>(_plain|_in_list)?|partition_everyday_(bool|int..|string|date))"))
                .hasSizeGreaterThan(95)
                // Spark's DELETE by a range goes wrong on any UUIDs whose bounds the table has.
                .filteredOn(name -> !passes(
                        name,
                        engine -> engine != QueryEngine.SPARK
                                || !name.matches(".*_uuid(_plain)?")
                                || name.contains("cured")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "iceberg__pyiceberg__any_uuid, PYICEBERG",
        "iceberg__spark__partition_everyday_double, SPARK",
        "iceberg__import__codec_brotli, PYICEBERG",
        "delta__spark__last_day, SPARK",
        "delta__deltars__partition_everyday_instant_us, DELTA_RS"
    })
    void aTablePassesOnceTheEngineAtFaultIsRuledOut(String name, QueryEngine reader) {
        assertThat(outcome(name, _ -> true)).isEqualTo(Outcome.REFUSED);
        assertThat(passes(name, reader::equals)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"delta__spark__nan, SPARK", "delta__spark__skipped_date, DELTA_RS"})
    void aTableThatMisleadsOnlyAFilterGetsAWarning(String name, QueryEngine reader) {
        assertThat(outcome(name, _ -> true)).isEqualTo(Outcome.WARNED);
        assertThat(passes(name, reader::equals)).isTrue();
    }

    private enum Outcome {
        SILENT,
        WARNED,
        REFUSED
    }

    /** Whether the table gives the source's rows without a fault or a warning, if only these engines read it. */
    private static boolean passes(String name, Predicate<QueryEngine> reads) {
        return outcome(name, reads) == Outcome.SILENT;
    }

    private static Outcome outcome(String name, Predicate<QueryEngine> reads) {
        TableSettings.Format format =
                name.startsWith("delta") ? TableSettings.Format.DELTA : TableSettings.Format.ICEBERG;
        Path source = folder.resolve("sources").resolve(name);
        try {
            Job plain = Inputs.job(source.toString(), Tables.columns(Tables.load(source.resolve("rows.parquet"))));
            List<String> meant =
                    new Inputs(plain, Inputs.LOCAL).rows(new FolderInput(new Layout(plain), Inputs.LOCAL::listing));
            Job job = Inputs.inTable(
                    Inputs.job(folder.resolve("tables").resolve(name).toString(), plain.columns()),
                    format,
                    format.engines().stream().filter(reads.negate()).toList());
            try {
                var inputs = new Inputs(job, Inputs.LOCAL);
                var table = ArchiveTable.of(job, Inputs.LOCAL).orElseThrow();
                if (!ImmutableMultiset.copyOf(meant).equals(ImmutableMultiset.copyOf(inputs.rows(table)))) {
                    return Outcome.REFUSED;
                }
                return inputs.warnings(table).isEmpty() ? Outcome.SILENT : Outcome.WARNED;
            } catch (FileFault | InputException _) {
                return Outcome.REFUSED;
            }
        } catch (Exception e) {
            throw new AssertionError(name, e);
        }
    }

    private static String tableOf(String line) {
        return line.substring(line.indexOf(' ') + 1);
    }

    private static String run(String tool, String step) throws Exception {
        return Engines.run(
                folder,
                tool,
                "read_back_" + tool + ".py",
                Map.of("TZ", "UTC", "PYTHONDONTWRITEBYTECODE", "1"),
                folder,
                step);
    }
}
