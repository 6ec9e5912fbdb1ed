package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.task.ErasedList;
import shardproof.task.StoredSelector;

/** One erasure names the jobs {@code notes} and {@code tasks}, each with an archive of its own. */
class InheritedListsTest {
    private static final Obligation NOTES = release("notes");
    private static final Obligation TASKS = release("tasks");
    private static final Home COLD = release("cold").home();
    private static final ErasedList LIST = new ErasedList("key", List.of("one", "two"), "placing", Map.of(0, 1L));
    private static final Erasure BOTH = erasure(LIST.withJobs(Set.of("notes", "tasks")));
    private static final List<Custody> ALL = List.of(keeping(NOTES, BOTH), keeping(TASKS, BOTH));

    @Test
    void aMigrationGetsTheListsOfTheRowsThatComeToIt() {
        Erasure first = inCold(ALL, NOTES, BOTH);

        assertThat(origins(first)).containsExactly("notes");
        assertThat(origins(inCold(ALL, TASKS, first))).containsExactly("notes", "tasks");
        assertThat(origins(inCold(ALL, TASKS, InheritedLists.handedOn(first)))).containsExactly("tasks");
    }

    @Test
    void aSecondMigrationGetsThoseOfTheFirst() {
        Obligation moved = release("moved");

        assertThat(origins(inCold(List.of(keeping(moved, inCold(ALL, NOTES, BOTH))), moved, BOTH)))
                .containsExactly("notes");
    }

    @Test
    void aJobOfTheErasureHasItsOwnList() {
        assertThat(origins(new InheritedLists(ALL, Map.of()).extended(BOTH, "tasks", Stream.of())))
                .containsExactly("tasks");
    }

    @Test
    void aListThatNamesNoJobsStaysAsItIs() {
        assertThat(inCold(ALL, NOTES, erasure(LIST))).isEqualTo(erasure(LIST));
    }

    private static Erasure inCold(List<Custody> all, Obligation moving, Erasure copy) {
        return new InheritedLists(all, Map.of(moving.id(), COLD)).extended(copy, "cold", Stream.of(COLD.folder()));
    }

    private static Set<String> origins(Erasure copy) {
        return requireNonNull(copy.selector().list()).origins();
    }

    private static Obligation release(String job) {
        return Owings.owed(
                Owings.job(job, Owings.COLUMNS, "path: '/export/{shard}/'", "path: /" + job + "/", ""),
                Obligation.Kind.RELEASE,
                0);
    }

    private static Erasure erasure(ErasedList list) {
        return Erasure.announced(StoredSelector.ofList("erasure", list), "notes", NOTES.home(), false, "request");
    }

    private static Custody keeping(Obligation owed, Erasure copy) {
        var act = new Act(
                "erasure", Act.Type.ERASE, "notes", "operator", "today", "reason", List.of(), List.of(), "", null);
        return Custody.of(List.of(owed), List.of()).opening(copy, act);
    }
}
