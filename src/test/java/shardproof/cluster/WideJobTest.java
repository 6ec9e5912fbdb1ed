package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.SideSettings;

/** A job repeats its source's settings for each shard, and must fit in a request all the same. */
@Timeout(120)
class WideJobTest {
    @Test
    void aJobWithTooManyValuesOfItsOwnIsRefusedAndNotSentForEver(@TempDir Path folder) throws IOException {
        Job job = Samples.JOB.withSources(IntStream.range(0, Job.MAX_SHARDS)
                .mapToObj(shard -> IntStream.range(0, 200)
                        .mapToObj(each -> "c" + shard + "_" + each)
                        .toList())
                .map(names -> new Job.Source(
                        "/source/{shard}/", null, null, new SideSettings(null, Map.of(), names, List.of())))
                .toList());

        try (var controls = new FakeControls(folder)) {
            assertThatThrownBy(() -> controls.client(Role.OPERATOR)
                            .call(new Request.Verify(job, null, List.of(0), false, false)))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("exceeds");
        }
    }

    @Test
    void aJobOfTheMostShardsArrivesWhole(@TempDir Path folder) throws IOException {
        List<String> names =
                IntStream.range(0, 100).mapToObj(each -> "column_" + each).toList();
        var settings = new SideSettings(null, Map.of(), names, List.of());
        var usual = new Job.Source("/" + "long/".repeat(100) + "{shard}/", "monday", null, settings);
        List<Job.Source> sources = new ArrayList<>(Collections.nCopies(Job.MAX_SHARDS, usual));
        sources.set(1, new Job.Source(null, null, null));
        sources.set(3, new Job.Source("/elsewhere/", "tuesday", 7L));
        Job job = Samples.JOB.withSources(sources);

        try (var controls = new FakeControls(folder)) {
            controls.answer = _ -> new Reply.Started(1);
            controls.client(Role.OPERATOR).call(new Request.Verify(job, null, List.of(0), false, false));

            assertThat(Json.sha256(((Request.Verify) controls.calls.getLast().request()).job()))
                    .isEqualTo(Json.sha256(job));
        }
    }
}
