package shardproof.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every key has a text, no two keys have the same, and {@code explain} takes it back. */
class KeyTextTest {
    @Test
    void noTwoStringsHaveOneText() {
        List<String> parts = List.of("\\", "x", "e9", "5c", "\u00e9", "\u00c3\u00a9");
        List<String> texts = Lists.cartesianProduct(Collections.nCopies(5, parts)).stream()
                .map(choice -> string(String.join("", choice)))
                .toList();
        assertThat(texts)
                .doesNotHaveDuplicates()
                .allMatch(text -> Values.respell(ColumnType.STRING, text).equals(text));
        assertThat(string("caf\u00e9")).isEqualTo("caf\\xe9");
        assertThat(string("caf\\xe9")).isEqualTo("caf\\x5cxe9");
        assertThat(string("C:\\xml\\x41")).isEqualTo("C:\\xml\\x41");
    }

    @Test
    void everyCountOfSecondsHasAText() {
        long last = Instant.MAX.getEpochSecond();
        List<String> texts = LongStream.of(Long.MIN_VALUE, 0, last, last + 1, Long.MAX_VALUE)
                .mapToObj(KeyTextTest::timestamp)
                .toList();
        assertThat(texts)
                .doesNotHaveDuplicates()
                .contains("1970-01-01T00:00:00Z", "9223372036854775807 seconds from 1970");
        assertThat(Values.respell(ColumnType.TIMESTAMP, texts.getFirst())).isEqualTo(texts.getFirst());
        assertThat(Values.respell(ColumnType.TIMESTAMP, "1970-01-01 00:00:00")).isEqualTo(timestamp(0));
    }

    @Test
    void eachOfThoseTextsIsTakenBack() {
        assertThat(LongStream.range(0, 63)
                        .flatMap(bits -> LongStream.of(1L << bits, -1L << bits))
                        .mapToObj(KeyTextTest::timestamp))
                .allSatisfy(text ->
                        assertThat(Values.respell(ColumnType.TIMESTAMP, text)).isEqualTo(text));
    }

    private static String string(String latin1) {
        Encoder out = new Encoder();
        out.putBytes(ColumnType.STRING, latin1.getBytes(ISO_8859_1), 0, latin1.length());
        return Values.text(ColumnType.STRING, out.toByteArray());
    }

    private static String timestamp(long second) {
        Encoder out = new Encoder();
        out.putTimestamp(second, 0);
        return Values.text(ColumnType.TIMESTAMP, out.toByteArray());
    }

    @Test
    void theTextOfAnyValueGivesItsEncodingBack() {
        Random random = new Random(1);
        List<String> parts = List.of("\\", "x", "e9", "5c", "\u00e9", "\u00c3", "\u00a9", "$", " ", "NULL");
        for (int round = 0; round < 3000; round++) {
            long number = random.nextLong() >> random.nextInt(64);
            byte[] bytes = random.ints(6, 0, parts.size())
                    .mapToObj(parts::get)
                    .collect(Collectors.joining())
                    .getBytes(ISO_8859_1);
            for (ColumnType type : List.of(ColumnType.STRING, ColumnType.JSON, ColumnType.BYTES)) {
                assertComesBack(type, out -> out.putBytes(type, bytes, 0, bytes.length));
            }
            assertComesBack(ColumnType.BOOL, out -> out.putBool(number < 0));
            assertComesBack(ColumnType.INT, out -> out.putInt(number));
            assertComesBack(ColumnType.DECIMAL, out -> out.putDecimal(number, random.nextInt(-30, 30)));
            assertComesBack(ColumnType.FLOAT, out -> out.putFloat(Double.longBitsToDouble(Long.reverse(number))));
            assertComesBack(ColumnType.UUID, out -> out.putUuid(number, random.nextLong()));
            assertComesBack(ColumnType.DATE, out -> out.putDate(number >> 32));
            assertComesBack(ColumnType.DATE, out -> out.putInfinity(ColumnType.DATE, number < 0));
            assertComesBack(ColumnType.TIME, out -> out.putTime(Math.floorMod(number, ValueWriter.NANOS_PER_DAY + 1)));
            assertComesBack(ColumnType.TIMESTAMP, out -> out.putTimestamp(number, random.nextInt(1_000_000_000)));
            assertComesBack(
                    ColumnType.INTERVAL, out -> out.putInterval((short) number, random.nextInt(), number >> 24, 5000));
        }
    }

    private static void assertComesBack(ColumnType type, Consumer<Encoder> value) {
        Encoder out = new Encoder();
        value.accept(out);
        String text = Values.text(type, out.toByteArray());
        assertThat(Values.fromDisplay(type, text)).as("%s %s", type, text).isEqualTo(out.toByteArray());
    }
}
