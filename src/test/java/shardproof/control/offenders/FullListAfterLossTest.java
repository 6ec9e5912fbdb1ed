package shardproof.control.offenders;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

class FullListAfterLossTest extends OnSite {
    /** More than a list has rounds. */
    private static final int SHARDS = 40;

    @Test
    void oneRoundLearnsOfEveryShardsLostScans() throws IOException {
        site.delete("source");
        site.delete("archive");
        for (int shard = 0; shard < SHARDS; shard++) {
            site.write("source/shard=" + shard + "/all", Row.range(shard, 1, 2));
            site.write(Site.archive(shard), Row.range(shard, 1, 1));
        }
        var generations = site.verifyAs(Site.JOB.replace("count: 3", "count: " + SHARDS)).shards().stream()
                .collect(toMap(ShardStatus::shard, ShardStatus::generation));
        site.delete("state/work/scratch");

        var answer = site.call(new Request.ListOffenders("notes", generations));

        assertThat(answer.list()).as("%s", answer).isNotNull();
        assertThat(answer.list().shards()).hasSize(SHARDS);
    }
}
