package shardproof.control.custody.audit;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.AuditReport;

/**
 * The name under which an audit's result is read. It says all that the ledger does not, so any leader can answer.
 *
 * @param runner the start of the id of the job whose run it is: the kept one, or a copy
 * @param archive the start of a hash of the path that the caller was told the audit would read
 * @param id its report's
 */
public record AuditName(String runner, String archive, long run, String id) {
    private static final int DIGITS = 16;
    private static final Pattern TEXT =
            Pattern.compile("audit-([0-9a-f]{16})-([0-9a-f]{16})-([0-9]{1,18})-([0-9a-f]{32})");

    public static AuditName of(JobState runner, String archivePath, long run, String id) {
        return new AuditName(runner.context().id().substring(0, DIGITS), hashOf(archivePath), run, id);
    }

    /** Null for the name of a job. */
    public static @Nullable AuditName parse(Ledger ledger, String name) {
        Matcher parts = TEXT.matcher(name);
        return parts.matches() && ledger.find(name) == null
                ? new AuditName(parts.group(1), parts.group(2), Long.parseLong(parts.group(3)), parts.group(4))
                : null;
    }

    public JobState runnerAmong(Iterable<JobState> jobs) {
        for (JobState job : jobs) {
            if (job.context().id().startsWith(runner)) {
                return job;
            }
        }
        throw new BadInputException("the result of " + this + " is no longer kept; audit again");
    }

    /** False if the job was given another archive before the audit had read its own. */
    boolean isAnsweredBy(AuditReport report) {
        return archive.equals(hashOf(report.archivePath()));
    }

    @Override
    public String toString() {
        return "audit-" + runner + "-" + archive + "-" + run + "-" + id;
    }

    private static String hashOf(String archivePath) {
        return Json.sha256(archivePath).substring(0, DIGITS);
    }
}
