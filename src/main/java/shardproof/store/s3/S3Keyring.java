package shardproof.store.s3;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import shardproof.store.Keyring;
import shardproof.store.StoredFile;
import shardproof.store.UndecryptableException;
import shardproof.store.s3.HttpTransport.Response;

/** A HEAD names an object's key without using it, so each key is tried on one byte of one of its objects. */
final class S3Keyring implements Keyring {
    /** Amazon keeps this key itself, and nobody can disable it. Other stores get it from a key server. */
    private static final String STORES_OWN = "AES256";

    private final S3Client client;
    private final boolean amazon;
    private final Asked asked;
    private final Map<String, Witness> witnesses = new ConcurrentHashMap<>();

    /** Whether somebody else sends a HEAD for the file, and passes its answer to {@link #note}. */
    interface Asked {
        boolean elsewhere(StoredFile file) throws IOException;
    }

    private record Witness(StoredFile file, boolean cold) {}

    S3Keyring(S3Client client, boolean amazon, Asked asked) {
        this.client = client;
        this.amazon = amazon;
        this.asked = asked;
    }

    @Override
    public void learn(StoredFile file) throws IOException {
        if (!asked.elsewhere(file)) {
            note(file, new ListedObject(client, file).head(Map.of(), Map.of()));
        }
    }

    void note(StoredFile file, Response head) {
        head.header("x-amz-server-side-encryption-aws-kms-key-id")
                .or(() -> head.header("x-goog-encryption-kms-key-name"))
                .or(() -> head.header("x-amz-server-side-encryption"))
                .filter(key -> file.size() > 0 && !(amazon && key.equals(STORES_OWN)))
                .ifPresent(key ->
                        witnesses.merge(key, new Witness(file, isCold(head)), (kept, next) -> kept.cold ? next : kept));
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

    private static boolean isCold(Response head) {
        boolean restored = head.header("x-amz-restore").orElse("").contains("ongoing-request=\"false\"");
        return head.header("x-amz-archive-status").isPresent()
                || (S3Page.isArchiveTier(head.header("x-amz-storage-class").orElse("")) && !restored);
    }
}
