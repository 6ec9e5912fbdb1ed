package shardproof.format.parquet;

import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Moves the four bytes that hold each of 8 or 16 numbers into a lane of its own, and then shifts the number into place. */
final class VectorUnpacker implements Unpacker {
    private static final int LANES =
            IntVector.SPECIES_PREFERRED.length() >= SLACK_VALUES ? SLACK_VALUES : SLACK_VALUES / 2;
    private static final VectorSpecies<Integer> INTS =
            VectorShape.forBitSize(LANES * Integer.SIZE).withLanes(int.class);
    private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);

    /** A number of this width fits in four bytes, wherever in the first it starts. */
    private static final int MOST_BITS = Integer.SIZE - Byte.SIZE + 1;

    // For each width and each first bit in a byte, a vector of the places of the lanes' bytes, and one of their shifts.
    private static final int[] SHIFTS = new int[(MOST_BITS + 1) * Byte.SIZE * LANES];
    private static final byte[] PLACES = new byte[SHIFTS.length * Integer.BYTES];

    static {
        for (int at = 0; at < SHIFTS.length; at++) {
            int form = at / LANES;
            int bit = form % Byte.SIZE + at % LANES * (form / Byte.SIZE);
            SHIFTS[at] = bit % Byte.SIZE;
            LittleEndian.setInt(PLACES, at * Integer.BYTES, bit / Byte.SIZE * 0x0101_0101 + 0x0302_0100);
        }
    }

    static boolean suitsProcessor() {
        return IntVector.SPECIES_PREFERRED.length() >= LANES;
    }

    @Override
    public void unpack(byte[] bytes, long firstBit, int width, int[] out, int from, int to) {
        if (width > MOST_BITS) {
            PLAIN.unpack(bytes, firstBit, width, out, from, to);
            return;
        }
        int form = (width * Byte.SIZE + (int) (firstBit & 7)) * LANES;
        ByteVector places = ByteVector.fromArray(BYTES, PLACES, form * Integer.BYTES);
        IntVector shifts = IntVector.fromArray(INTS, SHIFTS, form);
        int mask = (1 << width) - 1;
        for (int i = from, at = (int) (firstBit >>> 3); i < to; i += LANES, at += width * (LANES / Byte.SIZE)) {
            places.selectFrom(ByteVector.fromArray(BYTES, bytes, at))
                    .reinterpretAsInts()
                    .lanewise(LSHR, shifts)
                    .and(mask)
                    .intoArray(out, i);
        }
    }
}
