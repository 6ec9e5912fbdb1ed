package shardproof.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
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
}
