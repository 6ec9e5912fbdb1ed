package shardproof.evidence;

import com.google.common.base.Suppliers;
import com.google.common.base.Verify;
import com.google.common.collect.Lists;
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
import shardproof.common.Parallel;
import shardproof.common.Sha256;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;

/** The manifests and certificates that a service keeps. */
public final class ServiceEvidence implements Manifest.Nodes {
    /** The most objects to ask for at once. */
    public static final int BATCH = 256;

    /** A control node reads so many side by side. */
    private static final int PAGES_A_REQUEST = 16;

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

    /** The data files that a release lets go, and not markers that were only passed over. The {@code known} pages are from {@link #readSome}. */
    public List<FileEntry> deletableFiles(Reply.Outcome release, Map<String, byte[]> known) throws IOException {
        List<String> pages = Objects.requireNonNull(release.deletable(), "a release names its pages");
        return Parallel.map(
                        Lists.partition(pages, PAGES_A_REQUEST), Manifest.READS_AT_ONCE, some -> filesOn(some, known))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** A page that a transfer lacks is asked for by itself, which tells the leader of its loss. */
    private List<FileEntry> filesOn(List<String> pages, Map<String, byte[]> known) throws IOException {
        Map<String, byte[]> fetched = readSome(
                        pages.stream().filter(page -> !known.containsKey(page)).toList())
                .found();
        List<FileEntry> files = new ArrayList<>();
        for (String name : pages) {
            byte[] page = known.getOrDefault(name, fetched.get(name));
            FileEntry.parsePage(page != null ? page : readChecked(name)).stream()
                    .filter(entry -> entry.sha256() != null)
                    .forEach(files::add);
        }
        return files;
    }

    String publicKey() {
        return publicKey.get();
    }
}
