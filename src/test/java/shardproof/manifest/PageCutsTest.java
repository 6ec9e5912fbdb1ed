package shardproof.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.store.PathRange;

class PageCutsTest {
    @Test
    void pagesThatFollowEachOtherAreCutEvenly() {
        Map<PathRange, Long> cuts = PageCuts.of(pages(1, 1000, 1000), 1);

        assertThat(cuts.values()).hasSize(5).containsOnly(200_000L);
        assertThat(PathRange.tile(List.copyOf(cuts.keySet()))).isTrue();
    }

    @Test
    void pagesThatAllCrossTheFolderAreNotCut() {
        assertThat(PageCuts.of(pages(1000, 1, 1000), 8)).containsOnlyKeys(PathRange.ALL);
        assertThat(PageCuts.of(List.of(), 8)).containsOnlyKeys(PathRange.ALL);
    }

    @Test
    void thePagesOfManyShardsAreReadTwiceAtMostOnAverage() {
        List<Page> pages = pages(150, 20, 4000);

        Set<PathRange> ranges = PageCuts.of(pages, 1).keySet();

        assertThat(ranges).hasSizeGreaterThan(10);
        assertThat(PathRange.tile(List.copyOf(ranges))).isTrue();
        assertThat(pages.stream()
                        .flatMap(page -> ranges.stream().filter(page.span()::mayOverlap))
                        .count())
                .isLessThanOrEqualTo(2L * pages.size());
    }

    @Test
    void rangesWithAGapOrAnEndDoNotTile() {
        assertThat(PathRange.tile(List.of())).isFalse();
        assertThat(PathRange.tile(List.of(new PathRange(null, "/a")))).isFalse();
        assertThat(PathRange.tile(List.of(new PathRange(null, "/a"), new PathRange("/b", null))))
                .isFalse();
        assertThat(PathRange.tile(List.of(PathRange.ALL, PathRange.ALL))).isFalse();
    }

    /** The shards' files alternate. */
    private static List<Page> pages(int shards, int each, int files) {
        return IntStream.range(0, shards * each)
                .mapToObj(page -> {
                    long first = (long) (page / shards) * shards * files + page % shards;
                    long last = first + (long) (files - 1) * shards;
                    return new Page("", new Span("", files, "/%09d".formatted(first), "/%09d".formatted(last)));
                })
                .toList();
    }
}
