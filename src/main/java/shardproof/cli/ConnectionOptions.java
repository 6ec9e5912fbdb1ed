package shardproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import shardproof.cli.client.Connection;
import shardproof.cli.client.SavedCheckpoints;
import shardproof.cli.output.Text;
import shardproof.cluster.access.Credential;
import shardproof.common.BadInputException;
import shardproof.control.LocalService;
import shardproof.job.Job;
import shardproof.job.Layout;

/** The options that say which service a command asks. */
final class ConnectionOptions {
    @Option(names = "--state", paramLabel = "DIR", description = "Work on this machine alone, with the state in DIR.")
    private @Nullable Path state;

    @Option(names = "--server", paramLabel = "URL[,URL...]", description = "Ask a cluster, by its control nodes.")
    private @Nullable String servers;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    boolean given() {
        return state != null || servers != null;
    }

    /** With {@code --state}, waits until no other command is working there. */
    Connection openOrCreate(Job job) throws IOException {
        Path folder = localFolder();
        if (folder == null) {
            return cluster();
        }
        // The service refuses this too, but only after it has created its ledger inside the input, which would void
        // verdicts.
        new Layout(job)
                .requireApart(LocalService.workFolder(
                        folder.toFile().getCanonicalFile().toPath()));
        return local(folder);
    }

    /** The same, for commands that follow a verify: a mistyped folder must not become a new deployment. */
    Connection open() throws IOException {
        Path folder = existingFolder();
        return folder == null ? cluster() : local(folder);
    }

    /** The state folder, or null for a cluster. */
    @Nullable
    Path existingFolder() {
        Path folder = localFolder();
        if (folder != null && !LocalService.isState(folder)) {
            throw new BadInputException(folder + ": nothing has been verified here yet");
        }
        return folder;
    }

    /** For requests that change nothing, and so need not wait. */
    Connection read() throws IOException {
        Path folder = existingFolder();
        return folder == null ? cluster() : Connection.localReader(folder);
    }

    private Connection local(Path folder) throws IOException {
        SavedCheckpoints saved = Main.checkpointsOf(command).ofState(folder);
        return guarded(Connection.local(folder), saved);
    }

    private Connection cluster() {
        return guarded(
                Connection.cluster(Objects.requireNonNull(servers), System.getenv()),
                Main.checkpointsOf(command)
                        .ofCluster(Credential.from(System.getenv()).clusterId(), servers));
    }

    private Connection guarded(Connection service, SavedCheckpoints saved) {
        return service.telling(line -> command.commandLine().getErr().println(Text.visible(line)))
                .guardedBy(saved);
    }

    private @Nullable Path localFolder() {
        if ((state == null) == (servers == null)) {
            throw new BadInputException("give either --state DIR (this machine alone) or --server URL (a cluster)");
        }
        if (state != null && (state.toString().isEmpty() || Files.isRegularFile(state))) {
            throw new BadInputException("--state: '" + state + "' is not a folder");
        }
        return state;
    }
}
