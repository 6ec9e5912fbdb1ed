package shardproof.input.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.input.Inputs;
import shardproof.input.table.Engines;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;

/** The tables of {@code spark_generated.py} pass in just those time zones in which Spark's filters find their rows. */
@Tag("slow")
@Tag("tools")
class GeneratedPartitionsTest {
    @TempDir
    private static Path folder;

    private static List<String> missed;

    @BeforeAll
    static void write() throws Exception {
        missed = Engines.run(folder, "spark", "spark_generated.py", Map.of("PYTHONDONTWRITEBYTECODE", "1"), folder)
                .lines()
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"days", "parts", "instants"})
    void aPartitionByAnInstantNeedsTheWritersZone(String table) throws Exception {
        assertThat(missed).containsAnyOf(table + " 0 1", table + " 0 2");
        assertThat(rows(table, "Europe/Berlin")).hasSize(4);
        assertThatThrownBy(() -> rows(table, "UTC")).hasMessageContaining("outside its file's partition");
        assertThatThrownBy(() -> rows(table, null)).hasMessageContaining("timeZone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"zoneless", "opaque", "unused"})
    void anyOtherNeedsNone(String table) throws Exception {
        assertThat(missed).contains(table + " 0 0");
        assertThat(rows(table, null)).hasSize(4);
        assertThat(rows(table, "Asia/Kolkata")).hasSize(4);
    }

    @Test
    void sparkMisplacesTheHourThatAutumnRepeats() {
        assertThat(missed).contains("hours 1 1");
        assertThatThrownBy(() -> rows("hours", "Europe/Berlin")).hasMessageContaining("outside its file's partition");
    }

    private static List<String> rows(String table, String zone) throws Exception {
        Job job = Inputs.withArchive(
                Inputs.job(folder.resolve(table), "id int", "ts timestamp", "day date", "text string"),
                new SideSettings(null, Map.of(), List.of("clock", "nest", "p0", "p1", "p2", "p3", "p4"), List.of())
                        .withTable(new TableSettings(TableSettings.Format.DELTA, null, null, zone)));
        return new Inputs(job, Inputs.LOCAL).rows(DeltaFolder.input(job));
    }
}
