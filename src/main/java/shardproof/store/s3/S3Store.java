package shardproof.store.s3;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.store.FolderIdentity;
import shardproof.store.Latency;
import shardproof.store.Listing;
import shardproof.store.NoSuchBucketException;
import shardproof.store.Place;
import shardproof.store.ReadCost;
import shardproof.store.Replication;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/** Objects in S3, through one endpoint and one identity. */
public final class S3Store implements Store {
    private static final long LARGEST_PUT_BYTES = 5L << 30;

    private final S3Client client;
    private final String endpointPath;
    private final Place place;

    public S3Store(S3Settings settings, RetryPolicy policy) throws IOException {
        this(settings, policy, Addresses.Resolver.system());
    }

    S3Store(S3Settings settings, RetryPolicy policy, Addresses.Resolver resolver) throws IOException {
        this(settings.resolve(), null, policy, resolver);
    }

    /** {@code takenFor} lets a test's server stand for Amazon, which is otherwise known by its address alone. */
    S3Store(S3Settings.Resolved resolved, @Nullable Place takenFor, RetryPolicy policy, Addresses.Resolver resolver) {
        place = takenFor == null ? resolved.place() : takenFor;
        client = new S3Client(resolved, place, policy, resolver);
        URI endpoint = resolved.endpoint();
        endpointPath = endpoint == null ? "" : CharMatcher.is('/').trimFrom(endpoint.getPath());
    }

    @Override
    public Listing listing() {
        return new S3Listing(client);
    }

    @Override
    public Optional<StoredFile> findUnlisted(String path) throws IOException {
        try {
            var found = client.call(S3Request.of("HEAD", objectAt(path), Map.of()));
            Instant time = Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                    found.header("last-modified").orElse("")));
            return found.header("etag")
                    .map(eTag -> new StoredFile(
                            path, ContentRange.lengthOf(found), S3Version.of(eTag, time.toString()), true));
        } catch (NoSuchFileException | S3Error.Rejected | DateTimeParseException e) {
            return Optional.empty();
        }
    }

    @Override
    public boolean lacks(String folder) throws IOException {
        try {
            client.call(S3Request.listing(S3Path.parse(folder), 1, Map.of(), Map.of()));
            return false;
        } catch (NoSuchBucketException e) {
            return true;
        }
    }

    @Override
    public Place place(String folder) {
        return place;
    }

    @Override
    public boolean isSetUpFor(String folder) throws IOException {
        return client.hasKeys();
    }

    /**
     * The host is left out, since one server can have many names. An access point's alias does not tell its bucket, so
     * it may be any.
     */
    @Override
    public FolderIdentity identify(String folder) throws IOException {
        S3Path path = S3Path.parse(folder);
        // An endpoint that has a path may end in a bucket's name.
        S3Path real = endpointPath.isEmpty()
                ? path
                : S3Path.parse(Stores.S3_SCHEME + endpointPath + "/" + path.bucket() + "/" + path.key());
        return new FolderIdentity(Stream.of(path, real)
                .distinct()
                .map(each -> new FolderIdentity.Address(
                        Stores.S3_SCHEME + (each.isAlias() ? "*" : each.bucket()), "/" + each.key()))
                .toList());
    }

    @Override
    public Retention retention(String folder) throws IOException {
        return new S3Retention(client, S3Path.parse(folder), client.isAmazons());
    }

    @Override
    public Replication replication(String folder, String mirror) throws IOException {
        return ReplicationRules.between(client, S3Path.parse(folder), S3Path.parse(mirror));
    }

    @Override
    public boolean isReplica(StoredFile file) throws IOException {
        return new ListedObject(client, file)
                .head(Map.of(), Map.of())
                .header("x-amz-replication-status")
                .equals(Optional.of("REPLICA"));
    }

    @Override
    public boolean needsRestore(StoredFile file) throws IOException {
        try {
            new ListedObject(client, file).readFirstByte();
            return false;
        } catch (S3Error.Rejected e) {
            return e.code().equals("InvalidObjectState");
        }
    }

    @Override
    public Map<String, String> sign(String folder, URI url, String service) throws IOException {
        return client.signer().sign(url, service);
    }

    @Override
    public Map<String, String> throttling() {
        return client.throttling();
    }

    @Override
    public Optional<ReadCost> readCost(StoredFile file) throws IOException {
        return Optional.of(new WholeRead(client, file).cost());
    }

    @Override
    public List<Latency> latencies() {
        return client.latencies();
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        var _ = readChecked(file, into, _ -> {});
    }

    @Override
    public Optional<Checked> readChecked(StoredFile file, MemorySegment into, ReadListener listener)
            throws IOException {
        return new WholeRead(client, file).into(into, listener).map(checksum -> new Checked(checksum.sha256()));
    }

    @Override
    public boolean readsAs(StoredFile file, EarlierRead earlier) throws IOException {
        return new WholeRead(client, file).matches(earlier);
    }

    @Override
    public Optional<Checked> copyChecked(StoredFile file, Copy copy) throws IOException {
        return new WholeRead(client, file).into(copy).map(checksum -> new Checked(checksum.sha256()));
    }

    @Override
    public void read(StoredFile file, long offset, MemorySegment into) throws IOException {
        if (into.byteSize() == file.size()) {
            read(file, into);
        } else if (into.byteSize() == 0) {
            new ListedObject(client, file).head(Map.of(), Map.of());
        } else {
            WholeRead.readSpan(new ListedObject(client, file), offset, into);
        }
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        S3Path object = objectAt(path);
        if (length == 0) {
            client.call(S3Request.of("HEAD", object, Map.of()));
            return new byte[0];
        }
        return client.retries(object).run(() -> UnpinnedRead.span(client, object, offset, length));
    }

    @Override
    public byte[] read(String path) throws IOException {
        S3Path object = objectAt(path);
        return client.retries(object).run(() -> UnpinnedRead.whole(client, object));
    }

    /** S3 has made an object durable by the time it answers, so the kinds of write differ only in their hedging. */
    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        if (content.byteSize() > LARGEST_PUT_BYTES) {
            throw new IOException(path + ": larger than the 5 GiB that S3 takes in one request");
        }
        client.call(put(path, content, durability == Durability.REPEATABLE));
    }

    @Override
    public void writeOnce(String path, MemorySegment content) throws IOException {
        sendOnce(put(path, content, false));
    }

    @Override
    public void delete(String path) throws IOException {
        try {
            client.call(S3Request.of("DELETE", objectAt(path), Map.of()));
        } catch (NoSuchFileException e) {
            // Amazon answers 204 here, some other stores 404.
        }
    }

    @Override
    public void deleteOnce(String path) throws IOException {
        try {
            sendOnce(S3Request.of("DELETE", objectAt(path), Map.of()));
        } catch (NoSuchFileException e) {
            // As for any deletion.
        }
    }

    private void sendOnce(S3Request request) throws IOException {
        try {
            client.sendAtMostOnce(request);
        } catch (RetryableException e) {
            throw new IOException(request.path() + ": " + e.getMessage(), e);
        }
    }

    private S3Request put(String path, MemorySegment content, boolean mayBeHedged) throws IOException {
        return new S3Request("PUT", objectAt(path), Map.of(), ObjectChecksum.forUpload(content), content, mayBeHedged);
    }

    @Override
    public void close() {
        client.close();
    }

    /** Without a key, the same request would list, create or delete the bucket. */
    private static S3Path objectAt(String path) throws IOException {
        S3Path object = S3Path.parse(path);
        if (object.key().isEmpty()) {
            throw new IOException(object + ": names a bucket, not a file");
        }
        return object;
    }
}
