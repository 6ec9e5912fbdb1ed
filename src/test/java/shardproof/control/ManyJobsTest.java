package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Jvm;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Jobs that each fit are given to a leader in a JVM of its own, until their paths alone exceed its heap. */
@Tag("slow")
@Timeout(600)
class ManyJobsTest {
    private static final int JOBS = 120;
    private static final int SHARDS = 1000;
    private static final String LONG_FOLDER = ("f".repeat(99) + "/").repeat(8);

    @TempDir
    Path folder;

    @Test
    void forgottenJobsLeaveTheHeap() throws Exception {
        assertThat(runsOutOfMemory(true)).isFalse();
    }

    @Test
    void aLeaderGoesOnOrRefusesAJob() throws Exception {
        assertThat(runsOutOfMemory(false)).as("the leader ran out of memory").isFalse();
    }

    private boolean runsOutOfMemory(boolean forget) throws IOException, InterruptedException {
        Jvm.Ended leader = Jvm.runOnSmallHeap(80, ManyJobsTest.class, folder, Boolean.toString(forget));
        checkState(leader.exit() == 0 || leader.output().contains("OutOfMemoryError"), leader.output());
        return leader.exit() != 0;
    }

    static void main(String[] arguments) throws IOException {
        boolean forget = Boolean.parseBoolean(arguments[1]);
        try (var site = new Site(Path.of(arguments[0]));
                var leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            for (int number = 0; number < JOBS; number++) {
                Job job = job(site, "job-" + number);
                try {
                    api.call(new Request.Verify(job, null, List.of(0), false, false));
                } catch (BadInputException full) {
                    checkState(number > 0 && !forget, full);
                    return;
                }
                api.call(new Request.Cancel(job.name()));
                if (forget) {
                    api.call(new Request.Forget(job.name()));
                }
            }
        }
    }

    private static Job job(Site site, String name) {
        List<Job.Source> sources = IntStream.range(0, SHARDS)
                .mapToObj(shard -> new Job.Source(site.path(name + "/" + LONG_FOLDER + shard) + "/", null, null))
                .toList();
        var columns = List.of(new Column("id", ColumnType.INT));
        return new Job(name, columns, List.of("id"), "id", null, sources, site.path("archive") + "/", 10);
    }
}
