package shardproof.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import shardproof.cli.Main;
import shardproof.common.VectorChoice;

/**
 * Races each vector kernel against its plain one, on the sample of its trial. A kernel that the JVM no longer compiles
 * still gives right answers, so no test shows it. It puts its vectors on the heap, and this exits with 1.
 *
 * <p>Any arguments are first run as a command of shardproof, since what the JVM learns from a real job changes what it compiles.
 */
final class Kernels {
    private static final List<String> HOLDERS = List.of(
            "format.codec.Inflaters",
            "format.codec.SnappyDecoders",
            "format.parquet.Unpacker",
            "format.parquet.Utf8",
            "row.Copies",
            "scan.NhKernels");

    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Duration WARM_UP = Duration.ofSeconds(4);
    private static final int RUNS = 200;

    /** Beyond what the plain kernel allocates. One vector on the heap takes about 100 bytes. */
    private static final long MOST_EXTRA_BYTES = 2 << 10;

    private record Cost(long nanos, long bytes) {}

    private Kernels() {}

    static void main(String[] arguments) throws ReflectiveOperationException {
        if (arguments.length > 0
                && Main.run(new PrintWriter(Writer.nullWriter()), new PrintWriter(System.err, true, UTF_8), arguments)
                        > 1) {
            throw new IllegalArgumentException("the command gave no verdict");
        }
        VectorChoice.loadModule();
        boolean compiled = true;
        for (String holder : HOLDERS) {
            Field field = Class.forName("shardproof." + holder).getDeclaredField("CHOICE");
            field.setAccessible(true);
            compiled &= race(holder, (VectorChoice<?>) field.get(null));
        }
        System.exit(compiled ? 0 : 1);
    }

    private static <K> boolean race(String name, VectorChoice<K> choice) {
        VectorChoice.Race<K> race = choice.race().orElse(null);
        if (race == null) {
            System.out.printf("%-28s has no vector kernel for this processor%n", name);
            return true;
        }
        for (long start = System.nanoTime(); System.nanoTime() - start < WARM_UP.toNanos(); ) {
            var _ = race.run().apply(race.plain());
            var _ = race.run().apply(race.vector());
        }
        Cost plain = least(race.run(), race.plain());
        Cost vector = least(race.run(), race.vector());
        long extraBytes = vector.bytes - plain.bytes;
        boolean compiled = extraBytes <= MOST_EXTRA_BYTES;
        System.out.printf(
                "%-28s %5.2f times the plain speed, %,10d bytes more on the heap: %s%n",
                name, (double) plain.nanos / vector.nanos, extraBytes, compiled ? "compiled" : "NOT COMPILED");
        return compiled;
    }

    private static <K> Cost least(Function<K, Object> run, K kernel) {
        long nanos = Long.MAX_VALUE;
        long bytes = Long.MAX_VALUE;
        for (int turn = 0; turn < RUNS; turn++) {
            long allocated = THREAD.getCurrentThreadAllocatedBytes();
            long start = System.nanoTime();
            var _ = run.apply(kernel);
            nanos = Math.min(nanos, System.nanoTime() - start);
            bytes = Math.min(bytes, THREAD.getCurrentThreadAllocatedBytes() - allocated);
        }
        return new Cost(nanos, bytes);
    }
}
