package shardproof.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.api.ControlNodes;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.Table;
import shardproof.cluster.Member;

/** {@code members list}, {@code add} and {@code remove}. Each prints the control nodes as they then are. */
@Command(
        description = "List, add and remove the control nodes of a running cluster.",
        subcommands = {MembersCommand.Show.class, MembersCommand.Add.class, MembersCommand.Remove.class})
final class MembersCommand {
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    abstract static class Asking extends Subcommand {
        @Option(
                names = "--server",
                paramLabel = "URL[,URL...]",
                required = true,
                description = "Any of the cluster's control nodes.")
        String servers;

        @Option(names = "--json", description = "Print the result as one JSON object.")
        boolean json;

        abstract Request<ControlNodes> request();

        @Override
        public Integer call() throws IOException {
            Request<ControlNodes> request = request();
            try (Connection service = Connection.cluster(servers, System.getenv())) {
                ControlNodes members = service.call(request);
                if (json) {
                    JsonOutput.print(out(), members);
                } else {
                    print(members);
                }
            }
            return ExitCode.OK;
        }

        private void print(ControlNodes members) {
            var nodes = new Table("<<<", "NODE", "URL", "STATE");
            members.nodes().forEach(node -> nodes.add(node.name(), node.url(), words(node.state())));
            nodes.print(out());
            printChanges(members.changes(), out());
            say("");
            say("Start control nodes with --controls " + members.controls());
            if (members.nodes().size() % 2 == 0) {
                say(members.nodes().size() + " control nodes survive no more failures than "
                        + (members.nodes().size() - 1) + ", so make their number odd.");
            }
        }
    }

    /** Prints a table below an empty line, or nothing if there is no change. */
    static void printChanges(List<ControlNodes.Change> changes, PrintWriter out) {
        if (!changes.isEmpty()) {
            var table = new Table("<<<<", "TIME", "BY", "CHANGE OF CONTROL NODES", "OUTCOME");
            changes.forEach(change -> table.add(
                    change.time(),
                    change.by(),
                    (change.url() == null ? "remove " : "add ") + change.name(),
                    words(change.outcome())));
            out.println();
            table.print(out);
        }
    }

    private static String words(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    @Command(name = "list", description = "List the control nodes, and the latest changes.")
    static final class Show extends Asking {
        @Override
        Request<ControlNodes> request() {
            return new Request.ListMembers();
        }
    }

    @Command(
            name = "add",
            description = {
                "Make a running node a member, once it has caught up.",
                "Start it first, with an empty folder, and with itself and the members in --controls."
            })
    @SuppressWarnings("NullAway.Init") // picocli fills the field.
    static final class Add extends Asking {
        @Parameters(paramLabel = "NAME=HOST[:PORT]", description = "The new node, as --controls lists it.")
        String node;

        @Override
        Request<ControlNodes> request() {
            Member member = Member.parse(node);
            return new Request.AddMember(member.name(), member.api().toString());
        }
    }

    @Command(
            name = "remove",
            description = {"Remove a control node, whether it runs or not.", "Its name can never be used again."})
    @SuppressWarnings("NullAway.Init") // picocli fills the field.
    static final class Remove extends Asking {
        @Parameters(paramLabel = "NAME", description = "The node.")
        String name;

        @Override
        Request<ControlNodes> request() {
            return new Request.RemoveMember(name);
        }
    }
}
