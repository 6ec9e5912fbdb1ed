package shardproof.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import shardproof.certificate.Sealed;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.manifest.Manifest;

/**
 * The objects of a bundle's evidence, as whoever has opened its export can read them. Only manifests lie in the open, so that
 * anyone can test them. Any other object may quote values, as a table's slices, a tally and a shard map do, and is encrypted
 * under the export's hash key. Its file is named after the object, and then after the SHA-256 of the encrypted bytes.
 */
public final class SealedObjects {
    private final EvidenceFolder folder;
    private final String secret;
    private final Map<String, Path> files = new HashMap<>();

    public SealedObjects(EvidenceFolder folder, JobExport export) throws IOException {
        this.folder = folder;
        secret = export.context().hashKey();
        for (Path file : EvidenceFolder.namedByContentIn(folder.sealed())) {
            files.put(file.getFileName().toString().substring(0, 2 * Sha256.BYTES), file);
        }
    }

    /** Encrypts each object of a draft that is no part of a manifest. */
    static void sealIn(EvidenceFolder draft, JobExport export) throws IOException {
        for (Path file : EvidenceFolder.namedByContentIn(draft.nodes())) {
            byte[] content = Files.readAllBytes(file);
            if (!Manifest.isPart(content)) {
                byte[] sealed = Sealed.sealUnder(export.context().hashKey(), content);
                EvidenceFolder.write(
                        Files.createDirectories(draft.sealed()).resolve(file.getFileName() + "-" + Sha256.hex(sealed)),
                        sealed);
                Files.delete(file);
            }
        }
    }

    /** Empty if the object is absent or damaged. Bundles before format 10 have all objects in the open. */
    public Optional<byte[]> find(String sha256) throws IOException {
        Path file = files.get(sha256);
        return file == null
                ? folder.find(sha256)
                : EvidenceFolder.findNamedByContent(file)
                        .flatMap(bytes -> Sealed.openUnder(secret, bytes))
                        .filter(content -> Sha256.hex(content).equals(sha256));
    }

    /** Whether the bundle has a file for the object, which may be damaged. */
    boolean has(String sha256) {
        return files.containsKey(sha256) || Files.exists(folder.nodes().resolve(sha256));
    }

    /** The names of all objects, sealed or not. */
    Set<String> names() throws IOException {
        Set<String> names = new TreeSet<>(files.keySet());
        EvidenceFolder.namedByContentIn(folder.nodes())
                .forEach(node -> names.add(node.getFileName().toString()));
        return names;
    }
}
