package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.client.RunWatcher;
import shardproof.cli.output.Text;
import shardproof.cluster.LocalCluster;
import shardproof.common.TemporaryFolder;
import shardproof.generate.Expected;
import shardproof.generate.Generator;
import shardproof.generate.GeneratorOptions;
import shardproof.generate.JobYaml;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.store.Store;
import shardproof.store.Stores;

@Command(
        description = {
            "Find the damage in a small generated archive, on a local cluster.",
            "Exits 0 if exactly the injected damage was found. It leaves no file or process behind."
        })
final class DemoCommand extends Subcommand {
    private static final int ROWS = 100_000;
    private static final int WORKSPACES = 1_000;
    private static final int SHARDS = 150;
    private static final int CONTROLS = 3;
    private static final int WORKERS = 2;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var data = TemporaryFolder.create(_ -> {});
                var nodes = TemporaryFolder.create(LocalCluster::down)) {
            remark("Generating %s rows in %d shards, and damaging a few.".formatted(Text.count(ROWS), SHARDS));
            Expected expected = data.fill(DemoCommand::generate);
            remark("Starting %d control nodes and %d workers.".formatted(CONTROLS, WORKERS));
            var cluster = nodes.fill(folder -> LocalCluster.up(folder, CONTROLS, WORKERS));
            var service = Connection.cluster(cluster.servers(), cluster.env());
            return verify(service, JobFile.load(data.path().resolve(JobYaml.FILE_NAME)), expected);
        }
    }

    private static Expected generate(Path folder) throws IOException {
        try (Store store = Stores.open()) {
            return Generator.run(GeneratorOptions.of(folder.toString(), ROWS, WORKSPACES, SHARDS, 1), store);
        }
    }

    private int verify(Connection service, JobFile file, Expected expected) throws IOException, InterruptedException {
        Job job = file.job();
        JobStatus status =
                RunWatcher.verify(service, file, job.shards(), false, err()).status();
        service.report(job, status, false, out());
        say("");
        List<String> differences = expected.differences(service.withAllOffenders(job, status));
        if (!differences.isEmpty()) {
            say("This is NOT the damage that was injected:");
            differences.forEach(line -> say("  " + line));
            return ExitCode.FAILED;
        }
        List<Request.Claim> claims = status.shards().stream()
                .map(shard -> new Request.Claim(shard.shard(), null, null))
                .toList();
        List<Integer> certified = service.check(new Request.Check(file.job(), claims, false, true)).outcomes().stream()
                .filter(outcome -> outcome.refusal() == null)
                .map(Reply.Outcome::shard)
                .toList();
        List<Integer> clean = expected.shards().stream()
                .filter(shard -> !shard.damaged())
                .map(Expected.Shard::shard)
                .toList();
        if (!certified.equals(clean)) {
            say("The shards with a certificate are NOT the undamaged ones: " + certified);
            return ExitCode.FAILED;
        }
        say("That is exactly the injected damage. The other %d shards have signed certificates."
                .formatted(clean.size()));
        return ExitCode.OK;
    }
}
