package shardproof.common;

import java.util.concurrent.Callable;

/** Runs the set-up of a {@link KnownBug}'s test, whose failed assertions must not pass for the bug. */
public final class Given {
    private Given() {}

    public interface Steps {
        void run() throws Exception;
    }

    public static void given(Steps steps) throws Exception {
        var _ = given(() -> {
            steps.run();
            return steps;
        });
    }

    public static <T> T given(Callable<T> steps) throws Exception {
        try {
            return steps.call();
        } catch (AssertionError broken) {
            throw new IllegalStateException("the set-up has failed", broken);
        }
    }
}
