package shardproof.common;

import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The SHA-256 of several messages, in vector lanes as far as they fill enough of those. */
public final class Sha256Batch {
    /** With fewer lanes busy, the JDK's digest of one message at a time is faster. */
    private static final double LEAST_BUSY_LANES = 9.5;

    private static final Kernel PLAIN = messages -> {
        MessageDigest digest = Sha256.digest();
        return messages.stream().map(message -> Sha256.hex(digest, message)).toList();
    };
    private static final VectorChoice<Kernel> CHOICE = new VectorChoice<>(
            PLAIN,
            () -> VectorSha256.suitsProcessor() ? messages -> new VectorSha256().hex(messages) : PLAIN,
            Sha256Batch::sample);

    private interface Kernel {
        List<String> hex(List<MemorySegment> messages);
    }

    private Sha256Batch() {}

    /** How many of the longest messages, given by their descending sizes, are best hashed alone. */
    public static int alone(long[] sizes) {
        long rest = java.util.Arrays.stream(sizes).sum();
        double best = (double) rest;
        int alone = sizes.length;
        for (long count = 0, spent = 0; count < sizes.length; count++) {
            long size = sizes[(int) count];
            double cost = (double) spent + LEAST_BUSY_LANES * (double) Math.max(size, rest / 16);
            if (cost < best) {
                best = cost;
                alone = (int) count;
            }
            spent += size;
            rest -= size;
        }
        return alone;
    }

    /** Whether the vector kernel is in use. It is tried once so many bytes could have used it. */
    public static boolean isReady(long bytes) {
        CHOICE.count(bytes);
        return !CHOICE.get().equals(PLAIN);
    }

    public static List<String> hex(List<MemorySegment> longestFirst) {
        return CHOICE.get().hex(longestFirst);
    }

    private static Function<Kernel, Object> sample() {
        Random random = new Random(0);
        java.nio.ByteBuffer bytes = java.nio.ByteBuffer.allocateDirect(1 << 13);
        while (bytes.hasRemaining()) {
            bytes.putLong(random.nextLong());
        }
        MemorySegment all = MemorySegment.ofBuffer(bytes.clear());
        List<MemorySegment> messages = IntStream.range(0, 32)
                .mapToObj(index -> all.asSlice(2 * index + (index < 16 ? 0 : 1)))
                .sorted(Comparator.comparingLong(MemorySegment::byteSize).reversed())
                .toList();
        return kernel -> kernel.hex(messages);
    }
}
