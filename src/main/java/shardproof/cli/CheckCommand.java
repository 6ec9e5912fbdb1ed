package shardproof.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.GivenUp;
import shardproof.cli.client.Connection;
import shardproof.cli.output.GateReport;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.Text;

@Command(
        description = {
            "The gate before a deletion.",
            "Exits 0 only if the certificate is genuine, is for this shard and job, is not void, and a fresh listing of"
                    + " the stores matches its manifest.",
            "If the job names a database, its rows must be the certified ones too."
        })
final class CheckCommand extends GateCommand {
    @Override
    public Integer call() throws IOException, BadEvidenceException {
        Request.Check request = request(false);
        List<GateReport.Shard> shards = new ArrayList<>();
        boolean ranged = false;
        try (Connection service = where.open()) {
            for (Reply.Outcome outcome : waive.check(this, service, request, null)) {
                if (outcome.refusal() != null) {
                    remark("Shard " + outcome.shard() + " FAILS: " + Text.refusal(outcome));
                    shards.add(GateReport.Shard.refused(outcome));
                    continue;
                }
                Certificate certificate = Certificate.parse(
                        Envelope.claimed(requireNonNull(outcome.signed().certificate())));
                if (!json) {
                    say("Shard " + outcome.shard() + " passes: the stores match manifest " + outcome.manifest());
                }
                GivenUp givenUp = certificate.givenUp();
                if (givenUp != null) {
                    remark("Shard " + outcome.shard() + ": " + givenUp.describe());
                }
                ranged |= certificate.condition() != null;
                shards.add(GateReport.Shard.passed(certificate, null));
            }
        }
        if (ranged) {
            remark(ManifestCommand.BEYOND_THE_RANGE);
        }
        if (json) {
            JsonOutput.print(out(), new GateReport(shards));
        }
        return shards.stream()
                .mapToInt(shard -> shard.passed() ? ExitCode.OK : ExitCode.of(requireNonNull(shard.code())))
                .max()
                .orElse(ExitCode.OK);
    }
}
