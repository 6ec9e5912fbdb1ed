package shardproof.control.schedule;

import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which workers may run one task, and afterwards which of them did. Workers are named by their ids. */
public final class Placement {
    private final @Nullable Predicate<String> allowed;
    private @Nullable String finisher;

    private Placement(@Nullable Predicate<String> allowed) {
        this.allowed = allowed;
    }

    public static Placement anywhere() {
        return new Placement(null);
    }

    public static Placement on(String worker) {
        return new Placement(worker::equals);
    }

    public static Placement notOn(String worker) {
        return new Placement(other -> !other.equals(worker));
    }

    /** Whose result counted. */
    public String finisher() {
        return Objects.requireNonNull(finisher);
    }

    void finishedBy(String worker) {
        finisher = worker;
    }

    /** For a caller that shares a task which was open already. */
    void finishedLike(Placement first) {
        finisher = first.finisher;
    }

    boolean isNarrow() {
        return allowed != null;
    }

    boolean allows(String worker) {
        return allowed == null || allowed.test(worker);
    }
}
