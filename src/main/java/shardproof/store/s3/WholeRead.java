package shardproof.store.s3;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import shardproof.common.Parallel;
import shardproof.store.ReadCost;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.UnknownExpiryException;

/** Reads all of a listed object, and holds the bytes to the store's checksum of it. */
final class WholeRead {
    static final int PART_BYTES = 16 << 20;

    private static final int STREAMS_A_FILE = 8;

    /** Bytes that differ this often are stored so, and each further read of a cold archive costs money. */
    private static final int MOST_READS = 3;

    private final StoredFile file;
    private final ListedObject object;
    private final boolean amazon;
    private final Map<Integer, Long> partSizes = new HashMap<>();
    private Optional<ObjectChecksum> checksum = Optional.empty();

    private interface Attempt {
        /** Returns false if the bytes differ from the store's checksum. */
        boolean run() throws IOException;
    }

    WholeRead(S3Client client, StoredFile file) throws IOException {
        this.file = file;
        this.object = new ListedObject(client, file);
        this.amazon = client.isAmazons();
    }

    /** Returns the checksum that the bytes match, if the store keeps one. */
    Optional<ObjectChecksum> into(MemorySegment memory, Store.ReadListener listener) throws IOException {
        MemorySegment into = Segments.forAnyThread(memory);
        S3Download.Receiver filling = S3Download.Receiver.filling(into);
        S3Download.Receiver counting = (at, piece) -> {
            listener.fetched(piece.byteSize());
            filling.accept(at, piece);
        };
        return repeat(() -> {
            if (file.size() <= PART_BYTES) {
                return readAtOnce(into, counting, listener);
            }
            readSpan(object, 0, into.byteSize(), counting);
            return matchesStored(into::asSlice, listener);
        });
    }

    Optional<ObjectChecksum> into(Store.Copy copy) throws IOException {
        return repeat(() -> {
            copy.fill();
            return matchesStored(copy::slice, copy);
        });
    }

    private Optional<ObjectChecksum> repeat(Attempt attempt) throws IOException {
        for (int reads = 0; reads < MOST_READS; reads++) {
            try {
                if (attempt.run()) {
                    return checksum;
                }
            } catch (ListedObject.NoSuchPart e) {
                // All bytes were read before any part's size was asked for, but nothing confirms them.
                return Optional.empty();
            }
        }
        throw new IOException(
                file.path() + ": its bytes do not match the store's checksum of it (read " + MOST_READS + " times)");
    }

    /** Takes an ETag that may be an MD5 to be one. */
    ReadCost cost() throws IOException {
        HttpTransport.Response head = object.head(Map.of(), ObjectChecksum.WANTED);
        boolean confirmed = usable(ObjectChecksum.of(head)).isPresent()
                || usable(ObjectChecksum.ofETag(head, file.size())).isPresent();
        int downloads = confirmed ? 1 : 2;
        long parts = Math.max(1, Math.ceilDiv(file.size(), PART_BYTES));
        return new ReadCost(
                parts * downloads + (parts > 1 ? 1 : 0) + partSizes.size(),
                downloads,
                head.header("x-amz-server-side-encryption").orElse("").startsWith("aws:kms")
                        && !head.header("x-amz-server-side-encryption-bucket-key-enabled")
                                .orElse("")
                                .equals("true"),
                S3Keyring.isCold(head));
    }

    /** Compares the bytes as they arrive, and so takes no memory. */
    boolean matches(Store.EarlierRead earlier) throws IOException {
        AtomicLong matched = new AtomicLong();
        readSpan(
                object,
                0,
                file.size(),
                (at, piece) -> matched.addAndGet(earlier.match(at, piece) ? piece.byteSize() : 0));
        return matched.get() == file.size();
    }

    static void readSpan(ListedObject object, long offset, MemorySegment into) throws IOException {
        readSpan(object, offset, into.byteSize(), S3Download.Receiver.filling(into));
    }

    /** Sends several requests at a time if the span is large. */
    private static void readSpan(ListedObject object, long offset, long size, S3Download.Receiver receiver)
            throws IOException {
        if (size <= PART_BYTES) {
            new S3Download(object, offset, size, receiver).run();
            return;
        }
        AtomicLong unclaimed = new AtomicLong();
        Parallel.copies(STREAMS_A_FILE, () -> {
            for (long next; (next = unclaimed.getAndAdd(PART_BYTES)) < size; ) {
                long start = next;
                S3Download.Receiver part = (at, piece) -> receiver.accept(start + at, piece);
                new S3Download(object, offset + start, Math.min(PART_BYTES, size - start), part).run();
            }
        });
    }

    private boolean readAtOnce(MemorySegment into, S3Download.Receiver filling, Store.OutlookListener listener)
            throws IOException {
        S3Download download = new S3Download(object, 0, into.byteSize(), filling);
        download.run();
        download.head().ifPresent(head -> tell(head, listener));
        checksum = usable(download.checksum());
        if (checksum.isPresent()) {
            return download.matches(checksum.get(), into, this::partSize);
        }
        checksum = matchingETag(download.head(), into::asSlice);
        return true;
    }

    private void tell(HttpTransport.Response head, Store.OutlookListener listener) {
        S3Keyring.keyOf(head, amazon).ifPresent(listener::encryptedWith);
        try {
            Optional.ofNullable(AnnouncedExpiry.of(file.path(), head))
                    .ifPresent(expiry -> listener.expiresAt(expiry.at()));
        } catch (UnknownExpiryException e) {
            // The bytes are sound, and the file may go at any time.
            listener.expiresAt(Instant.EPOCH);
        }
    }

    private boolean matchesStored(ObjectChecksum.Content content, Store.OutlookListener listener) throws IOException {
        HttpTransport.Response head = object.head(Map.of(), ObjectChecksum.WANTED);
        tell(head, listener);
        checksum = usable(ObjectChecksum.of(head));
        if (checksum.isPresent()) {
            return checksum.get().matches(content, file.size(), this::partSize);
        }
        checksum = matchingETag(Optional.of(head), content);
        return true;
    }

    private Optional<ObjectChecksum> matchingETag(Optional<HttpTransport.Response> head, ObjectChecksum.Content content)
            throws IOException {
        Optional<ObjectChecksum> md5 = usable(head.flatMap(response -> ObjectChecksum.ofETag(response, file.size())));
        return md5.isPresent() && md5.get().matches(content, file.size(), this::partSize) ? md5 : Optional.empty();
    }

    /** A checksum that cannot be computed confirms nothing, and counts as none. */
    private Optional<ObjectChecksum> usable(Optional<ObjectChecksum> sent) throws IOException {
        partSizes.clear();
        return sent.isPresent() && sent.get().fits(file.size(), this::partSize) ? sent : Optional.empty();
    }

    private long partSize(int part) throws IOException {
        Long bytes = partSizes.get(part);
        if (bytes == null) {
            bytes = object.sizeOfPart(part);
            partSizes.put(part, bytes);
        }
        return bytes;
    }
}
