package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.rules.ViewRule.Views;
import shardproof.task.Result.Seen;

class ViewRuleTest {
    private static final String TOP = "/data/";
    private static final String FILE = "/data/a";
    private static final Seen FULL = new Seen(Set.of(TOP, FILE), Set.of(TOP), Map.of());
    private static final Seen EMPTY = new Seen(Set.of(), Set.of(), Map.of());
    private static final Seen DENIED = new Seen(Set.of(), Set.of(), Map.of(TOP, "denied"));

    @Test
    void viewsAgreeIfTheyAreEqualAndCoverEveryMount() {
        Seen nested = new Seen(FULL.found(), Set.of("/data/disk/"), Map.of());

        assertThat(views(FULL, FULL, null).agree()).isTrue();
        assertThat(views(EMPTY, EMPTY, EMPTY).agree()).isTrue();
        assertThat(views(FULL, EMPTY, FULL).agree()).isFalse();
        assertThat(views(EMPTY, EMPTY, FULL).agree()).isFalse();
        assertThat(views(EMPTY, DENIED, null).agree()).isFalse();
        assertThat(views(FULL, nested, FULL).agree()).isFalse();
        assertThat(views(EMPTY, EMPTY, nested).signs()).containsExactly(TOP, FILE, "/data/disk/");
        assertThat(views(EMPTY, EMPTY, null).signs()).containsExactly(TOP);
    }

    @Test
    void aWorkerMustSeeWhatAnyNodeSees() {
        assertThat(blind(FULL, EMPTY, EMPTY)).containsOnlyKeys("second");
        assertThat(blind(EMPTY, EMPTY, FULL)).containsOnlyKeys("first", "second");
        assertThat(blind(EMPTY, FULL, null).get("first")).contains(TOP, "another node sees");
        assertThat(blind(FULL, DENIED, null)).containsExactly(Map.entry("second", "denied"));
        assertThat(blind(FULL, FULL, EMPTY)).isEmpty();
    }

    @Test
    void aFileThatOthersMissInTheSameFolderIsBelievedOnlyWithAReason() {
        Seen without = new Seen(Set.of(TOP), Set.of(TOP), Map.of());
        Seen unmounted = new Seen(Set.of(TOP), Set.of(), Map.of());
        Seen denied = new Seen(Set.of(TOP), Set.of(TOP), Map.of(FILE, "denied"));

        assertThat(blindToFile(FULL, without, without)).containsOnlyKeys("first", "second");
        assertThat(blindToFile(FULL, without, null).get("first")).contains(FILE, "older copy");
        assertThat(blindToFile(FULL, FULL, without)).containsOnlyKeys("first", "second");

        assertThat(blindToFile(FULL, without, FULL)).containsOnlyKeys("second");
        assertThat(blindToFile(FULL, unmounted, unmounted)).containsOnlyKeys("second");
        assertThat(blindToFile(FULL, denied, EMPTY)).containsOnlyKeys("second");
        assertThat(blindToFile(FULL, FULL, EMPTY)).isEmpty();
    }

    @Test
    void aFileThatCameOrWentMeanwhileBlamesNobody() {
        Views none = views(EMPTY, EMPTY, EMPTY);
        Views some = views(FULL, EMPTY, FULL);

        assertThat(ViewRule.blind(none, some, some)).isEmpty();
        assertThat(ViewRule.blind(some, some, none)).isEmpty();
    }

    @Test
    void whatNoWorkerCanListIsLeftToTheListing() {
        assertThat(blind(DENIED, DENIED, FULL)).isEmpty();
    }

    @Test
    void emptinessOutweighsAFailureOnlyIfTheLeaderConfirmsIt() {
        assertThat(blind(EMPTY, DENIED, EMPTY)).containsExactly(Map.entry("second", "denied"));
        assertThat(blind(EMPTY, DENIED, DENIED)).containsOnlyKeys("first");
        assertThat(blind(EMPTY, DENIED, null).get("first")).contains("no other node can confirm");
        assertThat(blind(EMPTY, EMPTY, DENIED)).isEmpty();
    }

    private static Map<String, String> blind(Seen first, Seen second, @Nullable Seen leader) {
        Views steady = views(first, second, leader);
        return ViewRule.blind(steady, steady, steady);
    }

    private static Map<String, String> blindToFile(Seen first, Seen second, @Nullable Seen leader) {
        Views steady = new Views(List.of(TOP, FILE), Map.of("first", first, "second", second), leader);
        return ViewRule.blind(steady, steady, steady);
    }

    private static Views views(Seen first, Seen second, @Nullable Seen leader) {
        return new Views(List.of(TOP), Map.of("first", first, "second", second), leader);
    }
}
