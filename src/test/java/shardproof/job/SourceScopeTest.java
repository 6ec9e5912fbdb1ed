package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.store.PathRange;

class SourceScopeTest {
    private static final String TOP = "s3://exports/";

    /** The scope is that of shard 1. A dash stands for an open end. */
    @ParameterizedTest
    @CsvSource(nullValues = "-", textBlock = """
            shard={shard}/,       shard=0/a,       shard=0/b,       none,            none
            shard={shard}/,       shard=0/a,       shard=2/b/c,     shard=0/~,       shard=2/!
            shard={shard}/,       -,               shard=0/b,       -,               shard=0/!
            shard={shard}/,       shard=01/a,      shard=1/b,       shard=01/a,      shard=1/b
            shard={shard}/,       shard=0/é,       -,               shard=0/é,       -
            shard={shard}/,       _temporary/a,    _temporary/b,    _temporary/a,    _temporary/b
            shard={shard}/,       shard=9/a,       shard=9/b,       shard=9/a,       shard=9/b
            db{shard}-{*}/t/,     db2-x/other/a,   db2-x/t/b,       none,            none
            {shard}/{*}/,         2/a/a,           2/b/b,           none,            none
            {*}/shard={shard}/,   b/shard=2/a,     b/shard=2/b,     b/shard=2/a,     b/shard=2/b
            """)
    void onlyAnotherShardsOwnFolderIsPassedOver(
            String pattern, @Nullable String after, @Nullable String upTo, @Nullable String from, @Nullable String to) {
        assertThat(scope(Collections.nCopies(3, TOP + pattern)).trim(TOP, range(after, upTo)))
                .isEqualTo("none".equals(from) ? null : range(from, to));
    }

    @Test
    void soIsATopFolderOfOtherShards() {
        SourceScope scope = scope(List.of(TOP + "a/", TOP + "b/", TOP + "c/"));

        assertThat(scope.trim(TOP + "a/", PathRange.ALL)).isNull();
        assertThat(scope.trim(TOP + "b/", PathRange.ALL)).isEqualTo(PathRange.ALL);
    }

    private static PathRange range(@Nullable String after, @Nullable String upTo) {
        return new PathRange(after == null ? null : TOP + after, upTo == null ? null : TOP + upTo);
    }

    private static SourceScope scope(List<String> paths) {
        Job job = new Job(
                "notes",
                List.of(new Column("id", ColumnType.INT)),
                List.of("id"),
                "id",
                null,
                paths.stream()
                        .map(path -> new Job.Source(path, null, null, SideSettings.NONE))
                        .toList(),
                "s3://archive/",
                Job.DEFAULT_OFFENDER_CAP);
        return new SourceScope(new Layout(job), List.of(1));
    }
}
