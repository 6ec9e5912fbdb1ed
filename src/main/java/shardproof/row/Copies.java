package shardproof.row;

import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import shardproof.common.VectorChoice;

/** The loop that puts the payloads of a nested value's strings in place. */
interface Copies {
    Copies PLAIN = Copies::copyEach;

    VectorChoice<Copies> CHOICE =
            new VectorChoice<>(PLAIN, () -> VectorCopies.suitsProcessor() ? new VectorCopies() : PLAIN, Copies::sample);

    /** Copies the ranges from number {@code first} on, each to after the header at its place. Both arrays have slack. */
    void copy(byte[] data, int[] offsets, int[] lengths, int first, int count, int[] places, byte[] out);

    private static void copyEach(
            byte[] data, int[] offsets, int[] lengths, int first, int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            System.arraycopy(data, offsets[first + i], out, places[i] + Encoding.HEADER_BYTES, lengths[first + i]);
        }
    }

    private static Function<Copies, Object> sample() {
        int count = 80;
        byte[] data = new byte[2 * count + ColumnVector.SLACK_BYTES];
        new Random(0).nextBytes(data);
        int[] rising = IntStream.range(0, count).toArray();
        int[] places = IntStream.range(0, count).map(i -> i * count).toArray();
        return copies -> {
            byte[] out = new byte[count * (count + 2)];
            copies.copy(data, rising, rising, 0, count, places, out);
            return out;
        };
    }
}
