package shardproof.store.s3;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import shardproof.store.Keyring;
import shardproof.store.StoredFile;
import shardproof.store.UndecryptableException;
import shardproof.store.s3.HttpTransport.Response;

/** A HEAD names an object's key without using it, so each key is tried on one byte of one of its objects. */
final class S3Keyring implements Keyring {
    /** Amazon keeps this key itself, and nobody can disable it. Other stores get it from a key server. */
    private static final String STORES_OWN = "AES256";

    /** Manifests have this in place of a key that could be taken away. */
    private static final String NO_KEY = "no-key";

    private final S3Client client;
    private final boolean amazon;
    private final Map<String, Witness> witnesses = new ConcurrentHashMap<>();

    private record Witness(StoredFile file, boolean cold) {}

    S3Keyring(S3Client client, boolean amazon) {
        this.client = client;
        this.amazon = amazon;
    }

    /** Only Amazon is believed to have named every key that a file can be lost with. */
    static Optional<String> keyOf(Response head, boolean amazon) {
        return head.header("x-amz-server-side-encryption-aws-kms-key-id")
                .or(() -> head.header("x-goog-encryption-kms-key-name"))
                .or(() ->
                        head.header("x-amz-server-side-encryption").filter(key -> !(amazon && key.equals(STORES_OWN))))
                .or(() -> Optional.of(NO_KEY).filter(_ -> amazon));
    }

    /** Returns the name of the key that the answer shows. */
    String note(StoredFile file, Response head) {
        String key = keyOf(head, amazon).orElse(NO_KEY);
        if (file.size() > 0 && !key.equals(NO_KEY)) {
            witnesses.merge(key, new Witness(file, isCold(head)), (kept, next) -> kept.cold ? next : kept);
        }
        return key;
    }

    @Override
    public List<String> keys() {
        return witnesses.keySet().stream().sorted().toList();
    }

    /** An object in an archive tier gives no byte, but the store also needs the key to tell its checksum. */
    @Override
    public void requireUsable(String key) throws IOException {
        Witness witness = requireNonNull(witnesses.get(key));
        var object = new ListedObject(client, witness.file);
        try {
            if (witness.cold) {
                object.head(Map.of(), ObjectChecksum.WANTED);
            } else {
                object.readFirstByte();
            }
        } catch (S3Error.Rejected e) {
            throw new UndecryptableException(
                    e.getMessage() + ". The file is encrypted with the key " + key + ", and is lost without it."
                            + " Cancel the key's deletion, enable it, and grant kms:Decrypt on it",
                    e);
        }
    }

    static boolean isCold(Response head) {
        boolean restored = head.header("x-amz-restore").orElse("").contains("ongoing-request=\"false\"");
        return head.header("x-amz-archive-status").isPresent()
                || (S3Page.isArchiveTier(head.header("x-amz-storage-class").orElse("")) && !restored);
    }
}
