package shardproof.evidence;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.common.Parallel;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.rules.custody.ProofRule;
import shardproof.workstore.Ref;
import shardproof.workstore.RestoredKeys;

/**
 * The key indexes in a bundle. Nothing else picks out checked or certified rows that were compacted with later ones. Each
 * run's file is named after the run, and then after the SHA-256 of all its bytes.
 */
record BundledKeys(EvidenceFolder folder, JobExport export) {
    private static final int RUNS_AT_ONCE = 4;

    /** Saves each run that the work store still has. The verdicts on a growing source share most of theirs. */
    void save(Api api) throws IOException {
        var _ = Parallel.map(neededRuns(), RUNS_AT_ONCE, run -> run.bytes() > 0 && save(run, api));
    }

    /** A damaged file is left out. */
    void upload(Api api) throws IOException {
        Map<String, Path> files = filesByRun();
        var _ = Parallel.map(neededRuns(), RUNS_AT_ONCE, run -> {
            Path file = files.get(run.sha256());
            return file != null
                    && EvidenceFolder.hasContent(file, EvidenceFolder.sha256InNameOf(file))
                    && upload(run, file, api);
        });
    }

    void warnOfLosses(Consumer<String> warnings) throws IOException {
        if (!neededRuns().stream().map(Ref::sha256).allMatch(filesByRun()::containsKey)) {
            warnings.accept(
                    "The bundle lacks the keys of some unreleased rows, which are lost. Its audit fails"
                            + " if those rows have been compacted with later ones. Release their shards, and make a new bundle.");
        }
    }

    private boolean save(Ref run, Api api) throws IOException {
        Path draft = Files.createDirectories(folder.keys()).resolve(run.sha256() + ".draft");
        MessageDigest digest = Sha256.digest();
        long offset = 0;
        try (OutputStream out = new DigestOutputStream(Files.newOutputStream(draft), digest)) {
            while (offset < run.bytes()) {
                byte[] piece = api.call(new Request.ExportKeys(export.job().name(), run, offset))
                        .bytes();
                if (piece.length == 0) {
                    break;
                }
                out.write(piece);
                offset += piece.length;
            }
        }
        if (offset < run.bytes()) {
            Files.delete(draft);
            return false;
        }
        Files.move(
                draft, draft.resolveSibling(run.sha256() + "-" + HexFormat.of().formatHex(digest.digest())));
        return true;
    }

    /** The first piece holds the run's whole index, by which the service knows it. */
    private static boolean upload(Ref run, Path file, Api api) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            int pieceBytes = Math.max(RestoredKeys.PIECE_BYTES, run.indexBytes());
            for (long offset = 0; offset < run.bytes(); offset += pieceBytes) {
                api.call(new Request.ImportKeys(run, offset, in.readNBytes(pieceBytes)));
            }
        }
        return true;
    }

    private List<Ref> neededRuns() {
        return ProofRule.keptKeys(export.owed())
                .flatMap(index -> index.runs().stream())
                .distinct()
                .toList();
    }

    private Map<String, Path> filesByRun() throws IOException {
        Map<String, Path> files = new HashMap<>();
        EvidenceFolder.namedByContentIn(folder.keys())
                .forEach(file -> files.put(file.getFileName().toString().substring(0, 2 * Sha256.BYTES), file));
        return files;
    }
}
