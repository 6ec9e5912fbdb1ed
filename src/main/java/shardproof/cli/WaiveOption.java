package shardproof.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.cli.client.Connection;
import shardproof.cli.output.Text;
import shardproof.evidence.EvidenceFolder;

/** The options by which an operator lets a source go in spite of a risk, such as that it holds the last copy of an owed column. */
final class WaiveOption {
    @Option(
            names = "--waive",
            paramLabel = "REASON",
            description =
                    "Accept the risks that --risk names, such as the last copy of an owed column. This is a signed act.")
    @Nullable
    String reason;

    @Option(
            names = "--risk",
            paramLabel = "NAME",
            description = "A risk to waive, exactly as the refusal names it. Repeat the option for each.")
    String[] risks = {};

    /** Asks the gate, and reports the waivers that it has recorded. Their records are saved in {@code folder}, if there is one. */
    List<Reply.Outcome> check(
            Subcommand command, Connection service, Request.Check request, @Nullable EvidenceFolder folder)
            throws IOException {
        Reply.Checked checked = service.check(request.withWaiver(reason, risks));
        for (Reply.Acted waiver : checked.waivers()) {
            ActRecord act = requireNonNull(waiver.act());
            command.remark("Act " + act.id() + " is recorded: " + Text.act(act)
                    + (act.columns().isEmpty() ? "" : ". It gives up " + String.join(", ", act.columns())) + ".");
            if (folder != null) {
                folder.saveAct(waiver);
            }
        }
        return checked.outcomes();
    }
}
