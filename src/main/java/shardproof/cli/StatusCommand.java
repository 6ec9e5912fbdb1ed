package shardproof.cli;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.output.StatusReport;
import shardproof.job.Job;

@Command(description = {"Read the recorded verdicts.", "It does not look at the stores: before a deletion, use check."})
final class StatusCommand extends JobCommand {
    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Job job = load().job();
        List<Integer> shards = scope.orAll(job);
        try (Connection service = where.read()) {
            JobStatus status = service.call(new Request.Status(
                    job.name(), job, shards, true, json ? null : StatusReport.OFFENDERS_SHOWN_PER_SHARD));
            return ExitCode.of(service.report(job, status, json, out()));
        }
    }
}
