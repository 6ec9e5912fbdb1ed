package shardproof.worker.read;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Compares two reads. Outside the heap, {@link MemorySegment#mismatch} is a loop in Java, which is slow in a cold process. */
@SuppressWarnings("restricted")
final class SameBytes {
    private static final MethodHandle MEMCMP = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("memcmp"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG),
                    Linker.Option.critical(true));

    private SameBytes() {}

    static boolean in(MemorySegment one, MemorySegment other) {
        try {
            return one.byteSize() == other.byteSize() && (int) MEMCMP.invokeExact(one, other, one.byteSize()) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
