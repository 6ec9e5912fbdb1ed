package shardproof.common;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** SHA-256 of 16 messages at once, one in each lane of a 512-bit vector. */
final class VectorSha256 {
    static final int LANES = 16;

    private static final VectorSpecies<Integer> WORDS = IntVector.SPECIES_512;
    private static final int BLOCK_BYTES = 64;
    private static final int STEP_BLOCKS = 32;
    private static final int LANE_WORDS = (STEP_BLOCKS + 1) * LANES;
    private static final int[] PRIMES = IntStream.rangeClosed(2, 311)
            .filter(number -> BigInteger.valueOf(number).isProbablePrime(64))
            .toArray();
    private static final int[] ROUND_WORDS =
            Arrays.stream(PRIMES).map(p -> (int) (long) (StrictMath.cbrt(p) * 0x1p32)).toArray();
    private static final int[] FIRST_STATE =
            Arrays.stream(PRIMES, 0, 8).map(p -> (int) (long) (Math.sqrt(p) * 0x1p32)).toArray();
    private static final int[] LOW_ZIP = IntStream.range(0, LANES).map(i -> i / 2 + i % 2 * LANES).toArray();
    private static final int[] HIGH_ZIP = Arrays.stream(LOW_ZIP).map(i -> i + LANES / 2).toArray();

    private final int[] state = new int[8 * LANES];
    private final int[] input = new int[LANES * LANE_WORDS];
    private final int[] halfway = new int[16 * LANES];
    private final int[] schedule = new int[80 * LANES];

    static boolean suitsProcessor() {
        return IntVector.SPECIES_PREFERRED.length() >= LANES;
    }

    /** The lanes stay fullest if the longest messages come first. */
    List<String> hex(List<MemorySegment> messages) {
        String[] hashes = new String[messages.size()];
        int[] held = new int[LANES];
        long[] done = new long[LANES];
        Arrays.fill(held, -1);
        for (int next = 0, finished = 0; finished < hashes.length; ) {
            long bytes = STEP_BLOCKS * BLOCK_BYTES;
            for (int lane = 0; lane < LANES; lane++) {
                if (held[lane] < 0 && next < hashes.length) {
                    held[lane] = next++;
                    done[lane] = 0;
                    for (int word = 0; word < 8; word++) {
                        state[word * LANES + lane] = FIRST_STATE[word];
                    }
                }
                bytes = held[lane] < 0 ? bytes : Math.min(bytes, padded(messages.get(held[lane])) - done[lane]);
            }
            for (int lane = 0; lane < LANES; lane++) {
                if (held[lane] >= 0) {
                    load(messages.get(held[lane]), done[lane], (int) bytes, lane);
                }
            }
            for (int block = 0; block < bytes / BLOCK_BYTES; block++) {
                zip(input, block * LANES, LANE_WORDS, halfway);
                zip(halfway, 0, LANES, schedule);
                reverseBytes(schedule);
                rounds(state, schedule);
            }
            for (int lane = 0; lane < LANES; lane++) {
                done[lane] += bytes;
                if (held[lane] >= 0 && done[lane] == padded(messages.get(held[lane]))) {
                    ByteBuffer hash = ByteBuffer.allocate(Sha256.BYTES);
                    for (int word = 0; word < 8; word++) {
                        hash.putInt(state[word * LANES + lane]);
                    }
                    hashes[held[lane]] = HexFormat.of().formatHex(hash.array());
                    held[lane] = -1;
                    finished++;
                }
            }
        }
        return List.of(hashes);
    }

    private static long padded(MemorySegment message) {
        return (message.byteSize() + Long.BYTES + BLOCK_BYTES) & -BLOCK_BYTES;
    }

    private void load(MemorySegment message, long from, int bytes, int lane) {
        long size = message.byteSize();
        if (from + bytes <= size) {
            MemorySegment.copy(message, JAVA_INT_UNALIGNED, from, input, lane * LANE_WORDS, bytes / Integer.BYTES);
            return;
        }
        byte[] tail = new byte[bytes];
        if (from <= size) {
            MemorySegment.ofArray(tail).copyFrom(message.asSlice(from));
            tail[(int) (size - from)] = (byte) 0x80;
        }
        if (from + bytes == padded(message)) {
            ByteBuffer.wrap(tail).putLong(bytes - Long.BYTES, size * Byte.SIZE);
        }
        load(MemorySegment.ofArray(tail), 0, bytes, lane);
    }

    /** Two of the four perfect shuffles that transpose 16 rows of 16 words. */
    private static void zip(int[] in, int at, int stride, int[] out) {
        for (int row = 0; row < 4; row++) {
            IntVector low = IntVector.fromArray(WORDS, LOW_ZIP, 0);
            IntVector high = IntVector.fromArray(WORDS, HIGH_ZIP, 0);
            IntVector a = IntVector.fromArray(WORDS, in, at + row * stride);
            IntVector b = IntVector.fromArray(WORDS, in, at + (row + 4) * stride);
            IntVector c = IntVector.fromArray(WORDS, in, at + (row + 8) * stride);
            IntVector d = IntVector.fromArray(WORDS, in, at + (row + 12) * stride);
            IntVector p = low.selectFrom(a, c);
            IntVector q = high.selectFrom(a, c);
            IntVector u = low.selectFrom(b, d);
            IntVector v = high.selectFrom(b, d);
            low.selectFrom(p, u).intoArray(out, 4 * row * LANES);
            high.selectFrom(p, u).intoArray(out, (4 * row + 1) * LANES);
            low.selectFrom(q, v).intoArray(out, (4 * row + 2) * LANES);
            high.selectFrom(q, v).intoArray(out, (4 * row + 3) * LANES);
        }
    }

    private static void reverseBytes(int[] words) {
        for (int at = 0; at < 16 * LANES; at += LANES) {
            IntVector.fromArray(WORDS, words, at).lanewise(REVERSE_BYTES).intoArray(words, at);
        }
    }

    /** The letters are those of FIPS 180-4. */
    private static void rounds(int[] s, int[] w) {
        IntVector a = IntVector.fromArray(WORDS, s, 0);
        IntVector b = IntVector.fromArray(WORDS, s, LANES);
        IntVector c = IntVector.fromArray(WORDS, s, 2 * LANES);
        IntVector d = IntVector.fromArray(WORDS, s, 3 * LANES);
        IntVector e = IntVector.fromArray(WORDS, s, 4 * LANES);
        IntVector f = IntVector.fromArray(WORDS, s, 5 * LANES);
        IntVector g = IntVector.fromArray(WORDS, s, 6 * LANES);
        IntVector h = IntVector.fromArray(WORDS, s, 7 * LANES);
        for (int t = 0; t < 64; t++) {
            IntVector word = IntVector.fromArray(WORDS, w, t * LANES);
            IntVector x = IntVector.fromArray(WORDS, w, (t + 1) * LANES);
            IntVector y = IntVector.fromArray(WORDS, w, (t + 14) * LANES);
            x.lanewise(ROR, 7).lanewise(XOR, x.lanewise(ROR, 18)).lanewise(XOR, x.lanewise(LSHR, 3))
                    .add(word)
                    .add(IntVector.fromArray(WORDS, w, (t + 9) * LANES))
                    .add(y.lanewise(ROR, 17).lanewise(XOR, y.lanewise(ROR, 19)).lanewise(XOR, y.lanewise(LSHR, 10)))
                    .intoArray(w, (t + 16) * LANES);
            IntVector t1 = h.add(word.add(ROUND_WORDS[t]))
                    .add(g.lanewise(XOR, e.and(f.lanewise(XOR, g))))
                    .add(e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25)));
            IntVector t2 = a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22))
                    .add(a.and(b).or(c.and(a.or(b))));
            h = g;
            g = f;
            f = e;
            e = d.add(t1);
            d = c;
            c = b;
            b = a;
            a = t1.add(t2);
        }
        a.add(IntVector.fromArray(WORDS, s, 0)).intoArray(s, 0);
        b.add(IntVector.fromArray(WORDS, s, LANES)).intoArray(s, LANES);
        c.add(IntVector.fromArray(WORDS, s, 2 * LANES)).intoArray(s, 2 * LANES);
        d.add(IntVector.fromArray(WORDS, s, 3 * LANES)).intoArray(s, 3 * LANES);
        e.add(IntVector.fromArray(WORDS, s, 4 * LANES)).intoArray(s, 4 * LANES);
        f.add(IntVector.fromArray(WORDS, s, 5 * LANES)).intoArray(s, 5 * LANES);
        g.add(IntVector.fromArray(WORDS, s, 6 * LANES)).intoArray(s, 6 * LANES);
        h.add(IntVector.fromArray(WORDS, s, 7 * LANES)).intoArray(s, 7 * LANES);
    }
}
