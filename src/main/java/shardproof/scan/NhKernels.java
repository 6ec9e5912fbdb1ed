package shardproof.scan;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The process's choice of kernel. Vector code is far slower than plain code until the JVM has optimised it, and on some
 * processors for ever. So once there is much to hash, one thread rehearses it, and the others take it up only if it wins.
 */
final class NhKernels {
    private static final long ROWS_BEFORE_REHEARSAL = 4_000_000;
    private static final AtomicLong ROWS = new AtomicLong();

    private static volatile NhKernel chosen = new ScalarNh();

    private NhKernels() {}

    /** The kernel for the next {@code rows} rows. */
    static NhKernel next(int rows) {
        if (ROWS.get() < ROWS_BEFORE_REHEARSAL) {
            long before = ROWS.getAndAdd(rows);
            if (before < ROWS_BEFORE_REHEARSAL && before + rows >= ROWS_BEFORE_REHEARSAL) {
                Thread.ofPlatform().name("vector-rehearsal").daemon().start(NhKernels::rehearse);
            }
        }
        return chosen;
    }

    /** Naming the module on the command line would slow the start of every command, and make each print a warning. */
    static NhKernel vector() {
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, "jdk.incubator.vector");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this JDK lacks the Vector API, so rows are hashed more slowly", e);
        }
        return new VectorNh();
    }

    private static void rehearse() {
        NhKernel vector = vector();
        if (VectorNh.suitsProcessor() && new Rehearsal().wins(vector, chosen)) {
            chosen = vector;
        }
    }
}
