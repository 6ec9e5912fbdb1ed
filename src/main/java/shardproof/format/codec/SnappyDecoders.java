package shardproof.format.codec;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import shardproof.common.VectorChoice;

/** The process's choice of Snappy decoder. A decoder has state, so each thread makes its own of the chosen kind. */
final class SnappyDecoders {
    private static final Supplier<Snappy> PLAIN = Snappy::new;

    static final VectorChoice<Supplier<Snappy>> CHOICE = new VectorChoice<>(
            PLAIN, () -> VectorSnappy.suitsProcessor() ? VectorSnappy::new : PLAIN, SnappyDecoders::sample);

    private SnappyDecoders() {}

    /** Short elements as in prose, then long and overlapping ones as in logs, and a few long literals among both. */
    private static Function<Supplier<Snappy>, Object> sample() {
        Random random = new Random(0);
        var elements = new ByteArrayOutputStream();
        int produced = 0;
        for (int count = 0; count < 6000; count++) {
            boolean wide = count > 5000 ? random.nextInt(5) > 0 : random.nextInt(80) == 0;
            int length = wide ? random.nextInt(33, Snappy.SHORT_LITERAL_BYTES) : random.nextInt(1, 9);
            if (count % 3 == 0) {
                byte[] literal = new byte[length];
                random.nextBytes(literal);
                if (count % 900 == 0) {
                    elements.write((Snappy.SHORT_LITERAL_BYTES << 2) | Snappy.LITERAL);
                    elements.write(length - 1);
                } else {
                    elements.write(((length - 1) << 2) | Snappy.LITERAL);
                }
                elements.writeBytes(literal);
            } else {
                int offset = 1 + random.nextInt(Math.min(produced, count % 100 == 1 ? 24 : 1 << 15));
                elements.writeBytes(
                        new byte[] {(byte) (((length - 1) << 2) | Snappy.COPY_2), (byte) offset, (byte) (offset >> 8)});
            }
            produced += length;
        }
        int length = produced;
        var block = new ByteArrayOutputStream();
        block.writeBytes(new byte[] {(byte) (length | 0x80), (byte) ((length >> 7) | 0x80), (byte) (length >> 14)});
        block.writeBytes(elements.toByteArray());
        MemorySegment stored = MemorySegment.ofArray(block.toByteArray());
        byte[] output = new byte[length + Codecs.SLACK_BYTES];
        Map<Supplier<Snappy>, Snappy> decoders = new HashMap<>();
        return kind -> Arrays.copyOf(
                output,
                decoders.computeIfAbsent(kind, Supplier::get).decompress(stored, output, 0, length) ? length : 0);
    }
}
