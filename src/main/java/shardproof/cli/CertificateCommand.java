package shardproof.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.output.GivenUpNotes;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.evidence.EvidenceFolder;
import shardproof.job.Job;

@Command(description = "List the stores again, then print a VERIFIED shard's certificate.")
final class CertificateCommand extends JobCommand {
    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(names = "--out", paramLabel = "DIR", description = "Save one file a shard in DIR. --shards needs it.")
    private @Nullable Path folder;

    @Mixin
    private final WaiveOption waive = new WaiveOption();

    @Override
    public Integer call() throws IOException {
        Job job = load().job();
        List<Request.Claim> claims = scope.required(job.shardCount()).stream()
                .map(shard -> new Request.Claim(shard, null, null))
                .toList();
        if (folder == null && !scope.single()) {
            throw new BadInputException("--shards gives several certificates, so it needs --out DIR");
        }
        EvidenceFolder evidence = folder == null ? null : EvidenceFolder.create(folder);
        int exitCode = ExitCode.OK;
        List<Integer> certified = new ArrayList<>();
        try (Connection service = where.open()) {
            for (Reply.Outcome outcome :
                    waive.check(this, service, new Request.Check(job, claims, false, true), evidence)) {
                if (outcome.refusal() != null) {
                    remark("Shard " + outcome.shard() + " has no certificate: " + Text.refusal(outcome));
                    exitCode = Math.max(exitCode, ExitCode.of(requireNonNull(outcome.code())));
                    continue;
                }
                certified.add(outcome.shard());
                if (evidence == null) {
                    out().print(outcome.signed().certificate());
                } else {
                    evidence.save(outcome.shard(), outcome.signed());
                    say(evidence.certificate(outcome.shard()).toString());
                }
            }
        }
        GivenUpNotes.of(job, certified).forEach(this::remark);
        return exitCode;
    }
}
