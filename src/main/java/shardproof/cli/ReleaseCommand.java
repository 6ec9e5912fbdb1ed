package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.output.FileList;
import shardproof.cli.output.GateReport;
import shardproof.cli.output.JsonOutput;
import shardproof.common.BadInputException;
import shardproof.evidence.EvidenceFolder;
import shardproof.input.database.ScriptOptions;

@Command(
        description = {
            "Check, then record for good that a shard's source may go.",
            "Prints the covered source files that are still there unchanged, one a line. It can be repeated, and deletes nothing.",
            "If the job names a database, its rows must be the certified ones too."
        })
final class ReleaseCommand extends GateCommand {
    @Option(
            names = {"-0", "--null"},
            description = "End each name with a NUL byte, as `xargs -0` reads them.")
    private boolean nulEnded;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Save each released shard's certificate, receipt and list of source files.")
    private @Nullable Path folder;

    @Mixin
    private final SqlOptions sql = new SqlOptions();

    @Override
    public Integer call() throws IOException {
        EarlierLists.remove(folder, scope);
        if (json && nulEnded) {
            throw new BadInputException("--json and --null are two forms of output; give one");
        }
        ScriptOptions script = sql.script(folder);
        Request.Check request = request(true).withSql(script);
        EvidenceFolder evidence = folder == null ? null : EvidenceFolder.create(folder);
        try (Connection service = where.open()) {
            var released = new ReleasedShards(this, service, waive, evidence);
            if (!json) {
                return released.release(
                        request, shard -> shard.files() == null ? ExitCode.OK : print(shard.shard(), shard.files()));
            }
            List<GateReport.Shard> shards = new ArrayList<>();
            int exitCode = released.release(request, shard -> {
                shards.add(shard);
                return ExitCode.OK;
            });
            JsonOutput.printWhole(out(), new GateReport(shards));
            return exitCode;
        }
    }

    private int print(int shard, List<String> files) {
        var list = new FileList(out(), nulEnded);
        Optional<String> obstacle = list.obstacle(files);
        if (obstacle.isPresent()) {
            remark("The files of shard " + shard + " are NOT listed, since " + obstacle.get());
            return ExitCode.BAD_INPUT;
        }
        list.print(files);
        return ExitCode.OK;
    }
}
