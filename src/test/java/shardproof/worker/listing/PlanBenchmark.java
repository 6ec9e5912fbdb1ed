package shardproof.worker.listing;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import shardproof.api.Reply;
import shardproof.common.Json;
import shardproof.input.Inputs;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.scan.RowScanner;
import shardproof.store.PathRange;
import shardproof.task.JobContext;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Scratch;
import tools.jackson.databind.JsonNode;

/** Times one listing of a job's table on one thread. Usage: {@code PlanBenchmark JOB} */
public final class PlanBenchmark {
    private PlanBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Job job = JobFile.load(Path.of(arguments[0])).job();
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        Path work = Files.createTempDirectory("plan-benchmark");
        var context = new TaskContext(
                new Reply.Context(new JobContext("id", job, key), "1", work + "/"), Inputs.LOCAL, work, 1, 2L << 30);
        Map<JsonNode, ListingResult.Planned> plans = new HashMap<>();
        for (String pass : List.of("cold", "warm", "kept")) {
            Scratch scratch = context.newStores().scratch();
            var planner = new TablePlanner(context, scratch);
            double start = cpuSeconds();
            ListingResult.Resolved table = planner.resolve();
            List<ListingResult.SortedRun> runs = new ArrayList<>();
            for (JsonNode part : table.parts()) {
                ListingResult.Planned earlier = pass.equals("kept") ? plans.get(part) : null;
                plans.put(part, planner.plan(new ListingTask.PlanTable(pass, table.state(), part, earlier)));
                runs.addAll(plans.get(part).runs());
            }
            double planned = cpuSeconds();
            long files = 0;
            for (PathRange range = PathRange.ALL; range != null; ) {
                var task = new ListingTask.ListFiles(
                        pass, context.layout.archiveRoot(), range, List.of(), List.of(), 0, runs, null);
                ListingResult.Listed listed = new Lister(context, scratch, task).run();
                files += listed.chunks().stream()
                        .mapToInt(chunk -> chunk.chunk().span().files())
                        .sum();
                range = listed.rest().isEmpty()
                        ? null
                        : new PathRange(listed.rest().getFirst().after(), null);
            }
            System.out.printf(
                    "%s: %d files, %d parts, plan %.1f CPU s, merge %.1f CPU s, %d MB of scratch, %d bytes of runs at the leader%n",
                    pass,
                    files,
                    table.parts().size(),
                    planned - start,
                    cpuSeconds() - planned,
                    scratch.writtenBytes() >> 20,
                    Json.bytes(runs).length);
        }
        MoreFiles.deleteRecursively(work, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static double cpuSeconds() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9;
    }
}
