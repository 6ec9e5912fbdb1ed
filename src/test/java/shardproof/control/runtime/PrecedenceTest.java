package shardproof.control.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
    private final Alarms alarms = new Alarms();
    private final Precedence precedence = new Precedence(alarms);
    private final Precedence.Ticket ticket = precedence.ticket();

    @Test
    void aRequestWaitsOnlyForCommandsThatWereOvertakenBeforeItCame() {
        assertThat(precedence.giveWay()).isCompleted();
        assertThat(ticket.overtaken()).isTrue();
        CompletableFuture<Void> waiting = precedence.giveWay();
        assertThat(precedence.ticket().overtaken()).isTrue();
        assertThat(waiting).isNotDone();

        ticket.end();
        assertThat(waiting).isCompleted();
        assertThat(precedence.giveWay()).isNotDone();
    }

    @Test
    void aCommandThatDoesNotEndLosesItsPrecedence() {
        assertThat(ticket.overtaken()).isTrue();
        CompletableFuture<Void> waiting = precedence.giveWay();
        IntStream.range(1, Precedence.LONGEST_TICKS).forEach(_ -> alarms.tick());
        assertThat(waiting).isNotDone();

        alarms.tick();
        assertThat(waiting).isCompleted();
        assertThat(ticket.overtaken()).isFalse();
        assertThat(precedence.giveWay()).isCompleted();
    }

    @Test
    void soDoesOneWhoseCallerHasLeft() {
        var left = new AtomicBoolean();
        assertThat(precedence.ticket(left::get).overtaken()).isTrue();
        CompletableFuture<Void> waiting = precedence.giveWay();
        alarms.tick();
        assertThat(waiting).isNotDone();

        left.set(true);
        alarms.tick();
        assertThat(waiting).isCompleted();
    }

    @Test
    void aCommandDoesNotTryForEver() {
        assertThat(IntStream.range(0, Precedence.MAX_LOSSES)).allMatch(_ -> ticket.overtaken());
        assertThat(ticket.overtaken()).isFalse();
    }
}
