package shardproof.common;

import static com.google.common.base.Verify.verify;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The process's choice between a plain kernel and one that uses the Vector API. Vector code is far slower than plain
 * code until the JVM has optimised it, and on some processors for ever. So once there is much work, one thread runs both
 * on a sample, and the others take up the vector kernel only when it has been the faster and has never disagreed.
 */
public final class VectorChoice<K> {
    /** The JVM's training sets this property, since the JVM makes no cache from a run that has added a module. */
    public static final String PLAIN_ONLY = "shardproof.plainKernels";

    /** Loading and compiling a vector kernel takes half a CPU second, which a smaller job would not earn back. */
    private static final long BYTES_BEFORE_TRIAL = 32L << 20;

    /** Of the thread's CPU time. On a crowded or paused machine, a limit by the clock would end the trial for good. */
    private static final Duration LONGEST_TRIAL = Duration.ofSeconds(10);

    public record Race<K>(K plain, K vector, Function<K, Object> run) {}

    private final K plain;
    private final Supplier<K> vector;
    private final Supplier<Function<K, Object>> sample;
    private final long bytesBeforeTrial;
    private final AtomicLong bytes = new AtomicLong();
    private volatile K chosen;
    private volatile boolean trying;

    /**
     * @param sample makes a function that runs a kernel and returns its results. It must take each of the kernel's
     *     branches, since the JVM discards optimised code at a branch that it has not seen.
     */
    public VectorChoice(K plain, Supplier<K> vector, Supplier<Function<K, Object>> sample) {
        this(plain, vector, sample, BYTES_BEFORE_TRIAL);
    }

    /** For a kernel that takes longer to earn back its trial. */
    public VectorChoice(K plain, Supplier<K> vector, Supplier<Function<K, Object>> sample, long bytesBeforeTrial) {
        this.bytesBeforeTrial = bytesBeforeTrial;
        this.plain = plain;
        this.chosen = plain;
        this.vector = vector;
        this.sample = sample;
    }

    /** Naming the module on the command line would slow the start of every command, and make each print a warning. */
    public static void loadModule() {
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, "jdk.incubator.vector");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this JDK lacks the Vector API, so rows are read more slowly", e);
        }
    }

    public K get() {
        return chosen;
    }

    /** Notes that the kernel has worked through so many bytes. */
    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
    public void count(long more) {
        if (trying) {
            // On busy cores the trial and the compilers would get half a core each, while all others run the slower
            // kernel.
            Thread.yield();
        }
        if (bytes.get() < bytesBeforeTrial) {
            long before = bytes.getAndAdd(more);
            if (before < bytesBeforeTrial && before + more >= bytesBeforeTrial && !Boolean.getBoolean(PLAIN_ONLY)) {
                Thread.ofPlatform().name("vector-trial").daemon().start(() -> runTrial(LONGEST_TRIAL));
            }
        }
    }

    /** Throws if the kernels' results ever differ. */
    void runTrial(Duration longest) {
        trying = true;
        try {
            race().ifPresent(race -> decide(race, longest));
        } finally {
            trying = false;
        }
    }

    /** What a trial compares. There is none if this processor's vectors do not suit the kernel. */
    public Optional<Race<K>> race() {
        loadModule();
        K challenger = vector.get();
        return challenger.equals(plain) ? Optional.empty() : Optional.of(new Race<>(plain, challenger, sample.get()));
    }

    private void decide(Race<K> race, Duration longest) {
        K challenger = race.vector;
        Function<K, Object> run = race.run;
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long deadline = clock.getCurrentThreadCpuTime() + longest.toNanos();
        long bestPlainNanos = Long.MAX_VALUE;
        while (!challenger.equals(chosen) && clock.getCurrentThreadCpuTime() < deadline) {
            long start = System.nanoTime();
            Object due = run.apply(plain);
            long middle = System.nanoTime();
            Object given = run.apply(challenger);
            long nanos = System.nanoTime() - middle;
            verify(Objects.deepEquals(given, due), "this JVM computes vectors wrongly, so they are not used");
            bestPlainNanos = Math.min(bestPlainNanos, middle - start);
            if (nanos < bestPlainNanos) {
                chosen = challenger;
            }
        }
    }
}
