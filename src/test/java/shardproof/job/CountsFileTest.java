package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;

class CountsFileTest {
    @TempDir
    Path folder;

    @Test
    void readsAFileFromASpreadsheet() {
        Path file = new JobFolder(folder).write("counts.csv", "\uFEFFShard; Rows\r\n002; 13000000000\r\n;\r\n0;0\r\n");
        assertThat(CountsFile.load(file, 3)).isEqualTo(Map.of(0, 0L, 2, 13_000_000_000L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "shard,\"size, GB\",rows,exported\n0,71,5,3",
                "\"Prod\" counts\r\n\r\n\"shard\";\"size;GB\";\"rows\";exported\r\n0;71;5;3",
                "db,\"size\nin GB\",shard,rows,exported\na,71,0,5,"
            })
    void aQuotedHeadingIsOneColumn(String text) {
        assertThat(CountsFile.load(new JobFolder(folder).write("counts.csv", text), 1))
                .isEqualTo(Map.of(0, 5L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1234000", "1234000.0", "1,234,000", "1.234.000", "1\u00A0234\u00A0000", "1'234'000"})
    void readsAFormattedNumber(String rows) {
        Path file = new JobFolder(folder).write("counts.csv", "shard;rows\n1.0;" + rows);
        assertThat(CountsFile.load(file, 3)).isEqualTo(Map.of(1, 1_234_000L));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0,6 | shard 0 is already counted on line 2
            3,6 | shard must be a whole number from 0 to 2
            1,1.3E+10 | rows must be a whole number in plain digits
            1,1.5 | rows must be a whole number
            1,1.000 | '''1.000'' could be read two ways'
            1,"12,34" | rows must be a whole number
            1,-1 | rows must be a whole number
            1, | rows must be a whole number
            1,1,234 | has 3 fields
            """)
    void neverGuessesACount(String row, String cause) {
        Path file = new JobFolder(folder).write("counts.csv", "shard,rows\n0,5\n" + row + "\n");
        assertThatThrownBy(() -> CountsFile.load(file, 3))
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith(file + ", line 3: " + cause);
    }
}
