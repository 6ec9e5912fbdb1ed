package shardproof.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.PathRange;

class PagesByPathTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFindsEachPageThatSharesAPathAndNoneThatCannot(boolean byFolders) {
        List<String> parts = List.of("a", "a/", "a-", "b/");
        List<String> paths = Lists.cartesianProduct(parts, parts, parts).stream()
                .map(names -> String.join("", names))
                .sorted(byFolders ? PathRange.FOLDER_ORDER : PathRange.BYTE_ORDER)
                .toList();
        var random = new Random(47);
        List<List<String>> runs = Stream.generate(() -> random.nextInt(paths.size() - 8))
                .map(first -> paths.subList(first, first + 1 + random.nextInt(8)))
                .limit(200)
                .toList();
        var index = new PagesByPath(Lists.transform(runs, PagesByPathTest::page));

        for (List<String> run : runs) {
            Span span = page(run).span();
            assertThat(index.overlapping(List.of(span)))
                    .containsAll(runs.stream()
                            .filter(other -> !Collections.disjoint(run, other))
                            .map(PagesByPathTest::page)
                            .toList())
                    .allMatch(found -> found.span().mayOverlap(span));
        }
    }

    private static Page page(List<String> paths) {
        return new Page(paths.toString(), new Span("", paths.size(), paths.getFirst(), paths.getLast()));
    }
}
