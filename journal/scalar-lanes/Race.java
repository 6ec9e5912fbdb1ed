package shardproof.format.codec;
import java.lang.foreign.*; import java.nio.*; import java.nio.file.*; import java.util.*;
import io.airlift.compress.v3.deflate.*;
public class Race {
  record P(int col, MemorySegment in, int len) {}
  public static void main(String[] a) throws Exception {
    ByteBuffer b = ByteBuffer.wrap(Files.readAllBytes(Path.of(a[0])));
    List<P> ps = new ArrayList<>();
    while (b.hasRemaining()) { int c=b.getInt(), n=b.getInt(), l=b.getInt(); MemorySegment m=Arena.global().allocate(n); m.copyFrom(MemorySegment.ofBuffer(b.slice(b.position(),n))); b.position(b.position()+n); if (n>8192) ps.add(new P(c,m,l)); }
    var lib = DeflateDecompressor.create();
    List<StrictInflater> ds = new ArrayList<>();
    for (int i=1;i<a.length;i++) ds.add((StrictInflater) Class.forName("shardproof.format.codec."+a[i]).getDeclaredConstructor().newInstance());
    byte[] o = new byte[8<<20], r = new byte[8<<20];
    var T = java.lang.management.ManagementFactory.getThreadMXBean();
    for (int round=0; round<9; round++) {
      long[] ns = new long[ds.size()+1]; long bytes=0; VectorSteps.stalls=0; VectorSteps.buildNs=0;
      for (P p: ps) {
        long t=T.getCurrentThreadCpuTime(); lib.decompress(p.in, MemorySegment.ofArray(r).asSlice(0,p.len)); ns[0]+=T.getCurrentThreadCpuTime()-t; bytes+=p.len;
        for (int i=0;i<ds.size();i++) { t=T.getCurrentThreadCpuTime(); boolean ok=ds.get(i).inflate(p.in,o,0,p.len); ns[i+1]+=T.getCurrentThreadCpuTime()-t;
          if (!ok||!Arrays.equals(o,0,p.len,r,0,p.len)) throw new Error(a[i+1]+ok); Arrays.fill(o,0,p.len,(byte)0);}
      }
      if (round<2) continue;
      System.out.printf("lib %d MB/s %d ms", bytes*1000/ns[0], ns[0]/1000000); for (int i=1;i<ns.length;i++) System.out.printf("  %s %.2f", a[i], (double)ns[0]/ns[i]);
      System.out.println("  stalls "+VectorSteps.stalls+" build ms "+VectorSteps.buildNs/1000000);
    }
    if (Boolean.getBoolean("stats")) { long[] len=new long[260]; long[] runs=new long[9]; int[] run={0};
      var s=new StrictInflater(){ Progress decodeBlock(MemorySegment in, boolean last){ len[259]++; Progress p; do { if (bit>100000) stage(in,16<<10); if (len[258]==0) stage(in,16<<10); int w=out; p=decodeUntil(bit+1); len[out-w]++; if (out-w==1) run[0]++; else {runs[Math.min(8,run[0])]++; run[0]=0;} } while(p==Progress.GOING_ON); return p;} };
      for (P p: ps.subList(0,20)) s.inflate(p.in,o,0,p.len);
      System.out.println(Arrays.toString(Arrays.copyOf(len,50))+" blocks "+len[259]+Arrays.toString(runs)); }
  }
}
