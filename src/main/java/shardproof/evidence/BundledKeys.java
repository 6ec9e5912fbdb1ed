package shardproof.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.control.custody.export.KeyTransfer;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.custody.ProofRule;
import shardproof.workstore.Ref;

/**
 * The key indexes in a bundle. Nothing else picks out checked or certified rows that were compacted with later ones. Each
 * run's file is named after the run, and then after the SHA-256 of all its bytes.
 */
record BundledKeys(EvidenceFolder folder, JobExport export) {
    /** Key indexes grow with the rows, and pass through the leader. */
    private static final long MAX_BYTES = 1L << 30;

    /** Saves as many indexes as fit, the smallest first. */
    void save(Api api) throws IOException {
        // The verdicts on a growing source share most of their runs.
        Set<Ref> chosen = new HashSet<>();
        long roomBytes = MAX_BYTES;
        for (SourceKeys index : needed()) {
            List<Ref> further = index.runs().stream()
                    .filter(chosen::add)
                    .filter(KeyTransfer::canTravel)
                    .toList();
            roomBytes -= bytesOf(further);
            for (Ref run : roomBytes < 0 ? List.<Ref>of() : further) {
                save(
                        run,
                        api.call(new Request.ExportKeys(export.job().name(), run))
                                .bytes());
            }
        }
    }

    void upload(Api api) throws IOException {
        Map<String, Path> files = filesByRun();
        for (Ref run : neededRuns()) {
            Path file = files.get(run.sha256());
            if (file != null) {
                EvidenceFolder.findNamedByContent(file)
                        .ifPresent(bytes -> api.call(new Request.ImportKeys(run, bytes)));
            }
        }
    }

    void warnOfLosses(Consumer<String> warnings) throws IOException {
        if (!neededRuns().stream().map(Ref::sha256).allMatch(filesByRun()::containsKey)) {
            warnings.accept(
                    "The bundle lacks the keys of some unreleased rows, which are lost or too many. Its audit fails"
                            + " if those rows have been compacted with later ones. Release their shards, and make a new bundle.");
        }
    }

    private void save(Ref run, byte[] content) throws IOException {
        if (content.length > 0) {
            EvidenceFolder.write(
                    Files.createDirectories(folder.keys()).resolve(run.sha256() + "-" + Sha256.hex(content)), content);
        }
    }

    private List<SourceKeys> needed() {
        return ProofRule.keptKeys(export.owed())
                .sorted(Comparator.comparingLong(index -> bytesOf(index.runs())))
                .toList();
    }

    private List<Ref> neededRuns() {
        return needed().stream()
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

    private static long bytesOf(List<Ref> runs) {
        return runs.stream().mapToLong(Ref::bytes).sum();
    }
}
