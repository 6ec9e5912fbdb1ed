package shardproof.worker;

import java.util.Objects;
import java.util.function.Supplier;
import com.google.common.base.Suppliers;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.HexFormat;
import java.util.concurrent.ConcurrentLinkedDeque;
import shardproof.common.VectorChoice;
import shardproof.scan.VectorBlake3;

/** One file's BLAKE3, for a comparison with SHA-256. */
final class Blake3Checksum {
    private static final Deque<VectorBlake3> IDLE = new ConcurrentLinkedDeque<>();

    static {
        // The first user waits until the kernel is compiled.
        VectorChoice.loadModule();
        VectorBlake3 kernel = new VectorBlake3();
        MemorySegment sample = MemorySegment.ofBuffer(ByteBuffer.allocateDirect(40_000));
        for (long nanos = Long.MAX_VALUE, tries = 0; nanos > 150_000 && tries < 5000; tries++) {
            long start = System.nanoTime();
            kernel.update(sample, true);
            var _ = kernel.digest();
            nanos = System.nanoTime() - start;
        }
    }

    private final Supplier<VectorBlake3> kernel = Suppliers.memoize(() -> Objects.requireNonNullElseGet(IDLE.poll(), VectorBlake3::new));

    void add(MemorySegment step, boolean last) {
        kernel.get().update(step, last);
    }

    String hex() {
        String hex = HexFormat.of().formatHex(kernel.get().digest());
        IDLE.push(kernel.get());
        return hex;
    }
}
