package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import shardproof.common.BadInputException;
import shardproof.evidence.EvidenceFolder;
import shardproof.evidence.GuardList;
import shardproof.job.Job;

/** A command that saves lists and scripts by which a source is deleted. However it fails, it leaves no earlier ones behind. */
interface ReleasingCommand {
    /** The value of {@code --out}. */
    @Nullable
    Path folder();

    ShardOptions scope();

    /** To be called before anything that can fail. */
    default void removeEarlierLists() throws IOException {
        Path folder = folder();
        if (folder != null) {
            GuardList.remove(folder);
            new EvidenceFolder(folder).removeSourceFiles(shardsMeant());
        }
    }

    private List<Integer> shardsMeant() {
        try {
            return scope().required(Job.MAX_SHARDS);
        } catch (BadInputException unclear) {
            return IntStream.range(0, Job.MAX_SHARDS).boxed().toList();
        }
    }

    /** Does the same for a call that has been rejected, by reading on past its mistakes. */
    static void removeEarlierLists(CommandLine rejected, String... arguments) throws IOException {
        if (rejected.getCommand() instanceof ReleasingCommand command) {
            rejected.getCommandSpec().parser().collectErrors(true);
            rejected.getParent().parseArgs(arguments);
            command.removeEarlierLists();
        }
    }
}
