package shardproof.cli.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.job.Job;

/**
 * What the list of all jobs says of one.
 *
 * @param verdicts how many shards have each
 * @param released how many shards have been released
 * @param alarm whether any shard has an alarm, or lacks released rows
 */
public record JobSummary(
        String job,
        Job.@Nullable Range range,
        Map<String, Long> verdicts,
        long released,
        @Nullable String auditedAt,
        boolean alarm) {

    /** Every job that the service keeps, by name. */
    public static List<JobSummary> all(Connection service) {
        Reply.Deployment deployment = service.call(new Request.Overview());
        return deployment.jobs().stream()
                .sorted()
                .map(name -> of(
                        service.call(new Request.KeptJob(name)).job(),
                        service.call(new Request.Status(name, null, null, false)),
                        deployment.jobsWithAlarms().contains(name)))
                .toList();
    }

    private static JobSummary of(Job job, JobStatus status, boolean alarm) {
        return new JobSummary(
                job.name(),
                job.range(),
                status.shards().stream()
                        .collect(Collectors.groupingBy(
                                shard -> shard.verdict().name(), TreeMap::new, Collectors.counting())),
                status.shards().stream()
                        .filter(shard -> shard.releases() != null && shard.releases() > 0)
                        .count(),
                status.auditedAt(),
                alarm);
    }
}
