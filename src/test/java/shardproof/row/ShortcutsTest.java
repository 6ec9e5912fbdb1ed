package shardproof.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Holds the paths that take a word at a time equal to the plain ones. */
class ShortcutsTest {
    /** Only a text with room after it is read as a word. */
    @Test
    void aShortNumberIsReadAlikeAsWordsAndByTheLibrary() {
        Random random = new Random(1);
        String others = ".....-+/:e \u0080\u00ba\u00ff";
        int valid = 0;
        for (int i = 0; i < 50_000; i++) {
            StringBuilder text = new StringBuilder(random.nextInt(4) == 0 ? "-" : "");
            for (int left = random.nextInt(1, 21); left > 0; left--) {
                text.append(
                        random.nextInt(12) > 0
                                ? (char) random.nextInt('0', '9' + 1)
                                : others.charAt(random.nextInt(others.length())));
            }
            ColumnType type = i % 4 == 0 ? ColumnType.INT : ColumnType.DECIMAL;
            String plain = parse(type, text.toString(), "");
            assertThat(parse(type, text.toString(), "12345678")).as("%s", text).isEqualTo(plain);
            valid += plain.startsWith("[") ? 1 : 0;
        }
        assertThat(valid).isBetween(10_000, 40_000);
        assertThat(parse(ColumnType.DECIMAL, "99999999", "")).isEqualTo(parse(ColumnType.DECIMAL, "9.9999999e7", ""));
        assertThat(parse(ColumnType.DECIMAL, "-12345.67", "")).isEqualTo(parse(ColumnType.DECIMAL, "-1234567e-2", ""));
    }

    @Test
    void aDecimalLosesTheZerosThatBigDecimalStrips() {
        Random random = new Random(3);
        for (int i = 0; i < 50_000; i++) {
            long unscaled = i == 0 ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(Long.SIZE);
            unscaled -= i % 2 == 0 ? 0 : unscaled % LongMath.pow(10, random.nextInt(19));
            BigDecimal shortest = BigDecimal.valueOf(unscaled, i % 7).stripTrailingZeros();
            Encoder out = new Encoder();
            out.putDecimal(unscaled, i % 7);
            assertThat(Encoding.intAt(out.array(), Encoding.HEADER_BYTES)).isEqualTo(shortest.scale());
            assertThat(Encoding.longAt(out.array(), Encoding.HEADER_BYTES + Integer.BYTES))
                    .isEqualTo(shortest.unscaledValue().longValueExact());
        }
    }

    @Test
    void aMapsEntriesEndInTheOrderOfTheirKeysEncodings() {
        Random random = new Random(2);
        for (int i = 0; i < 2000; i++) {
            SortedSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            int longest = List.of(3, 12, 300).get(i % 3);
            for (int left = random.nextInt(1, 45); left > 0; left--) {
                byte[] payload = new byte[random.nextInt(longest)];
                random.nextBytes(payload);
                Arrays.fill(payload, 0, i % 5 == 0 ? payload.length * 3 / 4 : 0, (byte) 0);
                Encoder key = new Encoder();
                key.putBytes(ColumnType.BYTES, payload, 0, payload.length);
                keys.add(key.toByteArray());
            }
            List<byte[]> shuffled = new ArrayList<>(keys);
            Collections.shuffle(shuffled, random);
            assertThat(payload(ColumnType.MAP, shuffled)).isEqualTo(payload(ColumnType.LIST, List.copyOf(keys)));
            shuffled.add(keys.first());
            assertThatThrownBy(() -> payload(ColumnType.MAP, shuffled)).hasMessageContaining("repeats a key");
        }
    }

    /** Each key is its own value. */
    private static byte[] payload(ColumnType type, List<byte[]> keys) {
        Encoder out = new Encoder();
        out.begin(type);
        for (byte[] key : keys) {
            out.putEncoded(key, 0);
            out.putEncoded(key, 0);
        }
        out.end();
        return Arrays.copyOfRange(out.array(), Encoding.HEADER_BYTES, out.size());
    }

    private static String parse(ColumnType type, String text, String after) {
        Encoder out = new Encoder();
        try {
            out.putText(type, (text + after).getBytes(ISO_8859_1), 0, text.length());
            return Arrays.toString(out.toByteArray());
        } catch (InvalidValueException e) {
            return e.getMessage();
        }
    }
}
