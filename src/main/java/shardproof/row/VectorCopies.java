package shardproof.row;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Copies a short payload by one masked store, where {@link System#arraycopy} mispredicts its length. */
final class VectorCopies implements Copies {
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
    private static final int LANES = 64;

    static boolean suitsProcessor() {
        return ByteVector.SPECIES_PREFERRED.length() >= LANES;
    }

    @Override
    public void copy(byte[] data, int[] offsets, int[] lengths, int first, int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            int length = lengths[first + i];
            int to = places[i] + Encoding.HEADER_BYTES;
            if (length < LANES) {
                ByteVector.fromArray(BYTES, data, offsets[first + i])
                        .intoArray(out, to, VectorMask.fromLong(BYTES, ~(-1L << length)));
            } else {
                System.arraycopy(data, offsets[first + i], out, to, length);
            }
        }
    }
}
