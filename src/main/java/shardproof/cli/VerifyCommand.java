package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.cli.client.Connection;
import shardproof.cli.client.RunWatcher;
import shardproof.cli.output.GivenUpNotes;
import shardproof.common.BadInputException;
import shardproof.evidence.EvidenceFolder;
import shardproof.input.database.ScriptOptions;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.reconcile.Verdict;

@Command(
        description = {
            "Bring every shard to a verdict.",
            "Run again, it resumes, or picks up changed files. On a cluster the run goes on if this command is ended."
        })
final class VerifyCommand extends JobCommand {
    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean json;

    @Option(names = "--release", description = "Also release the chosen shards that end VERIFIED, as `release` does.")
    private boolean release;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "With --release, save each released shard's certificate, receipt and list of source files.")
    private @Nullable Path folder;

    @Option(
            names = "--moved",
            description = "Make archive.path the job's archive, although its former one still has files.")
    private boolean moved;

    @Mixin
    private final WaiveOption waive = new WaiveOption();

    @Mixin
    private final SqlOptions sql = new SqlOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        EarlierLists.remove(folder, scope);
        JobFile file = load();
        if (release && !scope.given()) {
            throw new BadInputException("--release is for good, so it needs the shards named: --shards SET");
        }
        if ((folder != null || waive.reason != null || waive.risks.length > 0) && !release) {
            throw new BadInputException("--out, --waive and --risk go with --release");
        }
        ScriptOptions script = sql.script(folder);
        List<Integer> shards = scope.orAll(file.job());
        EvidenceFolder evidence = folder == null ? null : EvidenceFolder.create(folder);

        try (Connection service = where.openOrCreate(file.job()).until(timeout.deadline())) {
            RunWatcher.Ended ended = RunWatcher.verify(service, file, shards, moved, err());
            int ofGate = ExitCode.OK;
            if (release && !ended.early()) {
                ofGate = release(service, file.job(), ended.status(), script, evidence);
                ended = new RunWatcher.Ended(service.status(file.job(), shards), false);
            }
            JobStatus shown = service.report(file.job(), ended.status(), json, out());
            if (!release) {
                GivenUpNotes.of(file.job(), verified(shown)).forEach(this::remark);
            }
            int exitCode = ExitCode.of(new RunWatcher.Ended(shown, ended.early()));
            return exitCode == ExitCode.OK || ofGate == ExitCode.FAILED ? ofGate : exitCode;
        }
    }

    /** Returns the gate's exit code, which is {@link ExitCode#OK} only if every shard is released. */
    private int release(
            Connection service,
            Job job,
            JobStatus status,
            @Nullable ScriptOptions script,
            @Nullable EvidenceFolder evidence)
            throws IOException {
        List<Request.Claim> claims = verified(status).stream()
                .map(shard -> new Request.Claim(shard, null, null))
                .toList();
        if (claims.isEmpty()) {
            return ExitCode.UNDECIDED;
        }
        int exitCode = new ReleasedShards(this, service, waive, evidence)
                .release(new Request.Check(job, claims, true).withSql(script), _ -> ExitCode.OK);
        return exitCode == ExitCode.OK && claims.size() < status.shards().size() ? ExitCode.UNDECIDED : exitCode;
    }

    private static List<Integer> verified(JobStatus status) {
        return status.shards().stream()
                .filter(shard -> shard.verdict() == Verdict.VERIFIED)
                .map(ShardStatus::shard)
                .toList();
    }
}
