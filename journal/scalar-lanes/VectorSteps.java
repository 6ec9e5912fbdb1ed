package shardproof.format.codec;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.*;
import java.nio.ByteOrder;
import jdk.incubator.vector.*;
final class VectorSteps extends StrictInflater {
    static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    static final VectorSpecies<Byte> V = ByteVector.SPECIES_256;
    static final int LB = Integer.getInteger("lb", 11), DB = 9, LN = 1 << LB, DN = 1 << DB;
    // step: bits 0-7 | literals 8-9... 
    final long[] table = new long[LN + 2 * DN];
    final int[] single = new int[LN];
    static long stalls, steps, lits, matches, longs, buildNs;
    // entry: [0..7] bits, [16..31] two literals, [32..39] literal count, [40..47] DN if no match (as <<9), [56..63] match length
    static final long NO_MATCH = (long) DN << 40;
    static final long STALL = 100L << 56;
    void build() {
        int[] le = literals.entries, de = distances.entries;
        for (int i = 0; i < LN; i++) {
            int e = HuffmanTable.find(le, i);
            int b = e & 255;
            int len = HuffmanTable.value(e, i);
            single[i] = b > LB ? 0xff : (e & HuffmanTable.LITERAL) != 0 ? e : (e & HuffmanTable.NUMBER) != 0 && len <= 32 ? len << 16 | b : 0xff;
        }
        for (int i = 0; i < LN; i++) {
            int e = single[i];
            int b = e & 255;
            long r;
            if (b > LB) r = STALL | NO_MATCH;
            else if ((e & HuffmanTable.LITERAL) == 0) r = (long) (e >>> 16) << 56 | b;
            else {
                int f = single[i >>> b];
                int c = b + (f & 255);
                r = (e & 0xff0000) | 1L << 32;
                if (c > LB) r |= b | NO_MATCH;
                else if ((f & HuffmanTable.LITERAL) == 0) r |= c | (long) (f >>> 16) << 56;
                else r = (r | c | NO_MATCH | (long) (f >>> 16) << 24) + (1L << 32);
            }
            table[i] = r;
        }
        for (int i = 0; i < DN; i++) {
            int e = de[i];
            table[LN + i] = (e & HuffmanTable.NUMBER) != 0 ? e & 0xffff0fff : 0;
            table[LN + DN + i] = 64 << 16;
        }
    }
    @Override Progress decodeBlock(MemorySegment input, boolean last) {
        long t = System.nanoTime();
        build();
        buildNs += System.nanoTime() - t;
        Progress p;
        do {
            stage(input, 16 << 10);
            int limit = (16 << 10) * 8;
            do {
                fast(limit);
                stalls++;
                p = decodeUntil(bit + 1);
            } while (p == Progress.GOING_ON && bit < limit);
        } while (p == Progress.GOING_ON);
        return p;
    }
    void fast(int limit) {
        byte[] bytes = stage; byte[] o = output; long[] t = table;
        int read = bit, write = out, start = this.start, end = this.end;
        if (t.length < LN + 2 * DN) return;
        long bits = peek(bytes, read);
        long e = t[(int) bits & (LN - 1)];
        while (read < limit && write < end) {
            long rest = bits >>> e;
            int d = (int) t[LN + ((int) rest & (DN - 1) | (int) (e >>> 40) & DN)];
            int distance = (d >>> 16) + (((int) rest & ~(-1 << d)) >>> (d >>> 8));
            int length = (int) (e >>> 56);
            int to = write + ((int) (e >>> 32) & 3);
            int from = to - distance;
            if (distance < length || from < start) break;
            SHORT.set(o, write, (short) (e >>> 16));
            ByteVector.fromArray(V, o, from).intoArray(o, to);
            write = to + length;
            read += ((int) e + d) & 255;
            e = t[(int) (rest >>> d) & (LN - 1)];
            bits = peek(bytes, read);
        }
        bit = read; out = write;
    }
}
