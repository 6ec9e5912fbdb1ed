package shardproof.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text is a float only if the double gives it back. */
class FloatTextTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0",
                "-0",
                "0.1",
                "1.50",
                "5e-324",
                "4.9E-324",
                "1e+23",
                "9.999999999999999e+22",
                "1.7976931348623157e+308",
                "9007199254740994",
                "0.30000000000000004",
                "-Infinity",
                "NaN"
            })
    void takesWhatDatabasesAndLanguagesPrint(String text) {
        assertThat(Values.losesNothing(ColumnType.FLOAT, text)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9007199254740993",
                "12345678901234567000",
                "1e-400",
                "3e-324",
                "0.10000000000000001",
                "0.1000000000000000001",
                "12345678901234567890.12"
            })
    void refusesDigitsThatNoDoubleHolds(String text) {
        assertThat(Values.losesNothing(ColumnType.FLOAT, text)).isFalse();
    }

    @Test
    void takesEveryDoublesShortestAndExactFormsButNoLongerOne() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            double value = Math.scalb(1 + random.nextDouble(), random.nextInt(-200, 200));
            BigDecimal exact = new BigDecimal(value);
            assertThat(Values.losesNothing(ColumnType.FLOAT, Double.toString(value)))
                    .isTrue();
            assertThat(Values.losesNothing(ColumnType.FLOAT, exact.toString())).isTrue();
            assertThat(Values.losesNothing(
                            ColumnType.FLOAT, exact.add(exact.movePointLeft(20)).toString()))
                    .isFalse();
        }
    }
}
