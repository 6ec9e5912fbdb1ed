package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import shardproof.api.Role;
import shardproof.cluster.ClusterFile;
import shardproof.cluster.LocalCluster;
import shardproof.common.BadInputException;
import shardproof.log.raft.Recovery;
import shardproof.rules.custody.ActAdvice;

/** {@code cluster up} and {@code cluster down}. */
@Command(
        description = "Start or stop a whole cluster on this machine.",
        subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
final class ClusterCommand {
    @Command(
            name = "up",
            description = {
                "Start the nodes that are down, each as its own process, and return when they are ready.",
                "DIR/cluster.json says how to reach them. Options left out stay as they were last time."
            })
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    static final class Up extends Subcommand {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's folder.")
        Path folder;

        @Option(names = "--controls", paramLabel = "N", description = "Control nodes: 1, 3 or 5 (default: 3).")
        @Nullable
        Integer controls;

        @Option(names = "--workers", paramLabel = "N", description = "Workers, which share the cores (default: 2).")
        @Nullable
        Integer workers;

        @Option(
                names = "--work",
                paramLabel = "URL",
                converter = NodeCommand.WorkStore.class,
                description = "The work store, a folder or s3://bucket/prefix (default: DIR/work).")
        @Nullable
        String work;

        @Option(
                names = "--relist-every",
                paramLabel = "TIME",
                converter = NodeCommand.Time.class,
                description = NodeCommand.RELIST_HELP)
        @Nullable
        Duration relistEvery;

        @Option(
                names = "--recover",
                paramLabel = "REASON",
                converter = NodeCommand.Reason.class,
                description = NodeCommand.RECOVER_HELP)
        @Nullable
        String recover;

        @Option(names = "--lost", paramLabel = "NODE", split = ",", description = NodeCommand.LOST_HELP)
        Set<String> lost = new HashSet<>();

        @Option(
                names = "--from",
                paramLabel = "NODE",
                description = "With --recover: the control node whose log to keep.")
        @Nullable
        String from;

        @Override
        public Integer call() throws IOException, InterruptedException {
            if ((recover == null) != (from == null)) {
                throw new BadInputException("--recover REASON and --from NODE go together");
            }
            Recovery recovery = NodeCommand.recovery(recover, lost);
            ClusterFile cluster = LocalCluster.up(
                    folder,
                    new LocalCluster.Options(controls, workers, work, relistEvery),
                    recovery == null || from == null ? null : new LocalCluster.Restart(from, recovery),
                    obstacle -> remark("Waiting: " + obstacle));
            say("The cluster is ready.");
            for (ClusterFile.Node node : cluster.nodes()) {
                say("  %-10s pid %-8d %s"
                        .formatted(node.name(), node.pid(), Objects.requireNonNullElse(node.url(), ""))
                        .stripTrailing());
            }
            say("To use it:");
            cluster.env().forEach((name, value) -> say("  export " + name + "=" + ActAdvice.quoted(value)));
            say("  ./shardproof verify JOB --server " + cluster.servers());
            say("Each of these addresses has a status page, which asks for the token in "
                    + LocalCluster.credentials(folder).of(Role.READER).folder().resolve("token"));
            return ExitCode.OK;
        }
    }

    @Command(name = "down", description = "Stop every node. Verdicts and finished work stay in DIR.")
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    static final class Down extends Subcommand {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's folder.")
        Path folder;

        @Override
        public Integer call() throws IOException, InterruptedException {
            int stopped = LocalCluster.down(folder);
            say("The cluster is down. Nodes stopped: " + stopped + ".");
            return ExitCode.OK;
        }
    }
}
