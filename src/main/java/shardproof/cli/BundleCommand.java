package shardproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.cli.client.Connection;
import shardproof.evidence.Bundle;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardSet;

@Command(description = "Export one file from which all that the archive owes can be audited without the service.")
@SuppressWarnings("NullAway.Init")
final class BundleCommand extends JobCommand {
    @Option(names = "--out", required = true, paramLabel = "FILE", description = "The new bundle, a ZIP file.")
    private Path file;

    @Mixin
    private final PassphraseOption passphrase = new PassphraseOption();

    @Override
    public Integer call() throws IOException {
        JobFile jobFile = load();
        Job job = jobFile.job();
        String words = passphrase.read();
        if (Files.exists(file)) {
            throw Bundle.nameTaken(file);
        }
        try (Connection service = where.open()) {
            List<Integer> shards = Bundle.write(file, service, job.name(), jobFile.map(), words, this::remark);
            say("Wrote " + file
                    + (shards.isEmpty() ? " with the job's acts" : " for the shards " + ShardSet.format(shards)) + ".");
            if (service.isRestored(job.name())) {
                say("This state was restored, and may lack later releases. Keep your other bundles too.");
            }
            say("Keep its passphrase: without it the archive cannot be audited from this file.");
        }
        return ExitCode.OK;
    }
}
