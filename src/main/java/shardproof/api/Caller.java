package shardproof.api;

import java.util.function.BooleanSupplier;

/**
 * Whoever sent a request.
 *
 * @param name the credential's name, for the history
 * @param left tells whether nobody waits for the answer any more. It never blocks, and once true it stays so.
 * @param operator whether its credential may change verdicts
 */
public record Caller(String name, BooleanSupplier left, boolean operator) {
    public Caller(String name, BooleanSupplier left) {
        this(name, left, true);
    }

    /** A caller that cannot leave without the service ending too. */
    public static Caller staying(String name) {
        return new Caller(name, () -> false);
    }

    /** Comes before each step that would record something at this caller's wish. */
    public void requireWaiting() {
        if (left.getAsBoolean()) {
            throw new UnavailableException(
                    "the caller has closed its side of the connection, so the request was dropped");
        }
    }
}
