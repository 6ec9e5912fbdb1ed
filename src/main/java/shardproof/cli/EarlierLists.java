package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.evidence.EvidenceFolder;
import shardproof.evidence.GuardList;
import shardproof.job.Job;

/** Removes what an earlier release has saved for a deletion, so that no way of failing leaves that behind. */
final class EarlierLists {
    private static final String OUT = "--out";

    private EarlierLists() {}

    /** To be called before anything that can fail. If the choice of shards is unclear, any may be meant. */
    static void remove(@Nullable Path folder, ShardOptions scope) throws IOException {
        if (folder == null) {
            return;
        }
        GuardList.remove(folder);
        List<Integer> shards;
        try {
            shards = scope.required(Job.MAX_SHARDS);
        } catch (BadInputException unclear) {
            shards = IntStream.range(0, Job.MAX_SHARDS).boxed().toList();
        }
        new EvidenceFolder(folder).removeSourceFiles(shards);
    }

    /** For a call that does not parse, in which another option may have swallowed {@code --out}. */
    static void removeWherever(String... arguments) throws IOException {
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index].startsWith(OUT + "=")) {
                remove(Path.of(arguments[index].substring(OUT.length() + 1)), new ShardOptions());
            } else if (index > 0 && arguments[index - 1].equals(OUT)) {
                remove(Path.of(arguments[index]), new ShardOptions());
            }
        }
    }
}
