package shardproof.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.reconcile.Verdict;

/**
 * A job as {@code status --json} prints it.
 *
 * @param comparedAt when the stores were last compared with the verdicts, in ISO 8601
 * @param notedRun the last run that ended with a note, which a later run's end does not hide
 * @param progress null unless a run is under way
 * @param note why the last run ended before every shard had a verdict
 * @param doubt why the archive could not be read again; no certificate passes until it has been
 * @param restored true if the state came from a bundle or a backup, and so may lack later releases; else null
 * @param warnings what slows the work down: a store that throttles, and each worker that is set aside
 * @param faults every file that the last run refused, as {@code path: cause}
 * @param strays files below a source's top folder that belong to no shard; the first of {@code strayCount}
 * @param counters work committed since the job began: tasks by kind, and bytes and files read
 * @param auditedAt when the last audit started that passed for all that was owed, at the job's own archive
 * @param lastAudit the last one that has ended, wherever it read and whatever it found; in an audit's result, that audit
 * @param erasures those that are still open
 * @param unmappedRows under {@code unmapped: ignore}, the rows of the archive that belong to no shard
 * @param advice what to do about these shards, worst first
 */
public record JobStatus(
        String job,
        List<ShardStatus> shards,
        @Nullable String comparedAt,
        long finishedRun,
        long notedRun,
        @Nullable Progress progress,
        @Nullable String note,
        @Nullable String doubt,
        @Nullable Boolean restored,
        @Nullable List<String> warnings,
        List<String> faults,
        List<String> strays,
        long strayCount,
        Map<String, Long> counters,
        @Nullable String auditedAt,
        @Nullable Audit lastAudit,
        @Nullable List<OpenErasure> erasures,
        @Nullable Long unmappedRows,
        @Nullable List<Advice> advice) {

    /**
     * An audit that has ended.
     *
     * @param shardCount how many shards it covered. It leaves out those that owe nothing.
     * @param failures the first of the {@code failureCount} shards that did not pass
     */
    public record Audit(
            String id,
            String by,
            String at,
            @Nullable String oldestRead,
            String archivePath,
            List<String> archiveAt,
            boolean passed,
            int shardCount,
            int failureCount,
            List<FailedShard> failures) {
        public static final int MAX_FAILURES = 5;

        public Audit {
            failures = List.copyOf(Objects.requireNonNullElse(failures, List.of()));
        }
    }

    /** What an audit has found of a shard that did not pass. */
    public record FailedShard(
            int shard,
            Verdict verdict,
            @Nullable Code code,
            @Nullable String reason) {}

    public JobStatus withAudits(@Nullable String passedAt, @Nullable Audit last) {
        return copy(job, shards, warnings, passedAt, last, erasures, unmappedRows, advice);
    }

    public JobStatus withUnmappedRows(long rows) {
        return copy(job, shards, warnings, auditedAt, lastAudit, erasures, rows, advice);
    }

    /** With the advice that fits its shards as they now are. */
    public JobStatus withAdvice() {
        return copy(
                job, shards, warnings, auditedAt, lastAudit, erasures, unmappedRows, Advice.of(shards, doubt != null));
    }

    /** With these after its own. */
    public JobStatus withWarnings(List<String> more) {
        List<String> all = warnings == null
                ? more
                : Stream.concat(warnings.stream(), more.stream()).toList();
        return copy(job, shards, all.isEmpty() ? null : all, auditedAt, lastAudit, erasures, unmappedRows, advice);
    }

    public JobStatus withShards(List<ShardStatus> others) {
        return with(job, others);
    }

    public JobStatus with(String name, List<ShardStatus> others) {
        return copy(name, others, warnings, auditedAt, lastAudit, erasures, unmappedRows, advice);
    }

    public JobStatus withErasures(List<OpenErasure> found) {
        return copy(job, shards, warnings, auditedAt, lastAudit, found, unmappedRows, advice);
    }

    private JobStatus copy(
            String job,
            List<ShardStatus> shards,
            @Nullable List<String> warnings,
            @Nullable String auditedAt,
            @Nullable Audit lastAudit,
            @Nullable List<OpenErasure> erasures,
            @Nullable Long unmappedRows,
            @Nullable List<Advice> advice) {
        return new JobStatus(
                job,
                shards,
                comparedAt,
                finishedRun,
                notedRun,
                progress,
                note,
                doubt,
                restored,
                warnings,
                faults,
                strays,
                strayCount,
                counters,
                auditedAt,
                lastAudit,
                erasures,
                unmappedRows,
                advice);
    }

    /**
     * How far a run is. Files, bytes and rows are of both sides; the totals grow while the first listing runs.
     *
     * @param phase a few words, such as {@code listing} or {@code scanning}
     * @param tasks tasks of any kind that workers have finished, which also grows while no file is scanned
     * @param activity what workers have done since this phase began, in running tasks too
     * @param stalled why nothing moves, if that is known
     */
    public record Progress(
            String phase,
            long files,
            long totalFiles,
            long bytes,
            long totalBytes,
            long rows,
            long rowsPerSecond,
            long tasks,
            Activity activity,
            @Nullable Long secondsLeft,
            @Nullable String stalled) {
        public static final String SCANNING = "scanning";
    }

    /**
     * An erasure that has not closed.
     *
     * @param rowsLeft null if no audit has counted them, or the erasure's selector is lost
     * @param reason that of its act, if this job keeps the act
     * @param auditedAt when the last audit that looked for its rows ended, if one has
     */
    public record OpenErasure(
            String id,
            @Nullable Long rowsLeft,
            @Nullable String reason,
            @Nullable String auditedAt) {}
}
