package shardproof.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import shardproof.api.Request;

@Command(
        description = {
            "Declare that nothing was or will be deleted on a certificate or check.",
            "The archive then no longer owes its rows, and its source files may count as an archive again. It passes over releases.",
            "Given the id of an open erasure, it drops that erasure."
        })
final class WithdrawCommand extends EndingCommand {
    @Override
    Request.Ending request(@Nullable String job, List<Integer> shards) {
        return new Request.Withdraw(job, shards, ids, reason, dryRun);
    }
}
