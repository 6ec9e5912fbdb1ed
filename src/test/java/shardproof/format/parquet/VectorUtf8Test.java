package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.VectorChoice;
import shardproof.row.ColumnVector;

/** Holds both kernels to Guava's test. {@code -Dreader.cases} sets the hundreds of random texts. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class VectorUtf8Test {
    private static final int CASES = 100 * Integer.getInteger("reader.cases", 100);

    /** The bytes at which the rules change. */
    private static final int[] EDGES = {
        0x00, 0x7f, 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbf, 0xc0, 0xc1, 0xc2, 0xdf, 0xe0, 0xe1, 0xed, 0xef, 0xf0, 0xf1,
        0xf4, 0xf5, 0xff
    };

    private final Utf8.Kernel kernel;

    VectorUtf8Test(boolean vector) {
        VectorChoice.loadModule();
        kernel = vector ? new VectorUtf8() : Utf8.PLAIN;
    }

    @Test
    void judgesEveryPairOfBytesBeforeAnyNumberOfFollowers() {
        for (int pair = 0; pair < 1 << 16; pair++) {
            for (int followers = 0; followers < 4; followers++) {
                byte[] text = new byte[90];
                int at = (pair + 7 * followers) % (text.length - 4);
                text[at] = (byte) (pair >> 8);
                text[at + 1] = (byte) pair;
                Arrays.fill(text, at + 2, at + 2 + followers, (byte) 0x80);
                assertJudged(text);
            }
        }
    }

    @Test
    void judgesTextsThatAreSoundSpoiltOrCutShort() {
        Random random = new Random(0);
        for (int round = 0; round < CASES; round++) {
            StringBuilder characters = new StringBuilder();
            random.ints(random.nextInt(1, 150), 0, 4)
                    .forEach(size -> characters.appendCodePoint(
                            random.nextInt(new int[] {0x80, 0x800, 0x1_0000, 0x11_0000}[size])));
            byte[] text = characters.toString().getBytes(UTF_8);
            assertJudged(text);
            assertJudged(Arrays.copyOf(text, random.nextInt(text.length)));
            text[random.nextInt(text.length)] = (byte) EDGES[random.nextInt(EDGES.length)];
            assertJudged(text);
        }
    }

    /** The text lies between bytes that would start and continue a character. */
    private void assertJudged(byte[] text) {
        byte[] data = new byte[1 + text.length + ColumnVector.SLACK_BYTES];
        Arrays.fill(data, (byte) 0x80);
        data[0] = (byte) 0xc2;
        System.arraycopy(text, 0, data, 1, text.length);
        assertThat(Utf8.isValid(kernel, data, 1, 1 + text.length))
                .as(() -> Arrays.toString(text))
                .isEqualTo(com.google.common.base.Utf8.isWellFormed(text));
    }
}
