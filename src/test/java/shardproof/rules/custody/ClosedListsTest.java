package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.task.ErasedList;
import shardproof.task.StoredSelector;

/** Each ledger has folded its lists into one, which has the id of the erasure that closed last. */
class ClosedListsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aForkKeepsWhatEitherHasFolded(int revision) {
        ClosedLists both = folded("ours", revision)
                .union(folded("theirs", 1), Set.of("only theirs", "last"), Set.of("only ours", "last")::contains);

        assertThat(indexes(both)).containsExactly("ours", "theirs");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEarlierCopyAddsNothing(int revision) {
        ClosedLists both = folded("ours", revision)
                .union(folded("earlier", 1), Set.of("first", "last"), Set.of("first", "last")::contains);

        assertThat(indexes(both)).containsExactly("ours");
    }

    private static ClosedLists folded(String index, int revision) {
        var list = new ErasedList("key", List.of(index), "placing", Map.of(0, 1L));
        return new ClosedLists(List.of(StoredSelector.ofList("last", list)), revision);
    }

    private static Stream<String> indexes(ClosedLists lists) {
        return lists.all().stream().flatMap(each -> each.list().indexes().stream());
    }
}
