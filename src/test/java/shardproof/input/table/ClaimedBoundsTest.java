package shardproof.input.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Values;

class ClaimedBoundsTest {
    /** Tries every value between every two bounds. The values of each line rise. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INT       | -99999999999999999999 -9223372036854775808 -1 0 1 9223372036854775807 99999999999999999999
            DATE      | -infinity 1969-12-31 1970-01-01 2024-01-01 infinity
            TIMESTAMP | -infinity 1969-12-31T23:59:59.1Z 1969-12-31T23:59:59.9Z 1970-01-01T00:00:00Z infinity
            DECIMAL   | -100 -9.5 0 0.001 9.5 10 123456789012345678901234567890.5
            FLOAT     | -Infinity -2 -0.5 0 0.5 Infinity
            BOOL      | false true
            STRING    | a aaaaaaaa aaaaaaaab aaaaaaaaé b bbbbbbbbbbbbbbbb bbbbbbbbbbbbbbbba bbbbbbbbbbbbbbbbb é ｚ 😀
            BYTES     | 00 0000 000000000000000000 01 7f 80 ff ffffffffffffffff80
            """)
    void followsTheOrderOfItsType(ColumnType type, String texts) {
        List<byte[]> values = Stream.of(texts.split(" "))
                .map(text -> Values.parse(type, text))
                .toList();
        HexFormat hex = HexFormat.of();
        ColumnVector vector = new ColumnVector(type, 1);
        for (int low = 0; low < values.size(); low++) {
            for (int high = 0; high < values.size(); high++) {
                ClaimedBounds bounds =
                        new ClaimedBounds(type, hex.formatHex(values.get(low)), hex.formatHex(values.get(high)));
                for (int index = 0; index < values.size(); index++) {
                    boolean inside = low <= index && index <= high;
                    assertThat(bounds.contain(values.get(index), 0)).isEqualTo(inside);
                    vector.repeat(values.get(index), 1);
                    assertThat(bounds.plainlyContain(vector, 0) && !inside).isFalse();
                    assertThat(bounds.plainlyContainAll(vector)).isEqualTo(bounds.plainlyContain(vector, 0));
                }
                vector.clear();
                vector.putNull();
                assertThat(bounds.plainlyContainAll(vector)).isFalse();
                if (type == ColumnType.FLOAT) {
                    vector.repeat(Values.parse(type, "NaN"), 1);
                    assertThat(bounds.plainlyContainAll(vector)).isFalse();
                }
            }
        }
    }
}
