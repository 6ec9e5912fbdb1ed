package shardproof.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.certificate.ActRecord;
import shardproof.cli.client.Connection;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardSet;

/** A command that ends obligations: {@code withdraw} and {@code retire}. */
abstract class EndingCommand extends ActCommand {
    @Parameters(arity = "0..1", paramLabel = "JOB", description = "The job file. --shards needs it.")
    private @Nullable Path jobFile;

    @Option(
            names = "--shards",
            paramLabel = "SET",
            description = "The open obligations of these shards, such as 0-9,12.")
    private @Nullable String shards;

    @Option(
            names = "--id",
            arity = "1..*",
            paramLabel = "ID",
            description = "These obligations, as `status --json` or a refusal names them.")
    List<String> ids = new ArrayList<>();

    abstract Request.Ending request(@Nullable String job, List<Integer> shards);

    @Override
    final Request<Reply.Acted> request() {
        if ((shards == null) == ids.isEmpty()) {
            throw new BadInputException("give either --shards SET or --id ID");
        }
        if (shards != null && jobFile == null) {
            throw new BadInputException("--shards needs the job file");
        }
        // A shard that has left the job still has its obligations.
        return request(
                jobFile == null ? null : JobFile.load(jobFile).job().name(),
                shards == null ? List.of() : ShardSet.parse(shards, Job.MAX_SHARDS));
    }

    @Override
    final List<String> details(ActRecord act, Connection service) {
        Map<String, String> described = describe(service, act.job());
        return act.obligations().stream()
                .map(id -> "  " + id + described.getOrDefault(id, ""))
                .toList();
    }

    /** Words for the obligations of the job's present shards, by id. The act stands even if they cannot be had. */
    private static Map<String, String> describe(Connection service, String job) {
        Map<String, String> words = new HashMap<>();
        try {
            for (ShardStatus shard :
                    service.call(new Request.Status(job, null, null, false)).shards()) {
                shard.obligations()
                        .forEach(owed -> words.put(owed.id(), "  the " + owed.kind() + " of shard " + shard.shard()));
            }
            return words;
        } catch (BadInputException | UnavailableException e) {
            return Map.of();
        }
    }
}
