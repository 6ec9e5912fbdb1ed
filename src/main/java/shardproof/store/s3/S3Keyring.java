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

/**
 * A HEAD names an object's key without using it, so the key is tried on one byte. Only on Amazon does a name stand for one key, and
 * so one object for all that have it. MinIO gives every master key one name, and a key can be made anew under its old one.
 */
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

    /** Returns the name of the key that the answer shows. It is tried at once unless another object can vouch for it. */
    String note(StoredFile file, Response head) throws IOException {
        String key = keyOf(head, amazon).orElse(NO_KEY);
        if (file.size() > 0 && !key.equals(NO_KEY)) {
            var witness = new Witness(file, isCold(head));
            if (amazon) {
                witnesses.merge(key, witness, (kept, next) -> kept.cold ? next : kept);
            } else {
                requireReadable(witness, key);
            }
        }
        return key;
    }

    @Override
    public List<String> keys() {
        return witnesses.keySet().stream().sorted().toList();
    }

    @Override
    public void requireUsable(String key) throws IOException {
        requireReadable(requireNonNull(witnesses.get(key)), key);
    }

    /** An object in an archive tier gives no byte, but the store also needs the key to tell its checksum. */
    private void requireReadable(Witness witness, String key) throws IOException {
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
