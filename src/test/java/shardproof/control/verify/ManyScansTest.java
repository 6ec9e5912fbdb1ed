package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.CompareTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Report;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;
import shardproof.worker.runtime.TaskContext;

/**
 * Only a large job merges its summaries twice, and packs the records of its joins. Here each listed file is called a huge
 * chunk of its own, which steers only those choices, so that a few real rows go that way.
 */
class ManyScansTest extends OnSite {
    private static final long STATED_BYTES = 64L << 30;
    private static final int SHARDS = 4;
    private static final int IDS = 100;

    private final Queue<Task<?>> tasks = new ConcurrentLinkedQueue<>();

    @Test
    void everyKeyIsNamedAndTheRepairIsVerifiedFromFewSummaries() throws IOException {
        site.delete("source");
        site.delete("archive");
        site.write("job.yaml", Site.JOB.replace("count: 3", "count: " + SHARDS).replace("workspace={workspace}/", ""));
        for (int id = 0; id < IDS; id++) {
            for (Row row : rows(id)) {
                site.write("source/shard=" + row.workspace() + "/" + id, List.of(row));
            }
            site.write("archive/" + id, Lists.transform(rows(id), row -> row.withBody("altered")));
        }
        try (var leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test",
                    api,
                    site.store,
                    site.path("spool"),
                    2,
                    Executors.newCachedThreadPool(),
                    this::runOverstated)) {
                JobStatus damaged = site.verify();

                for (int shard = 0; shard < SHARDS; shard++) {
                    String start = "altered " + shard + "/";
                    assertThat(offenders(damaged, shard))
                            .containsExactlyInAnyOrderElementsOf(IntStream.range(0, IDS)
                                    .mapToObj(id -> start + id)
                                    .toList());
                }
                assertThat(Iterables.filter(tasks, CompareTask.Join.class))
                        .isNotEmpty()
                        .allMatch(join -> !join.packs().isEmpty());

                for (int id = 0; id < IDS; id++) {
                    site.write("archive/" + id, rows(id));
                }

                assertThat(verdicts(site.verifyAndRelease())).containsOnly(Verdict.VERIFIED);
                assertThat(Iterables.filter(tasks, CompareTask.Compare.class))
                        .isNotEmpty()
                        .allMatch(compare -> compare.source().size() == 1
                                && compare.archive().size() == 2);
            }
        }
    }

    private static List<Row> rows(int id) {
        return IntStream.range(0, SHARDS).mapToObj(shard -> Row.of(shard, id)).toList();
    }

    private Report runOverstated(Assignment given, TaskContext context, Consumer<String> beforeFile) {
        tasks.add(given.task());
        Report report = TaskRunner.run(given, context, beforeFile);
        if (!(report.result() instanceof ListingResult.Listed listed)) {
            return report;
        }
        List<Task.Files> chunks = listed.chunks().stream()
                .flatMap(files -> {
                    if (files.list() == null) {
                        return Stream.of(files);
                    }
                    var split = new Assignment(
                            given.id(),
                            given.job(),
                            given.revision(),
                            new ListingTask.Split(files.chunk(), files.list(), 1),
                            false);
                    return ((ListingResult.Parts)
                                    TaskRunner.run(split, context, beforeFile).result())
                            .chunks().stream();
                })
                .map(files -> new Task.Files(
                        new Chunk(files.chunk().owner(), files.chunk().span(), STATED_BYTES), null, files.list()))
                .toList();
        var overstated = new ListingResult.Listed(
                chunks,
                listed.digests(),
                listed.strays(),
                listed.strayCount(),
                listed.rest(),
                listed.dataFiles(),
                listed.markers(),
                listed.findings(),
                List.of());
        return new Report(given.id(), given.job(), given.revision(), overstated, 0, 0, 0);
    }
}
