package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.cli.client.Connection;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.Text;
import shardproof.evidence.EvidenceFolder;

/** A command that records an act. */
@SuppressWarnings("NullAway.Init")
abstract class ActCommand extends Subcommand {
    @Mixin
    private ConnectionOptions where;

    @Option(
            names = "--reason",
            required = true,
            paramLabel = "TEXT",
            description = "Why. It goes into the signed record.")
    String reason;

    @Option(names = "--dry-run", description = "Show what would end, and record nothing.")
    boolean dryRun;

    @Option(names = "--json", description = "Print the act as one JSON object.")
    private boolean json;

    @Option(names = "--out", paramLabel = "DIR", description = "Save the signed record as act-ID.json.")
    private @Nullable Path folder;

    abstract Request<Reply.Acted> request();

    /** The lines that follow the one which names the act. */
    abstract List<String> details(ActRecord act, Connection service);

    @Override
    public final Integer call() throws IOException {
        Request<Reply.Acted> request = request();
        EvidenceFolder evidence = folder == null || dryRun ? null : EvidenceFolder.create(folder);
        try (Connection service = where.open()) {
            return report(service.await(request), service, evidence);
        }
    }

    private int report(Reply.Acted acted, Connection service, @Nullable EvidenceFolder evidence) throws IOException {
        ActRecord act = acted.act();
        if (act == null) {
            remark("Nothing is recorded: [" + acted.code() + "] " + acted.refusal());
            if (json) {
                JsonOutput.print(out(), acted);
            }
            return ExitCode.FAILED;
        }
        if (json) {
            JsonOutput.print(out(), act);
            acted.warnings().forEach(this::remark);
        } else {
            say((dryRun ? "A dry run, so nothing is recorded: " : "Act " + act.id() + " is recorded: ")
                    + Text.act(act));
            details(act, service).forEach(this::say);
            acted.warnings().forEach(this::say);
        }
        if (evidence != null) {
            remark("Saved " + evidence.saveAct(acted));
        }
        return ExitCode.OK;
    }
}
