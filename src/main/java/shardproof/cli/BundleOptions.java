package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.control.custody.export.JobExport;
import shardproof.evidence.Bundle;
import shardproof.evidence.EvidenceFolder;

/** The options that open a bundle. */
final class BundleOptions {
    @Option(names = "--bundle", paramLabel = "FILE", description = "A file from `bundle`.")
    @Nullable
    Path file;

    @Option(
            names = "--key",
            paramLabel = "PEM",
            description = "The public keys that must have signed the bundle's releases, from a source that you trust.")
    private @Nullable Path keyFile;

    @Mixin
    private final PassphraseOption passphrase = new PassphraseOption();

    boolean hasKey() {
        return keyFile != null;
    }

    JobExport read(Bundle bundle) throws IOException {
        return bundle.export(passphrase.read(), keyFile == null ? null : EvidenceFolder.readText(keyFile));
    }
}
