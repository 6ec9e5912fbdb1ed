package shardproof.cli;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import shardproof.api.Request;

@Command(
        description = {
            "Declare that rows need no longer survive, though their source may be gone.",
            "It ends any obligation for good. No audit looks for its rows again.",
            "Given the id of an erasure, it closes that erasure and gives up its list of rows."
        })
final class RetireCommand extends EndingCommand {
    @Option(
            names = "--kept-until",
            paramLabel = "DATE",
            description = "End nothing, but let the store delete the rows from this day on, such as 2034-01-01.")
    private @Nullable LocalDate keptUntil;

    @Override
    Request.Ending request(@Nullable String job, List<Integer> shards) {
        return new Request.Retire(job, shards, ids, reason, dryRun, keptUntil);
    }
}
