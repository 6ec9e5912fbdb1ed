package shardproof.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.cli.client.Connection;
import shardproof.cli.client.JobSummary;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.Table;
import shardproof.job.Job;

@Command(description = "List every job, with its verdicts, releases and last audit.")
final class JobsCommand extends Subcommand {
    @Mixin
    private final ConnectionOptions where = new ConnectionOptions();

    @Option(names = "--json", description = "Print the list as one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        List<JobSummary> jobs;
        try (Connection service = where.read()) {
            jobs = JobSummary.all(service);
        }
        if (json) {
            JsonOutput.print(out(), Map.of("jobs", jobs));
        } else {
            var table = new Table("<<<><<", "JOB", "RANGE", "VERDICTS", "RELEASED", "LAST PASSED AUDIT", "");
            jobs.forEach(job -> table.add(
                    job.job(),
                    text(job.range()),
                    job.verdicts().entrySet().stream()
                            .map(each -> each.getValue() + " " + each.getKey())
                            .collect(Collectors.joining(", ")),
                    Long.toString(job.released()),
                    Objects.requireNonNullElse(job.auditedAt(), "none"),
                    job.alarm() ? "ALARM: see its status" : ""));
            table.print(out());
        }
        return ExitCode.OK;
    }

    private static String text(Job.@Nullable Range range) {
        return range == null
                ? "all rows"
                : (range.from() == null ? "" : range.from() + " <= ")
                        + range.column()
                        + (range.before() == null ? "" : " < " + range.before());
    }
}
