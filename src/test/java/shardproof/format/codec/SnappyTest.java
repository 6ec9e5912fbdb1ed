package shardproof.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.snappy.SnappyNativeCompressor;
import io.airlift.compress.v3.snappy.SnappyNativeDecompressor;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.common.VectorChoice;

/** Holds both decoders equal to Google's library. {@code -Dsnappy.cases=N} and {@code -Dsnappy.seed=N} make a longer run. */
@ParameterizedClass
@MethodSource("decoders")
@Execution(ExecutionMode.SAME_THREAD) // The tests share their decoders.
class SnappyTest {
    private static final int CASES = Integer.getInteger("snappy.cases", 1500);

    private final Random random = new Random(Long.getLong("snappy.seed", 1));
    private final Snappy decoder;
    private final int cases;

    SnappyTest(Snappy decoder) {
        this.decoder = decoder;
        // Where the JVM only emulates the vectors, they are slow and never used.
        cases = decoder instanceof VectorSnappy && !VectorSnappy.suitsProcessor() ? CASES / 20 : CASES;
    }

    static List<Snappy> decoders() {
        VectorChoice.loadModule();
        return List.of(new Snappy(), new VectorSnappy());
    }

    @Test
    void givesBackWhatTheLibraryCompressed() {
        for (int round = 0; round < cases; round++) {
            byte[] content = randomBlock().content();
            assertThat(ours(compress(content), content.length)).isEqualTo(content);
        }
    }

    @Test
    void decodesElementsThatTheLibraryNeverWrites() {
        for (int round = 0; round < cases; round++) {
            Block block = randomBlock();
            assertThat(library(block.stored(), block.content().length)).isEqualTo(block.content());
            assertThat(ours(block.stored(), block.content().length)).isEqualTo(block.content());
        }
    }

    @Test
    void agreesWithTheLibraryOnDamagedBlocks() {
        int accepted = 0;
        for (int round = 0; round < cases; round++) {
            Block block = randomBlock();
            for (int mutant = 0; mutant < 10; mutant++) {
                byte[] stored = damage(block.stored());
                int length = Math.max(0, block.content().length + (mutant == 0 ? random.nextInt(-1, 2) : 0));
                byte[] due = library(stored, length);
                assertThat(ours(stored, length)).as("round %d", round).isEqualTo(due);
                accepted += due == null ? 0 : 1;
            }
        }
        assertThat(accepted).isBetween(cases, 9 * cases);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Block(byte[] stored, byte[] content) {}

    /** Runs of elements, each run with its own mix, so that the compressible parts lie anywhere. */
    private Block randomBlock() {
        int wanted =
                random.nextInt(1 << (random.nextInt(50) == 0 ? 18 : random.nextBoolean() ? 14 : random.nextInt(1, 14)));
        byte[] content = new byte[wanted + 3000];
        var elements = new ByteArrayOutputStream();
        int length = 0;
        double literals = 0;
        int offsetBits = 0;
        while (length < wanted) {
            if (length == 0 || random.nextInt(100) == 0) {
                literals = Math.pow(random.nextDouble(1.1), 3);
                offsetBits = random.nextInt(2, 19);
            }
            length += length == 0 || random.nextDouble() < literals
                    ? literal(elements, content, length)
                    : copy(elements, content, length, 1 + random.nextInt(Math.min(length, 1 << offsetBits)));
        }
        var stored = new ByteArrayOutputStream();
        int rest = length;
        for (; rest >= 0x80; rest >>= 7) {
            stored.write(rest | 0x80);
        }
        stored.write(rest);
        stored.writeBytes(elements.toByteArray());
        return new Block(stored.toByteArray(), Arrays.copyOf(content, length));
    }

    private int literal(ByteArrayOutputStream elements, byte[] content, int at) {
        byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(1, random.nextInt(10) == 0 ? 12 : 8))];
        random.nextBytes(bytes);
        int lengthBytes =
                bytes.length <= 60 && random.nextInt(20) > 0 ? 0 : random.nextInt(bytes.length > 256 ? 2 : 1, 5);
        elements.write((lengthBytes == 0 ? bytes.length - 1 : 59 + lengthBytes) << 2);
        writeNumber(elements, bytes.length - 1, lengthBytes);
        elements.writeBytes(bytes);
        System.arraycopy(bytes, 0, content, at, bytes.length);
        return bytes.length;
    }

    private int copy(ByteArrayOutputStream elements, byte[] content, int at, int offset) {
        int length = 1 + random.nextInt(random.nextBoolean() ? 12 : 64);
        if (length >= 4 && length < 12 && offset < 2048 && random.nextInt(10) > 0) {
            elements.write(((offset >> 8) << 5) | ((length - 4) << 2) | 1);
            elements.write(offset);
        } else {
            boolean wide = offset > 0xffff || random.nextInt(20) == 0;
            elements.write(((length - 1) << 2) | (wide ? 3 : 2));
            writeNumber(elements, offset, wide ? 4 : 2);
        }
        for (int index = at; index < at + length; index++) {
            content[index] = content[index - offset];
        }
        return length;
    }

    private static void writeNumber(ByteArrayOutputStream out, int number, int bytes) {
        for (int index = 0; index < bytes; index++) {
            out.write(number >> (index * Byte.SIZE));
        }
    }

    private byte[] damage(byte[] sound) {
        byte[] stored =
                Arrays.copyOf(sound, Math.max(1, sound.length + (random.nextInt(5) == 0 ? random.nextInt(-3, 4) : 0)));
        for (int count = random.nextInt(3); count > 0; count--) {
            stored[random.nextInt(stored.length)] ^=
                    (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
        }
        return stored;
    }

    /** Null if the block is refused. Nothing before the page or after its slack may change or be copied. */
    private byte @Nullable [] ours(byte[] stored, int length) {
        int offset = random.nextBoolean() ? 0 : random.nextInt(3000);
        int limit = offset + length + Codecs.SLACK_BYTES;
        byte[] output = new byte[limit + (random.nextBoolean() ? 0 : 200)];
        random.nextBytes(output);
        byte[] before = output.clone();
        boolean sound;
        try {
            sound = decoder.decompress(MemorySegment.ofArray(stored), output, offset, length);
        } catch (IndexOutOfBoundsException damaged) {
            sound = false;
        }
        assertThat(Arrays.equals(output, 0, offset, before, 0, offset)).isTrue();
        assertThat(Arrays.equals(output, limit, output.length, before, limit, output.length))
                .isTrue();
        return sound ? Arrays.copyOfRange(output, offset, offset + length) : null;
    }

    private static byte @Nullable [] library(byte[] stored, int length) {
        byte[] output = new byte[length];
        try {
            int given = new SnappyNativeDecompressor().decompress(stored, 0, stored.length, output, 0, length);
            return given == length ? output : null;
        } catch (RuntimeException damaged) {
            return null;
        }
    }

    private static byte[] compress(byte[] content) {
        var compressor = new SnappyNativeCompressor();
        byte[] stored = new byte[compressor.maxCompressedLength(content.length)];
        return Arrays.copyOf(stored, compressor.compress(content, 0, content.length, stored, 0, stored.length));
    }
}
