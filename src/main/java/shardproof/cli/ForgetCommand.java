package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.cli.client.Connection;
import shardproof.cli.output.Text;
import shardproof.evidence.EvidenceFolder;

@Command(
        description = {
            "Remove a job, with its state and scratch.",
            "It withdraws the job's certificates if all their files are still there, and refuses a job with any other open obligation."
        })
final class ForgetCommand extends JobCommand {
    @Option(names = "--out", paramLabel = "DIR", description = "Save the withdrawal's signed record as act-ID.json.")
    private @Nullable Path folder;

    @Override
    public Integer call() throws IOException {
        String name = load().job().name();
        EvidenceFolder evidence = folder == null ? null : EvidenceFolder.create(folder);
        try (Connection service = where.open()) {
            Reply.Acted acted = service.call(new Request.Forget(name));
            ActRecord act = acted.act();
            if (act != null) {
                say("Act " + act.id() + " is recorded: " + Text.act(act));
                if (evidence != null) {
                    remark("Saved " + evidence.saveAct(acted));
                }
            }
        }
        say(name + ": forgotten.");
        return ExitCode.OK;
    }
}
