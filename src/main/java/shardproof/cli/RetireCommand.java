package shardproof.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import shardproof.api.Request;

@Command(
        description = {
            "Declare that rows need no longer survive, though their source may be gone.",
            "It ends any obligation for good. No audit looks for its rows again."
        })
final class RetireCommand extends EndingCommand {
    @Override
    Request.Ending request(@Nullable String job, List<Integer> shards) {
        return new Request.Retire(job, shards, ids, reason, dryRun);
    }
}
