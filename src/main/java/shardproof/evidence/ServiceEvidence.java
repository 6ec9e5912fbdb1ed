package shardproof.evidence;

import com.google.common.base.Suppliers;
import com.google.common.base.Verify;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.common.Sha256;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;

/** The manifests and certificates that a service keeps. */
public final class ServiceEvidence implements Manifest.Nodes {
    /** The most objects to ask for at once. */
    public static final int BATCH = 256;

    private final Api api;
    private final Supplier<String> publicKey;

    /** What was {@code found} of the first {@code count} objects of a list. */
    public record Some(int count, Map<String, byte[]> found) {}

    public ServiceEvidence(Api api) {
        this.api = api;
        publicKey = Suppliers.memoize(() -> api.call(new Request.Overview()).publicKey());
    }

    @Override
    public byte[] read(String sha256) {
        return api.call(new Request.ManifestNode(sha256)).bytes();
    }

    /** The first of these objects, as many as one reply holds, without those that are lost. It takes an operator. */
    public Some readSome(List<String> names) {
        if (names.isEmpty()) {
            return new Some(0, Map.of());
        }
        List<byte[]> objects = api.call(new Request.ExportNodes(names)).objects();
        Verify.verify(!objects.isEmpty(), "the service answered for no object");
        Map<String, byte[]> found = new HashMap<>();
        for (int number = 0; number < objects.size(); number++) {
            if (Sha256.hex(objects.get(number)).equals(names.get(number))) {
                found.put(names.get(number), objects.get(number));
            }
        }
        return new Some(objects.size(), found);
    }

    public Certificate certificate(Reply.Signed documents) throws IOException {
        try {
            String key = Objects.requireNonNullElseGet(documents.signer(), publicKey);
            return Certificate.parse(Envelope.open(Objects.requireNonNull(documents.certificate()), key));
        } catch (BadEvidenceException e) {
            throw new IOException("the service gave a bad certificate: " + e.getMessage(), e);
        }
    }

    public Receipt receipt(Reply.Signed documents) throws IOException {
        try {
            return Receipt.parse(Envelope.open(Objects.requireNonNull(documents.receipt()), publicKey()));
        } catch (BadEvidenceException e) {
            throw new IOException("the service gave a bad receipt: " + e.getMessage(), e);
        }
    }

    /** The data files that a release lets go: not markers that were only passed over. */
    public List<FileEntry> deletableFiles(Reply.Outcome release) throws IOException {
        return deletableFiles(release, Map.of());
    }

    /** The same for a caller that has some of the pages already. */
    public List<FileEntry> deletableFiles(Reply.Outcome release, Map<String, byte[]> known) throws IOException {
        List<FileEntry> files = new ArrayList<>();
        Manifest.Nodes pages = name -> Objects.requireNonNullElseGet(known.get(name), () -> read(name));
        Manifest.forEachFile(Objects.requireNonNull(release.deletable(), "a release names its pages"), pages, entry -> {
            if (entry.sha256() != null) {
                files.add(entry);
            }
        });
        return files;
    }

    String publicKey() {
        return publicKey.get();
    }
}
