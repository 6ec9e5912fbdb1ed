package shardproof.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Standard BLAKE3, a chunk of one file in each lane, so that the lanes are full for any file over 16 KB. */
public final class VectorBlake3 {
    /** {@link #update} takes so many bytes, except in its last call. It must be a power of two. */
    public static final int STEP_BYTES = 512 << 10;

    private static final VectorSpecies<Integer> S = IntVector.SPECIES_PREFERRED;
    private static final int LANES = S.length(), WORDS = 16, CHUNK_WORDS = 256, START = 1, END = 2, PARENT = 4, ROOT = 8;
    private static final int[] IV = {
        0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19
    };
    private static final int[] NEXT = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    private static final int[] IOTA = IntStream.range(0, LANES).toArray();
    private static final int[] CHUNK_STARTS = Arrays.stream(IOTA).map(lane -> lane * CHUNK_WORDS).toArray();
    private static final int[] NODE_STARTS = Arrays.stream(IOTA).map(lane -> lane * WORDS).toArray();
    private static final int[] ZIP = IntStream.range(0, 32).map(i -> i / 2 + i % 2 * LANES).toArray();
    private static final int[] SCHEDULE = new int[7 * WORDS];

    static {
        Arrays.setAll(SCHEDULE, i -> i < WORDS ? i * LANES : SCHEDULE[i / WORDS * WORDS - WORDS + NEXT[i % WORDS]]);
    }

    private final int[] group = new int[LANES * CHUNK_WORDS], half = new int[256], message = new int[256], state = new int[128];
    private final int[] nodes = new int[STEP_BYTES / 1024 * 8 + 256];
    private int[] steps = new int[512];
    private int stepCount;

    public void update(MemorySegment step, boolean last) {
        boolean only = last && stepCount == 0;
        int size = (int) step.byteSize(), chunks = Math.max(1, Math.ceilDiv(size, 1024)), first = stepCount * (STEP_BYTES / 1024);
        int tail = size - (chunks - 1) * 1024, full = tail == 1024 && !(only && chunks == 1) ? chunks : chunks - 1;
        for (int chunk = 0; chunk < full; chunk += LANES) {
            int lanes = Math.min(LANES, full - chunk);
            MemorySegment.copy(step, ValueLayout.JAVA_INT_UNALIGNED, chunk * 1024L, group, 0, lanes * CHUNK_WORDS);
            hashChunks(1024, first + chunk, 0);
            store(nodes, chunk);
        }
        if (full < chunks) {
            // Not through a segment over an int[]: with one, JDK 25.0.3 gave wrong short copies into byte[] elsewhere.
            byte[] padded = Arrays.copyOf(step.asSlice(full * 1024L).toArray(ValueLayout.JAVA_BYTE), 1024);
            ByteBuffer.wrap(padded).order(LITTLE_ENDIAN).asIntBuffer().get(group, 0, CHUNK_WORDS);
            hashChunks(tail, first + full, only && chunks == 1 ? ROOT : 0);
            store(nodes, full);
        }
        reduce(nodes, chunks, only ? ROOT : 0);
        steps = steps.length < stepCount * 8 + 512 ? Arrays.copyOf(steps, 2 * steps.length) : steps;
        System.arraycopy(nodes, 0, steps, 8 * stepCount++, 8);
    }

    public byte[] digest() {
        reduce(steps, stepCount, ROOT);
        stepCount = 0;
        ByteBuffer out = ByteBuffer.allocate(32).order(LITTLE_ENDIAN);
        out.asIntBuffer().put(steps, 0, 8);
        return out.array();
    }

    private void hashChunks(int bytes, int firstChunk, int root) {
        reset();
        for (int at = 0; at == 0 || at < bytes; at += 64) {
            transpose(group, at / 4, CHUNK_WORDS);
            compress(firstChunk, 1, Math.min(64, bytes - at), (at == 0 ? START : 0) | (at + 64 >= bytes ? END | root : 0));
        }
    }

    /** Pairs the nodes level by level. An odd one moves up as it is. */
    private void reduce(int[] tree, int count, int root) {
        for (; count > 1; count = (count + 1) / 2) {
            int[] odd = Arrays.copyOfRange(tree, (count - 1) * 8, count * 8);
            for (int pair = 0; pair < count / 2; pair += LANES) {
                reset();
                transpose(tree, pair * WORDS, WORDS);
                compress(0, 0, 64, PARENT | (count == 2 ? root : 0));
                store(tree, pair);
            }
            System.arraycopy(odd, 0, tree, count / 2 * 8, 8);
        }
    }

    private void reset() {
        for (int word = 0; word < 8; word++) {
            Arrays.fill(state, word * LANES, (word + 1) * LANES, IV[word]);
        }
    }

    private void store(int[] tree, int first) {
        for (int i = 0; i < 8 * LANES; i++) {
            tree[first * 8 + i] = state[(i & 7) * LANES + (i >> 3)];
        }
    }

    private void transpose(int[] from, int at, int stride) {
        if (LANES < WORDS) {
            gather(from, at, stride == WORDS ? NODE_STARTS : CHUNK_STARTS, message);
            return;
        }
        zipTwice(from, at, stride, half);
        zipTwice(half, 0, LANES, message);
    }

    private static void gather(int[] from, int at, int[] starts, int[] to) {
        for (int word = 0; word < WORDS; word++) {
            fromArray(S, from, at + word, starts, 0).intoArray(to, word * LANES);
        }
    }

    private static void zipTwice(int[] from, int at, int stride, int[] to) {
        IntVector low = fromArray(S, ZIP, 0), high = fromArray(S, ZIP, LANES);
        for (int i = 0; i < 4; i++) {
            IntVector a = fromArray(S, from, at + i * stride), b = fromArray(S, from, at + (i + 4) * stride);
            IntVector c = fromArray(S, from, at + (i + 8) * stride), d = fromArray(S, from, at + (i + 12) * stride);
            IntVector e = low.selectFrom(a, c), f = low.selectFrom(b, d), g = high.selectFrom(a, c), h = high.selectFrom(b, d);
            low.selectFrom(e, f).intoArray(to, i * 64);
            high.selectFrom(e, f).intoArray(to, i * 64 + 16);
            low.selectFrom(g, h).intoArray(to, i * 64 + 32);
            high.selectFrom(g, h).intoArray(to, i * 64 + 48);
        }
    }

    /** One round an iteration and no method call, or the vectors go to the heap. */
    private void compress(int counter, int counterStep, int bytes, int flags) {
        int[] h = state, m = message, s = SCHEDULE;
        IntVector a0 = fromArray(S, h, 0), a1 = fromArray(S, h, 1 * LANES), a2 = fromArray(S, h, 2 * LANES), a3 = fromArray(S, h, 3 * LANES);
        IntVector b0 = fromArray(S, h, 4 * LANES), b1 = fromArray(S, h, 5 * LANES), b2 = fromArray(S, h, 6 * LANES), b3 = fromArray(S, h, 7 * LANES);
        IntVector c0 = broadcast(S, IV[0]), c1 = broadcast(S, IV[1]), c2 = broadcast(S, IV[2]), c3 = broadcast(S, IV[3]);
        IntVector d0 = fromArray(S, IOTA, 0).mul(counterStep).add(counter), d1 = broadcast(S, 0);
        IntVector d2 = broadcast(S, bytes), d3 = broadcast(S, flags);
        for (int r = 0; r < 7 * WORDS; r += WORDS) {
            a0 = a0.add(fromArray(S, m, s[r + 0] & (15 * LANES))).add(b0); d0 = d0.lanewise(XOR, a0).lanewise(ROR, 16); c0 = c0.add(d0); b0 = b0.lanewise(XOR, c0).lanewise(ROR, 12);
            a1 = a1.add(fromArray(S, m, s[r + 2] & (15 * LANES))).add(b1); d1 = d1.lanewise(XOR, a1).lanewise(ROR, 16); c1 = c1.add(d1); b1 = b1.lanewise(XOR, c1).lanewise(ROR, 12);
            a2 = a2.add(fromArray(S, m, s[r + 4] & (15 * LANES))).add(b2); d2 = d2.lanewise(XOR, a2).lanewise(ROR, 16); c2 = c2.add(d2); b2 = b2.lanewise(XOR, c2).lanewise(ROR, 12);
            a3 = a3.add(fromArray(S, m, s[r + 6] & (15 * LANES))).add(b3); d3 = d3.lanewise(XOR, a3).lanewise(ROR, 16); c3 = c3.add(d3); b3 = b3.lanewise(XOR, c3).lanewise(ROR, 12);
            a0 = a0.add(fromArray(S, m, s[r + 1] & (15 * LANES))).add(b0); d0 = d0.lanewise(XOR, a0).lanewise(ROR, 8); c0 = c0.add(d0); b0 = b0.lanewise(XOR, c0).lanewise(ROR, 7);
            a1 = a1.add(fromArray(S, m, s[r + 3] & (15 * LANES))).add(b1); d1 = d1.lanewise(XOR, a1).lanewise(ROR, 8); c1 = c1.add(d1); b1 = b1.lanewise(XOR, c1).lanewise(ROR, 7);
            a2 = a2.add(fromArray(S, m, s[r + 5] & (15 * LANES))).add(b2); d2 = d2.lanewise(XOR, a2).lanewise(ROR, 8); c2 = c2.add(d2); b2 = b2.lanewise(XOR, c2).lanewise(ROR, 7);
            a3 = a3.add(fromArray(S, m, s[r + 7] & (15 * LANES))).add(b3); d3 = d3.lanewise(XOR, a3).lanewise(ROR, 8); c3 = c3.add(d3); b3 = b3.lanewise(XOR, c3).lanewise(ROR, 7);
            a0 = a0.add(fromArray(S, m, s[r + 8] & (15 * LANES))).add(b1); d3 = d3.lanewise(XOR, a0).lanewise(ROR, 16); c2 = c2.add(d3); b1 = b1.lanewise(XOR, c2).lanewise(ROR, 12);
            a1 = a1.add(fromArray(S, m, s[r + 10] & (15 * LANES))).add(b2); d0 = d0.lanewise(XOR, a1).lanewise(ROR, 16); c3 = c3.add(d0); b2 = b2.lanewise(XOR, c3).lanewise(ROR, 12);
            a2 = a2.add(fromArray(S, m, s[r + 12] & (15 * LANES))).add(b3); d1 = d1.lanewise(XOR, a2).lanewise(ROR, 16); c0 = c0.add(d1); b3 = b3.lanewise(XOR, c0).lanewise(ROR, 12);
            a3 = a3.add(fromArray(S, m, s[r + 14] & (15 * LANES))).add(b0); d2 = d2.lanewise(XOR, a3).lanewise(ROR, 16); c1 = c1.add(d2); b0 = b0.lanewise(XOR, c1).lanewise(ROR, 12);
            a0 = a0.add(fromArray(S, m, s[r + 9] & (15 * LANES))).add(b1); d3 = d3.lanewise(XOR, a0).lanewise(ROR, 8); c2 = c2.add(d3); b1 = b1.lanewise(XOR, c2).lanewise(ROR, 7);
            a1 = a1.add(fromArray(S, m, s[r + 11] & (15 * LANES))).add(b2); d0 = d0.lanewise(XOR, a1).lanewise(ROR, 8); c3 = c3.add(d0); b2 = b2.lanewise(XOR, c3).lanewise(ROR, 7);
            a2 = a2.add(fromArray(S, m, s[r + 13] & (15 * LANES))).add(b3); d1 = d1.lanewise(XOR, a2).lanewise(ROR, 8); c0 = c0.add(d1); b3 = b3.lanewise(XOR, c0).lanewise(ROR, 7);
            a3 = a3.add(fromArray(S, m, s[r + 15] & (15 * LANES))).add(b0); d2 = d2.lanewise(XOR, a3).lanewise(ROR, 8); c1 = c1.add(d2); b0 = b0.lanewise(XOR, c1).lanewise(ROR, 7);
        }
        a0.lanewise(XOR, c0).intoArray(h, 0); b0.lanewise(XOR, d0).intoArray(h, 4 * LANES);
        a1.lanewise(XOR, c1).intoArray(h, 1 * LANES); b1.lanewise(XOR, d1).intoArray(h, 5 * LANES);
        a2.lanewise(XOR, c2).intoArray(h, 2 * LANES); b2.lanewise(XOR, d2).intoArray(h, 6 * LANES);
        a3.lanewise(XOR, c3).intoArray(h, 3 * LANES); b3.lanewise(XOR, d3).intoArray(h, 7 * LANES);
    }
}
