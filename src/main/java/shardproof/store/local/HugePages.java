package shardproof.store.local;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Large buffers on Linux for x86-64. The JDK's would be cleared in small pages before they could be told to take huge ones,
 * and to their end, however little of them a file fills.
 */
@SuppressWarnings("restricted")
public final class HugePages {
    /** So much memory holds a whole huge page, wherever it begins. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final int MADV_HUGEPAGE = 14;

    private HugePages() {}

    /** One handle serves both functions, because each takes time to link. */
    private static final class Library {
        static final MethodHandle CALL =
                Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
        static final MemorySegment MALLOC =
                Linker.nativeLinker().defaultLookup().findOrThrow("malloc");
        static final MemorySegment FREE = Linker.nativeLinker().defaultLookup().findOrThrow("free");
    }

    public static boolean suit(long bytes) {
        return bytes >= LEAST_BYTES && FileCalls.hasSystemCalls();
    }

    /** Memory with any content. A collection frees it, but the JVM does not count it, and so starts none for its sake. */
    public static MemorySegment allocate(long bytes) {
        long address = call(Library.MALLOC, bytes);
        if (address == 0) {
            throw new OutOfMemoryError("the system refuses a buffer of " + bytes + " bytes");
        }
        MemorySegment memory =
                MemorySegment.ofAddress(address).reinterpret(bytes, Arena.ofAuto(), _ -> call(Library.FREE, address));
        MemoryAdvice.advise(memory, MADV_HUGEPAGE);
        return memory;
    }

    private static long call(MemorySegment function, long argument) {
        try {
            return (long) Library.CALL.invokeExact(function, argument);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
