package shardproof.format.parquet;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;
import shardproof.common.Json;
import shardproof.row.InvalidValueException;
import tools.jackson.databind.JsonNode;

/** Holds the legacy calendar to the tables of the installed Spark. A JDK with newer zone rules may add to the revised zones. */
@Tag("tools")
class SparkZonesTest {
    @Test
    void everyZoneThatIsReadShiftsAsSparkDoes() throws Exception {
        Set<String> differing = new TreeSet<>();
        int compared = 0;
        for (JsonNode table : sparksTables()) {
            String zone = table.path("tz").asString();
            DayCount count = DayCount.hybrid(ZoneId.of(zone).normalized(), false);
            JsonNode starts = table.path("switches");
            for (int span = 0; span + 1 < starts.size() && !count.isInRevisedZone(); span++) {
                long second =
                        (starts.path(span).asLong() + starts.path(span + 1).asLong()) / 2;
                try {
                    if (second < count.agreesFromSecond()
                            && count.toIso(second)
                                    != second + table.path("diffs").path(span).asLong()) {
                        differing.add(zone);
                    }
                    compared++;
                } catch (InvalidValueException _) {
                    // A refusal is no wrong value.
                }
            }
        }
        assertThat(differing).isEmpty();
        assertThat(compared).isGreaterThan(5000);
    }

    private static JsonNode sparksTables() throws Exception {
        Result.of(Result.process(Path.of("."), "scripts/install-tools", "spark"))
                .expect(0);
        try (Stream<Path> jars = Files.find(
                        Path.of(".tools/spark/lib"),
                        5,
                        (path, _) -> path.getFileName().toString().startsWith("spark-sql-api"));
                FileSystem jar = FileSystems.newFileSystem(jars.collect(onlyElement()))) {
            return Json.MAPPER.readTree(Files.readAllBytes(jar.getPath("julian-gregorian-rebase-micros.json")));
        }
    }
}
