package shardproof.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.VerifyException;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class VectorChoiceTest {
    private static final Duration LONGEST = Duration.ofSeconds(10);

    private final Supplier<long[]> plain = VectorChoiceTest::slowly;

    private static long[] slowly() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        return new long[] {1, 2};
    }

    @Test
    void aFasterKernelWithEqualResultsIsChosen() {
        Supplier<long[]> vector = () -> new long[] {1, 2};
        var choice = new VectorChoice<>(plain, () -> vector, () -> Supplier::get);
        choice.runTrial(LONGEST);
        assertThat(choice.get()).isSameAs(vector);
    }

    @Test
    void waitingForACoreOrTheCompilerDoesNotEndATrial() {
        Duration longest = Duration.ofSeconds(1);
        AtomicBoolean compiled = new AtomicBoolean();
        Supplier<long[]> vector = () -> {
            if (!compiled.getAndSet(true)) {
                Uninterruptibles.sleepUninterruptibly(longest);
            }
            return new long[] {1, 2};
        };
        var choice = new VectorChoice<>(plain, () -> vector, () -> Supplier::get);
        choice.runTrial(longest);
        assertThat(choice.get()).isSameAs(vector);
    }

    @Test
    void aKernelWithOtherResultsIsNeverChosen() {
        Supplier<long[]> vector = () -> new long[] {1, 3};
        var choice = new VectorChoice<>(plain, () -> vector, () -> Supplier::get);
        assertThatThrownBy(() -> choice.runTrial(LONGEST)).isInstanceOf(VerifyException.class);
        assertThat(choice.get()).isSameAs(plain);
    }
}
