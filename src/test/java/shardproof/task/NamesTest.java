package shardproof.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;

/** The names that ledgers and operators' scripts know must not follow the names of classes. */
class NamesTest {
    @Test
    void everyKindOfTaskAndResultHasANameOfItsOwn() {
        assertThat(kinds(Task.class).map(Task::nameOf))
                .doesNotHaveDuplicates()
                .allMatch(name -> name.matches("[a-z-]+"));
        assertThat(kinds(Result.class).map(Task::nameOf))
                .doesNotHaveDuplicates()
                .allMatch(name -> name.matches("[a-z-]+"));
    }

    @Test
    void keptTasksHaveTheseNamesInTheirIdsAndTheirCounters() {
        assertThat(kinds(Task.Kept.class).map(kind -> Task.nameOf(kind) + " " + Task.counterOf(kind)))
                .containsExactlyInAnyOrder(
                        "scan scanTasks",
                        "check-unique checkUniqueTasks",
                        "count-collisions countCollisionsTasks",
                        "list-later listLaterTasks",
                        "find-later findLaterTasks",
                        "merge mergeTasks",
                        "compare compareTasks",
                        "extract extractTasks",
                        "decode decodeTasks",
                        "sum-scanned sumScannedTasks",
                        "sum-selected sumSelectedTasks",
                        "sum-tenants sumTenantsTasks",
                        "read-slice readSliceTasks",
                        "find-traits findTraitsTasks",
                        "write-pages writePagesTasks",
                        "sum-files sumFilesTasks",
                        "seal sealTasks");
    }

    @Test
    void aResultIsStoredUnderItsName() {
        assertThat(new String(Json.bytes(new ManifestResult.Sealed("ab")), UTF_8))
                .isEqualTo("{\"result\":\"sealed\",\"sha256\":\"ab\"}");
    }

    @Test
    void whatAnEarlierReleaseKeptReadsAsStale() {
        byte[] old =
                "{\"result\":\"Merged\",\"digests\":{\"sha256\":\"ab\",\"indexBytes\":4},\"rows\":5}".getBytes(UTF_8);

        assertThat(Json.parse(old, Result.class)).isEqualTo(new Result.Stale());
    }

    private static Stream<Class<?>> kinds(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(NamesTest::kinds)
                        .distinct()
                : Stream.of(type);
    }
}
