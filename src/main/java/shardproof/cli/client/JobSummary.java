package shardproof.cli.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.job.Job;

/**
 * What the list of all jobs says of one.
 *
 * @param verdicts how many shards have each
 * @param released how many shards have been released
 */
public record JobSummary(
        String job,
        Job.@Nullable Range range,
        Map<String, Long> verdicts,
        long released,
        @Nullable String auditedAt) {

    /** Every job that the service keeps, by name. */
    public static List<JobSummary> all(Connection service) {
        return service.call(new Request.Overview()).jobs().stream()
                .sorted()
                .map(name -> of(
                        service.call(new Request.KeptJob(name)).job(),
                        service.call(new Request.Status(name, null, null, false))))
                .toList();
    }

    private static JobSummary of(Job job, JobStatus status) {
        return new JobSummary(
                job.name(),
                job.range(),
                status.shards().stream()
                        .collect(Collectors.groupingBy(
                                shard -> shard.verdict().name(), TreeMap::new, Collectors.counting())),
                status.shards().stream()
                        .filter(shard -> shard.releases() != null && shard.releases() > 0)
                        .count(),
                status.auditedAt());
    }
}
