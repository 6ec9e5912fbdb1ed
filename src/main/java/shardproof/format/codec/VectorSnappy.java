package shardproof.format.codec;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.ZERO_EXTEND_B2I;

import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Snappy's fast loop in three passes over the staged input: find the elements, work out the source and the target of
 * each, and copy. Only the last pass takes one element at a time.
 *
 * <p>The passes are written out without helpers, since a vector that meets a call which is not inlined goes to the heap.
 */
final class VectorSnappy extends Snappy {
    /** AVX-512 permutes 64 bytes at once, and AVX2 only 16. */
    private static final boolean BROAD = ByteVector.SPECIES_PREFERRED.length() >= 64;

    private static final VectorSpecies<Byte> BYTES = BROAD ? ByteVector.SPECIES_512 : ByteVector.SPECIES_128;
    private static final VectorSpecies<Byte> NARROW = ByteVector.SPECIES_256;
    private static final VectorSpecies<Integer> INTS = BROAD ? IntVector.SPECIES_512 : IntVector.SPECIES_256;
    private static final VectorSpecies<Byte> BYTE_PER_INT = BROAD ? ByteVector.SPECIES_128 : ByteVector.SPECIES_64;
    private static final int WINDOW_BYTES = BYTES.length();
    private static final int WIDE_BYTES = 64;
    private static final int NARROW_BYTES = 32;
    private static final int LANES = INTS.length();

    /** An element takes at least two bytes, and the last vector is stored whole. */
    private static final int MOST_ELEMENTS = STAGE_BYTES / 2 + WIDE_BYTES;

    /** A bit for each element that a window can hold. */
    private static final int ELEMENT_LANES = -1 >>> (Integer.SIZE - WINDOW_BYTES / 2);

    private static final ByteVector PLACES = bytes(lane -> lane);

    // From LANES - n on, these have the lane that lies n before each, and ones where there is such a lane. The compiler
    // would compute either anew in each turn of a loop.
    private static final int[] EARLIER = IntStream.range(-LANES, LANES).toArray();
    private static final int[] HAS_EARLIER =
            IntStream.of(EARLIER).map(lane -> lane < 0 ? 0 : -1).toArray();

    // The input that an element takes, by the low and by the high six bits of its tag. Negative for an unusual one.
    private static final ByteVector COPY_STEPS = bytes(low -> (low & 3) == COPY_4 ? Byte.MIN_VALUE : (low & 3) + 1);
    private static final ByteVector LITERAL_STEPS =
            bytes(high -> high < SHORT_LITERAL_BYTES ? high + 2 : Byte.MIN_VALUE);

    /** For each offset up to a window, the lanes that repeat so many bytes. */
    private static final byte[] PATTERNS = new byte[(WINDOW_BYTES + 1) * WIDE_BYTES];

    static {
        for (int at = WIDE_BYTES; at < PATTERNS.length; at++) {
            PATTERNS[at] = (byte) (at % WIDE_BYTES % (at / WIDE_BYTES));
        }
    }

    /** Each element's first byte, then each one's second, then each one's third. */
    private final byte[] heads = new byte[3 * MOST_ELEMENTS];

    /** Each element's target, then each one's source, whose bits are inverted if the element is wide. */
    private final int[] places = new int[2 * MOST_ELEMENTS];

    static boolean suitsProcessor() {
        return ByteVector.SPECIES_PREFERRED.length() >= NARROW_BYTES;
    }

    @Override
    void decodeStaged() {
        while (stageEnd - in >= 2 * WIDE_BYTES) {
            int first = in;
            int count = find(array, heads);
            int wide = parse(heads, count, first, places);
            out = places[count];
            Objects.checkIndex(out, end + 1);
            // Where most are wide, copying all so costs less than mispredicting which are.
            if (2 * wide > count) {
                copyWide(array, places, count);
            } else {
                copy(array, places, count);
            }
            if (stageEnd - in >= 2 * WIDE_BYTES) {
                decodeOne();
            }
        }
        if (isLastStage()) {
            super.decodeStaged();
        }
    }

    /**
     * Collects elements up to an unusual one or the stage's end, and returns their number. Nobody knows where an element
     * starts before the one before it is read, so each byte of a window is taken for a tag, and points to the next tag.
     * Pointer jumping then gives the 2nd, 4th, 8th and 16th successor of each, and lane n composes them into the nth. A
     * window of 16 bytes needs none beyond the 4th.
     */
    private int find(byte[] bytes, byte[] found) {
        int count = 0;
        int window = in;
        int last = stageEnd - 2 * WIDE_BYTES;
        ByteVector entries = ByteVector.zero(BYTES);
        int entry;
        do {
            ByteVector tags = ByteVector.fromArray(BYTES, bytes, window);
            ByteVector high = tags.reinterpretAsInts().lanewise(LSHR, 2).reinterpretAsBytes();
            ByteVector length = high.and((byte) 0x3f).add((byte) 1);
            ByteVector literalSteps = BROAD
                    ? high.selectFrom(LITERAL_STEPS)
                    : length.add((byte) 1).blend(Byte.MIN_VALUE, length.compare(GT, SHORT_LITERAL_BYTES));
            ByteVector next = tags.selectFrom(COPY_STEPS)
                    .blend(literalSteps, tags.and((byte) 3).eq((byte) LITERAL))
                    .add(PLACES);
            // The window's last element points to itself.
            ByteVector after1 = PLACES.blend(next, next.compare(ULT, (byte) WINDOW_BYTES));
            ByteVector after2 = after1.selectFrom(after1);
            ByteVector after4 = after2.selectFrom(after2);
            ByteVector after8 = BROAD ? after4.selectFrom(after4) : after4;
            ByteVector after16 = BROAD ? after8.selectFrom(after8) : after4;
            ByteVector starts = entries.and((byte) (WINDOW_BYTES - 1));
            entries = starts.selectFrom(after16.selectFrom(after16.selectFrom(next)));
            entry = entries.lane(0);
            starts = starts.blend(starts.selectFrom(after1), VectorMask.fromLong(BYTES, 0xaaaa_aaaaL));
            starts = starts.blend(starts.selectFrom(after2), VectorMask.fromLong(BYTES, 0xcccc_ccccL));
            starts = starts.blend(starts.selectFrom(after4), VectorMask.fromLong(BYTES, 0xf0f0_f0f0L));
            if (BROAD) {
                starts = starts.blend(starts.selectFrom(after8), VectorMask.fromLong(BYTES, 0xff00_ff00L));
                starts = starts.blend(starts.selectFrom(after16), VectorMask.fromLong(BYTES, 0xffff_0000L));
            }
            starts.selectFrom(tags).intoArray(found, count);
            starts.selectFrom(ByteVector.fromArray(BYTES, bytes, window + 1)).intoArray(found, MOST_ELEMENTS + count);
            starts.selectFrom(ByteVector.fromArray(BYTES, bytes, window + 2))
                    .intoArray(found, 2 * MOST_ELEMENTS + count);
            count += Integer.bitCount((int) starts.lt(starts.selectFrom(after1)).toLong() & ELEMENT_LANES);
            if (entry < 0) {
                break;
            }
            count++;
            window += WINDOW_BYTES;
            // As a branch, this keeps the next window's loads from waiting for this one.
            for (int beyond = entry; !BROAD && beyond >= 2 * WINDOW_BYTES; beyond -= WINDOW_BYTES) {
                window += WINDOW_BYTES;
            }
        } while (window <= last);
        in = window + (entry & (WINDOW_BYTES - 1));
        return count;
    }

    /** Also gives the target after the last element. Returns about how many are long, or overlap their own output. */
    private int parse(byte[] found, int count, int first, int[] placed) {
        int wideCount = 0;
        int before = 0;
        int write = out;
        int least = start;
        for (int at = 0; at <= count; at += LANES) {
            IntVector tag = widened(found, at);
            IntVector kind = tag.and(3);
            VectorMask<Integer> literal = kind.eq(LITERAL);
            VectorMask<Integer> near = kind.eq(COPY_1);
            IntVector high = tag.lanewise(LSHR, 2);
            IntVector length = high.add(1).blend(high.and(7).add(4), near);
            IntVector offset = widened(found, 2 * MOST_ELEMENTS + at)
                    .blend(tag.lanewise(LSHR, 5), near)
                    .lanewise(LSHL, Byte.SIZE)
                    .or(widened(found, MOST_ELEMENTS + at));
            // One prefix sum adds up the input in the high half, and the output in the low one.
            IntVector sizes = kind.blend(length, literal)
                    .add(1)
                    .lanewise(LSHL, Short.SIZE)
                    .or(length);
            IntVector sums = sizes;
            sums = sums.add(IntVector.fromArray(INTS, EARLIER, LANES - 1)
                    .selectFrom(sums)
                    .and(IntVector.fromArray(INTS, HAS_EARLIER, LANES - 1)));
            sums = sums.add(IntVector.fromArray(INTS, EARLIER, LANES - 2)
                    .selectFrom(sums)
                    .and(IntVector.fromArray(INTS, HAS_EARLIER, LANES - 2)));
            sums = sums.add(IntVector.fromArray(INTS, EARLIER, LANES - 4)
                    .selectFrom(sums)
                    .and(IntVector.fromArray(INTS, HAS_EARLIER, LANES - 4)));
            if (BROAD) {
                sums = sums.add(IntVector.fromArray(INTS, EARLIER, LANES - 8)
                        .selectFrom(sums)
                        .and(IntVector.fromArray(INTS, HAS_EARLIER, LANES - 8)));
            }
            IntVector starts = sums.sub(sizes).add(before);
            before += sums.lane(LANES - 1);
            IntVector target = starts.and(0xffff).add(write);
            IntVector source =
                    target.sub(offset).blend(starts.lanewise(LSHR, Short.SIZE).add(first + 1), literal);
            offset = offset.blend(NARROW_BYTES, literal);
            VectorMask<Integer> wide = offset.min(NARROW_BYTES).lt(length);
            wideCount += wide.trueCount();
            // A damaged copy gets a source that fails the array's own bounds check.
            source = source.blend(Integer.MAX_VALUE, source.lt(least).or(offset.eq(0)));
            target.intoArray(placed, at);
            source.blend(source.not(), wide).intoArray(placed, MOST_ELEMENTS + at);
        }
        return wideCount;
    }

    private static IntVector widened(byte[] bytes, int at) {
        return (IntVector) ByteVector.fromArray(BYTE_PER_INT, bytes, at).convertShape(ZERO_EXTEND_B2I, INTS, 0);
    }

    private static void copy(byte[] bytes, int[] placed, int count) {
        for (int at = 0; at < count; at++) {
            int source = placed[MOST_ELEMENTS + at];
            if (source >= 0) {
                ByteVector.fromArray(NARROW, bytes, source).intoArray(bytes, placed[at]);
            } else {
                copyPattern(bytes, ~source, placed[at]);
            }
        }
    }

    private static void copyWide(byte[] bytes, int[] placed, int count) {
        for (int at = 0; at < count; at++) {
            int source = placed[MOST_ELEMENTS + at];
            copyPattern(bytes, source ^ (source >> 31), placed[at]);
        }
    }

    /** A literal's source lies after its target. */
    private static void copyPattern(byte[] bytes, int source, int target) {
        int period = Math.min((target - source) & Integer.MAX_VALUE, WINDOW_BYTES);
        if (BROAD || period < WINDOW_BYTES) {
            ByteVector first = ByteVector.fromArray(BYTES, bytes, source);
            for (int at = 0; at < WIDE_BYTES; at += WINDOW_BYTES) {
                ByteVector.fromArray(BYTES, PATTERNS, period * WIDE_BYTES + at)
                        .selectFrom(first)
                        .intoArray(bytes, target + at);
            }
        } else {
            for (int at = 0; at < WIDE_BYTES; at += WINDOW_BYTES) {
                ByteVector.fromArray(BYTES, bytes, source + at).intoArray(bytes, target + at);
            }
        }
    }

    private static ByteVector bytes(IntUnaryOperator byLane) {
        byte[] lanes = new byte[WINDOW_BYTES];
        for (int lane = 0; lane < lanes.length; lane++) {
            lanes[lane] = (byte) byLane.applyAsInt(lane);
        }
        return ByteVector.fromArray(BYTES, lanes, 0);
    }
}
