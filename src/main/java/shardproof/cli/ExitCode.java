package shardproof.cli;

import java.util.List;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.cli.client.RunWatcher;
import shardproof.common.Code;
import shardproof.reconcile.Verdict;

/** What a command's exit status means. Operators' scripts depend on these. */
final class ExitCode {
    static final int OK = 0;
    /** A shard is MISMATCH, or a check did not pass. */
    static final int FAILED = 1;

    static final int BAD_INPUT = 2;
    /** No answer yet: a shard is PENDING, REFUSED or VOID, an archive file is in doubt, or the service is unavailable. */
    static final int UNDECIDED = 3;

    static final int CRASHED = 4;

    private ExitCode() {}

    /** For a shard that the gate has not passed. */
    static int of(Code refusal) {
        return refusal.isOutage() ? UNDECIDED : FAILED;
    }

    static int of(JobStatus status) {
        List<Verdict> verdicts = status.shards().stream()
                .filter(shard -> shard.code() != Code.RETIRED)
                .map(ShardStatus::verdict)
                .toList();
        if (verdicts.contains(Verdict.MISMATCH)) {
            return FAILED;
        }
        return status.doubt() == null
                        && !status.shards().isEmpty()
                        && verdicts.stream().allMatch(Verdict.VERIFIED::equals)
                ? OK
                : UNDECIDED;
    }

    /** A run that ended early has not confirmed the older verdicts that it leaves, so those do not pass. */
    static int of(RunWatcher.Ended run) {
        int exitCode = of(run.status());
        return exitCode == OK && run.early() ? UNDECIDED : exitCode;
    }
}
