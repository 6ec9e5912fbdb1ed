package shardproof.row;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Copies a short payload without a branch, where {@link System#arraycopy} mispredicts its length. AVX-512 has a masked store
 * for that. AVX2 stores two whole vectors, and a third puts back what they have overwritten after the payload.
 */
final class VectorCopies implements Copies {
    private static final int SHORT_BYTES = 64;
    private static final boolean MASKS = ByteVector.SPECIES_PREFERRED.length() >= SHORT_BYTES;
    private static final VectorSpecies<Byte> BYTES = MASKS ? ByteVector.SPECIES_512 : ByteVector.SPECIES_256;
    private static final int LANES = BYTES.length();

    static boolean suitsProcessor() {
        return ByteVector.SPECIES_PREFERRED.length() >= LANES;
    }

    @Override
    public void copy(byte[] data, int[] offsets, int[] lengths, int first, int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            int length = lengths[first + i];
            int from = offsets[first + i];
            int to = places[i] + Encoding.HEADER_BYTES;
            if (length >= SHORT_BYTES) {
                System.arraycopy(data, from, out, to, length);
            } else if (MASKS) {
                ByteVector.fromArray(BYTES, data, from)
                        .intoArray(out, to, VectorMask.fromLong(BYTES, ~(-1L << length)));
            } else {
                int last = (length - LANES) & ((LANES - length) >> 31);
                ByteVector after = ByteVector.fromArray(BYTES, out, to + length);
                ByteVector.fromArray(BYTES, data, from).intoArray(out, to);
                ByteVector.fromArray(BYTES, data, from + last).intoArray(out, to + last);
                after.intoArray(out, to + length);
            }
        }
    }
}
