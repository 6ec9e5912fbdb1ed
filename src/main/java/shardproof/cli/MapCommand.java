package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.cli.output.Text;
import shardproof.job.MapDraft;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.survey.SourceTenants;

@Command(
        description = {
            "Write the job's shard map, with each further value that its source holds.",
            "The map need not exist yet, and keeps every entry that it has. Nothing is written if a value would have two shards."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MapCommand extends Subcommand {
    @Parameters(paramLabel = "JOB", description = "The job file.")
    private Path job;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "Where to write; it may be the job's own map.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        MapDraft map = MapDraft.of(job);
        MapDraft.requireReplaceable(file);
        int kept = map.size();
        try (Store store = Stores.open()) {
            new SourceTenants(map, store).addAll();
        }
        if (map.size() == 0) {
            remark("shardproof: the source holds no row, so there is no map to write; check source.path");
            return ExitCode.UNDECIDED;
        }
        map.write(file);
        say("Wrote " + file + ". Values: " + Text.count(map.size()) + ", of them new: " + Text.count(map.size() - kept)
                + ".");
        return ExitCode.OK;
    }
}
