package shardproof.format.codec;
import static jdk.incubator.vector.VectorOperators.*;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.*;
import java.nio.ByteOrder;
import jdk.incubator.vector.*;
final class Woven extends StrictInflater {
    static final VectorSpecies<Byte> V = ByteVector.SPECIES_256;
    static final VectorSpecies<Integer> I = IntVector.SPECIES_256;
    static final int LB = Integer.getInteger("lb", 11), DB = 9, LN = 1 << LB, DN = 1 << DB, K = Integer.getInteger("k", 512), LANES = Integer.getInteger("n", 4), ROW = K + 16;
    static final int LEAD = Integer.getInteger("lead", 32);
    static final int MATCH = -1 << 23, RARE = 1 << 16;
    static final int FIRST = DN, TOK = DN + LN, REST = LANES * ROW;
    final int[] table = new int[TOK + 2 * REST];
    final int[] counts = new int[4], stops = new int[4];
 final int[] reached = new int[4];
    float tokenBits = 13;
    Woven() { super(LANES * K * 6 + 64); }
    static int first(int e, long bits) {
        return (e & HuffmanTable.LITERAL) != 0 ? 1 << 17 | e >>> 16 << 6 | e & 63 : (e & HuffmanTable.NUMBER) != 0 ? MATCH ^ HuffmanTable.value(e, bits) << 17 | e & 63 : 0;
    }
    static int second(int d) {
        int code = d >>> 8 & 15, extra = (d & 255) - code;
        return ((d >>> 16) - 1 >>> extra) << 14 | extra << 10 | code << 6 | d & 63;
    }
    void build() {
        int[] de = distances.entries, t = table;
        for (int i = 0; i < DN; i++) {
            int e = de[i];
            t[i] = (e & HuffmanTable.NUMBER) != 0 ? second(e) : RARE;
        }
        int d0 = t[0];
        java.util.Arrays.fill(t, FIRST, TOK, RARE - d0);
        int[] ends = literals.ends;
        for (int length = 1, codeword = 0, at = ends[0]; length <= LB; length++, codeword *= 2) {
            for (; at < ends[length]; at++, codeword++) {
                int e = literals.meaning(literals.sorted[at]) + (length << 8 | length), b = e & 63;
                if (b > LB || (e & HuffmanTable.NUMBER) != 0 && e >>> 16 >= 59 || (e & (HuffmanTable.NUMBER | HuffmanTable.LITERAL)) == 0) continue;
                for (int bits = Integer.reverse(codeword) >>> -length; bits < 1 << b; bits += 1 << length) {
                    int f = first(e, bits); f -= f < 0 ? 0 : d0;
                    for (int i = bits; i < LN; i += 1 << b) t[FIRST + i] = f;
                }
            }
        }
    }
    @Override Progress decodeBlock(MemorySegment input, boolean last) {
        build();
        for (int i = 0; i < 256; i++) output[end + 64 + i] = (byte) i;
        Progress p;
        do {
            int count = (int) Math.min(K, (input.byteSize() * 8 - position()) / tokenBits / LANES + LEAD);
            p = count < 3 * LEAD ? decodeSome(input) : pass(input, count);
        } while (p == Progress.GOING_ON);
        return p;
    }
    Progress pass(MemorySegment input, int count) {
        int span = (int) ((count - LEAD) * tokenBits);
        stage(input, (span * (LANES - 1) + count * 48) / 8 + 1);
        int first = bit;
        int[] t = table;
        for (int lane = 0; lane < LANES; lane++) reached[lane] = first + lane * span;
        java.util.Arrays.fill(counts, count);
        for (int i = 0; (i = run(i, count)) < count; i++) {
            VectorSteps.stalls++;
            for (int lane = 0; lane < LANES; lane++) {
                int at = TOK + lane * ROW + i;
                if ((t[at] & RARE) != 0) {
                    int place = reached[lane] - (t[at] & 63);
                    t[at] = rare(place, at);
                    reached[lane] = place + Math.max(1, t[at] & 63);
 if (t[at] == 0 && counts[lane] == count) { counts[lane] = i; stops[lane] = place; }
                }
            }
        }
        int sum = 0;
        for (int lane = 0; lane < LANES; lane++) {
            int at = first + lane * span, next = TOK + lane * ROW, last = next + counts[lane], stop = counts[lane] < count ? stops[lane] : reached[lane];
 sum += reached[lane] - at;
            while (at != bit && at < stop) {
                if (bit < at) {
                    Progress p = decodeUntil(at);
                    if (p != Progress.GOING_ON) return p;
                } else at += t[next++] & 63;
            }
            if (at == bit) {
                form(t, next, last, end + 64);
                while ((next = write(t, output, next, last)) < last) {
                    int length = t[next] & 511, offset = t[next + REST], w = out;
                    if (w > end || w + offset < start) return Progress.DECLINED;
                    copy(output, w + offset, w, length);
                    out = w + length; next++;
                }
                if (out > end) return Progress.DECLINED;
                bit = stop;
            }
        }
        tokenBits = Math.max(1, (float) sum / LANES / count);
        return decodeUntil(bit + 1);
    }
    int run(int from, int count) {
        int a = reached[0], b = reached[1], c = reached[2], d = reached[3];
        byte[] s = stage; int[] t = table;
        int i = from;
        for (; i < count; i++) {
            int k = step(s, t, a, i + TOK), all = k; a += k & 63;
            k = step(s, t, b, i + TOK + ROW); all |= k; b += k & 63;
            if (LANES > 2) { k = step(s, t, c, i + TOK + 2 * ROW); all |= k; c += k & 63; }
            if (LANES > 3) { k = step(s, t, d, i + TOK + 3 * ROW); all |= k; d += k & 63; }
            if ((all & RARE) != 0) break;
        }
        reached[0] = a; reached[1] = b; if (LANES > 2) reached[2] = c; if (LANES > 3) reached[3] = d;
        return i;
    }
    static int step(byte[] s, int[] t, int at, int i) {
        long bits = peek(s, at);
        int e = t[FIRST + ((int) bits & (LN - 1))];
        int rest = (int) (bits >>> e);
        t[i + REST] = rest;
        return t[i] = e + t[rest & e >>> 23];
    }
    int rare(int at, int i) {
        long bits = peek(stage, at);
        int e = first(HuffmanTable.find(literals.entries, bits), bits);
        long rest = bits >>> e;
        table[i + REST] = (int) rest;
        int d = HuffmanTable.find(distances.entries, rest);
        return e >= 0 ? e : (d & HuffmanTable.NUMBER) == 0 ? 0 : e + second(d);
    }
    static void form(int[] k, int from, int to, int identity) {
        for (int i = from; i < to; i += 8) {
            IntVector t = IntVector.fromArray(I, k, i), r = IntVector.fromArray(I, k, i + REST);
            IntVector extra = t.lanewise(LSHR, 10).and(15);
            IntVector ones = IntVector.broadcast(I, -1);
            IntVector distance = t.lanewise(LSHR, 14).and(3).lanewise(LSHL, extra).or(r.lanewise(LSHR, t.lanewise(LSHR, 6).and(15)).and(ones.lanewise(LSHL, extra).not())).add(1);
            IntVector match = t.lanewise(ASHR, 31);
            IntVector length = t.lanewise(LSHR, 17).lanewise(XOR, match.and(448)).and(511);
            VectorMask<Integer> m = t.lt(0);
            t.lanewise(LSHR, 6).and(255).add(identity).blend(distance.neg(), m).intoArray(k, i + REST);
            length.or(distance.min(32).sub(length).and(1 << 31)).intoArray(k, i);
        }
    }
    int write(int[] k, byte[] o, int first, int last) {
        int w = out, start = this.start, end = this.end, i = first;
        for (; i < last; i++) {
            int length = k[i], offset = k[i + REST];
            int from = (w & offset >> 31) + offset;
            if (length < 0 || from < start || w > end) break;
            ByteVector.fromArray(V, o, from).intoArray(o, w);
            w += length;
        }
        out = w;
        return i;
    }
}
