package shardproof.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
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
    void aBatchOfTextsIsReadAsEachAlone() {
        Random random = new Random(3);
        String others = "....--+/:@`Gge\0\u001e\u0080\u00b0\u00ba\u00e1\u00ff";
        int refused = 0;
        for (int round = 0; round < 30_000; round++) {
            ColumnType type = round % 3 == 0 ? ColumnType.UUID : ColumnType.DECIMAL;
            int count = round % 500 < 2 ? 1000 : random.nextInt(1, 4);
            int[] offsets = new int[count];
            int[] lengths = new int[count];
            StringBuilder all = new StringBuilder("1.-".repeat(random.nextInt(8)));
            for (int i = 0; i < count; i++) {
                String sound = type == ColumnType.UUID
                        ? new UUID(random.nextLong(), random.nextLong()).toString()
                        : BigDecimal.valueOf(random.nextLong() >> random.nextInt(Long.SIZE), random.nextInt(16))
                                .toPlainString();
                StringBuilder text = new StringBuilder(random.nextBoolean() ? sound : sound.toUpperCase(Locale.ROOT));
                if (i == count - 1 && random.nextBoolean()) {
                    text.setCharAt(random.nextInt(text.length()), others.charAt(random.nextInt(others.length())));
                    text.setLength(random.nextInt(4) == 0 ? random.nextInt(text.length()) : text.length());
                }
                offsets[i] = all.length();
                lengths[i] = text.length();
                all.append(text);
            }
            byte[] text = all.repeat('-', ColumnVector.SLACK_BYTES).toString().getBytes(ISO_8859_1);
            String alone = values(type, count, out -> {
                for (int i = 0; i < count; i++) {
                    out.putText(type, Arrays.copyOfRange(text, offsets[i], offsets[i] + lengths[i]), 0, lengths[i]);
                }
            });
            assertThat(values(type, count, out -> BatchText.parse(text, offsets, lengths, count, out)))
                    .as("%s", all)
                    .isEqualTo(alone);
            refused += alone.startsWith("the value") ? 1 : 0;
        }
        assertThat(refused).isBetween(5000, 15_000);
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

    /** The fault if there is one, and the values before it. */
    private static String values(ColumnType type, int capacity, Consumer<ColumnVector> parser) {
        ColumnVector vector = new ColumnVector(type, capacity);
        String fault = "";
        try {
            parser.accept(vector);
        } catch (InvalidValueException e) {
            fault = e.getMessage();
        }
        Encoder out = new Encoder();
        for (int row = 0; row < vector.size(); row++) {
            vector.encode(row, out);
        }
        return fault + Arrays.toString(out.toByteArray());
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
