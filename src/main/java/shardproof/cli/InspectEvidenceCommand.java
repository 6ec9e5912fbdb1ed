package shardproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.certificate.AuditRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.evidence.Bundle;
import shardproof.evidence.BundleContents;
import shardproof.evidence.EvidenceFolder;
import shardproof.evidence.SealedExport;
import shardproof.evidence.SealedObjects;
import shardproof.manifest.Manifest;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;

@Command(
        description = {
            "Test offline that past evidence is genuine. NOT a gate before a deletion.",
            "It asks no service and looks at no store, so a certificate that is long void still passes."
        })
@SuppressWarnings("NullAway.Init")
final class InspectEvidenceCommand extends Subcommand {
    @Parameters(
            paramLabel = "FILE|DIR",
            description = "A signed document, a folder from `manifest --out`, or a bundle, zipped or not.")
    private Path evidence;

    @Option(
            names = "--key",
            required = true,
            paramLabel = "PEM",
            description = "The deployment's public key, from a source that you trust.")
    private Path keyFile;

    @Mixin
    private final PassphraseOption passphrase = new PassphraseOption();

    private final Set<String> certificateHashes = new HashSet<>();
    private final Map<String, Long> filesByArchive = new HashMap<>();

    @Override
    public Integer call() throws IOException {
        String key = EvidenceFolder.readText(keyFile);
        try {
            Envelope.requireKeys(key);
        } catch (BadEvidenceException e) {
            throw new BadInputException(keyFile + ": " + e.getMessage());
        }
        boolean genuine;
        if (Files.isDirectory(evidence)) {
            genuine = inspectFolder(new EvidenceFolder(evidence), key);
        } else if (Bundle.isZip(evidence)) {
            try (Bundle bundle = Bundle.open(evidence)) {
                genuine = inspectFolder(bundle.folder(), key);
            }
        } else {
            genuine = passes(evidence, () -> inspect(evidence, key, null));
        }
        say("This is about the past. It is no permission to delete: only `shardproof check` looks at the stores.");
        return genuine ? ExitCode.OK : ExitCode.FAILED;
    }

    private interface Inspection {
        void run() throws IOException, BadEvidenceException;
    }

    private boolean passes(Path file, Inspection inspection) throws IOException {
        try {
            inspection.run();
            return true;
        } catch (BadEvidenceException e) {
            remark(file + ": FAILS: " + e.getMessage());
            return false;
        }
    }

    private boolean inspectFolder(EvidenceFolder folder, String key) throws IOException {
        List<Path> documents = folder.documents();
        var sealed = new SealedExport(folder);
        SortedSet<Path> damaged = new BundleContents(folder).damagedFiles();
        damaged.forEach(file -> remark(file + ": FAILS: it is damaged or missing"));
        if (damaged.isEmpty() && documents.isEmpty() && !(sealed.exists() && passphrase.given())) {
            throw new BadInputException(evidence
                    + (sealed.exists()
                            ? ": has no release, and its obligations can be tested only with the passphrase"
                            : ": holds no signed document"));
        }
        boolean genuine = damaged.isEmpty();
        for (Path file : documents) {
            genuine &= !damaged.contains(file) && passes(file, () -> inspect(file, key, folder));
        }
        // The sealed file is held against the documents beside it.
        boolean readable = damaged.stream().noneMatch(file -> folder.folder().equals(file.getParent()));
        return readable && (!sealed.exists() || passes(sealed.file(), () -> inspect(sealed, key))) && genuine;
    }

    private void inspect(SealedExport sealed, String key) throws IOException, BadEvidenceException {
        if (passphrase.given()) {
            JobExport export = sealed.open(passphrase.read(), key);
            Custody owed = export.owed();
            say(sealed.file() + ": holds the digests that these certificates commit to");
            sealed.warnOfLosses(export, this::remark);
            ActVolume.read(owed.actVolumes(), new SealedObjects(sealed.folder(), export)::find)
                    .acts()
                    .forEach(this::show);
            for (Act act : owed.acts()) {
                show(ActRecord.parse(act.statement()));
            }
        } else {
            sealed.testLabel(key);
            say(sealed.file() + ": its digests are NOT tested, since no passphrase was given");
        }
    }

    private void inspect(Path file, String key, @Nullable EvidenceFolder folder)
            throws IOException, BadEvidenceException {
        String statement = Envelope.open(EvidenceFolder.readText(file), key);
        if (AuditRecord.isAudit(statement)) {
            AuditRecord audit = AuditRecord.parse(statement);
            say(file + ": a genuine record of an audit");
            say("  the audit of %s of %s by %s %s at %s"
                    .formatted(
                            audit.allShards() ? "all shards" : "some shards",
                            audit.job(),
                            audit.by(),
                            audit.passed() ? "passed" : "did NOT pass",
                            audit.at()));
            say("  archive   " + audit.archivePath());
            say("  VERIFIED  %s of its %s shards"
                    .formatted(
                            Text.count(audit.shards().stream()
                                    .filter(shard -> shard.verdict().equals("VERIFIED"))
                                    .count()),
                            Text.count(audit.shards().size())));
            return;
        }
        if (ActRecord.isAct(statement)) {
            ActRecord act = ActRecord.parse(statement);
            say(file + ": a genuine act");
            show(act);
            return;
        }
        if (Receipt.isReceipt(statement)) {
            Receipt receipt = Receipt.parse(statement);
            if (folder != null && !certificateHashes.contains(receipt.certificateSha256())) {
                throw new BadEvidenceException("the certificate that it names is not among the good ones here");
            }
            say(file + ": a genuine receipt");
            say("  shard %d of %s was released by %s at %s"
                    .formatted(receipt.shard(), receipt.job(), receipt.releasedBy(), receipt.releasedAt()));
            if (receipt.database() != null) {
                say("  It licensed deleting " + receipt.database().describe());
            }
            if (receipt.licensedByCounts()) {
                say("  It rests on equal counts, so it licenses no DELETE in the database, whatever its text says.");
            }
            return;
        }
        Certificate certificate = Certificate.parse(statement);
        // The output of `certificate` and `release` comes without manifests, but a bundle must have them.
        String tree = folder != null
                        && (Files.exists(folder.nodes().resolve(certificate.manifestSha256()))
                                || new SealedExport(folder).exists())
                ? walk(certificate, folder)
                : "not here, so not tested";
        certificateHashes.add(Sha256.hex(statement));
        say(file + ": a genuine certificate");
        say("  shard %d of %s was VERIFIED at %s, with %s rows"
                .formatted(
                        certificate.shard(),
                        certificate.job(),
                        certificate.verifiedAt(),
                        Text.count(certificate.sourceRows())));
        if (certificate.topUp() != null) {
            say("  top-up    of %s rows that the archive already owed"
                    .formatted(Text.count(certificate.topUp().baseRows())));
        }
        say("  source    " + certificate.sourcePath()
                + (certificate.snapshot() == null ? "" : " (snapshot " + certificate.snapshot() + ")"));
        say("  archive   " + certificate.archivePath());
        certificate.terms().forEachEntry((name, value) -> say("  terms     " + name + ": " + value));
        say("  manifest  " + Manifest.PREFIX + certificate.manifestSha256() + ": " + tree);
    }

    private void show(ActRecord act) {
        say("  " + Text.act(act) + ", at " + act.at());
        say("  reason    " + act.reason());
    }

    private String walk(Certificate certificate, EvidenceFolder folder) throws BadEvidenceException {
        try {
            var manifest = new Manifest(certificate.manifestSha256(), folder);
            var source = new LongSummaryStatistics();
            manifest.forEachSourceFile(entry -> source.accept(entry.rows()));
            if (!filesByArchive.containsKey(manifest.archive())) {
                var archive = new LongSummaryStatistics();
                manifest.forEachArchiveFile(entry -> archive.accept(entry.rows()));
                filesByArchive.put(manifest.archive(), archive.getCount());
            }
            return "whole, with %d source and %d archive files"
                    .formatted(source.getCount(), filesByArchive.get(manifest.archive()));
        } catch (NoSuchFileException e) {
            throw new BadEvidenceException("its manifest lacks the node " + e.getFile());
        } catch (IOException e) {
            throw new BadEvidenceException(String.valueOf(e.getMessage()));
        }
    }
}
