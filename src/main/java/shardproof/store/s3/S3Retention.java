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
 * address, does either one stand in for the other. Any other store is asked for both, whatever it calls itself.
 */
final class S3Retention implements Retention {
    private final S3Client client;
    private final boolean amazon;
    private final S3Keyring keyring;

    /** Null if Amazon has not shown it. */
    private final @Nullable Lifecycle lifecycle;

    private final Instant neededUntil;

    private S3Retention(S3Retention look, Instant neededUntil) {
        client = look.client;
        amazon = look.amazon;
        lifecycle = look.lifecycle;
        this.neededUntil = neededUntil;
        keyring = new S3Keyring(client, amazon, this::needsHead);
    }

    S3Retention(S3Client client, S3Path folder, boolean amazon) throws IOException {
        this.client = client;
        this.amazon = amazon;
        neededUntil = Instant.MAX;
        client.trustEndpoint();
        lifecycle = readLifecycle(new S3Path(folder.bucket(), ""));
        keyring = new S3Keyring(client, amazon, this::needsHead);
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
        if (lifecycle == null || lifecycle.doubt() == null) {
            return shownExpiry(file);
        }
        Instant atLatest;
        try {
            atLatest = shownExpiry(file);
        } catch (UnknownExpiryException e) {
            atLatest = e.atLatest();
        }
        throw new UnknownExpiryException(S3Path.parse(file.path()).root() + ": " + lifecycle.doubt(), atLatest);
    }

    private @Nullable Instant shownExpiry(StoredFile file) throws IOException {
        S3Path path = S3Path.parse(file.path());
        if (!needsHead(file)) {
            return harmlessExpiry(file).orElse(null);
        }
        // This also finds a file that the store lists but no longer has.
        Response head = new ListedObject(client, file).head(Map.of(), Map.of());
        keyring.note(file, head);
        return (lifecycle == null ? Lifecycle.NONE : lifecycle)
                .expiry(path.key(), file.size(), new Asked(file, head), AnnouncedExpiry.of(file.path(), head))
                .orElse(null);
    }

    private boolean needsHead(StoredFile file) throws IOException {
        return !amazon
                || lifecycle == null
                || (lifecycle.mayCover(S3Path.parse(file.path()).key(), file.size())
                        && harmlessExpiry(file).isEmpty());
    }

    /** The date that Amazon's rules give a file, if the listing shows it, and the file is not needed that long. */
    private Optional<Instant> harmlessExpiry(StoredFile file) throws IOException {
        String key = S3Path.parse(file.path()).key();
        return lifecycle == null || !lifecycle.mayCover(key, file.size())
                ? Optional.empty()
                : lifecycle
                        .listedExpiry(key, file.size(), S3Version.timeOf(file))
                        .filter(date -> !date.isBefore(neededUntil));
    }

    @Override
    public Retention neededUntil(Instant time) {
        return new S3Retention(this, time);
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
