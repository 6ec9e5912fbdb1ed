package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;
import shardproof.common.Jvm;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Any reader may send a job, which the control node checks as it parses the request. */
@Tag("slow")
class LargeJobTest {
    @Test
    void aJobOfTwoMillionFolderNamesIsCheckedInASmallHeap() throws Exception {
        assertThat(Result.of(Jvm.process(List.of("-Xmx64m"), DeepPaths.class, List.of()))
                        .expect(0)
                        .out())
                .isEqualToIgnoringNewLines("1000");
    }

    static final class DeepPaths {
        private DeepPaths() {}

        public static void main(String[] arguments) {
            List<Job.Source> sources = IntStream.range(0, 1000)
                    .mapToObj(shard -> new Job.Source("/x" + shard + "/{shard}/" + "a/".repeat(2030), null, null))
                    .toList();
            List<Column> columns = List.of(new Column("id", ColumnType.INT));
            System.out.println(new Job("j", columns, List.of("id"), "id", null, sources, "/archive/", 10).shardCount());
        }
    }
}
