package shardproof.control;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;

/**
 * The name under which an audit's result is read. It says all that the ledger does not, so any leader can answer.
 *
 * @param runner the start of the id of the job whose run it is: the kept one, or a copy
 * @param archive the start of a hash of where that job's archive lay
 * @param shardCount for an audit of a whole job, how many shards it has to account for; else 0
 */
record AuditName(String runner, String archive, long run, int shardCount) {
    private static final int DIGITS = 16;
    private static final Pattern TEXT =
            Pattern.compile("audit-([0-9a-f]{16})-([0-9a-f]{16})-([0-9]{1,18})-([0-9]{1,5})");

    static AuditName of(JobState runner, Job job, long run, int shardCount) {
        return new AuditName(runner.context().id().substring(0, DIGITS), archiveOf(job), run, shardCount);
    }

    /** Null for the name of a job. */
    static @Nullable AuditName parse(Ledger ledger, String name) {
        Matcher parts = TEXT.matcher(name);
        return parts.matches() && ledger.find(name) == null
                ? new AuditName(
                        parts.group(1),
                        parts.group(2),
                        Long.parseLong(parts.group(3)),
                        Math.min(Integer.parseInt(parts.group(4)), Job.MAX_SHARDS))
                : null;
    }

    JobState runnerAmong(Iterable<JobState> jobs) {
        for (JobState job : jobs) {
            if (job.context().id().startsWith(runner)) {
                return job;
            }
        }
        throw new BadInputException("the result of " + this + " is no longer kept; audit again");
    }

    boolean reads(Job job) {
        return archive.equals(archiveOf(job));
    }

    @Override
    public String toString() {
        return "audit-" + runner + "-" + archive + "-" + run + "-" + shardCount;
    }

    private static String archiveOf(Job job) {
        return Json.sha256(
                        job.archivePath(), String.valueOf(job.archiveSettings().profile()))
                .substring(0, DIGITS);
    }
}
