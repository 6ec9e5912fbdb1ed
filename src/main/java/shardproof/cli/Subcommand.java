package shardproof.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import shardproof.cli.client.CheckpointHome;
import shardproof.cli.output.Text;

/** A command, whose answer goes to standard output and whose remarks go to standard error. */
@Command(sortOptions = false, sortSynopsis = false)
@SuppressWarnings("NullAway.Init")
abstract class Subcommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    final CheckpointHome checkpoints() {
        return Main.checkpointsOf(spec);
    }

    /** Prints one line of the answer, for a person. */
    final void say(String line) {
        out().println(Text.visible(line));
    }

    final void remark(String line) {
        err().println(Text.visible(line));
    }
}
