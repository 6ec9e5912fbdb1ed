package shardproof.format.parquet;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.SUSUB;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The test of Keiser and Lemire ("Validating UTF-8 in less than one instruction per byte"): three tables, by the halves
 * of a byte and the high half of the next, each name the faults that are possible, and a fault is real if all three do.
 */
final class VectorUtf8 implements Utf8.Kernel {
    /** AVX2 looks up 32 bytes more slowly than twice 16. */
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() >= STEP_BYTES ? ByteVector.SPECIES_512 : ByteVector.SPECIES_128;

    private static final int SHORT = 1;
    private static final int LONG = 1 << 1;
    private static final int OVERLONG_3 = 1 << 2;
    private static final int LARGE = 1 << 3;
    private static final int SURROGATE = 1 << 4;
    private static final int OVERLONG_2 = 1 << 5;

    /** F0 before 8x, which is overlong, or F5 and more before 8x, which is too large. */
    private static final int FOUR = 1 << 6;

    private static final int TWO_FOLLOWERS = 1 << 7;
    private static final int ANY = SHORT | LONG | TWO_FOLLOWERS;
    private static final int BEYOND = ANY | LARGE | FOUR;
    private static final int FOLLOWER = LONG | OVERLONG_2 | TWO_FOLLOWERS;

    private static final ByteVector FIRST_HIGH = table(
            LONG,
            LONG,
            LONG,
            LONG,
            LONG,
            LONG,
            LONG,
            LONG,
            TWO_FOLLOWERS,
            TWO_FOLLOWERS,
            TWO_FOLLOWERS,
            TWO_FOLLOWERS,
            SHORT | OVERLONG_2,
            SHORT,
            SHORT | OVERLONG_3 | SURROGATE,
            SHORT | LARGE | FOUR);
    private static final ByteVector FIRST_LOW = table(
            ANY | OVERLONG_3 | OVERLONG_2 | FOUR,
            ANY | OVERLONG_2,
            ANY,
            ANY,
            ANY | LARGE,
            BEYOND,
            BEYOND,
            BEYOND,
            BEYOND,
            BEYOND,
            BEYOND,
            BEYOND,
            BEYOND,
            BEYOND | SURROGATE,
            BEYOND,
            BEYOND);
    private static final ByteVector SECOND_HIGH = table(
            SHORT,
            SHORT,
            SHORT,
            SHORT,
            SHORT,
            SHORT,
            SHORT,
            SHORT,
            FOLLOWER | OVERLONG_3 | FOUR,
            FOLLOWER | OVERLONG_3 | LARGE,
            FOLLOWER | SURROGATE | LARGE,
            FOLLOWER | SURROGATE | LARGE,
            SHORT,
            SHORT,
            SHORT,
            SHORT);

    private static final ByteVector BELOW_THREE = table(0xe0 - 0x80);
    private static final ByteVector BELOW_FOUR = table(0xf0 - 0x80);
    private static final ByteVector TOP_BIT = table(TWO_FOLLOWERS);

    /** An x86 processor with only 128 bits may lack AVX. The JVM then emulates this kernel, whose trial would run to its limit. */
    static boolean suitsProcessor() {
        int leastBits = "aarch64".equals(System.getProperty("os.arch")) ? 128 : 256;
        return ByteVector.SPECIES_PREFERRED.vectorBitSize() >= leastBits;
    }

    /** An index wraps around and the tables repeat, so only its low four bits count. */
    @Override
    public boolean isSound(byte[] data, int from, int to) {
        for (int at = from; at < to; at += BYTES.length()) {
            ByteVector first = ByteVector.fromArray(BYTES, data, at - 1);
            ByteVector firstHigh = first.reinterpretAsInts().lanewise(LSHR, 4).reinterpretAsBytes();
            ByteVector secondHigh = ByteVector.fromArray(BYTES, data, at)
                    .reinterpretAsInts()
                    .lanewise(LSHR, 4)
                    .reinterpretAsBytes();
            ByteVector named = firstHigh
                    .selectFrom(FIRST_HIGH)
                    .and(first.selectFrom(FIRST_LOW))
                    .and(secondHigh.selectFrom(SECOND_HIGH));
            // The top bit is set in the third and fourth byte of a character, where two followers must meet.
            ByteVector wanted = ByteVector.fromArray(BYTES, data, at - 2)
                    .lanewise(SUSUB, BELOW_THREE)
                    .or(ByteVector.fromArray(BYTES, data, at - 3).lanewise(SUSUB, BELOW_FOUR))
                    .and(TOP_BIT);
            if (named.compare(NE, wanted).anyTrue()) {
                return false;
            }
        }
        return true;
    }

    private static ByteVector table(int... entries) {
        byte[] lanes = new byte[BYTES.length()];
        for (int lane = 0; lane < lanes.length; lane++) {
            lanes[lane] = (byte) entries[lane % entries.length];
        }
        return ByteVector.fromArray(BYTES, lanes, 0);
    }
}
