package shardproof.control.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One seed's time, chance and trace. Everything runs on the thread that calls {@link #runUntil}. */
final class SimulationEvents {
    /** How often each thing happened. */
    final Map<String, Long> counts = new TreeMap<>();

    /** The invariants whose violation ends the seed. */
    Predicate<String> enforced = _ -> true;

    private final SplittableRandom random;
    private final Consumer<String> listener;
    private final Hasher trace = Hashing.murmur3_128().newHasher();
    private final Queue<Event> queue =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::moment));
    private long nowMillis;
    private long moment;
    private @Nullable AssertionError violation;

    private record Event(long atMillis, long moment, Runnable step) {}

    SimulationEvents(long seed, Consumer<String> listener) {
        this.random = new SplittableRandom(seed);
        this.listener = listener;
    }

    long nowMillis() {
        return nowMillis;
    }

    /** A number above every earlier one, which orders what happens within a step too. */
    long moment() {
        return ++moment;
    }

    SplittableRandom split() {
        return random.split();
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    boolean oneIn(int times) {
        return below(times) == 0;
    }

    <T> T any(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    void after(long delayMillis, Runnable step) {
        queue.add(new Event(nowMillis + delayMillis, moment(), step));
    }

    /** Returns whether the condition came about in time. */
    boolean runUntil(BooleanSupplier condition, long limitMillis) {
        long endMillis = nowMillis + limitMillis;
        while (!condition.getAsBoolean()) {
            if (queue.isEmpty() || queue.element().atMillis() > endMillis) {
                nowMillis = endMillis;
                return false;
            }
            Event event = queue.remove();
            nowMillis = event.atMillis();
            event.step().run();
            if (violation != null) {
                throw violation;
            }
        }
        return true;
    }

    void runFor(long millis) {
        runUntil(() -> false, millis);
    }

    void note(String what, Object detail) {
        String line = nowMillis + " " + what + " " + detail;
        counts.merge(what, 1L, Long::sum);
        trace.putString(line, UTF_8);
        listener.accept(line);
    }

    /** Ends the trace, and returns its hash. */
    String trace() {
        return trace.putLong(moment).hash().toString();
    }

    /** A future would swallow what is thrown inside it, so the violation is thrown again after the step. */
    @FormatMethod
    void require(boolean holds, String invariant, @FormatString String format, @Nullable Object... arguments) {
        if (!holds && enforced.test(invariant)) {
            if (violation == null) {
                violation = new AssertionError(invariant + ", at " + nowMillis + " ms: " + format.formatted(arguments));
            }
            throw violation;
        }
    }

    /** A process, which does nothing while it is paused and nothing more once it is dead. */
    final class Actor {
        boolean dead;
        private long pausedUntilMillis;

        void pause(long millis) {
            pausedUntilMillis = nowMillis + millis;
        }

        void after(long delayMillis, Runnable step) {
            SimulationEvents.this.after(delayMillis, () -> {
                if (nowMillis < pausedUntilMillis) {
                    after(pausedUntilMillis - nowMillis + below(20), step);
                } else if (!dead) {
                    step.run();
                }
            });
        }

        /** One of its threads: steps run in order, and anything else may come between two of them. */
        Executor thread(int mostDelayMillis) {
            Deque<Runnable> steps = new ArrayDeque<>();
            return step -> {
                steps.add(step);
                after(below(mostDelayMillis + 1), () -> steps.remove().run());
            };
        }
    }
}
