package shardproof.format.codec;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2B;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Writes out the tokens of {@link VectorLanes}. One pass turns them into pairs of a source and a target, 16 at a time, and
 * another copies. Literals are first put behind the page, so that a run of them is a copy like any other.
 */
final class VectorTokens {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
    private static final VectorSpecies<Byte> NARROW = ByteVector.SPECIES_256;
    private static final VectorSpecies<Byte> WIDE = ByteVector.SPECIES_512;
    private static final int WIDE_BYTES = 64;

    /** The literals lie so far behind the page that no copy overwrites them. With them, that is within the slack. */
    private static final int LITERALS_GAP = 2 * WIDE_BYTES;

    private static final IntVector INDEXES = IntVector.zero(INTS).addIndex(1);

    /** For each period up to 64, the indexes that repeat so many bytes across a vector. */
    private static final byte[] PATTERNS = patterns();

    /** The complement of a source marks a copy that is long, or overlaps its own target. */
    private final int[] sources = new int[VectorLanes.LANE_INTS];

    private final int[] targets = new int[VectorLanes.LANE_INTS];
    private int copies;

    static boolean suitsProcessor() {
        return ByteVector.SPECIES_PREFERRED.length() >= WIDE_BYTES;
    }

    /**
     * Writes at {@code out} of a page that lies from {@code start} to {@code end}. The count is a multiple of 16.
     *
     * @return where the next token goes, or -1 if one refers to bytes outside the page
     */
    int write(int[] tokens, int from, int count, byte[] page, int start, int out, int end) {
        int next = parse(tokens, from, count, page, start, out, end + LITERALS_GAP);
        if (next < 0 || next > end) {
            return -1;
        }
        targets[copies] = next;
        copy(sources, targets, copies, page);
        return next;
    }

    /** A vector that the loop carries meets only {@code lanewise}, or is an argument. Otherwise it would go to the heap. */
    private int parse(int[] tokens, int from, int count, byte[] page, int start, int out, int literalsAt) {
        IntVector write = IntVector.broadcast(INTS, out);
        IntVector least = write;
        IntVector staged = INDEXES.add(literalsAt);
        int found = 0;
        for (int at = 0; at < count; at += INTS.length()) {
            IntVector token = IntVector.fromArray(INTS, tokens, from + at);
            ((ByteVector) token.convertShape(I2B, ByteVector.SPECIES_128, 0)).intoArray(page, literalsAt + at);
            IntVector distance = token.lanewise(LSHR, Short.SIZE);
            IntVector length = token.and(0xffff);
            VectorMask<Integer> isLiteral = length.compare(GE, LaneCodes.LITERAL);
            length = length.blend(1, isLiteral);
            IntVector ends = addEarlier(addEarlier(addEarlier(addEarlier(length, 1), 2), 4), 8);
            IntVector target = ends.sub(length).add(write);
            IntVector source = target.sub(distance);
            write = write.lanewise(
                    ADD, IntVector.broadcast(INTS, INTS.length() - 1).selectFrom(ends));
            least = source.min(least);
            source = source.lanewise(XOR, -1, distance.min(NARROW.length()).lt(length))
                    .blend(staged, isLiteral);
            staged = staged.lanewise(ADD, IntVector.broadcast(INTS, INTS.length()));
            long literals = isLiteral.toLong();
            long copying = token.compare(NE, 0).toLong() & ~(literals & literals << 1);
            VectorMask<Integer> kept = VectorMask.fromLong(INTS, copying);
            source.compress(kept).intoArray(sources, found);
            target.compress(kept).intoArray(targets, found);
            found += Long.bitCount(copying);
        }
        copies = found;
        return least.compare(LT, start).anyTrue() ? -1 : write.lane(0);
    }

    private static IntVector addEarlier(IntVector sums, int back) {
        return sums.add(INDEXES.sub(back).selectFrom(sums), INDEXES.compare(GE, back));
    }

    /** A copy writes whole vectors, and the next overwrites what was too much. */
    private static void copy(int[] sources, int[] targets, int copies, byte[] page) {
        for (int at = 0; at < copies; at++) {
            int source = sources[at];
            int target = targets[at];
            if (source >= 0) {
                ByteVector.fromArray(NARROW, page, source).intoArray(page, target);
            } else {
                int period = Math.min(target - ~source, WIDE_BYTES);
                ByteVector.fromArray(WIDE, PATTERNS, period * WIDE_BYTES)
                        .selectFrom(ByteVector.fromArray(WIDE, page, ~source))
                        .intoArray(page, target);
                if (targets[at + 1] - target > WIDE_BYTES) {
                    copyRest(page, ~source, target, targets[at + 1]);
                }
            }
        }
    }

    /** The first vector has been written. */
    private static void copyRest(byte[] page, int source, int target, int end) {
        int distance = target - source;
        if (distance >= WIDE_BYTES) {
            for (int at = target + WIDE_BYTES; at < end; at += WIDE_BYTES) {
                ByteVector.fromArray(WIDE, page, at - distance).intoArray(page, at);
            }
        } else {
            ByteVector pattern = ByteVector.fromArray(WIDE, page, target);
            int step = WIDE_BYTES - WIDE_BYTES % distance;
            for (int at = target + step; at < end; at += step) {
                pattern.intoArray(page, at);
            }
        }
    }

    private static byte[] patterns() {
        byte[] patterns = new byte[(WIDE_BYTES + 1) * WIDE_BYTES];
        for (int at = WIDE_BYTES; at < patterns.length; at++) {
            patterns[at] = (byte) (at % WIDE_BYTES % (at / WIDE_BYTES));
        }
        return patterns;
    }
}
