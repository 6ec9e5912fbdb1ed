package shardproof.format.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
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
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.VectorChoice;

/** Holds both decoders to zlib. {@code -Dreader.cases} sets the number of streams. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class StrictInflaterTest {
    private static final int CASES = Integer.getInteger("reader.cases", 100);
    private static final int OFFSET = 3;
    private static final byte[] GUARD = "beyond the slack".repeat(64).getBytes(US_ASCII);

    private final StrictInflater inflater;
    private final int cases;

    StrictInflaterTest(boolean inLanes) {
        VectorChoice.loadModule();
        inflater = inLanes ? new LaneInflater() : new StrictInflater();
        // Where the JVM only emulates the vectors, they are slow and never used.
        cases = inLanes && !VectorTokens.suitsProcessor() ? CASES / 20 : CASES;
    }

    @Test
    void readsWhatZlibWrites() {
        for (int seed = 0; seed < cases; seed++) {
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
        for (int seed = 0; seed < cases; seed++) {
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

    @Test
    void readsCodesOfAnyShape() throws DataFormatException {
        for (int seed = 0; seed < cases; seed++) {
            var written = new RandomDeflate(new Random(seed), seed % 10 == 9 ? 60_000 : 6000);
            byte[] stream = written.stream();

            assertThat(inflate(stream, written.length()))
                    .as("seed %d", seed)
                    .isEqualTo(byZlib(stream, written.length()));
        }
    }

    /** Damage mostly changes the content's length, so the decoder is also asked for the length that zlib reaches. */
    @Test
    void takesNoLongDamagedStreamThatZlibRefusesOrReadsOtherwise() throws DataFormatException {
        int taken = 0;
        byte[] room = new byte[8 << 20];
        for (int seed = 0; seed < cases; seed++) {
            var random = new Random(seed);
            var written = new RandomDeflate(random, 8000);
            for (int round = 0; round < 12; round++) {
                byte[] damaged = written.stream();
                int reach = round % 3 == 0 ? Math.min(400, damaged.length) : damaged.length;
                for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
                    damaged[random.nextInt(reach)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                }
                for (int length : new int[] {written.length(), reachedByZlib(damaged, room)}) {
                    byte[] read = inflate(damaged, length);
                    if (read != null) {
                        assertThat(Arrays.mismatch(read, byZlib(damaged, length)))
                                .as("seed %d, round %d", seed, round)
                                .isNegative();
                        taken++;
                    }
                }
            }
        }
        assertThat(taken).isPositive();
    }

    /** With a dictionary, a stream refers to bytes before its start. The output has room there, but they are not the page's. */
    @Test
    void refusesAMatchThatStartsBeforeThePage() {
        var random = new Random(0);
        byte[] dictionary = "xyz".getBytes(US_ASCII);
        for (int place = 0; place < 30_000; place += 300_000 / cases + 1) {
            byte[] content = new byte[32_000];
            for (int at = 0; at < content.length; at++) {
                content[at] = (byte) random.nextInt(64);
            }
            System.arraycopy(content, 0, content, place + 40, 20);
            System.arraycopy(dictionary, 0, content, place + 40 - dictionary.length, dictionary.length);
            try (var zlib = new Deflater(Deflater.BEST_COMPRESSION, true)) {
                byte[] stream = new byte[content.length];
                zlib.setDictionary(dictionary);
                zlib.setInput(content);
                zlib.finish();

                assertThat(inflate(Arrays.copyOf(stream, zlib.deflate(stream)), content.length))
                        .as("at %d", place)
                        .isNull();
            }
        }
    }

    private byte @Nullable [] inflate(byte[] stream, int length) {
        int guard = OFFSET + length + Codecs.SLACK_BYTES;
        byte[] output = new byte[guard + GUARD.length];
        System.arraycopy(GUARD, 0, output, guard, GUARD.length);
        boolean taken = inflater.inflate(MemorySegment.ofArray(stream), output, OFFSET, length);
        assertThat(Arrays.copyOf(output, OFFSET)).isEqualTo(new byte[OFFSET]);
        assertThat(Arrays.mismatch(output, guard, output.length, GUARD, 0, GUARD.length))
                .isNegative();
        return taken ? Arrays.copyOfRange(output, OFFSET, OFFSET + length) : null;
    }

    private static int reachedByZlib(byte[] stream, byte[] room) {
        try (var zlib = new Inflater(true)) {
            zlib.setInput(stream);
            try {
                return zlib.inflate(room);
            } catch (DataFormatException e) {
                return (int) zlib.getBytesWritten();
            }
        }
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
