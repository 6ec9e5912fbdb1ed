package shardproof.common;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;

/** Keeps one copy of equal values that never change, for as long as anything refers to it. */
public final class Shared {
    private static final Interner<Object> ALL = Interners.newWeakInterner();

    private Shared() {}

    @SuppressWarnings("unchecked") // Callers declare the type that equal values have in common.
    public static <T> T copyOf(T value) {
        return (T) ALL.intern(value);
    }
}
