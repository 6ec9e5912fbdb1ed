package shardproof.format.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Random;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import shardproof.common.VectorChoice;

/** Which pages go to the lanes. {@link StrictInflaterTest} holds their bytes to zlib's. */
class LaneInflaterTest {
    private final Random random = new Random(0);
    private final LaneInflater lanes;

    LaneInflaterTest() {
        VectorChoice.loadModule();
        lanes = new LaneInflater();
    }

    @Test
    void textSuitsTheLanes() {
        String words = random.ints(30_000, 0, 2000)
                .mapToObj(n -> Integer.toString(n * n * 31, 36))
                .collect(joining(" "));

        assertThat(lanes.suits(deflate(words.getBytes(US_ASCII)))).isTrue();
    }

    @Test
    void noiseAndRunsOfNumbersDoNot() {
        byte[] noise = new byte[100_000];
        random.nextBytes(noise);
        ByteBuffer runs = ByteBuffer.allocate(200_000);
        random.longs(5000, 0, 1L << 40)
                .forEach(n -> runs.putLong(n).putLong(n).putLong(n).putLong(n).putLong(n));

        assertThat(lanes.suits(deflate(noise))).isFalse();
        assertThat(lanes.suits(deflate(Base64.getEncoder().encode(noise)))).isFalse();
        assertThat(lanes.suits(deflate(runs.array()))).isFalse();
    }

    /** The question is asked before the page is known to be sound, and zlib must still get to judge it. */
    @Test
    void aDamagedHeaderIsAnsweredWithoutAnException() {
        byte[] stream = new byte[2000];
        for (int round = 0; round < 5000; round++) {
            random.nextBytes(stream);
            stream[0] = (byte) ((stream[0] & ~6) | 4);

            assertThat(lanes.suits(MemorySegment.ofArray(stream))).isFalse();
        }
    }

    private static MemorySegment deflate(byte[] content) {
        try (var zlib = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
            byte[] stream = new byte[2 * content.length];
            zlib.setInput(content);
            zlib.finish();
            return MemorySegment.ofArray(stream).asSlice(0, zlib.deflate(stream));
        }
    }
}
