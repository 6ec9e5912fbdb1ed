package shardproof.control.operator;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays, shrinks and explains sequences of steps.
 *
 * @param test the class whose {@code replay} prints a sequence's trace
 * @param play takes the steps, logs what happens, and throws if an invariant breaks
 */
record RandomOperatorHunt<S>(Class<?> test, BiConsumer<List<S>, Consumer<String>> play) {
    interface StepReader<S> {
        S read(String action, int first, int second);
    }

    /** Reads what a list of steps prints as, without its brackets. */
    static <S> List<S> parse(String steps, StepReader<S> reader) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(steps)
                .map(Splitter.on(' ')::splitToList)
                .map(words -> reader.read(words.get(0), Integer.parseInt(words.get(1)), Integer.parseInt(words.get(2))))
                .toList();
    }

    /** The invariant that a run breaks, if any. */
    static @Nullable String failure(Runnable run) {
        try {
            run.run();
            return null;
        } catch (AssertionError | RuntimeException e) {
            return topic(String.valueOf(e.getMessage()));
        }
    }

    /** What a line says before its colon. */
    static String topic(String line) {
        return Splitter.on(':').trimResults().split(line).iterator().next();
    }

    @Nullable
    String failure(List<S> steps) {
        return failure(() -> play.accept(steps, _ -> {}));
    }

    /** Drops every step without which the same invariant still breaks. */
    List<S> shrink(List<S> steps) {
        String invariant = failure(steps);
        List<S> kept = steps;
        for (int size = -1; size != kept.size(); ) {
            size = kept.size();
            for (int index = size - 1; index >= 0; index--) {
                List<S> fewer = new ArrayList<>(kept);
                fewer.remove(index);
                kept = invariant.equals(failure(fewer)) ? fewer : kept;
            }
        }
        return kept;
    }

    String explain(long seed, List<S> drawn) {
        List<S> steps = shrink(drawn);
        return "%nseed %d: mvn test -Dtest=%s#replay -Doperator.steps='%s'%n%s"
                .formatted(
                        seed,
                        test.getSimpleName(),
                        steps.stream().map(Object::toString).collect(joining(", ")),
                        trace(steps));
    }

    String trace(List<S> steps) {
        List<String> lines = new ArrayList<>();
        try {
            play.accept(steps, lines::add);
        } catch (RandomOperatorModel.Violation e) {
            lines.add(e.getMessage());
        } catch (AssertionError | RuntimeException e) {
            lines.add(Throwables.getStackTraceAsString(e));
        }
        return String.join("\n", lines);
    }
}
