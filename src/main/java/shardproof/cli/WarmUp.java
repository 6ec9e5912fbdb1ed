package shardproof.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import shardproof.cli.client.Connection;
import shardproof.cluster.ClusterFile;
import shardproof.cluster.ControlWarmUp;
import shardproof.cluster.LocalCluster;
import shardproof.common.TemporaryFolder;
import shardproof.job.Job;
import shardproof.job.JobFile;

/** A small job that the build runs once, so that the JVM can cache the classes that clients load. */
public final class WarmUp {
    private WarmUp() {}

    /** Takes a folder that it may fill. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path folder = Path.of(arguments[0]);
        String data = folder.resolve("data").toString();
        String job = data + "/job.yaml";
        String state = "--state=" + folder.resolve("state");
        String wave = folder.resolve("wave").toString();
        run("generate", "--out", data, "--rows=1000", "--workspaces=20", "--shards=4");
        run("verify", job, state);
        run("verify", job, state, "--json");
        run("status", job, state);
        run("offenders", job, state);
        for (int shard = 0; shard < 4; shard++) {
            run("certificate", job, state, "--shard=" + shard, "--out", wave);
            run("release", wave, state, "--shard=" + shard);
        }
        run("--help");
        askACluster(job);
        Training.writeData(folder);
        new ControlWarmUp(folder).makeCredentials();
        System.exit(ExitCode.OK);
    }

    /** Only a real answer takes the client through TLS. */
    private static void askACluster(String job) throws IOException, InterruptedException {
        try (var nodes = TemporaryFolder.create(LocalCluster::down)) {
            ClusterFile cluster = nodes.fill(folder -> LocalCluster.up(folder, 1, 1));
            Job loaded = JobFile.load(Path.of(job)).job();
            Connection.cluster(cluster.servers(), cluster.env()).status(loaded, List.of(0));
        }
    }

    /** Verdicts differ from shard to shard here, and a failure only makes the cache less useful. */
    static void run(String... arguments) {
        var nowhere = new PrintWriter(Writer.nullWriter());
        Main.run(nowhere, nowhere, arguments);
    }
}
