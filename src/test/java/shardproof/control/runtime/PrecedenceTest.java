package shardproof.control.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Precedence.Rival.OBLIGING;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;

class PrecedenceTest {
    private final Alarms alarms = new Alarms();
    private final Precedence precedence = new Precedence(alarms);
    private final Precedence.Ticket ticket = precedence.ticket();

    @Test
    void aRequestWaitsOnlyForCommandsThatWereOvertakenBeforeItCame() {
        assertThat(precedence.giveWay(OBLIGING)).isCompleted();
        assertThat(ticket.overtaken()).isTrue();
        CompletableFuture<Void> waiting = precedence.giveWay(OBLIGING);
        assertThat(precedence.ticket().overtaken()).isTrue();
        assertThat(waiting).isNotDone();

        ticket.end();
        assertThat(waiting).isCompleted();
        assertThat(precedence.giveWay(OBLIGING)).isNotDone();
    }

    @Test
    void aCommandThatDoesNotEndLosesItsPrecedence() {
        assertThat(ticket.overtaken()).isTrue();
        CompletableFuture<Void> waiting = precedence.giveWay(OBLIGING);
        IntStream.range(1, Precedence.LONGEST_TICKS).forEach(_ -> alarms.tick());
        assertThat(waiting).isNotDone();

        alarms.tick();
        assertThat(waiting).isCompleted();
        assertThat(ticket.overtaken()).isFalse();
        assertThat(precedence.giveWay(OBLIGING)).isCompleted();
    }

    @Test
    void soDoesOneWhoseCallerHasLeft() {
        var left = new AtomicBoolean();
        assertThat(precedence.ticket(left::get).overtaken()).isTrue();
        CompletableFuture<Void> waiting = precedence.giveWay(OBLIGING);
        alarms.tick();
        assertThat(waiting).isNotDone();

        left.set(true);
        alarms.tick();
        assertThat(waiting).isCompleted();
    }

    @Test
    void onlyTheAuditsOfItsOwnJobWaitForARepeatedCommandHoweverLongItTakesAndAreToldWhy() {
        var audits = Precedence.Rival.auditsOf("notes");
        ticket.overtakenBy(List.of(audits));
        assertThat(precedence.giveWay(OBLIGING)).isCompleted();
        assertThat(precedence.giveWay(Precedence.Rival.auditsOf("other"))).isCompleted();
        assertThat(precedence.notices()).isEmpty();

        CompletableFuture<Void> waiting = precedence.giveWay(audits);
        IntStream.range(0, 2 * Precedence.LONGEST_TICKS).forEach(_ -> alarms.tick());
        assertThat(waiting).isNotDone();
        assertThat(precedence.notices()).containsExactly(audits.notice());

        ticket.end();
        assertThat(waiting).isCompleted();
        assertThat(precedence.notices()).isEmpty();
    }

    /** These are the calls of a gate whose tests another table's changes outdate. It ends only if a lull covers a whole repeat. */
    @Test
    @KnownBug("a gate can starve if each of its repeats reads for over five minutes")
    void aLullOutlastsOneOfASlowGatesRepeats() {
        boolean undisturbed = false;
        for (int repeat = 0; repeat < 10 && !undisturbed; repeat++) {
            ticket.overtaken();
            ticket.askForLull();
            IntStream.rangeClosed(0, Precedence.LONGEST_TICKS).forEach(_ -> alarms.tick());
            undisturbed = precedence.isLull();
        }
        assertThat(undisturbed).isTrue();
    }

    @Test
    void aCommandDoesNotTryForEver() {
        assertThat(IntStream.range(0, Precedence.MAX_LOSSES)).allMatch(_ -> ticket.overtaken());
        assertThat(ticket.overtaken()).isFalse();
    }
}
