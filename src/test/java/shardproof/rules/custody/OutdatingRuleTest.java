package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.task.ErasedList;
import shardproof.task.StoredSelector;

/** Two open erasures have each taken a row from a release, and the first is withdrawn. */
class OutdatingRuleTest {
    private static final Job JOB = Owings.job("notes", "");
    private static final Obligation RELEASE = Owings.owed(JOB, Obligation.Kind.RELEASE, 0);
    private static final Digest ROWS = requireNonNull(RELEASE.digest());
    private static final Digest FIRST = new Digest(1, 2, 2);
    private static final Digest SECOND = new Digest(1, 3, 3);
    private static final Custody BOTH_OPEN = erasing(
            ROWS.minus(FIRST).minus(SECOND),
            Remainder.NONE.after("first", FIRST).after("second", SECOND));
    private static final String SUCCESSOR = RemainderRule.successorId("rest", "first");

    @Test
    void theSuccessorOfACurrentRemainderIsCurrent() {
        Custody after = withdrawingFirst(BOTH_OPEN);

        assertThat(after.heirs()).map(Heir::digest).containsExactly(ROWS.minus(SECOND));
        assertThat(after.stored().outdated()).isEmpty();
    }

    @Test
    void theSuccessorOfAnOutdatedRemainderIsOutdated() {
        Custody after = withdrawingFirst(BOTH_OPEN.outdating(Set.of("rest")));

        assertThat(after.stored().outdated()).containsExactly(SUCCESSOR);
    }

    @Test
    void aFinishedErasureOutdatesThatSuccessorOnceItCloses() {
        Custody finished = BOTH_OPEN.opening(erasure("third").withFinished(true, Set.of("rest")), erase("third"));

        Custody after = withdrawingFirst(finished);

        assertThat(after.stored().outdated()).isEmpty();
        assertThat(after.closing("third").stored().outdated()).containsExactly(SUCCESSOR);
    }

    @Test
    void soDoesOneThatClosesInTheSameRestore() {
        Custody finished = BOTH_OPEN.opening(erasure("third").withFinished(true, Set.of("rest")), erase("third"));

        Custody after = OutdatingRule.afterWithdrawals(
                finished, finished.after(withdrawal()).closing("third"));

        assertThat(after.stored().outdated()).containsExactly(SUCCESSOR);
    }

    @Test
    void anErasureWhoseRowsAllBelongToAnotherKeepsARemainder() {
        var shared = new Remainder.Shared(Set.of("first", "second", "third"), FIRST);
        Map<String, Digest> none = Map.of("first", Digest.EMPTY, "second", Digest.EMPTY, "third", Digest.EMPTY);
        Heir parent = Heir.remainder(
                "parent", RELEASE, ROWS.minus(FIRST), RELEASE.home(), Remainder.NONE.after("second", FIRST));
        Heir rest = Heir.remainder(
                "rest",
                parent,
                parent.digest(),
                RELEASE.home(),
                new Remainder(none.keySet(), none, true, List.of(shared), true));
        Custody before = opening(Custody.of(List.of(RELEASE), List.of(parent, rest)), "first", "second", "third");

        assertThat(withdrawingFirst(before).heirs()).anyMatch(heir -> RemainderRule.restsOn(heir, "third"));
    }

    private static Custody erasing(Digest left, Remainder resting) {
        Heir rest = Heir.remainder("rest", RELEASE, left, RELEASE.home(), resting);
        return opening(Custody.of(List.of(RELEASE), List.of(rest)), "first", "second");
    }

    private static Custody opening(Custody custody, String... erasures) {
        Custody open = custody;
        for (String id : erasures) {
            open = open.opening(erasure(id), erase(id));
        }
        return open;
    }

    private static Custody withdrawingFirst(Custody before) {
        return OutdatingRule.afterWithdrawals(before, before.after(withdrawal()));
    }

    private static Erasure erasure(String id) {
        var list = new ErasedList("key", List.of(id), ErasedList.placingOf(JOB), Map.of(0, 1L));
        return Erasure.announced(StoredSelector.ofList(id, list), JOB.name(), RELEASE.home(), false, id);
    }

    private static Act erase(String id) {
        return act(id, Act.Type.ERASE, RELEASE.id());
    }

    private static Act withdrawal() {
        return act("withdrawal", Act.Type.WITHDRAW, "first");
    }

    private static Act act(String id, Act.Type type, String subject) {
        return new Act(id, type, JOB.name(), "operator", "today", "reason", List.of(subject), List.of(), "", null);
    }
}
