package shardproof.worker.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.store.PathRange;

class HomeRangesTest {
    @Test
    void theRangesTileTheFolderEvenIfThePagesOfTwoManifestsOverlap() {
        List<Page> pages = Stream.of("/a/2", "/a/4", "/a/1", "/a/3", "/a/5", "/a/6")
                .map(last -> new Page("", new Span("", 6000, "/a/0", last)))
                .toList();

        assertThat(ArchiveListing.ranges(pages))
                .containsExactly(
                        new PathRange(null, "/a/4"), new PathRange("/a/4", "/a/5"), new PathRange("/a/5", null));
        assertThat(ArchiveListing.ranges(List.of())).containsExactly(PathRange.ALL);
    }
}
