package shardproof.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import picocli.CommandLine.Command;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.cli.client.Connection;
import shardproof.cli.output.Text;

@Command(
        description = {
            "The gate before a deletion.",
            "Exits 0 only if the certificate is genuine, is for this shard and job, is not void, and a fresh listing of"
                    + " the stores matches its manifest."
        })
final class CheckCommand extends GateCommand {
    @Override
    public Integer call() throws IOException, BadEvidenceException {
        Request.Check request = request(false);
        int exitCode = ExitCode.OK;
        boolean ranged = false;
        try (Connection service = where.open()) {
            for (Reply.Outcome outcome : service.check(request)) {
                if (outcome.refusal() == null) {
                    say("Shard " + outcome.shard() + " passes: the stores match manifest " + outcome.manifest());
                    ranged |= hasRange(outcome);
                } else {
                    remark("Shard " + outcome.shard() + " FAILS: " + Text.refusal(outcome));
                    exitCode = ExitCode.FAILED;
                }
            }
        }
        if (ranged) {
            remark(ManifestCommand.BEYOND_THE_RANGE);
        }
        return exitCode;
    }

    private static boolean hasRange(Reply.Outcome passed) throws BadEvidenceException {
        String statement = Envelope.claimed(requireNonNull(passed.signed().certificate()));
        return Certificate.parse(statement).condition() != null;
    }
}
