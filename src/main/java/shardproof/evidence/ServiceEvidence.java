package shardproof.evidence;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;

/** The manifests and certificates that a service keeps. */
public final class ServiceEvidence implements Manifest.Nodes {
    private final Api api;
    private final Supplier<String> publicKey;

    public ServiceEvidence(Api api) {
        this.api = api;
        publicKey = Suppliers.memoize(() -> api.call(new Request.Overview()).publicKey());
    }

    @Override
    public byte[] read(String sha256) {
        return api.call(new Request.ManifestNode(sha256)).bytes();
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
        List<FileEntry> files = new ArrayList<>();
        Manifest.forEachFile(Objects.requireNonNull(release.deletable(), "a release names its pages"), this, entry -> {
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
