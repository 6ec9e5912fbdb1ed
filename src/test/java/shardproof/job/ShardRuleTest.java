package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;
import shardproof.row.ColumnType;
import shardproof.row.Values;

class ShardRuleTest {
    private static final String MAP = "value,shard\n7,1\n300,2\n-1,3\n";

    private final Random random = new Random(1);
    private JobFolder folder;

    @BeforeEach
    void makeFolder(@TempDir Path temporary) {
        folder = new JobFolder(temporary);
    }

    @Test
    void moduloIsTheFloorModulus() {
        ShardRule rule = ShardRule.of(folder.load("count: 4", "count: 150").job(), null);
        BigInteger count = BigInteger.valueOf(150);
        for (int round = 0; round < 2000; round++) {
            BigInteger number =
                    new BigInteger(random.nextInt(100), random).subtract(new BigInteger(8, random).pow(round % 12));
            assertThat(shardOf(rule, ColumnType.INT, number.toString()))
                    .isEqualTo(number.mod(count).intValue());
            String uuid = uuid();
            assertThat(shardOf(rule, ColumnType.UUID, uuid))
                    .isEqualTo(
                            new BigInteger(uuid.replace("-", ""), 16).mod(count).intValue());
        }
        assertThat(rule.shardOf(new byte[5], 0, 5)).isEqualTo(ShardRule.UNPLACED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5000})
    void aMapPlacesItsValuesAndNoOthers(int size) {
        checkMap("workspace_id", size, () -> Long.toString(random.nextLong(20_000)));
        checkMap(
                "workspace_id",
                size,
                () -> new BigInteger(random.nextInt(90), random).negate().toString());
        checkMap("document_id", size, this::uuid);
        checkMap("title", size, () -> Long.toBinaryString(random.nextLong() >>> random.nextInt(64)));
    }

    private void checkMap(String column, int size, Supplier<String> values) {
        Map<String, Integer> expected = new HashMap<>();
        while (expected.size() < size) {
            expected.put(values.get(), random.nextInt(4));
        }
        StringBuilder csv = new StringBuilder("value,shard\n");
        expected.forEach((value, shard) -> csv.append(value + "," + shard + "\n"));
        JobFile file = folder.loadMap(column, csv.toString());
        ShardRule rule = ShardRule.of(file.job(), file.map());
        ColumnType type = file.job().typeOf(column);
        expected.forEach(
                (value, shard) -> assertThat(shardOf(rule, type, value)).isEqualTo(shard));
        for (int round = 0; round < 5000; round++) {
            String value = values.get();
            assertThat(shardOf(rule, type, value)).isEqualTo(expected.getOrDefault(value, ShardRule.UNPLACED));
        }
        assertThat(rule.shardOf(new byte[5], 0, 5)).isEqualTo(ShardRule.UNPLACED);
    }

    /** A change to these bytes would void every verdict of a job with a map. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                MAP,
                "\uFEFFValue , SHARD\r\n\r\n -1 , 3 \r\n300,02\r\n  \r\n,\r\n007,1",
                "\"shard\";\"note\";\"value\"\r1;\"a;\nb\";\"7\"\r2;;300\r3;;-1\r",
                "Workspaces by shard\n\nvalue\tshard\t\n7\t1\t\n300\t2\t\n-1\t3\t\n"
            })
    void aMapHasTheSameBytesHoweverItIsSaved(String csv) {
        assertThat(HexFormat.of().formatHex(folder.loadMap("workspace_id", csv).map()))
                .isEqualTo("010100000003" + "000d020000000800000000000000070001" + "0b02012c0002"
                        + "0508ffffffffffffffff0003");
    }

    @Test
    void quotesKeepAStringsSpaces() {
        JobFile file = folder.loadMap("title", "value,shard\na,1\n\" a \",2\nA,3\n");
        ShardRule rule = ShardRule.of(file.job(), file.map());
        assertThat(List.of("a", " a ", "A").stream().map(value -> shardOf(rule, ColumnType.STRING, value)))
                .containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            value,shard/7,1//8,1/007,1 | line 5: the value '7' is already mapped on line 2
            value,shard/7,4/ | line 2: shard must be a whole number from 0 to 3
            value,shard/7,/ | line 2: shard must be a whole number
            value,shard/7,1/seven,1/ | line 3:
            value,shard/1,2,3/ | line 2: has 3 fields, but the header has 2
            value,shard/7/ | line 2: has 1 fields
            value,shard/"7,1/ | EOF
            value,shard,Shard/7,1,2/ | line 1: the header names a column twice
            7,1/8,2/ | line 1: expected the header value,shard
            value,shard/ | maps no value
            """)
    void namesWhatIsWrongWithAMap(String csv, String cause) {
        for (String lineEnd : List.of("\n", "\r\n")) {
            assertThatThrownBy(() -> folder.loadMap("workspace_id", csv.replace("/", lineEnd)))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageStartingWith(folder.path() + "/map.csv")
                    .hasMessageContaining(cause);
        }
    }

    @Test
    void refusesAnotherMapThanTheJobs() {
        JobFile file = folder.loadMap("workspace_id", MAP);
        byte[] other = folder.loadMap("workspace_id", MAP + "8,0\n").map();
        assertThatThrownBy(() -> ShardRule.of(file.job(), other)).hasMessageContaining("not the one");
        assertThatThrownBy(() -> ShardRule.of(file.job(), null)).hasMessageContaining("missing");
        assertThatThrownBy(() -> ShardRule.of(folder.load().job(), other)).hasMessageContaining("not the one");
    }

    @Test
    void refusesMalformedBytes() {
        byte[] map = folder.loadMap("workspace_id", MAP).map();
        for (int length = 0; length < map.length; length++) {
            assertMalformed(Arrays.copyOf(map, length), ColumnType.INT, 4);
        }
        assertMalformed(Arrays.copyOf(map, map.length + 1), ColumnType.INT, 4);
        assertMalformed(map, ColumnType.INT, 3);
        assertMalformed(map, ColumnType.DATE, 4);
        String sevenTwice = "010100000002" + "000d020000000800000000000000070001" + "0c01070002";
        assertMalformed(HexFormat.of().parseHex(sevenTwice), ColumnType.INT, 4);
        map[0]++;
        assertMalformed(map, ColumnType.INT, 4);
    }

    private static void assertMalformed(byte[] map, ColumnType type, int shardCount) {
        assertThatThrownBy(() -> new MapRule(map, type, shardCount)).isInstanceOf(BadInputException.class);
    }

    private String uuid() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    /** Puts other bytes around the value, as in a key. */
    private int shardOf(ShardRule rule, ColumnType type, String text) {
        byte[] value = Values.parse(type, text);
        byte[] key = new byte[value.length + 6];
        random.nextBytes(key);
        System.arraycopy(value, 0, key, 3, value.length);
        return rule.shardOf(key, 3, value.length);
    }
}
