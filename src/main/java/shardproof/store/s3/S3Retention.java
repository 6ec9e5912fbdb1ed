package shardproof.store.s3;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.store.Keyring;
import shardproof.store.Retention;
import shardproof.store.StoredFile;
import shardproof.store.UnknownExpiryException;
import shardproof.store.s3.HttpTransport.Response;

/**
 * When a bucket's objects expire, by its lifecycle rules and by what a HEAD says. Only on Amazon, which is known by its
 * address, does a HEAD stand in for rules that are not shown. Any other store must show both, whatever it calls itself.
 */
final class S3Retention implements Retention {
    private final S3Client client;
    private final boolean amazon;
    private final S3Keyring keyring;

    /** Null if Amazon has not shown it. */
    private final @Nullable Lifecycle lifecycle;

    S3Retention(S3Client client, S3Path folder, boolean amazon) throws IOException {
        this.client = client;
        this.amazon = amazon;
        client.trustEndpoint();
        lifecycle = readLifecycle(new S3Path(folder.bucket(), ""));
        keyring = new S3Keyring(client, amazon);
    }

    private @Nullable Lifecycle readLifecycle(S3Path bucket) throws IOException {
        S3Request request = new S3Request("GET", bucket, Map.of("lifecycle", ""), Map.of(), null);
        try {
            return client.retries(bucket).run(() -> {
                XmlElement answer = XmlElement.parse(client.send(request, null).body());
                Lifecycle shown = Lifecycle.parse(answer);
                return client.vendor(bucket) == Vendor.SEAWEEDFS ? SeaweedFsLifetimes.of(shown) : shown;
            });
        } catch (NoSuchFileException e) {
            return Lifecycle.NONE;
        } catch (S3Error.Rejected e) {
            if (e.code().equals("NoSuchLifecycleConfiguration")) {
                return Lifecycle.NONE;
            }
            if (amazon) {
                return null;
            }
            if (e.isNotImplemented()) {
                return Lifecycle.NONE;
            }
            throw new UnknownExpiryException(bucket + ": the store does not say whether it will delete the archive's"
                    + " files. Grant s3:GetLifecycleConfiguration on the bucket (" + e.getMessage() + ")");
        }
    }

    @Override
    public @Nullable Instant expires(StoredFile file) throws IOException {
        return ask(file).expires();
    }

    @Override
    public Outlook ask(StoredFile file) throws IOException {
        if (lifecycle == null || lifecycle.doubt() == null) {
            return shown(file);
        }
        Instant atLatest;
        try {
            atLatest = shown(file).expires();
        } catch (UnknownExpiryException e) {
            atLatest = e.atLatest();
        }
        throw new UnknownExpiryException(S3Path.parse(file.path()).root() + ": " + lifecycle.doubt(), atLatest);
    }

    /** This also finds a file that the store lists but no longer has. */
    private Outlook shown(StoredFile file) throws IOException {
        Response head = new ListedObject(client, file).head(Map.of(), Map.of());
        String key = keyring.note(file, head);
        Optional<Instant> date = (lifecycle == null ? Lifecycle.NONE : lifecycle)
                .expiry(
                        S3Path.parse(file.path()).key(),
                        file.size(),
                        new Asked(file, head),
                        AnnouncedExpiry.of(file.path(), head));
        return new Outlook((amazon ? date.map(Lifecycle::upToMidnight) : date).orElse(null), key);
    }

    /** On any other store, an object can have a lifetime of its own. */
    @Override
    public Optional<Outlook> presume(StoredFile file, String keyWhenRead) throws IOException {
        if (!amazon || lifecycle == null) {
            return Optional.empty();
        }
        String name = S3Path.parse(file.path()).key();
        return lifecycle.mayCover(name, file.size())
                ? lifecycle
                        .listedExpiry(name, file.size(), S3Version.timeOf(file))
                        .map(date -> new Outlook(date, keyWhenRead))
                : Optional.of(new Outlook(null, keyWhenRead));
    }

    @Override
    public Optional<Keyring> keyring() {
        return Optional.of(keyring);
    }

    private final class Asked implements LifecycleRule.Subject {
        private final StoredFile file;
        private final Response head;
        private @Nullable Map<String, String> tags;

        Asked(StoredFile file, Response head) {
            this.file = file;
            this.head = head;
        }

        @Override
        public Instant written() throws IOException {
            return S3Version.timeOf(file);
        }

        @Override
        public Response head() {
            return head;
        }

        @Override
        public boolean hasTags(Map<String, String> wanted) throws IOException {
            if (wanted.isEmpty()) {
                return true;
            }
            if (tags == null) {
                tags = readTags(S3Path.parse(file.path()));
            }
            return tags.entrySet().containsAll(wanted.entrySet());
        }
    }

    private Map<String, String> readTags(S3Path path) throws IOException {
        S3Request request = new S3Request("GET", path, Map.of("tagging", ""), Map.of(), null);
        try {
            return AmazonRule.tagsIn(XmlElement.ask(client, request, "Tagging"));
        } catch (S3Error.Rejected e) {
            if (amazon) {
                // Amazon's HEAD has said whether such a rule covers the object.
                return Map.of();
            }
            throw new UnknownExpiryException(
                    path + ": a lifecycle rule deletes files by their tags. Grant s3:GetObjectTagging on the archive ("
                            + e.getMessage() + ")");
        }
    }
}
