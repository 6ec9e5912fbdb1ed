package shardproof.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import shardproof.certificate.Sealed;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.manifest.Manifest;

/**
 * The objects of a bundle's evidence, as whoever has opened its export can read them. Only manifests lie in the open, so that
 * anyone can test them. Any other object may quote values, as a table's slices, a tally and a shard map do, and is encrypted
 * under the export's hash key. Its file is named after the object, and then after the SHA-256 of the encrypted bytes.
 */
public final class SealedObjects implements EvidenceObjects {
    private final EvidenceFolder folder;
    private final String secret;
    private final Map<String, Path> files = new ConcurrentHashMap<>();

    public SealedObjects(EvidenceFolder folder, JobExport export) throws IOException {
        this.folder = folder;
        secret = export.context().hashKey();
        for (Path file : EvidenceFolder.namedByContentIn(folder.sealed())) {
            files.put(file.getFileName().toString().substring(0, 2 * Sha256.BYTES), file);
        }
    }

    /** Encrypts before it writes, since a killed command leaves its draft behind. */
    @Override
    public void put(String sha256, byte[] content) throws IOException {
        if (Manifest.isPart(content)) {
            folder.put(sha256, content);
        } else {
            byte[] sealed = Sealed.sealUnder(secret, content);
            Path file = Files.createDirectories(folder.sealed()).resolve(sha256 + "-" + Sha256.hex(sealed));
            folder.write(file, sealed);
            files.put(sha256, file);
        }
    }

    /** Bundles before format 10 have all objects in the open. */
    @Override
    public Optional<byte[]> find(String sha256) throws IOException {
        Path file = files.get(sha256);
        return file == null
                ? folder.find(sha256)
                : EvidenceFolder.findNamedByContent(file)
                        .flatMap(bytes -> Sealed.openUnder(secret, bytes))
                        .filter(content -> Sha256.hex(content).equals(sha256));
    }

    @Override
    public boolean has(String sha256) {
        return files.containsKey(sha256) || folder.has(sha256);
    }

    /** The names of all objects, sealed or not. */
    Set<String> names() throws IOException {
        Set<String> names = new TreeSet<>(files.keySet());
        EvidenceFolder.namedByContentIn(folder.nodes())
                .forEach(node -> names.add(node.getFileName().toString()));
        return names;
    }
}
