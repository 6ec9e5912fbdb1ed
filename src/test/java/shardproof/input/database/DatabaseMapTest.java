package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;

class DatabaseMapTest extends OnNotes {
    @Test
    void aMapIsWrittenFromATableThatIsTheSource() throws Exception {
        describeSource("rowsPerSecond: 100");
        Files.writeString(jobFile, Files.readString(jobFile).replace("modulo", "map, map: map.csv"));

        Result.run("map", jobFile, "--out", root.resolve("map.csv")).expect(0);

        assertThat(root.resolve("map.csv")).content().hasLineCount(1 + rowsLeft());
        run("verify", jobFile).expect(0);
    }
}
