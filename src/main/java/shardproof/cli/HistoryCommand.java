package shardproof.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.ControlNodes;
import shardproof.api.Event;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.Table;
import shardproof.job.Job;

@Command(description = "List every verdict, void, release, act and audit, with who asked and why.")
final class HistoryCommand extends JobCommand {
    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(names = "--json", description = "Print one JSON object, which also names each event's manifest.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Job job = load().job();
        Set<Integer> shards = Set.copyOf(scope.orAll(job));
        List<Event> events = new ArrayList<>();
        List<ControlNodes.Change> members = List.of();
        try (Connection service = where.read()) {
            Integer only =
                    scope.given() && shards.size() == 1 ? shards.iterator().next() : null;
            for (Integer from = 0; from != null; ) {
                Reply.Events part = service.call(new Request.History(job.name(), only, from));
                part.events().stream()
                        .filter(event -> shards.contains(event.shard()) || !scope.given())
                        .forEach(events::add);
                members = scope.given() ? members : part.members();
                from = part.next();
            }
        }
        if (json) {
            JsonOutput.print(out(), new Reply.Events(events, null, members));
            return ExitCode.OK;
        }
        var table = new Table("<>><<<", "TIME", "SHARD", "GENERATION", "EVENT", "ASKED BY", "CAUSE");
        for (Event event : events) {
            table.add(
                    event.at(),
                    event.shard() == Event.WHOLE_JOB ? "" : String.valueOf(event.shard()),
                    event.shard() == Event.WHOLE_JOB ? "" : String.valueOf(event.generation()),
                    event.what(),
                    event.by(),
                    Objects.requireNonNullElse(event.cause(), ""));
        }
        table.print(out());
        MembersCommand.printChanges(members, out());
        return ExitCode.OK;
    }
}
