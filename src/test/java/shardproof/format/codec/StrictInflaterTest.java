package shardproof.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the decoder to zlib. {@code -Dreader.cases} sets the number of streams. */
class StrictInflaterTest {
    private static final int CASES = Integer.getInteger("reader.cases", 100);
    private static final int OFFSET = 3;

    private final StrictInflater inflater = new StrictInflater();

    @Test
    void readsWhatZlibWrites() {
        for (int seed = 0; seed < CASES; seed++) {
            var random = new Random(seed);
            byte[] content = content(random, random.nextInt(1 << random.nextInt(20)));
            byte[] stream = deflate(random, content);

            assertThat(inflate(stream, content.length)).as("seed %d", seed).isEqualTo(content);
            assertThat(inflate(stream, content.length + 1)).isNull();
            assertThat(inflate(Arrays.copyOf(stream, stream.length - 1), content.length))
                    .isNull();
            assertThat(inflate(Arrays.copyOf(stream, stream.length + 1), content.length))
                    .isNull();
        }
    }

    @Test
    void takesNoFlippedBitThatZlibRefusesOrReadsOtherwise() throws DataFormatException {
        int taken = 0;
        for (int seed = 0; seed < CASES; seed++) {
            var random = new Random(seed);
            int length = random.nextInt(1 << random.nextInt(4, 13));
            byte[] stream = deflate(random, content(random, length));
            int bits = stream.length * Byte.SIZE;
            for (int bit : IntStream.concat(IntStream.range(0, Math.min(bits, 400)), random.ints(100, 0, bits))
                    .toArray()) {
                byte[] damaged = stream.clone();
                damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
                byte[] read = inflate(damaged, length);
                if (read != null) {
                    assertThat(byZlib(damaged, length))
                            .as("seed %d, bit %d", seed, bit)
                            .isEqualTo(read);
                    taken++;
                }
            }
        }
        assertThat(taken).isPositive();
    }

    private byte @Nullable [] inflate(byte[] stream, int length) {
        byte[] output = new byte[OFFSET + length + Codecs.SLACK_BYTES];
        return inflater.inflate(MemorySegment.ofArray(stream), output, OFFSET, length)
                ? Arrays.copyOfRange(output, OFFSET, OFFSET + length)
                : null;
    }

    private static byte[] byZlib(byte[] stream, int length) throws DataFormatException {
        try (var zlib = new Inflater(true)) {
            zlib.setInput(stream);
            byte[] output = new byte[length + 1];
            int given = zlib.inflate(output);
            assertThat(zlib.finished()).isTrue();
            return Arrays.copyOf(output, given);
        }
    }

    /** Literals of very uneven frequencies, which get long codewords, and matches at every distance. */
    private static byte[] content(Random random, int length) {
        byte[] content = new byte[length];
        double matches = random.nextDouble() / 2;
        for (int at = 0; at < length; ) {
            content[at++] = (byte) (random.nextExponential() * 12);
            int distance = 1 + random.nextInt(Math.min(at, 1 << random.nextInt(16)));
            int run = random.nextDouble() < matches ? random.nextInt(1 << random.nextInt(10)) : 0;
            for (int end = Math.min(length, at + run); at < end; at++) {
                content[at] = content[at - distance];
            }
        }
        return content;
    }

    private static byte[] deflate(Random random, byte[] content) {
        try (var zlib = new Deflater(random.nextInt(10), true)) {
            byte[] stream = new byte[2 * content.length + 100];
            int split = random.nextInt(content.length + 1);
            zlib.setInput(content, 0, split);
            int first = zlib.deflate(
                    stream, 0, stream.length, random.nextBoolean() ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH);
            zlib.setInput(content, split, content.length - split);
            zlib.finish();
            return Arrays.copyOf(stream, first + zlib.deflate(stream, first, stream.length - first));
        }
    }
}
