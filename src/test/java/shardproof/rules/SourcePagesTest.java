package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.manifest.PageList;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;

class SourcePagesTest {
    private final List<Page> pages = IntStream.range(10, 60)
            .mapToObj(page ->
                    new Page(Json.sha256(page), new Span("id" + page, 2, "/a/b/c" + page, "/a/b/c" + page + "/d")))
            .toList();
    private final Decision.Source source =
            new Decision.Source(new Job.Source("/a/", null, null), pages, Digest.EMPTY, Digest.EMPTY, "", 0);

    @Test
    void pagesOffTheHeapAreTheSameListAndTheSameJson() {
        assertThat(source.pages())
                .isInstanceOf(PageList.class)
                .isEqualTo(pages)
                .hasSameHashCodeAs(pages)
                .isNotEqualTo(PageList.copyOf(pages.reversed()));
        assertThat(pages).isEqualTo(source.pages());
        assertThat(PageList.folderOf(source.pages())).isEqualTo("/a/b/");
        assertThat(Json.bytes(source)).containsSequence(Json.bytes(pages));
        assertThat(Json.parse(Json.bytes(source), Decision.Source.class).pages())
                .isSameAs(source.pages());
    }

    @Test
    void aSnapshotHoldsThemPacked() {
        byte[] packed =
                Json.MAPPER.writer().withAttribute(PageList.IN_SNAPSHOT, true).writeValueAsBytes(source);

        Decision.Source read = Json.MAPPER
                .readerFor(Decision.Source.class)
                .withAttribute(PageList.IN_SNAPSHOT, true)
                .readValue(packed);

        assertThat(read).isEqualTo(source);
        assertThat(packed.length).isLessThan(Json.bytes(source).length * 2 / 3);
    }
}
